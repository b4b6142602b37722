package compare

import (
	"context"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// applyOtherConsumptions is applyConsumption for the receipts of the roots above and below the destination, where they
// are newer than its own. The job adopts such a receipt. It sends a sentinel again, whose directory may have new keys.
func (r *InventoryServer) applyOtherConsumptions(ctx context.Context, inspections []*inspection) error {
	absent := slices.DeleteFunc(slices.Clone(inspections), func(i *inspection) bool {
		isOutdated := i.copy == decision.CopyConsumed && !i.result.HasSourceVersion
		return i.copy != decision.CopyAbsent && !isOutdated || i.entry.Kind == store.KindDirectory ||
			r.policy.isSentinel(i.entry.Key)
	})
	if len(absent) == 0 || r.policy.FindOtherReceipts == nil {
		return nil
	}
	records, err := r.policy.FindOtherReceipts(ctx, listKeys(absent))
	if err != nil {
		return err
	}
	var adopted []*inspection
	for index, i := range absent {
		own := i.stored
		for _, record := range records[index] {
			if record.SourceID == r.policy.SourceID && r.policy.countsWithoutObject(&record) &&
				(i.stored.Key == "" || record.UnixSeconds > i.stored.UnixSeconds) {
				i.stored = record
			}
		}
		if i.stored != own {
			adopted, i.hasOtherReceipt = append(adopted, i), true
		}
	}
	return r.visitInspections(ctx, adopted, func(i *inspection, ctx context.Context) error {
		err := i.applyConsumption(ctx)
		i.result.NeedsReceipt = true
		return err
	})
}

// OtherDeletions describes one key in the roots above and below the destination.
type OtherDeletions struct {
	// Receipts holds the results of receipt.LookupDeletions that are not zero.
	Receipts []receipt.Receipt
	// HasUnreadableRoot means that Receipts may lack a deletion.
	HasUnreadableRoot bool
}

// applyDeletions makes each consumed copy absent that a job of any root may have deleted since its receipt, and
// unreadable if such a root's records are.
func (r *InventoryServer) applyDeletions(ctx context.Context, inspections []*inspection) error {
	consumed := slices.DeleteFunc(
		slices.Clone(inspections),
		func(i *inspection) bool { return i.copy != decision.CopyConsumed },
	)
	if len(consumed) == 0 || r.policy.FindOtherDeletions == nil {
		return nil
	}
	keys := listKeys(consumed)
	deletions, err := r.policy.FindOtherDeletions(ctx, keys)
	if err != nil {
		return err
	}
	ownDeletions := make([]receipt.Receipt, len(keys))
	if slices.ContainsFunc(consumed, func(i *inspection) bool { return i.hasOtherReceipt }) {
		if ownDeletions, err = receipt.LookupDeletions(ctx, r.destination, keys); err != nil {
			return err
		}
	}
	for index, i := range consumed {
		mayFollow := func(deletion receipt.Receipt) bool { return deletion.MayFollow(&i.stored) }
		state := decision.CopyUnreadable
		if mayFollow(ownDeletions[index]) || slices.ContainsFunc(deletions[index].Receipts, mayFollow) {
			state = decision.CopyAbsent
		} else if !deletions[index].HasUnreadableRoot {
			continue
		}
		*i.result = wire.InspectedObject{Index: i.result.Index, StagedExtents: i.result.StagedExtents}
		*i = inspection{InventoryServer: r, entry: i.entry, result: i.result, copy: state}
	}
	return nil
}

// precedesNestedMetadata reports whether key sorts before the metadata directory of one of its parents. Its inventory
// page may then end before the listing has met that nested root.
func precedesNestedMetadata(key string) bool {
	for _, rest, hasParent := strings.Cut(key, "/"); hasParent; _, rest, hasParent = strings.Cut(rest, "/") {
		if rest < store.MetadataDirectory+"0" {
			return true
		}
	}
	return false
}
