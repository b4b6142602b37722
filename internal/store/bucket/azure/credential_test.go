package azure

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

// A tokenServiceStub answers each request whose path ends in failingSuffix with status, where 0 is a network error.
type tokenServiceStub struct {
	failingSuffix string
	status        int
}

func (s tokenServiceStub) Do(request *http.Request) (*http.Response, error) {
	authority := "https://" + request.URL.Host + "/tenant"
	recorder := httptest.NewRecorder()
	switch isFailing := strings.HasSuffix(request.URL.Path, s.failingSuffix); {
	case isFailing && s.status == 0:
		return nil, errors.New("connection reset")
	case isFailing && s.status != http.StatusOK:
		recorder.WriteHeader(s.status)
	case strings.HasSuffix(request.URL.Path, "/token"):
		fmt.Fprint(recorder, `{"access_token": "token", "expires_in": 3600}`)
	default:
		fmt.Fprintf(recorder, `{"issuer": "%[1]s/v2.0", "authorization_endpoint": "%[1]s/authorize",
			"token_endpoint": "%[1]s/token", "tenant_discovery_endpoint": "%[1]s/openid-configuration"}`, authority)
	}
	response := recorder.Result()
	response.Request = request
	return response, nil
}

func TestOnlyTransientErrorsOfTheTokenServiceAreAnOutage(t *testing.T) {
	exchangeSecret := func(service tokenServiceStub) (store.Credential, error) {
		return exchangeClientSecret(t.Context(),
			store.Credential{TenantID: "tenant", ClientID: "client", ClientSecret: "secret"},
			policy.ClientOptions{Transport: service, Retry: policy.RetryOptions{MaxRetries: -1}})
	}
	issued, err := exchangeSecret(tokenServiceStub{status: http.StatusOK})
	require.NoError(t, err)
	require.Equal(t, "token", issued.AccessToken)
	for _, suffix := range []string{"/token", "/openid-configuration"} {
		for status, isTransient := range map[int]bool{0: true, 429: true, 500: true, 503: true, 400: false, 401: false} {
			_, err := exchangeSecret(tokenServiceStub{suffix, status})
			require.Error(t, err)
			assert.Equal(t, isTransient, errors.Is(err, bucket.ErrTokenOutage), "path=%s status=%d err=%v", suffix, status, err)
		}
	}
}
