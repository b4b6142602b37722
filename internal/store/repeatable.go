package store

import "context"

type repeatableKey struct{}

// WithRepeatableWrites states that each write and deletion under the result is harmless if it is applied twice, or
// after any later request. A bucket may then hedge it.
func WithRepeatableWrites(ctx context.Context) context.Context {
	return context.WithValue(ctx, repeatableKey{}, true)
}

// HasRepeatableWrites reports whether ctx comes from WithRepeatableWrites.
func HasRepeatableWrites(ctx context.Context) bool { return ctx.Value(repeatableKey{}) != nil }
