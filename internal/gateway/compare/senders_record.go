package compare

import (
	"cmp"
	"context"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/history"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// applySendersRecord decides again on each key that fails as another program's, and whose last recorded change at that
// destination is a write from this source. The destination has lost that receipt, and gets it as evidence.
func (r *Reconciler) applySendersRecord(ctx context.Context, entries []manifest.Entry, masks []uint32,
	request *wire.InspectObjectsRequest, current stage,
) error {
	lookup := history.Lookup{IsSelected: func(string, time.Time) bool { return true }}
	var entryIndexes []int
	openMasks, recordedMasks := make([]uint32, len(entries)), make([]uint32, len(entries))
	for i := range entries {
		openMasks[i] = masks[i] & entries[i].FindMask(
			func(d *decision.Decision) bool { return d.Reason == decision.ForeignObject },
		)
		if openMasks[i] != 0 {
			lookup.Keys, entryIndexes = append(lookup.Keys, entries[i].Key), append(entryIndexes, i)
		}
	}
	recorded := make([][]receipt.Receipt, len(r.destinations))
	lookup.Visit = func(keyIndex int, match history.Match) bool {
		i := entryIndexes[keyIndex]
		for index := range bitmask.IterateIndexes(openMasks[i]) {
			outcome, isFound := match.FindOutcome(r.job.Destinations[index])
			if !isFound || !outcome.Change.IsConfirmed() {
				continue
			}
			openMasks[i] &^= 1 << index
			if stored, isValid := r.restoreReceipt(match, outcome, index); isValid {
				recorded[index] = append(recorded[index], stored)
				recordedMasks[i] |= 1 << index
				entries[i].Decisions[index] = decision.Decision{Action: decision.Send}
			}
		}
		return openMasks[i] == 0
	}
	if err := cmp.Or(r.sendersRecord, history.NewIndex(r.work, r.job.SourceID)).RunLookup(ctx, lookup); err != nil {
		return err
	}
	_, err := r.decideAgain(ctx, entries, recordedMasks, request, current, recorded...)
	return err
}

// restoreReceipt fails unless the record has all that shows the copy to be unmodified.
func (r *Reconciler) restoreReceipt(match history.Match, outcome history.Outcome, destinationIndex int,
) (_ receipt.Receipt, isValid bool) {
	stored := match.BuildReceipt(outcome)
	isValid = stored.IsWrittenByJob() && outcome.Change.IsDelivery() && stored.Checksum != checksum.Digest{}
	if isBetweenBuckets := match.Mode == 0 && r.directoryMask&(1<<destinationIndex) == 0; isBetweenBuckets {
		stored.AttributesHash = match.Attributes.Decode().HashForCopy(match.Object)
		isValid = isValid && match.Attributes != ""
	}
	return stored, isValid
}

// applySendersReceipts accepts the receipts of an InspectObjectsRequest as evidence.
func (r *InventoryServer) applySendersReceipts(ctx context.Context, inspections []*inspection, encoded []byte) error {
	receipts, err := receipt.Decode(encoded)
	if err != nil {
		return err
	}
	receiptsByKey := map[string][]receipt.Receipt{}
	for i := range receipts {
		receiptsByKey[receipts[i].Key] = receipts[i : i+1]
	}
	return r.applyRecords(ctx, inspections, func(_ context.Context, keys []string) (found [][]receipt.Receipt, _ error) {
		for _, key := range keys {
			found = append(found, receiptsByKey[key])
		}
		return found, nil
	})
}
