package destination

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store"
)

// describeOrigin returns the description of the job in the documents of its destination.
func describeOrigin(config Config) receipt.Origin {
	spec := config.Assignment.GetSpec()
	return receipt.Origin{
		JobID:       config.JobID,
		Source:      spec.GetSource().GetRegion() + "=" + spec.GetSource().GetUrl(),
		SourceID:    receipt.ComputeSourceID(spec.GetSource()),
		SelectionID: selection.ComputeID(spec.GetSelection(), config.getLocation()),
		Filters:     selection.DescribeFilters(spec, config.Index),
	}
}

// recordCompletion writes the delivery record, and then the marker that identifies it and the receipts.
func (f *finisher) recordCompletion(ctx context.Context, unfinished []receipt.Origin) error {
	table, err := receipt.OpenTable(ctx, f.target)
	if err != nil {
		return err
	}
	origin := f.writers.origin
	delivery := receipt.Delivery{Origin: origin, StartTime: f.owner.ClaimTime, EndTime: time.Now().UTC()}
	var search errgroup.Group
	search.Go(func() error { return table.FindRetiredRanges(ctx) })
	deliveryErr := table.WriteDelivery(ctx, &delivery)
	err = search.Wait()
	if deliveryErr != nil {
		return deliveryErr
	}
	if err == nil {
		err = table.Compact(ctx, origin.JobID)
	}
	if err == nil {
		err = table.WriteIndex(ctx)
	}
	if err != nil {
		f.config.Logger.Warn("receipt compaction failed; the next job repeats it", "error", f.annotateError(err))
	}
	return receipt.WriteMarker(ctx, f.writer, receipt.Marker{
		Origin: origin, Pass: f.pass.GetNumber(),
		Objects: f.task.GetTotal().GetObjects(), Bytes: units.Bytes(f.task.GetTotal().GetBytes()),
		IsPartial: origin.SelectionID != "" || f.task.GetHasOmissions(), DeliversOnce: f.policy.DeliversOnce,
		DeliveryDigest: delivery.Digest, ReceiptFileCounts: table.CountFiles(), Unfinished: unfinished,
	})
}

// recordUnfinishedDelivery writes the record of an owner whose writers are revoked. A marker shows that the owner
// has completed the destination, or has not written to it, also if it cannot be decoded.
func recordUnfinishedDelivery(ctx context.Context, target store.Store, owner *receipt.Owner) error {
	marker, err := receipt.ReadMarker(ctx, target)
	if marker != nil || errors.Is(err, recordfile.ErrCorrupt) || errors.Is(err, recordfile.ErrVersion) {
		return nil
	} else if err != nil {
		return err
	}
	table, err := receipt.OpenTable(ctx, target)
	if err != nil {
		return err
	}
	return table.WriteDelivery(ctx, &receipt.Delivery{
		Origin: owner.Origin, IsUnfinished: true, StartTime: owner.ClaimTime, EndTime: time.Now().UTC(),
	})
}
