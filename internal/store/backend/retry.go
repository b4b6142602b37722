package backend

import (
	"context"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/retry"
)

// retrier repeats requests and has each attempt admitted.
type retrier struct{ admit store.AdmitFunc }

func (r retrier) admitUsage(ctx context.Context, usage store.Usage) error {
	if err := ctx.Err(); err != nil || r.admit == nil || usage == (store.Usage{}) {
		return err
	}
	return r.admit(ctx, usage)
}

func (r retrier) retryRequest(ctx context.Context, usage store.Usage, request func() error) error {
	var failures retry.Backoff
	for {
		if err := r.admitUsage(ctx, usage); err != nil {
			return err
		}
		err := request()
		if err == nil {
			return nil
		}
		if err := failures.WaitForRetry(ctx, err); err != nil {
			return err
		}
	}
}
