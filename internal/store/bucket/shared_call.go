package bucket

import (
	"context"
	"errors"

	"golang.org/x/sync/singleflight"
)

// shareCall runs call, which uses ctx, or waits for the call that is running in group.
// It starts again if that one was canceled through another caller's context.
func shareCall[T any](ctx context.Context, group *singleflight.Group, call func() (T, error)) (T, error) {
	return shareKeyedCall(ctx, group, "", call)
}

// shareKeyedCall is shareCall among the callers with the same key.
func shareKeyedCall[T any](ctx context.Context, group *singleflight.Group, key string, call func() (T, error),
) (T, error) {
	for {
		result, err, _ := group.Do(key, func() (any, error) { return call() })
		if ctx.Err() != nil || !errors.Is(err, context.Canceled) {
			return result.(T), err
		}
	}
}
