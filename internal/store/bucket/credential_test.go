package bucket_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/store/bucket/gcs"
	"github.com/hopcopy/hopcopy/internal/store/bucket/s3"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

// openWithKeyIDs opens the store of b with the access key IDs that getKeyID returns. The proxy accepts any.
func (b proxiedBucket) openWithKeyIDs(t *testing.T, getKeyID func() string) store.Store {
	opened, err := backend.Open(t.Context(), "s3://data/copy", store.Options{
		LoadCredential: func(context.Context) (store.Credential, error) {
			return store.Credential{Endpoint: "http://" + b.Address, AccessKeyID: getKeyID(), SecretAccessKey: "secret"}, nil
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { opened.Close() })
	return opened
}

func denyRequest(e *bucketserver.Exchange, code string) {
	e.Status = http.StatusForbidden
	e.Body = fmt.Appendf(nil, "<Error><Code>%s</Code></Error>", code)
}

func TestDenialIsFinalAlthoughEachLoadGivesAnotherCredential(t *testing.T) {
	b := openProxiedBucket(t, "s3", store.Options{})
	var loadCount, denialCount atomic.Int64
	opened := b.openWithKeyIDs(t, func() string { return fmt.Sprint("key", loadCount.Add(1)) })
	b.SetHandler(func(e *bucketserver.Exchange) {
		if e.IsDownload() {
			time.Sleep(300 * time.Millisecond) // The credential is loaded at most every 250 ms.
			denialCount.Add(1)
			denyRequest(e, "AccessDenied")
		} else {
			e.ForwardRequest()
		}
	})
	_, err := opened.ReadRange(t.Context(), store.Object{Key: "key", Version: "1"}, 0, nil)
	storetest.RequireObjectError(t, err, "key")
	require.EqualValues(t, 2, denialCount.Load())
}

func TestRevokedCredentialWaitsForItsSuccessor(t *testing.T) {
	b := openProxiedBucket(t, "s3", store.Options{})
	require.NoError(t, b.direct.PutObject(t.Context(), "copy/key", []byte("content"), nil))
	object := storetest.CollectItems(t, b.store.List(t.Context(), store.KeyRange{}))[0]
	for name, send := range map[string]func(store.Store) error{
		"Read": func(opened store.Store) error {
			_, err := opened.ReadRange(t.Context(), object, 0, nil)
			return err
		},
		"Stat": func(opened store.Store) error {
			_, err := opened.Stat(t.Context(), "key")
			return err
		},
		"CRC": func(opened store.Store) error {
			_, err := opened.(store.ProviderChecker).ReadProviderCRC(t.Context(), object)
			return err
		},
		"Write": func(opened store.Store) error { return opened.WriteMetadata(t.Context(), "name", nil) },
	} {
		var denialCount atomic.Int64
		b.SetHandler((*bucketserver.Exchange).ForwardRequest)
		opened := b.openWithKeyIDs(t, func() string {
			if denialCount.Load() > 2 {
				return "new"
			}
			return "old"
		})
		b.SetHandler(func(e *bucketserver.Exchange) {
			if strings.Contains(e.Request.Header.Get("Authorization"), "=old/") {
				denialCount.Add(1)
				denyRequest(e, "InvalidAccessKeyId")
			} else {
				e.ForwardRequest()
			}
		})
		require.NoError(t, send(opened), name)
	}
}

func TestOnlyTransientErrorsOfATokenServiceAreRetried(t *testing.T) {
	const roleResponse = "<AssumeRoleResponse><AssumeRoleResult><Credentials><AccessKeyId>id</AccessKeyId>" +
		"<SecretAccessKey>secret</SecretAccessKey><SessionToken>token</SessionToken>" +
		"<Expiration>2100-01-01T00:00:00Z</Expiration></Credentials></AssumeRoleResult></AssumeRoleResponse>"
	var status, remainingFailureCount atomic.Int64
	service := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch {
		case remainingFailureCount.Add(-1) < 0 && request.URL.Path == "/token":
			response.Header().Set("Content-Type", "application/json")
			fmt.Fprint(response, `{"access_token": "token", "expires_in": 3600}`)
		case remainingFailureCount.Load() < 0:
			fmt.Fprint(response, roleResponse)
		case status.Load() == 0:
			panic(http.ErrAbortHandler)
		default:
			response.WriteHeader(int(status.Load()))
		}
	}))
	t.Cleanup(service.Close)
	credential := store.Credential{
		Endpoint: service.URL, AccessKeyID: "id", SecretAccessKey: "secret", RoleARN: "arn:aws:iam::0:role/reader",
		GoogleJSON: fmt.Sprintf(`{"type": "authorized_user", "refresh_token": "a", "token_uri": "%s/token"}`, service.URL),
	}
	load := func(context.Context) (store.Credential, error) { return credential, nil }
	for _, provider := range []bucket.Provider{s3.Provider, gcs.Provider} {
		for failure, isTransient := range map[int64]bool{0: true, 429: true, 503: true, 400: false, 403: false} {
			status.Store(failure)
			remainingFailureCount.Store(3)
			_, err := provider.NewIssuer(load, store.Binding{})(t.Context())
			require.Equal(t, isTransient, err == nil, "provider=%s status=%d err=%v", provider.RegionPrefix, failure, err)
			require.NotErrorIs(t, err, store.ErrOutage)
		}
	}
}
