package bucket_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

func TestServers(t *testing.T) {
	for _, scheme := range bucketserver.Schemes {
		t.Run(scheme, func(t *testing.T) {
			server := bucketserver.StartForTest(t, scheme, "west")
			t.Run("Conformance", func(t *testing.T) {
				unsupportedKeys := []string{"invalid\xff/\xfe"}
				if scheme == "az" {
					unsupportedKeys = append(unsupportedKeys, `back\slash`, "control\x01", "new\nline")
				}
				storetest.RunSuite(t, storetest.Config{
					OpenStore: func(t *testing.T) store.Store { return newFixture(t, server).store },
					PartSize:  getMinPartSize(scheme), UnsupportedKeys: unsupportedKeys, HasUnorderedBatches: true,
					IgnoresCompletionPrecondition: scheme == "gs",
				})
			})
			for _, test := range serverTests {
				t.Run(test.name, func(t *testing.T) { test.run(t, newFixture(t, server)) })
			}
		})
	}
}

func getMinPartSize(scheme string) units.Bytes {
	if scheme == "s3" {
		return 8 * units.MiB
	}
	return units.KiB
}

// An interceptor handles a request instead of the server, to which forward passes it.
type interceptor func(response http.ResponseWriter, request *http.Request, forward http.HandlerFunc)

// A fixture is a store in a new bucket, behind a proxy that counts requests as a provider would bill them.
type fixture struct {
	scheme, location string
	store            store.Store
	interceptor      atomic.Pointer[interceptor]

	mutex              sync.Mutex
	admitted, received store.Usage
	admissionErr       error
}

var bucketCount int

func newFixture(t *testing.T, server *bucketserver.Server) *fixture {
	bucketCount++
	name := fmt.Sprint("bucket-", bucketCount)
	require.NoError(t, server.CreateBucket(t.Context(), name))
	f := &fixture{scheme: server.Scheme, location: server.Scheme + "://" + name + "/run 42"}
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: server.Address})
	forwarder.Transport = &http.Transport{
		DialContext: bucketserver.DialServer, DisableCompression: true, DisableKeepAlives: true,
	}
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if !f.countRequest(request) {
			t.Errorf("%s %s was sent before it was metered", request.Method, request.URL)
		}
		if intercept := f.interceptor.Load(); intercept != nil {
			(*intercept)(response, request, forwarder.ServeHTTP)
		} else {
			forwarder.ServeHTTP(response, request)
		}
	}))
	t.Cleanup(proxy.Close)
	proxied := *server
	proxied.Address = proxy.Listener.Addr().String()
	proxied.SetEnvironment(t)
	var err error
	f.store, err = backend.Open(t.Context(), f.location, store.Options{Region: "cloud:west", Admit: f.admitUsage})
	require.NoError(t, err)
	t.Cleanup(func() { f.store.Close() })
	f.store.(*bucket.Store).SetMaxFenceCheckAge(time.Hour) // Request counts must not depend on the speed of the machine.
	return f
}

func (f *fixture) admitUsage(_ context.Context, usage store.Usage) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.admissionErr == nil {
		f.admitted.Writes += usage.Writes
		f.admitted.Reads += usage.Reads
	}
	return f.admissionErr
}

// countRequest reports whether the admitted usage covers all requests so far.
func (f *fixture) countRequest(request *http.Request) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	query := request.URL.Query()
	isListing := query.Has("list-type") || query.Has("uploadId") || query.Has("uploads") ||
		query.Get("comp") == "list" || strings.HasSuffix(request.URL.Path, "/o")
	switch {
	case request.Method == http.MethodDelete && f.scheme != "az":
	case isWrite(request) || isListing:
		f.received.Writes++
	default:
		f.received.Reads++
	}
	return f.received.Writes <= f.admitted.Writes && f.received.Reads <= f.admitted.Reads
}

func isWrite(request *http.Request) bool {
	return request.Method == http.MethodPut || request.Method == http.MethodPost
}

// takeUsage returns the requests that the server has received since the previous call.
func (f *fixture) takeUsage() (usage store.Usage) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	usage = f.received
	f.received = store.Usage{}
	f.admitted = store.Usage{}
	return usage
}

// interceptRequests applies intercept to the next count requests that isSelected accepts.
func (f *fixture) interceptRequests(count int64, isSelected func(*http.Request) bool, intercept interceptor) {
	var selectedCount atomic.Int64
	f.interceptor.Store(new(interceptor(func(
		response http.ResponseWriter, request *http.Request, forward http.HandlerFunc,
	) {
		if isSelected(request) && selectedCount.Add(1) <= count {
			intercept(response, request, forward)
		} else {
			forward(response, request)
		}
	})))
}

func (f *fixture) generateMultipart() storetest.Multipart {
	partSize := getMinPartSize(f.scheme)
	return storetest.SplitObject(storetest.GenerateObject("key", partSize+100), partSize)
}
