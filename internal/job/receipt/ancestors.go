package receipt

import (
	"context"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/store"
)

// An Ancestor is a directory above the root of a Tree, which may have been the destination of other jobs.
type Ancestor struct {
	// RootPrefix is the prefix of the root's keys in the ancestor. It ends in "/".
	RootPrefix string
	Open       func(ctx context.Context) (store.Store, error)
}

// lookupReceipts returns the receipt in force for each of the outdated receipts of the destination at prefix.
func (a Ancestor) lookupReceipts(ctx context.Context, prefix string, outdated []*verification) ([]Receipt, error) {
	destination, err := a.Open(ctx)
	if err != nil {
		return nil, err
	}
	defer destination.Close()
	table, err := OpenTable(ctx, destination)
	if err != nil {
		return nil, err
	}
	keys := make([]string, len(outdated))
	for i, mismatch := range outdated {
		keys[i] = a.RootPrefix + prefix + mismatch.Key
	}
	return table.LookupKeys(ctx, keys)
}

// findAncestorReceipts returns, for each mismatch of the destination at prefix, the newest receipts that the ancestors
// have, unless they are older than the receipt of the mismatch. There are several if their UnixSeconds are equal.
func (t *Tree) findAncestorReceipts(ctx context.Context, prefix string, mismatches []*verification) [][]Receipt {
	newest := make([][]Receipt, len(mismatches))
	for _, ancestor := range t.Ancestors {
		found, err := ancestor.lookupReceipts(ctx, prefix, mismatches)
		if err != nil {
			continue // The credentials need not grant access above the root. The objects then remain altered.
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
	if len(mismatches) == 0 || v.findAncestorReceipts == nil {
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
