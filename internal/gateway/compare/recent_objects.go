package compare

import (
	"context"
	"path/filepath"
	"strings"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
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

// isLaterSentinel reports whether object is a sentinel that may have got its key after the start of the listing.
func (c *Config) isLaterSentinel(object *store.Object) bool {
	if c.DeferSentinelsFrom.IsZero() || !c.PublishLast(object.Key) {
		return false
	}
	root, isDirectory := storeurl.GetDirectory(c.spec.GetSource().GetUrl())
	if !isDirectory {
		return !object.ModTime.Before(c.DeferSentinelsFrom)
	}
	// A rename keeps the modification time, and changes the status of only the renamed file and of its parent.
	hasChanged := func(key string) bool {
		return !local.ReadChangeTime(filepath.Join(root, key)).Before(c.DeferSentinelsFrom)
	}
	readRenameTime := local.ReadRenameTime
	if c.isListedInParts(object.Key) {
		readRenameTime = local.ReadChangeTime // A new entry may follow a rename that another attempt has missed.
	}
	for directory := range manifest.IterateParents(object.Key) {
		if !readRenameTime(filepath.Join(root, directory)).Before(c.DeferSentinelsFrom) &&
			hasChanged(manifest.GetParentPrefix(directory)) {
			return true
		}
	}
	return hasChanged(object.Key)
}

// isListedInParts reports whether another shard or an earlier attempt lists some keys that sentinelKey covers.
func (c *Config) isListedInParts(sentinelKey string) bool {
	prefix, isMarker := strings.CutSuffix(sentinelKey, receipt.MarkerPath)
	if !isMarker {
		prefix = manifest.GetParentPrefix(sentinelKey)
	}
	return strings.HasPrefix(string(c.Checkpoint.GetLastKey()), prefix) || strings.HasPrefix(c.Cursor.GetLastKey(), prefix)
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
