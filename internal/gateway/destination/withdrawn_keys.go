package destination

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store"
)

// checkWithdrawal refuses a job that could send keys that were withdrawn from the destination's root.
func (c *destinationLocker) checkWithdrawal(ctx context.Context, target store.Metadata) error {
	withdrawal, err := receipt.ReadWithdrawal(ctx, target)
	if err != nil {
		return err
	}
	if err := withdrawal.CheckJob(c.config.Assignment.GetSpec(), c.config.Index, ""); err != nil {
		return outcome.WithClass(outcome.Fatal, err)
	}
	return nil
}

// checkOtherRootWithdrawal is checkWithdrawal for root, which rootPrefix separates from the destination. A newer record
// of the destination supersedes that of root, because its job has passed or overridden this check.
func (c *destinationLocker) checkOtherRootWithdrawal(
	ctx context.Context,
	root store.Metadata,
	rootPrefix string,
) error {
	other, err := receipt.ReadWithdrawal(ctx, root)
	if errors.Is(err, store.ErrOutage) {
		return err
	}
	refusal := other.CheckJob(c.config.Assignment.GetSpec(), c.config.Index, rootPrefix)
	if refusal == nil {
		return nil
	}
	target, err := c.config.GetStore()
	if err != nil {
		return err
	}
	own, err := receipt.ReadWithdrawal(ctx, target)
	if err != nil || own != nil && own.Time.After(other.Time) {
		return err
	}
	return outcome.WithClass(outcome.Fatal, refusal)
}

// recordWithdrawal precedes the job's first deletion and its completion. It keeps the stricter record of a concurrent job.
func (d *Destination) recordWithdrawal(ctx context.Context, target store.Metadata, writer store.MetadataWriter) error {
	spec := d.config.Assignment.GetSpec()
	if !selection.RecordsWithdrawal(spec, d.config.Index) {
		return nil
	}
	d.withdrawalMutex.Lock()
	defer d.withdrawalMutex.Unlock()
	previous, err := receipt.ReadWithdrawal(ctx, target)
	if err != nil || previous != nil && previous.JobID == d.config.JobID {
		return err
	}
	if isStricter := previous.CheckJob(spec, d.config.Index, "") != nil; isStricter && !previous.IsUnreadable {
		return nil
	}
	withdrawal := selection.NewWithdrawal(d.config.JobID, time.Now().UTC(), spec, d.config.Index)
	if err := receipt.WriteWithdrawal(ctx, writer, withdrawal); err != nil {
		return fmt.Errorf("record the withdrawal: %w", err)
	}
	return nil
}
