package backend

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	retryTimeout      = 30 * time.Second
	initialRetryDelay = 10 * time.Millisecond
	maxRetryDelay     = 2 * time.Second
)

var permanentErrors = []error{
	store.ErrNotFound, store.ErrExists, store.ErrChanged, store.ErrIncomplete,
	store.ErrCorrupt, store.ErrFenced, store.ErrUnavailable,
}

func isTransient(err error) bool {
	if _, isObjectError := errors.AsType[*store.ObjectError](err); err == nil || isObjectError {
		return false
	}
	return !slices.ContainsFunc(permanentErrors, func(target error) bool { return errors.Is(err, target) })
}

// retryTimeoutError is a transient error that lasted for retryTimeout. It matches store.ErrUnavailable.
type retryTimeoutError struct{ cause error }

func (e *retryTimeoutError) Error() string {
	return fmt.Sprintf("%v: %v", store.ErrUnavailable, e.cause)
}

func (e *retryTimeoutError) Unwrap() []error { return []error{store.ErrUnavailable, e.cause} }

// backoff is the state of one sequence of consecutive failures.
type backoff struct {
	deadline time.Time
	delay    time.Duration
}

// waitForRetry returns nil when the operation that failed with err is to be repeated, and otherwise its final error.
func (b *backoff) waitForRetry(ctx context.Context, err error) error {
	switch {
	case !isTransient(err):
		return err
	case ctx.Err() != nil:
		return ctx.Err()
	case b.deadline.IsZero():
		b.deadline, b.delay = time.Now().Add(retryTimeout), initialRetryDelay
	case time.Now().After(b.deadline):
		return &retryTimeoutError{cause: fmt.Errorf("retried for %v: %w", retryTimeout, err)}
	}
	select {
	case <-time.After(b.delay/2 + rand.N(b.delay/2)):
		b.delay = min(4*b.delay, maxRetryDelay)
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// retrier repeats requests and has each attempt admitted.
type retrier struct{ admit store.AdmitFunc }

func (r retrier) admitUsage(ctx context.Context, usage store.Usage) error {
	if err := ctx.Err(); err != nil || r.admit == nil || usage == (store.Usage{}) {
		return err
	}
	return r.admit(ctx, usage)
}

func (r retrier) retryRequest(ctx context.Context, usage store.Usage, request func() error) error {
	var failures backoff
	for {
		if err := r.admitUsage(ctx, usage); err != nil {
			return err
		}
		err := request()
		if err == nil {
			return nil
		}
		if err := failures.waitForRetry(ctx, err); err != nil {
			return err
		}
	}
}
