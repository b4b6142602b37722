package bucket_test

import (
	"context"
	"encoding/pem"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/store/bucket/s3"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

func TestPrivateAuthorityIsTrustedByEveryMachineThatGetsTheCredential(t *testing.T) {
	b := openProxiedBucket(t, "s3", store.Options{})
	server := httptest.NewUnstartedServer(httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: b.Address}))
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	t.Setenv("AWS_ENDPOINT_URL", server.URL)
	t.Setenv("AWS_CA_BUNDLE", "")
	_, err := backend.Open(t.Context(), "s3://data/copy", store.Options{})
	require.ErrorIs(t, err, bucket.ErrConfiguration)
	require.NotErrorIs(t, err, store.ErrOutage)
	require.ErrorContains(t, err, "AWS_CA_BUNDLE")

	bundlePath, configPath := filepath.Join(t.TempDir(), "ca.pem"), filepath.Join(t.TempDir(), "config")
	bundle := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	require.NoError(t, os.WriteFile(bundlePath, bundle, 0o600))
	require.NoError(t, os.WriteFile(configPath, []byte("[default]\nca_bundle = "+bundlePath), 0o600))
	for name, value := range map[string]string{"AWS_CA_BUNDLE": bundlePath, "AWS_CONFIG_FILE": configPath} {
		t.Setenv(name, value)
		exported, err := s3.Provider.NewLoader("data", false, nil)(t.Context())
		require.NoError(t, err)
		t.Setenv("AWS_CA_BUNDLE", "")
		t.Setenv("AWS_CONFIG_FILE", os.DevNull)
		opened, err := backend.Open(t.Context(), "s3://data/copy", store.Options{
			LoadCredential: func(context.Context) (store.Credential, error) { return exported, nil },
		})
		require.NoError(t, err, name)
		require.NoError(t, opened.WriteMetadata(t.Context(), "file", nil), name)
		require.NoError(t, opened.Close())
	}
}

func TestOptOutReplacesChecksumHeadersByContentMD5(t *testing.T) {
	t.Setenv("AWS_REQUEST_CHECKSUM_CALCULATION", "when_required")
	t.Setenv("AWS_RESPONSE_CHECKSUM_VALIDATION", "when_required")
	b := openProxiedBucket(t, "s3", store.Options{})
	b.SetHandler(func(e *bucketserver.Exchange) {
		for name := range e.Request.Header {
			assert.NotRegexp(t, "Checksum|Trailer", name)
		}
		if e.Request.Method == http.MethodPut {
			assert.NotEmpty(t, e.Request.Header.Get("Content-Md5"), e.Request.URL)
		} else {
			assert.NotContains(t, string(e.RequestBody), "Checksum")
		}
		e.ForwardRequest()
	})
	_, err := b.store.(*bucket.Store).CheckWriteAccess(t.Context(), false)
	require.NoError(t, err)
	writer := storetest.OpenWriter(t, b.store, "gateway")
	large := storetest.SplitObject(storetest.GenerateObject("large", 8*units.MiB+1), 8*units.MiB)
	large.PutParts(t, writer, 0, 1)
	large.CompleteUpload(t, writer)
	storetest.RequireObject(t, b.store, large.Object)
	small := storetest.GenerateObject("small", 10)
	storetest.PutObjects(t, writer, small)
	_, err = b.store.(store.CRCReporter).ReadProviderCRC(t.Context(), storetest.RequireObject(t, b.store, small))
	require.NoError(t, err)
}

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

// Every request is sent to the local server, whatever host the SDK has chosen.
func TestEachNameOfABucketSelectsItsHost(t *testing.T) {
	b := openProxiedBucket(t, "s3", store.Options{})
	for _, test := range []struct {
		name, expectedHost string
		credential         store.Credential
	}{
		{name: "arn:aws:s3:eu-west-1:111122223333:accesspoint:inbox", expectedHost: "inbox-111122223333.s3-accesspoint.eu-west-1.amazonaws.com"},
		{name: "inbox-abc-s3alias", expectedHost: "inbox-abc-s3alias.s3.west.amazonaws.com"},
		{name: "data", expectedHost: "data.s3-fips.west.amazonaws.com", credential: store.Credential{
			Transport: store.Transport{UsesFIPS: true},
		}},
		{name: "data", expectedHost: "data.storage.test", credential: store.Credential{
			Endpoint: "https://storage.test", Transport: store.Transport{UsesVirtualHosts: true},
		}},
	} {
		var mutex sync.Mutex
		var lastHost string
		provider := s3.Provider
		provider.NewClient = func(ctx context.Context, name string, initial store.Credential, requester *bucket.Requester,
		) (bucket.Client, error) {
			transport := requester.HTTPClient.Transport
			requester.HTTPClient.Transport = roundTripFunc(func(request *http.Request) (*http.Response, error) {
				mutex.Lock()
				lastHost = request.URL.Host
				mutex.Unlock()
				request = request.Clone(request.Context())
				request.Host = b.Address
				request.URL = &url.URL{
					Scheme: "http", Host: b.Address, Path: strings.TrimSuffix("/data"+request.URL.Path, "/"),
					RawQuery: request.URL.RawQuery,
				}
				return transport.RoundTrip(request)
			})
			return s3.Provider.NewClient(ctx, name, initial, requester)
		}
		credential := test.credential
		credential.AccessKeyID, credential.SecretAccessKey, credential.Region = "id", "secret", "west"
		if credential.Endpoint == "" {
			credential.Endpoint = provider.DefaultEndpoint
		}
		opened, err := bucket.Open(t.Context(), test.name+"/copy", provider, store.Options{
			LoadCredential: func(context.Context) (store.Credential, error) { return credential, nil },
		})
		require.NoError(t, err, test.name)
		require.NoError(t, opened.WriteMetadata(t.Context(), "file", []byte(test.name)))
		require.Equal(t, test.expectedHost, lastHost)
		require.Equal(t, []string{"file"}, storetest.CollectItems(t, opened.ListMetadata(t.Context(), "")))
		require.Equal(t, test.expectedHost, lastHost)
		require.NoError(t, opened.Close())
	}
}
