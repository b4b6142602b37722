package report

import (
	"context"
	"strings"

	"github.com/hopcopy/hopcopy/internal/job/receipt"
)

// findNewestMatches returns, for each of keys, its current receipt if isMatch accepts it, and otherwise the accepted
// one with the latest time. It reads all of the history, because the order of the delivery records is that of job IDs.
func (d destination) findNewestMatches(
	ctx context.Context, keys []string, isMatch receipt.MatchFunc,
) ([]receipt.Receipt, error) {
	newest, err := d.current.LookupKeys(ctx, keys)
	if err != nil {
		return nil, err
	}
	var indexes []int
	var supersededKeys []string
	for i := range newest {
		if newest[i].Key == "" || !isMatch(i, &newest[i]) {
			newest[i] = receipt.Receipt{}
			indexes = append(indexes, i)
			supersededKeys = append(supersededKeys, keys[i])
		}
	}
	if len(supersededKeys) == 0 {
		return newest, nil
	}
	history, err := d.getHistory()
	if err != nil {
		return nil, err
	}
	_, err = history.LookupMatches(ctx, supersededKeys, func(i int, stored *receipt.Receipt) bool {
		best := &newest[indexes[i]]
		if (best.Key == "" || stored.UnixSeconds > best.UnixSeconds) && isMatch(indexes[i], stored) {
			*best = *stored
		}
		return false
	})
	return newest, err
}

// isLaterJob reports whether the delivery record of jobID starts after the submission of d.job.
// It is false without a readable record.
func (d destination) isLaterJob(ctx context.Context, jobID string) bool {
	isLater, isCached := d.laterJobs.Load(jobID)
	if !isCached {
		delivery, err := receipt.ReadDelivery(ctx, d.metadata, jobID)
		isLater = err == nil && delivery != nil && delivery.StartTime.After(d.job.GetStartTime().AsTime())
		d.laterJobs.Store(strings.Clone(jobID), isLater)
	}
	return isLater == true
}
