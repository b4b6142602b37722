package compare

import (
	"context"
	"slices"

	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/store"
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
			adopted = append(adopted, i)
		}
	}
	return r.visitInspections(ctx, adopted, func(i *inspection, ctx context.Context) error {
		err := i.applyConsumption(ctx)
		i.result.NeedsReceipt = true
		return err
	})
}
