package destination

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// inspectSentinels returns the facts of the entries to withdraw, by key.
func (d *Destination) inspectSentinels(ctx context.Context, target store.Store, entries []manifest.Entry,
) (map[string]decision.Facts, error) {
	entries = slices.DeleteFunc(slices.Clone(entries),
		func(entry manifest.Entry) bool { return entry.GetMask(decision.Withdraw) == 0 })
	inspected, err := d.getInventoryServer(target).InspectEntries(ctx, entries,
		&wire.InspectObjectsRequest{SearchesOtherRoots: true})
	sentinels := map[string]decision.Facts{}
	for i := range inspected {
		facts := compare.DecodeFacts(inspected[i])
		facts.IsFromCopy = entries[i].IsFromCopy
		if inspected[i].GetHasSourceVersion() || slices.Equal(inspected[i].GetChecksum(), entries[i].Checksum[:]) &&
			inspected[i].GetAttributesHash() == entries[i].Decisions[0].AttributesHash {
			facts.Content = decision.ContentEqual
		}
		sentinels[entries[i].Key] = facts
	}
	return sentinels, err
}

// disownWithdrawals removes receipt.FlagDeleting from the tombstones of other jobs. In this job's file, it would
// attribute the removal to this job.
func (d *Destination) disownWithdrawals(ctx context.Context, target store.Store, receipts []receipt.Receipt) error {
	for i := range receipts {
		stored := &receipts[i]
		if stored.State != receipt.StateAbsent || stored.Flags&receipt.FlagDeleting == 0 {
			continue
		}
		table, err := d.getInventoryServer(target).GetTable(ctx)
		if err != nil {
			return err
		}
		for newest, err := range table.IterateForJob(ctx, d.config.JobID, stored.Key[:len(stored.Key)-1], stored.Key) {
			if err != nil {
				return err
			} else if newest.Key == stored.Key && !newest.IsRetiredByJob {
				stored.Flags &^= receipt.FlagDeleting
			}
		}
	}
	return nil
}

// retireSentinel returns the version to delete, and sets receipt.FlagDeleting in stored. If the sentinel is absent, it
// makes stored a tombstone. It clears stored if the sentinel stays, or is not the job's to retire.
func (r receiptUpdater) retireSentinel(entry *manifest.Entry, facts decision.Facts, stored *receipt.Receipt,
) (_ store.Version, locksDirectory bool, _ error) {
	reason := entry.Decisions[0].Reason
	_, isReadOnly := r.lockedDirectories.findLock(entry.Key)
	switch {
	case isReadOnly:
	case facts.Copy.Exists():
		withdrawal := decision.DecideWithdrawal(reason, facts, r.policy.Options)
		if withdrawal == decision.RemoveSentinel {
			stored.Flags = stored.Flags&^receipt.FlagDeletionRefused | receipt.FlagDeleting
			return facts.Version, false, nil
		}
		if locksDirectory = withdrawal == decision.LockDirectory; locksDirectory {
			// facts come from a later lookup than stored.
			isReceiptLost := stored.Key == "" || !stored.State.IsTombstone() && facts.Provenance == decision.ProvenanceNone
			if entry.Decisions[0].ReliesOnReceipt && isReceiptLost { // The next listing hashes the sentinel.
				return "", false, outcome.WithClass(outcome.StateLost,
					fmt.Errorf("the receipt of the sentinel %q was lost after the listing", entry.Key))
			}
			entry.Decisions[0].Reason = decision.ForeignObject // Its lock fails only the changes of the directory.
		}
	// The tombstone may be that of an earlier attempt, whose file this one replaces.
	case reason != decision.Unselected || stored.State == receipt.StateAbsent ||
		!stored.State.IsTombstone() && stored.GetProvenance(r.policy.SourceID).IsWritten():
		stored.State = receipt.StateAbsent
		return "", false, nil
	}
	*stored = receipt.Receipt{}
	return "", locksDirectory, nil
}

// checkOutsideKey fails the job if it would have to withdraw a sentinel outside its directories, which it does not own.
func (r receiptUpdater) checkOutsideKey(entry *manifest.Entry, facts decision.Facts) error {
	if planned := entry.Decisions[0]; planned.Action != decision.Withdraw || !facts.Copy.Exists() ||
		decision.DecideWithdrawal(planned.Reason, facts, r.policy.Options) == decision.IgnoreSentinel {
		return nil
	}
	return outcome.WithClass(outcome.Fatal, fmt.Errorf("the sentinel %q is above the job's directories, and would be "+
		"visible while they change; copy all of %q instead", entry.Key, "/"+manifest.GetParentPrefix(entry.Key)))
}

// deleteSentinels deletes each of entries that has an element of versions, and makes its receipt a tombstone,
// or sets its element of isRefused.
// It first stores the receipts, so that a missing sentinel never counts as delivered once, and so that later jobs still
// have the receipt of one that an interruption has left in place.
func (r receiptUpdater) deleteSentinels(ctx context.Context, id receipt.FileID, entries []manifest.Entry,
	receipts []receipt.Receipt, versions []store.Version, isRefused []bool,
) error {
	if !slices.ContainsFunc(versions, func(version store.Version) bool { return version != "" }) {
		return nil
	}
	if err := receipt.WriteFile(ctx, r.target, id, dropEmptyReceipts(receipts)); err != nil {
		return err
	}
	return pipeline.VisitIndexes(ctx, len(receipts), retireConcurrency, func(ctx context.Context, i int) error {
		if versions[i] == "" {
			return nil
		}
		err := r.writer.DeleteObject(ctx, store.Deletion{Key: entries[i].Key, Version: versions[i], KeptDepth: math.MaxInt})
		if errors.Is(err, store.ErrChanged) {
			return outcome.WithClass(outcome.StateLost, err) // The next pass decides on the new object.
		}
		if store.IsObjectError(err) {
			// The store may have applied an attempt whose reply was an error or was lost.
			refusal := err
			if _, err = r.target.Stat(ctx, entries[i].Key); !errors.Is(err, store.ErrNotFound) {
				r.warnOfKeptSentinel(refusal)
				isRefused[i] = true
				if receipts[i].State.IsTombstone() {
					receipts[i].Flags &^= receipt.FlagDeleting // No later job may report the sentinel as deleted.
				}
				return err
			}
			err = nil
		}
		receipts[i].State = receipt.StateAbsent
		return err
	})
}
