package destination

import (
	"context"
	"errors"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/store"
)

// checkOldestObjects detects a destination that was emptied during the pass, which deletes the oldest objects too.
// It checks the oldest object of the request, and that of this gateway's first request in the pass. It follows the
// write of the receipt file, so a later deletion of the whole destination is detected by the loss of that file.
func (d *Destination) checkOldestObjects(ctx context.Context, target store.Store, pass uint32, oldestKey string) error {
	keys := []string{oldestKey}
	if firstKey, isKnown := d.firstKeys.LoadOrStore(pass, keys[0]); isKnown {
		keys = append(keys, firstKey.(string))
	}
	return d.requireObjects(ctx, target, keys...)
}

func (d *Destination) requireObjects(ctx context.Context, target store.Store, keys ...string) error {
	if d.policy.DeliversOnce {
		return nil
	}
	return pipeline.VisitIndexes(ctx, len(keys), len(keys), func(ctx context.Context, i int) error {
		_, err := target.Stat(ctx, keys[i])
		if errors.Is(err, store.ErrNotFound) {
			return describeLoss(keys[i])
		}
		return err
	})
}
