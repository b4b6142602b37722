package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/aws/smithy-go"
	"github.com/cenkalti/backoff/v5"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/retry"
)

// Request describes one HTTP request. A free request has no Usage.
type Request struct {
	Name  string
	Usage store.Usage
	// IsSlow means that the server may work for minutes before it answers.
	IsSlow bool
	// HasContent means that the server encrypts or decrypts an object.
	HasContent bool
}

// DescribeRead returns a request that is billed as a read of size bytes of content.
func DescribeRead(name string, size units.Bytes) Request {
	return Request{Name: name, Usage: store.Usage{Reads: 1, BytesRead: size}}
}

// DescribeWrite returns a request without content that is billed as a write, as listings also are.
func DescribeWrite(name string) Request { return Request{Name: name, Usage: store.Usage{Writes: 1}} }

// DescribeAssembly returns a write whose content the server copies or concatenates.
func DescribeAssembly(name string) Request {
	return Request{Name: name, Usage: store.Usage{Writes: 1}, IsSlow: true}
}

// Requester meters, limits and retries the requests to one bucket, and validates the responses.
type Requester struct {
	// HTTPClient is for the SDK. It sends only requests whose context comes from SendRequest.
	HTTPClient *http.Client
	// ClassifyError is set by the Client. It returns the result of ClassifyStatus, or a more exact one, for an SDK error.
	ClassifyError func(error) error

	admit                     store.AdmitFunc
	payForListing             func(context.Context, units.Bytes) (func(units.Bytes), error)
	maxPageBytes              units.Bytes
	throttle                  *throttle
	retryTimeout              time.Duration
	readHealth, writeHealth   health
	validator                 validator
	credentials               credentialCache
	settings                  store.Settings
	fees                      store.RequestFees
	defaultClass              defaultClassFees
	clock                     serverClock
	isKeyBilled, hasSucceeded atomic.Bool
	// checksPreconditions is true unless the server is known to apply the precondition of a write.
	checksPreconditions atomic.Bool
	statObject          func(ctx context.Context, name string) (store.Object, error)
}

type attemptKey struct{}

type writeGuardKey struct{}

// withWriteGuard makes each write or object deletion under the result call guard after all waiting, just before it is sent.
func withWriteGuard(ctx context.Context, guard func(context.Context) error) context.Context {
	return context.WithValue(ctx, writeGuardKey{}, guard)
}

// getWriteGuard returns nil if ctx has no guard.
func getWriteGuard(ctx context.Context) func(context.Context) error {
	guard, _ := ctx.Value(writeGuardKey{}).(func(context.Context) error)
	return guard
}

type unansweredKey struct{}

// withReplyTracking makes each write or deletion under the result that gets no final reply set isUnanswered.
func withReplyTracking(ctx context.Context, isUnanswered *atomic.Bool) context.Context {
	return context.WithValue(ctx, unansweredKey{}, isUnanswered)
}

// mayTakeEffect reports whether an attempt that has failed with err may have changed the bucket, or may still do so.
// The provider's own throttling is final, unlike a bare status 5xx, which a proxy may send for a forwarded request.
func (a *attempt) mayTakeEffect(err error) bool {
	apiErr, hasCode := errors.AsType[smithy.APIError](err)
	isThrottled := a.status == http.StatusTooManyRequests || a.azureCode == "ServerBusy" ||
		hasCode && apiErr.ErrorCode() == "SlowDown"
	return retry.IsTransient(err) && !isThrottled && a.method != "" && a.method != http.MethodGet &&
		a.method != http.MethodHead
}

// attempt connects one SDK call to the HTTP requests that it causes.
type attempt struct {
	// ctx lacks the values that the SDK adds for its own call.
	ctx                       context.Context
	request                   Request
	credential                *store.Credential
	hasUsedKey, hasPaidKeyFee bool
	// status is that of the response, or zero without one.
	status int
	// method is that of the last HTTP request that was admitted, and azureCode is the error code of its response.
	method, azureCode string
	admissionErr      error
	watchdog          watchdog
}

func newRequester(options store.Options) *Requester {
	r := &Requester{admit: options.Admit, throttle: newThrottle(), settings: options.Settings, fees: options.Fees}
	r.retryTimeout = outageTimeout
	r.isKeyBilled.Store(options.Fees.Key > 0)
	r.validator.isSource = options.IsSource
	r.HTTPClient = newHTTPClient(r.admitRequest, &r.clock)
	return r
}

func (r *Requester) admitRequest(request *http.Request, current *attempt) error {
	current.admissionErr = r.admit.AdmitUsage(request.Context(), r.addFees(current))
	guard := getWriteGuard(request.Context())
	isDeletion := request.Method == http.MethodDelete && request.Context().Value(unansweredKey{}) != nil
	if current.admissionErr == nil && guard != nil && (current.request.Usage.Writes > 0 || isDeletion) {
		current.admissionErr = guard(current.ctx)
	}
	if current.admissionErr == nil {
		current.method = request.Method
	}
	return current.admissionErr
}

// acquireSlot lets the request of a write guard use the slot of the write that waits for it.
func (r *Requester) acquireSlot(ctx context.Context) (release func(isThrottled bool), err error) {
	if ctx.Value(attemptKey{}) != nil {
		return func(bool) {}, nil
	}
	return r.throttle.acquireSlot(ctx)
}

// SendRequest is RunRequest for a call with a result.
func SendRequest[T any](ctx context.Context, r *Requester, request Request, send func(context.Context) (T, error),
) (response T, err error) {
	err = r.RunRequest(ctx, request, func(ctx context.Context) (err error) {
		response, err = send(ctx)
		return err
	})
	return response, err
}

// RunRequest runs send, which makes one SDK call with the given context, until it succeeds or fails permanently.
func (r *Requester) RunRequest(ctx context.Context, request Request, send func(context.Context) error) error {
	var previousErr error
	var denials denialHistory
	return retry.RunAttempts(ctx, r.retryTimeout, func() error {
		admissionErr, err := r.runAttempt(ctx, request, &denials, send)
		if admissionErr != nil && previousErr != nil {
			return backoff.Permanent(fmt.Errorf("%w after: %w", admissionErr, previousErr))
		} else if admissionErr != nil {
			return backoff.Permanent(admissionErr)
		}
		previousErr = err
		return err
	})
}

func (r *Requester) runAttempt(
	ctx context.Context, request Request, denials *denialHistory, send func(context.Context) error,
) (admissionErr, err error) {
	var credential *store.Credential
	if r.credentials.load != nil {
		if credential, err = r.credentials.getCredential(ctx); err != nil {
			return nil, err
		}
	}
	release, err := r.acquireSlot(ctx)
	if err != nil {
		return nil, err
	}
	health := &r.readHealth
	if request.Usage.Writes > 0 {
		health = &r.writeHealth
	}
	current := &attempt{
		request: request, credential: credential, watchdog: watchdog{timeout: maxStallTimeout, health: health},
	}
	if !request.IsSlow {
		current.watchdog.timeout = health.getStallTimeout()
	}
	current.ctx, current.watchdog.cancel = context.WithCancelCause(context.WithValue(ctx, attemptKey{}, current))
	defer current.watchdog.cancel(nil)
	if err = send(current.ctx); err != nil && errors.Is(context.Cause(current.ctx), errStalled) {
		health.recordStall(current.watchdog.getTimeout())
		err = fmt.Errorf("%q: %w for %v", request.Name, errStalled, current.watchdog.getTimeout())
	} else if err != nil {
		class := r.ClassifyError(err)
		if class == nil && current.status == http.StatusInternalServerError {
			class = errInternal
		}
		err = convertError(request.Name, class, err)
	}
	if isUnanswered, isTracked := ctx.Value(unansweredKey{}).(*atomic.Bool); isTracked && current.mayTakeEffect(err) {
		isUnanswered.Store(true)
	}
	release(errors.Is(err, ErrThrottled))
	current.admissionErr = cmp.Or(current.admissionErr, r.settleKeyFee(ctx, current), r.settleClassFees(ctx))
	if err = r.reviseDenial(ctx, credential, denials, err); err == nil {
		r.hasSucceeded.Store(true)
	}
	switch {
	case ctx.Err() != nil, current.admissionErr != nil:
	case !retry.IsTransient(err):
		if !request.IsSlow {
			health.recordResponse(current.watchdog.getLongestWait())
		}
	case health.recordFailure():
		err = &retry.TimeoutError{Cause: fmt.Errorf("all requests failed for %v: %w", outageTimeout, err)}
	}
	return current.admissionErr, err
}
