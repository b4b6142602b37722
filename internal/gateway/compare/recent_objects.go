package compare

import (
	"context"
	"time"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// isTooRecent reports whether the job leaves object to a later one because of its modification time.
func (c *Config) isTooRecent(object *store.Object) bool {
	if !c.DeferAfter.IsZero() && object.ModTime.After(c.DeferAfter) {
		return true
	}
	return !c.DeferSentinelsFrom.IsZero() && !object.ModTime.Before(c.DeferSentinelsFrom) && c.PublishLast(object.Key)
}

// DeferLaterSentinels sets DeferSentinelsFrom for a bucket. Its pages are no snapshot, so a listing may have a sentinel
// that was written after its start, and lack objects that were written before that sentinel. A directory is read before
// its subdirectories. Buckets report whole seconds, so the call waits for the next one. It follows ApplySelection.
func (c *Config) DeferLaterSentinels(ctx context.Context, passStart time.Time) error {
	_, isDirectory := storeurl.GetDirectory(c.spec.GetSource().GetUrl())
	if isDirectory || len(c.selection.GetPublishLast()) == 0 {
		return nil
	}
	start := time.Now()
	if len(c.Checkpoint.GetLastKey()) > 0 && passStart.Before(start) {
		start = passStart
	}
	c.DeferSentinelsFrom = start.Truncate(time.Second).Add(time.Second)
	select {
	case <-time.After(time.Until(c.DeferSentinelsFrom)):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
