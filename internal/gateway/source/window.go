package source

import (
	"context"
	"math"

	"golang.org/x/sync/semaphore"

	"github.com/hopcopy/hopcopy/internal/manifest"
	"github.com/hopcopy/hopcopy/internal/units"
)

const (
	initialWindowPartCount = 32
	// The window grows by 1/windowGrowthDivisor of the bytes that pass through it.
	windowGrowthDivisor = 16
)

// A window is the slow start of a source's bytes in flight. A bucket may be far slower than the plan, and chunks that
// only queue for it cost page faults and delay the completion of earlier objects. See journal/bucket-stores.md.
// A nil window has no limit.
type window struct{ freeBytes *semaphore.Weighted }

func newWindow() *window {
	w := &window{semaphore.NewWeighted(math.MaxInt64)}
	w.freeBytes.TryAcquire(math.MaxInt64 - int64(initialWindowPartCount*manifest.MinBucketPartSize))
	return w
}

// reserveChunk blocks until the window has room. A larger part counts as a smallest one, so it keeps its concurrency.
func (w *window) reserveChunk(ctx context.Context, size units.Bytes) (release func(), err error) {
	if w == nil {
		return func() {}, nil
	}
	weight := int64(min(size, manifest.MinBucketPartSize))
	return func() { w.freeBytes.Release(weight + weight/windowGrowthDivisor) }, w.freeBytes.Acquire(ctx, weight)
}
