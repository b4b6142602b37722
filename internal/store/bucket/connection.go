package bucket

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	connectTimeout = 10 * time.Second
	// MaxBufferedBodyBytes fit the write buffer beside the headers, so sending them does not wait for the server.
	MaxBufferedBodyBytes = 12 << 10
	writeBufferBytes     = 16 << 10
	idleTimeout          = 15 * time.Second
)

// newHTTPClient returns a client for requests whose context has an attempt. It calls admit before it sends each.
// The caller may set trust.RootCAs before the first.
func newHTTPClient(admit func(*http.Request, *attempt) error, clock *serverClock, trust *tls.Config) *http.Client {
	// With its own DialContext the transport uses HTTP/1.1, so concurrent requests have separate TCP connections.
	transport := &http.Transport{
		DialContext: dialServer, TLSClientConfig: trust, TLSHandshakeTimeout: connectTimeout,
		DialTLSContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			return dialTLSServer(ctx, network, address, trust.RootCAs)
		},
		MaxIdleConnsPerHost: store.MaxRequestConcurrency, IdleConnTimeout: idleTimeout,
		DisableCompression: true, WriteBufferSize: writeBufferBytes,
	}
	// Unlike a RoundTripper, Proxy also runs when the transport itself repeats a request on another connection.
	transport.Proxy = func(request *http.Request) (*url.URL, error) {
		current := request.Context().Value(attemptKey{}).(*attempt)
		current.watchdog.endWait()
		if err := admit(request, current); err != nil {
			return nil, err
		}
		current.watchdog.startWait()
		return http.ProxyFromEnvironment(request)
	}
	return &http.Client{
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport:     watchedTransport{transport, clock, &atomic.Bool{}},
	}
}

type watchedTransport struct {
	*http.Transport
	clock *serverClock
	// isMinIO means that a response has named that server.
	isMinIO *atomic.Bool
}

func (t watchedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	current, isMetered := request.Context().Value(attemptKey{}).(*attempt)
	if !isMetered {
		return nil, errors.New("the request has no declared usage")
	}
	w := &current.watchdog
	if request.Body != nil && request.Body != http.NoBody &&
		(request.ContentLength <= 0 || request.ContentLength > MaxBufferedBodyBytes) {
		request = new(*request)
		request.Body = watchedBody{ReadCloser: request.Body, beforeRead: w.endWait, afterRead: w.startWait}
	}
	defer w.endRequest()
	response, err := t.Transport.RoundTrip(request)
	if err == nil {
		current.status, current.azureCode = response.StatusCode, response.Header.Get("X-Ms-Error-Code")
		t.clock.recordResponse(response.Header)
		if !t.isMinIO.Load() && strings.HasPrefix(response.Header.Get("Server"), "MinIO") {
			t.isMinIO.Store(true)
		}
		current.hasUsedKey = request.Method != http.MethodHead && usesBilledKey(response.Header)
		response.Body = watchedBody{ReadCloser: response.Body, beforeRead: w.startWait, afterRead: w.endWait}
	}
	return response, err
}

type watchedBody struct {
	io.ReadCloser
	beforeRead, afterRead func()
}

func (b watchedBody) Read(output []byte) (int, error) {
	b.beforeRead()
	defer b.afterRead()
	return b.ReadCloser.Read(output)
}
