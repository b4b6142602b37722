package bucket

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/aws/smithy-go"
	"github.com/cenkalti/backoff/v5"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket/throttle"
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
	// OnStreamFailure is set if the body arrives while it is sent, and gets the error of each attempt that the server
	// or the network has failed. Such a request takes no slot of the throttle, because the bodies of the requests that
	// wait for one would hold the memory that its own body needs. Its sender limits the concurrency.
	OnStreamFailure func(error)
	// retryFee is added to each attempt that follows one that the provider may have billed.
	retryFee units.Money
}

// DescribeRead returns a request that is billed as a read of size bytes of content.
func DescribeRead(name string, size units.Bytes) Request {
	return Request{Name: name, Usage: store.Usage{Reads: 1, BytesRead: size}}
}

// DescribeWrite returns a request without content that is billed as a write, as listings also are.
func DescribeWrite(name string) Request { return Request{Name: name, Usage: store.Usage{Writes: 1}} }

// DescribeAssembly returns a write whose content the server concatenates from staged parts.
func DescribeAssembly(name string) Request {
	return Request{Name: name, Usage: store.Usage{Writes: 1}, IsSlow: true}
}

// Requester meters, limits and retries the requests to one bucket, and validates the responses.
type Requester struct {
	// HTTPClient is for the SDK. It sends only requests whose context comes from SendRequest.
	HTTPClient *http.Client
	// ClassifyError is set by the Client. It returns the result of ClassifyStatus, or a more exact one, for an SDK error.
	ClassifyError func(error) error

	admit                                  store.AdmitFunc
	recordFailure                          func()
	recordLatency                          func(time.Duration)
	payForListing                          func(context.Context, units.Bytes) (func(units.Bytes), error)
	maxPageBytes                           units.Bytes
	throttle                               *throttle.Throttle
	retryTimeout                           time.Duration
	readHealth, writeHealth                health
	stalls                                 stallHistory
	readHedges, listingHedges, writeHedges hedgePolicy
	validator                              validator
	credentials                            credentialCache
	settings                               store.Settings
	fees                                   store.RequestFees
	defaultClass                           defaultClassFees
	clock                                  serverClock
	trust                                  tls.Config
	reportedReplicationPrice               atomic.Pointer[units.USDPerGB]
	isKeyBilled, hasSucceeded              atomic.Bool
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

type gateKey struct{}

// A gate runs one attempt by calling send, or returns a permanent error instead.
type gate func(ctx context.Context, send func() error) error

// withGate makes each attempt under the result pass g once it has the slot of its key range.
func withGate(ctx context.Context, g gate) context.Context {
	return context.WithValue(ctx, gateKey{}, g)
}

// passGate ignores the gate for the request of a write guard, whose write has passed it.
func passGate(ctx context.Context, send func() error) error {
	if g, hasGate := ctx.Value(gateKey{}).(gate); hasGate && ctx.Value(attemptKey{}) == nil {
		return g(ctx, send)
	}
	return send()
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
	return retry.IsTransient(err) && !isThrottled && a.method != "" && !a.isReadOnly()
}

func (a *attempt) isReadOnly() bool { return a.method == http.MethodGet || a.method == http.MethodHead }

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
	// hedgeCount is the number of earlier attempts that were abandoned.
	hedgeCount int
	watchdog   watchdog
}

func newRequester(options store.Options) *Requester {
	r := &Requester{admit: options.Admit, throttle: throttle.New(), settings: options.Settings, fees: options.Fees}
	r.retryTimeout, r.recordFailure, r.recordLatency = outageTimeout, options.RecordFailure, options.RecordLatency
	r.readHedges.stalls, r.listingHedges.stalls, r.writeHedges.stalls = &r.stalls, &r.stalls, &r.stalls
	r.isKeyBilled.Store(options.Fees.Key > 0)
	r.validator.isSource = options.IsSource
	r.HTTPClient = newHTTPClient(r.admitRequest, &r.clock, &r.trust)
	return r
}

func (r *Requester) admitRequest(request *http.Request, current *attempt) error {
	current.admissionErr = r.admit.AdmitUsage(request.Context(), r.addFees(current))
	guard := getWriteGuard(request.Context())
	isDeletion := request.Method == http.MethodDelete && request.Context().Value(unansweredKey{}) != nil
	if current.admissionErr == nil && guard != nil && (current.request.Usage.Writes > 0 || isDeletion) {
		current.admissionErr = guard(current.ctx)
	}
	if current.admissionErr != nil {
		return current.admissionErr
	}
	current.method = request.Method
	if policy := r.selectHedgePolicy(current); policy != nil {
		current.watchdog.allowHedge(policy, current.hedgeCount)
	}
	return nil
}

// selectHedgePolicy returns nil if the attempt may not be hedged.
func (r *Requester) selectHedgePolicy(current *attempt) *hedgePolicy {
	switch {
	case current.isReadOnly() && current.request.Usage.Writes > 0:
		return &r.listingHedges
	case current.isReadOnly():
		return &r.readHedges
	case store.HasRepeatableWrites(current.ctx) && !current.request.IsSlow:
		return &r.writeHedges
	}
	return nil
}

// acquireSlot lets the request of a write guard use the slot of the write that waits for it.
func (r *Requester) acquireSlot(ctx context.Context, request Request, isRetry bool) (throttle.Slot, error) {
	if ctx.Value(attemptKey{}) != nil || request.OnStreamFailure != nil {
		return throttle.Slot{}, nil
	}
	return r.throttle.AcquireSlot(ctx, request.Name, isRetry)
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
	var history attemptHistory
	return retry.RunAttempts(ctx, r.retryTimeout, func() error {
		admissionErr, err := r.runAttempt(ctx, request, &history, send)
		for admissionErr == nil && errors.Is(err, ErrHedged) { // A hedge is no failure, and starts no retry timeout.
			history.lastErr = err
			history.hedgeCount++
			admissionErr, err = r.runAttempt(ctx, request, &history, send)
		}
		if admissionErr != nil && history.lastErr != nil {
			return backoff.Permanent(fmt.Errorf("%w after: %w", admissionErr, history.lastErr))
		} else if admissionErr != nil {
			return backoff.Permanent(admissionErr)
		}
		if err != nil && ctx.Err() == nil && request.OnStreamFailure != nil {
			request.OnStreamFailure(err)
		}
		if history.lastErr = err; r.recordFailure != nil && retry.IsTransient(err) {
			r.recordFailure()
		}
		return err
	})
}

// An attemptHistory describes the failed attempts of one request.
type attemptHistory struct {
	lastErr error
	denials denialHistory
	// stallTimeout is the last one that has expired.
	stallTimeout time.Duration
	hedgeCount   int
	// mayBeBilled means that the last attempt was a write that the server may have applied.
	mayBeBilled bool
}

func (r *Requester) runAttempt(
	ctx context.Context, request Request, history *attemptHistory, send func(context.Context) error,
) (admissionErr, err error) {
	var credential *store.Credential
	if r.credentials.load != nil {
		if credential, err = r.credentials.getCredential(ctx); err != nil {
			return nil, err
		}
	}
	slot, err := r.acquireSlot(ctx, request, history.lastErr != nil)
	if err != nil {
		return nil, err
	}
	health := &r.readHealth
	if request.Usage.Writes > 0 {
		health = &r.writeHealth
	}
	if history.mayBeBilled {
		request.Usage.RetrievalFee += request.retryFee
	}
	current := &attempt{
		request: request, credential: credential, hedgeCount: history.hedgeCount,
		watchdog: watchdog{timeout: maxStallTimeout, health: health},
	}
	if !request.IsSlow {
		current.watchdog.timeout = min(max(health.getStallTimeout(), 2*history.stallTimeout), maxStallTimeout)
	}
	current.ctx, current.watchdog.cancel = context.WithCancelCause(context.WithValue(ctx, attemptKey{}, current))
	defer current.watchdog.cancel(nil)
	err = passGate(ctx, func() error {
		startTime := time.Now()
		if err := send(current.ctx); err != nil {
			return r.describeFailure(current, err)
		}
		if r.recordLatency != nil {
			r.recordLatency(time.Since(startTime))
		}
		return nil
	})
	if errors.Is(err, errStalled) {
		history.stallTimeout = current.watchdog.getTimeout()
	}
	history.mayBeBilled = current.mayTakeEffect(err)
	if isUnanswered, isTracked := ctx.Value(unansweredKey{}).(*atomic.Bool); isTracked && history.mayBeBilled {
		isUnanswered.Store(true)
	}
	slot.Release(errors.Is(err, ErrThrottled))
	current.admissionErr = cmp.Or(current.admissionErr, r.settleKeyFee(ctx, current), r.settleClassFees(ctx))
	if err = r.reviseDenial(ctx, credential, &history.denials, err); err == nil {
		r.hasSucceeded.Store(true)
	}
	switch {
	case ctx.Err() != nil, current.admissionErr != nil, errors.Is(err, ErrHedged):
	case !retry.IsTransient(err):
		if !request.IsSlow {
			r.recordResponse(current)
		}
	case health.recordFailure():
		err = &retry.TimeoutError{Cause: fmt.Errorf("all requests failed for %v: %w", outageTimeout, err)}
	}
	return current.admissionErr, err
}

// describeFailure gives its class to the error with which the SDK's call has ended.
func (r *Requester) describeFailure(current *attempt, err error) error {
	name, w := current.request.Name, &current.watchdog
	switch cause := context.Cause(current.ctx); {
	case errors.Is(cause, ErrHedged):
		return fmt.Errorf("%q: %w", name, ErrHedged)
	case errors.Is(cause, errStalled):
		w.health.recordStall(w.getTimeout())
		r.stalls.recordStall()
		return fmt.Errorf("%q: %w for %v", name, errStalled, w.getTimeout())
	}
	class := r.ClassifyError(err)
	if class == nil && current.status == http.StatusInternalServerError {
		class = errInternal
	}
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted && !r.hasSucceeded.Load() {
		class = errUntrusted
	}
	return convertError(name, class, err)
}

// recordResponse records a success or a permanent error.
func (r *Requester) recordResponse(current *attempt) {
	wait := current.watchdog.getLongestWait()
	current.watchdog.health.recordResponse(wait)
	if wait >= minStallTimeout {
		r.stalls.recordStall()
	}
	if policy := r.selectHedgePolicy(current); policy != nil {
		policy.recordResponse(wait)
	}
}
