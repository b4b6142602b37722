package destination

import (
	"context"
	"errors"

	"github.com/hopcopy/hopcopy/internal/job/receipt"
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

// checkCopy detects a destination that has lost receipts, was changed by another job, or was emptied at any time
// after the pass wrote its first receipt file.
func (f *finisher) checkCopy(ctx context.Context) error {
	objectCount := f.task.GetTotal().GetObjects()
	if objectCount == 0 {
		return nil
	}
	// The sample key may be one that has failed.
	if key := string(f.task.GetSampleKey()); key != "" && !f.task.GetHasFailures() {
		if err := f.requireObjects(ctx, f.target, key); err != nil {
			return err
		}
	}
	return receipt.CheckPass(ctx, f.target, receipt.PassTotals{
		JobID: f.config.JobID, Pass: f.pass, FileCount: f.task.GetReceiptFileCount(), ObjectCount: objectCount,
		WasUnowned:    f.owner.FollowsComparison && f.owner.Pass == f.pass.GetNumber(),
		RequireObject: func(ctx context.Context, key string) error { return f.requireObjects(ctx, f.target, key) },
	})
}

func (d *Destination) requireObjects(ctx context.Context, target store.Store, keys ...string) error {
	if d.policy.DeliversOnce {
		return nil
	}
	for _, key := range keys {
		if _, err := target.Stat(ctx, key); errors.Is(err, store.ErrNotFound) {
			return describeLoss(key)
		} else if err != nil {
			return err
		}
	}
	return nil
}
