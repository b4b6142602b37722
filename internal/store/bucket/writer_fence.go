package bucket

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/hopcopy/hopcopy/internal/store"
)

// defaultMaxFenceCheckAge is below the silence after which a gateway is declared lost,
// so a gateway that wakes from such a freeze reads its fence before it sends another write.
const defaultMaxFenceCheckAge = 2 * time.Second

// A writerFence is the file that one writer reads before it publishes.
type writerFence struct {
	metadata *metadataFiles
	name     string
	// checkUnixNanos is the start of a recent successful checkOpen.
	checkUnixNanos atomic.Int64
	checks         singleflight.Group
}

func (f *writerFence) checkOpen(ctx context.Context) error {
	startTime := time.Now()
	content, err := f.metadata.ReadMetadata(ctx, f.name)
	if ignoreNotFound(err) == nil && string(content) != writerOpen {
		return fmt.Errorf("%q: %w", f.name, store.ErrFenced)
	}
	if err == nil {
		// The wall clock also advances while a VM is suspended.
		f.checkUnixNanos.Store(startTime.UnixNano())
	}
	return err
}

func (f *writerFence) isCheckStale() bool {
	return time.Since(time.Unix(0, f.checkUnixNanos.Load())).Abs() > f.metadata.root.maxFenceCheckAge
}

// refreshCheck repeats a stale check. The second attempt covers a freeze during the first,
// and there is no third, so that a slow store still makes progress.
func (f *writerFence) refreshCheck(ctx context.Context) error {
	for attemptCount := 0; attemptCount < 2 && f.isCheckStale(); attemptCount++ {
		if _, err := shareCall(ctx, &f.checks, func() (struct{}, error) {
			return struct{}{}, f.checkOpen(ctx)
		}); err != nil {
			return err
		}
	}
	return nil
}

type fenceKey struct{}

func withFence(ctx context.Context, fence *writerFence) context.Context {
	return context.WithValue(ctx, fenceKey{}, fence)
}

// CheckFence returns store.ErrFenced within Client.PutPart or Client.PutOnlyPart of a data key if the writer is fenced.
func CheckFence(ctx context.Context) error {
	if fence, isDataKey := ctx.Value(fenceKey{}).(*writerFence); isDataKey {
		return fence.checkOpen(ctx)
	}
	return nil
}
