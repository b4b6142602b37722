package receipt

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// An Ancestor is a directory above the root of a Tree, which may have been the destination of other jobs.
type Ancestor struct {
	// RootPrefix is the prefix of the root's keys in the ancestor. It ends in "/".
	RootPrefix string
	Open       func(ctx context.Context) (store.Store, error)
}

// ListAncestors returns the directories above rootURL. It opens none of them.
func ListAncestors(
	rootURL string,
	open func(ctx context.Context, url string) (store.Store, error),
) (ancestors []Ancestor) {
	for _, url := range storeurl.ListAncestors(rootURL) {
		rootPrefix, _ := storeurl.CutLocation(url, rootURL)
		ancestors = append(ancestors,
			Ancestor{rootPrefix, func(ctx context.Context) (store.Store, error) { return open(ctx, url) }})
	}
	return ancestors
}

// convertKeys returns the keys that the objects of mismatches have in the ancestor.
func (a Ancestor) convertKeys(mismatches []*verification) []string {
	keys := make([]string, len(mismatches))
	for i, mismatch := range mismatches {
		keys[i] = a.RootPrefix + mismatch.Key
	}
	return keys
}

// lookupReceipts returns the ancestor's receipt in force for each of mismatches.
func (a Ancestor) lookupReceipts(ctx context.Context, mismatches []*verification) ([]Receipt, error) {
	destination, err := a.Open(ctx)
	if err != nil {
		return nil, err
	}
	defer destination.Close()
	table, err := OpenTable(ctx, destination)
	if err != nil {
		return nil, err
	}
	return table.LookupKeys(ctx, a.convertKeys(mismatches))
}

// findDeletions raises each of claimTimes to the claim time of every job of the ancestor that deleted that mismatch's
// key. It reads the delivery records, because compaction drops a deletion from the table.
func (a Ancestor) findDeletions(ctx context.Context, mismatches []*verification, claimTimes []time.Time) error {
	destination, err := a.Open(ctx)
	if err != nil {
		return err
	}
	defer destination.Close()
	records, err := openFiles(ctx, destination, listRecordFiles(destination, deliveryDirectory))
	if err != nil {
		return err
	}
	keys := a.convertKeys(mismatches)
	readDelivery := cacheDeliveries(ctx, destination)
	for _, r := range records.runs {
		jobID := deliveryFilePattern.FindStringSubmatch(r.files[0].name)[1]
		record := *records
		record.runs = []run{r}
		found, err := record.LookupKeys(ctx, keys)
		if err != nil {
			return err
		}
		for i := range found {
			if found[i].State == StateDeleted && readDelivery(jobID).StartTime.After(claimTimes[i]) {
				claimTimes[i] = readDelivery(jobID).StartTime
			}
		}
	}
	return nil
}

// cacheDeliveries returns a function that reads each job's summary once. One that cannot be read is the zero value.
func cacheDeliveries(ctx context.Context, destination store.Metadata) func(jobID string) Delivery {
	deliveries := map[string]Delivery{}
	return func(jobID string) Delivery {
		if _, isCached := deliveries[jobID]; !isCached {
			delivery, _ := ReadDelivery(ctx, destination, jobID)
			deliveries[jobID] = *cmp.Or(delivery, &Delivery{})
		}
		return deliveries[jobID]
	}
}

// findAncestorReceipts returns, for each of mismatches, the newest receipts that the ancestors have, unless they are
// older than the receipt of the mismatch. There are several if their UnixSeconds are equal.
func (v verifier) findAncestorReceipts(ctx context.Context, mismatches []*verification) [][]Receipt {
	newest := make([][]Receipt, len(mismatches))
	for _, ancestor := range v.ancestors {
		found, err := ancestor.lookupReceipts(ctx, mismatches)
		if err != nil {
			continue // The credentials need not grant access above the root. The objects then remain problems.
		}
		for i, stored := range found {
			if stored.Key == "" || stored.UnixSeconds < mismatches[i].UnixSeconds ||
				len(newest[i]) > 0 && stored.UnixSeconds < newest[i][0].UnixSeconds {
				continue
			}
			stored.Key = mismatches[i].Key
			isOlder := func(other Receipt) bool { return other.UnixSeconds < stored.UnixSeconds }
			newest[i] = append(slices.DeleteFunc(newest[i], isOlder), stored)
		}
	}
	return newest
}

// acceptAncestorWrites verifies the altered objects of batch that a job above the root has replaced. No other check of
// the run covers an ancestor's receipts, so the object must have both the version and the content of the newest one.
func (v verifier) acceptAncestorWrites(ctx context.Context, batch []verification) error {
	var mismatches []*verification
	for i := range batch {
		if m := &batch[i]; m.Status == StatusAltered && !m.isSilent {
			mismatches = append(mismatches, m)
		}
	}
	if len(mismatches) == 0 || len(v.ancestors) == 0 {
		return nil
	}
	newest := v.findAncestorReceipts(ctx, mismatches)
	return pipeline.VisitIndexes(ctx, len(mismatches), cap(v.objectSlots), func(ctx context.Context, i int) error {
		mismatch := mismatches[i]
		for _, successor := range newest[i] {
			if successor.State.IsTombstone() || !successor.MatchesObject(mismatch.found) {
				continue
			}
			verified, err := v.verifyObject(ctx, locatedReceipt{Receipt: &successor})
			if err != nil {
				return err
			}
			if verified.Status == StatusVerified || verified.Status == StatusRemovedAtSource {
				// The state remains that of the destination's own receipt, which its marker counts.
				verified.State = mismatch.State
				*mismatch = verified
				break
			}
		}
		return nil
	})
}

// acceptAncestorDeletions supersedes the missing objects of batch that a job above the root has deleted. That job must
// have claimed its destination after the job of the receipt ended, and no ancestor may have delivered the key again.
// The times of two receipts, in whole seconds, could not show that order.
func (v verifier) acceptAncestorDeletions(ctx context.Context, batch []verification) {
	var mismatches []*verification
	for i := range batch {
		if batch[i].Status == StatusMissing {
			mismatches = append(mismatches, &batch[i])
		}
	}
	if len(mismatches) == 0 {
		return
	}
	claimTimes := make([]time.Time, len(mismatches))
	for _, ancestor := range v.ancestors {
		_ = ancestor.findDeletions(ctx, mismatches, claimTimes) // After an error, the objects remain missing.
	}
	if !slices.ContainsFunc(claimTimes, func(claimTime time.Time) bool { return !claimTime.IsZero() }) {
		return
	}
	newest := v.findAncestorReceipts(ctx, mismatches)
	readDelivery := cacheDeliveries(ctx, v.destination)
	for i, mismatch := range mismatches {
		endTime := readDelivery(mismatch.JobID).EndTime
		isDeliveredAgain := slices.ContainsFunc(newest[i], func(r Receipt) bool { return !r.State.IsTombstone() })
		if !endTime.IsZero() && claimTimes[i].After(endTime) && !isDeliveredAgain {
			mismatch.Status = StatusSuperseded
		}
	}
}
