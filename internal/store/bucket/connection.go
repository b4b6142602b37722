package bucket

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"sync"
	"time"
)

const (
	connectTimeout = 10 * time.Second
	idleTimeout    = 15 * time.Second
)

var errStalled = errors.New("the server sent and accepted no byte")

// newHTTPClient returns a client for requests whose context has an attempt. It calls admit before it sends each.
func newHTTPClient(admit func(*http.Request, *attempt) error, clock *serverClock) *http.Client {
	// With its own DialContext the transport uses HTTP/1.1, so concurrent requests have separate TCP connections.
	transport := &http.Transport{
		DialContext: dialServer, DialTLSContext: dialTLSServer, TLSHandshakeTimeout: connectTimeout,
		MaxIdleConnsPerHost: maxRequestCount, IdleConnTimeout: idleTimeout,
		DisableCompression: true,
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
		Transport:     watchedTransport{transport, clock},
	}
}

type watchedTransport struct {
	*http.Transport
	clock *serverClock
}

func (t watchedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	current, isMetered := request.Context().Value(attemptKey{}).(*attempt)
	if !isMetered {
		return nil, errors.New("the request has no declared usage")
	}
	w := &current.watchdog
	if request.Body != nil && request.Body != http.NoBody {
		request = new(*request)
		request.Body = watchedBody{ReadCloser: request.Body, beforeRead: w.endWait, afterRead: w.startWait}
	}
	defer w.endWait()
	response, err := t.Transport.RoundTrip(request)
	if err == nil {
		current.status, current.azureCode = response.StatusCode, response.Header.Get("X-Ms-Error-Code")
		t.clock.recordResponse(response.Header)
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

// A watchdog cancels an attempt that has waited for the server for timeout, or for the longer one that health implies
// by then.
type watchdog struct {
	health *health
	cancel context.CancelCauseFunc

	mutex   sync.Mutex
	timeout time.Duration
	timer   *time.Timer
	// waitStartTime is zero between waits.
	waitStartTime time.Time
	longestWait   time.Duration
}

func (w *watchdog) startWait() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.waitStartTime = time.Now()
	if w.timer == nil {
		w.timer = time.AfterFunc(w.timeout, w.checkTimeout)
	} else {
		w.timer.Reset(w.timeout)
	}
}

func (w *watchdog) checkTimeout() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.waitStartTime.IsZero() {
		return
	}
	w.timeout = max(w.timeout, w.health.getAnsweredTimeout())
	if remaining := w.timeout - time.Since(w.waitStartTime); remaining > 0 {
		w.timer.Reset(remaining)
	} else {
		w.cancel(errStalled)
	}
}

func (w *watchdog) getTimeout() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.timeout
}

func (w *watchdog) endWait() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.waitStartTime.IsZero() {
		w.timer.Stop()
		w.longestWait = max(w.longestWait, time.Since(w.waitStartTime))
		w.waitStartTime = time.Time{}
	}
}

func (w *watchdog) getLongestWait() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.longestWait
}
