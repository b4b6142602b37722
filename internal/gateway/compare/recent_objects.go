package compare

import (
	"context"
	"path/filepath"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/local"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// isTooRecent reports whether the job leaves object to a later one because of its modification time.
func (c *Config) isTooRecent(object *store.Object) bool {
	if !c.DeferAfter.IsZero() && object.ModTime.After(c.DeferAfter) {
		return true
	}
	return c.isLaterSentinel(object)
}

// isLaterSentinel reports whether object is a sentinel that was written after the start of the listing.
func (c *Config) isLaterSentinel(object *store.Object) bool {
	if c.DeferSentinelsFrom.IsZero() || !c.PublishLast(object.Key) {
		return false
	}
	writeTime := object.ModTime
	if root, isDirectory := storeurl.GetDirectory(c.spec.GetSource().GetUrl()); isDirectory {
		writeTime = local.ReadChangeTime(filepath.Join(root, object.Key)) // A rename keeps the modification time.
	}
	return !writeTime.Before(c.DeferSentinelsFrom)
}

// DeferLaterSentinels sets DeferSentinelsFrom. A listing is no snapshot, so it may have a sentinel that was written
// after its start, and lack objects that were written before that sentinel. Buckets and some file systems report whole
// seconds, so the call waits for the next one. It follows ApplySelection.
func (c *Config) DeferLaterSentinels(ctx context.Context, passStart time.Time) error {
	if !c.hasSentinelGlobs() {
		return nil
	}
	start := time.Now()
	if (len(c.Checkpoint.GetLastKey()) > 0 || !c.Cursor.HasAllKeys()) && passStart.Before(start) {
		start = passStart
	}
	c.DeferSentinelsFrom = start.Truncate(time.Second).Add(time.Second)
	return concurrent.Sleep(ctx, time.Until(c.DeferSentinelsFrom)+local.MaxChangeTimeLag)
}
