package destination

import (
	"context"
	"errors"
	"slices"
	"strings"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// describeRetirements adds the outcomes that follow retireReceipts to reply. It reads them from the stored file, because
// a repeated request finds its deletions done.
func (d *Destination) describeRetirements(ctx context.Context, target store.Store, pass *wire.Pass,
	request *wire.RetireReceiptsRequest, reply *wire.DestinationReply,
) error {
	segment, err := manifest.DecodeSegment(request.GetSegment())
	if err != nil {
		return outcome.WithClass(outcome.Fatal, err)
	}
	if !slices.ContainsFunc(segment.Entries, func(e manifest.Entry) bool { return e.Decisions[0].MayDelete() }) {
		return nil
	}
	receipts, err := receipt.ReadFile(ctx, target, d.identifyRetirementFile(pass, request, segment.Stage))
	if err != nil {
		return err
	}
	reply.Counts = &hopcopyv1.ObjectCounts{}
	for i := range segment.Entries {
		planned := segment.Entries[i].Decisions[0]
		if !planned.MayDelete() {
			continue
		}
		// A copy without a receipt has changed since the listing recognized it.
		final := decision.Decision{Action: decision.Keep, Reason: decision.ModifiedCopy, IsExcluded: planned.IsExcluded}
		if index, isFound := findReceipt(receipts, segment.Entries[i].Key); isFound {
			final = receipts[index].ApplyRetirement(planned)
		}
		if final.Reason == decision.DeletedCopy {
			reply.DeletedIndexes = append(reply.DeletedIndexes, uint32(i))
		} else if planned.IsExcluded {
			planned.AddToCounts(reply.Counts, 0, -1)
		}
		final.AddToCounts(reply.Counts, 0, 1)
		final.NameKeptCopy(reply.Counts, segment.Entries[i].Key)
	}
	return nil
}

func findReceipt(receipts []receipt.Receipt, key string) (index int, isFound bool) {
	return slices.BinarySearchFunc(receipts, key,
		func(r receipt.Receipt, key string) int { return strings.Compare(r.Key, key) })
}

// addEarlierReceipts returns receipts together with those of other keys in the file of an earlier task.
func addEarlierReceipts(
	ctx context.Context, target store.Store, id receipt.FileID, receipts []receipt.Receipt,
) ([]receipt.Receipt, error) {
	earlier, err := receipt.ReadFile(ctx, target, id)
	if err != nil && !errors.Is(err, receipt.ErrLost) {
		return nil, err
	}
	merged := append(slices.DeleteFunc(earlier, func(r receipt.Receipt) bool {
		_, isReplaced := findReceipt(receipts, r.Key)
		return isReplaced
	}), receipts...)
	slices.SortFunc(merged, func(a, b receipt.Receipt) int { return strings.Compare(a.Key, b.Key) })
	return merged, nil
}

// CountInterruptedSegments returns TaskResult.counts for task, whose cleanup has revoked the writers of the receipts.
// It returns nil if they cannot be read, and the counts of the interrupted tasks then remain.
func (d *Destination) CountInterruptedSegments(
	ctx context.Context, pass *wire.Pass, task *wire.FinishTask,
) []*hopcopyv1.ObjectCounts {
	if len(task.GetInterruptedSegmentIndexes()) == 0 && task.GetRecountedPass() == 0 {
		return nil
	}
	var counts *hopcopyv1.ObjectCounts
	target, err := d.config.GetStore()
	if err == nil && task.GetRecountedPass() != 0 {
		counts, err = receipt.CountPass(ctx, target, d.config.JobID, task.GetRecountedPass())
	} else if err == nil {
		counts, err = receipt.CountSegments(ctx, target, d.config.JobID, pass, task.GetInterruptedSegmentIndexes())
	}
	if err != nil {
		d.config.Logger.Warn("the status may omit receipts of interrupted tasks", "error", d.annotateError(err))
		return nil
	}
	return []*hopcopyv1.ObjectCounts{counts}
}
