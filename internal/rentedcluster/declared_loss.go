package rentedcluster

import (
	"context"
	"errors"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/workstore"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// readDeclaredLoss returns workstore.Identity.LossUnixNanos, or zero for a work store without an identity.
func readDeclaredLoss(ctx context.Context, url string) (lossUnixNanos int64, _ error) {
	err := useStore(ctx, url, func(work store.Store) error {
		identity, err := workstore.ReadIdentity(ctx, work, url)
		lossUnixNanos = identity.LossUnixNanos
		return err
	})
	if errors.Is(err, workstore.ErrNoIdentity) {
		return 0, nil
	}
	return lossUnixNanos, err
}

// applyDeclaredLoss raises the amount of an unfinished job's limitRecord to its cap, as the next coordinator will,
// unless a coordinator has applied the loss. It reports whether the amount has changed.
func applyDeclaredLoss(limitRecord *wire.SpendLimitRecord, lossUnixNanos int64) (isRaised bool) {
	job := limitRecord.GetJob()
	maxCost := max(job.GetMaxCostNanodollars(), limitRecord.GetUnloweredMaxCost())
	if limitRecord.WorkStoreLossUnixNanos == lossUnixNanos || !IsUnfinished(job) || maxCost <= limitRecord.Amount {
		return false
	}
	// The forfeit counts in the month of limitRecord, but the job may have spent it until the declaration.
	lossMonth := hopcopyv1.FormatMonth(time.Unix(0, lossUnixNanos))
	if lossMonth > hopcopyv1.FormatMonth(getLimitRecordTime(job)) {
		if job.MonthlyCarriedNanodollars == nil {
			job.MonthlyCarriedNanodollars = map[string]int64{}
		}
		job.MonthlyCarriedNanodollars[lossMonth] += maxCost - limitRecord.Amount
	}
	limitRecord.Amount, job.MaxCostNanodollars = maxCost, maxCost
	return true
}
