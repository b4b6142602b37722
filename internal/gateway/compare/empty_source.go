package compare

import (
	"context"
	"errors"

	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
)

// A source without a file may be a lost mount, even if it has directories such as lost+found.

var errEmptySource = outcome.WithClass(outcome.Fatal,
	errors.New("--delete refuses a source without selected files; check that it is mounted"))

func containsFile(ctx context.Context, source store.Store) (bool, error) {
	for object, err := range source.List(ctx, store.KeyRange{}) {
		if !store.IsObjectError(err) && (err != nil || object.Kind != store.KindDirectory) {
			return err == nil, err
		}
	}
	return false, nil
}

func isSelectedFile(entry manifest.Entry) bool {
	return entry.Kind != store.KindDirectory && entry.GetMask(decision.Inspect) != 0
}

// checkWholeListing follows the last key of the last shard. It fails a listing with DeletesRemoved that selects no file,
// or whose source has none when it ends.
func (c *Config) checkWholeListing(ctx context.Context) (err error) {
	if err := c.confirmRunGlobs(ctx); err != nil {
		return err
	}
	if err := c.checkDestinationRules(); err != nil || !c.options.DeletesRemoved {
		return err
	}
	// A destination may lose all of its share, and a run, whose sentinel proves the mount, may have none.
	hasFile := c.hasFile.Load() || c.options.DeletesExcluded || c.selection.GetRequiresSentinels()
	if hasFile {
		hasFile, err = containsFile(ctx, c.Source)
	}
	if err == nil && !hasFile {
		return errEmptySource
	}
	return err
}

// mayRetireReceipts is RetiresReceipts, except that an empty source does not erase the proof of what was delivered once.
func (c *Config) mayRetireReceipts(ctx context.Context) (bool, error) {
	if c.options.DeliversOnce && c.RetiresReceipts {
		return containsFile(ctx, c.Source)
	}
	return c.RetiresReceipts, nil
}
