package destination

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucketusage"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// retireConcurrency is the number of objects of one segment that are checked or deleted at a time.
const retireConcurrency = bucketusage.DeletionConcurrency

// retireReceipts gives the keys of a segment with RoleAbsent their next state.
func (d *Destination) retireReceipts(ctx context.Context, target store.Store, pass *wire.Pass,
	request *wire.RetireReceiptsRequest,
) error {
	segment, err := manifest.DecodeSegment(request.GetSegment())
	if err != nil {
		return outcome.WithClass(outcome.Fatal, err)
	}
	keys := make([]string, len(segment.Entries))
	for i := range keys {
		keys[i] = segment.Entries[i].Key
	}
	if err := d.suspendForRemovals(ctx, pass, segment.Entries); err != nil {
		return err
	}
	receipts, err := d.getInventoryServer(target).LookupReceipts(ctx, keys)
	if err != nil {
		return err
	}
	id := d.identifyRetirementFile(pass, request, segment.Stage)
	return d.useDeletionWriter(ctx, target, pass, id.SegmentIndex, segment.IsWithdrawal, func(writer store.Writer) error {
		if err := d.recordWithdrawal(ctx, target, writer); err != nil {
			return err
		}
		_, isDirectory := storeurl.GetDirectory(d.config.getLocation().GetUrl())
		r := receiptUpdater{
			policy: &d.policy, target: store.FenceMetadata(target, writer),
			writer: writer, warnOfKeptCopy: d.warnOfKeptCopy, warnOfKeptSentinel: d.warnOfKeptSentinel,
			isDirectory: isDirectory,
		}
		timeUpdates := listDirectoryTimes(segment.Entries) // protectDirectories may raise their KeptDepth.
		if err := d.protectDirectories(ctx, target, pass, &r, segment); err != nil {
			return err
		}
		if err := d.prepareDeletions(ctx, target, r, id, segment.Entries, receipts); err != nil {
			return err
		}
		if err := d.disownWithdrawals(ctx, target, receipts); err != nil {
			return err
		}
		sentinels, err := d.inspectSentinels(ctx, target, segment.Entries)
		if err != nil {
			return err
		}
		withdrawnVersions, isLocking := make([]store.Version, len(receipts)), make([]bool, len(receipts))
		err = pipeline.VisitIndexes(ctx, len(receipts), retireConcurrency, func(ctx context.Context, i int) (err error) {
			switch entry := &segment.Entries[i]; {
			case entry.Decisions[0].Action == decision.Restrict:
				receipts[i] = receipt.Receipt{} // The receipt stays as it is.
				return r.restrictDirectories(ctx, entry)
			case !d.policy.Directories.ContainsKey(entry.Key):
				receipts[i] = receipt.Receipt{}
				return r.checkOutsideKey(entry, sentinels[entry.Key])
			case entry.Decisions[0].Action == decision.Withdraw:
				withdrawnVersions[i], isLocking[i], err = r.retireSentinel(entry, sentinels[entry.Key], &receipts[i])
				return err
			default:
				return r.retireObject(ctx, entry, &receipts[i])
			}
		})
		if err == nil && segment.IsWithdrawal {
			if err = r.deleteSentinels(ctx, id, segment.Entries, receipts, withdrawnVersions, isLocking); err == nil {
				err = r.recordLocks(ctx, id, segment, receipts, isLocking)
			}
		}
		if err == nil {
			err = r.restoreDirectoryTimes(ctx, timeUpdates)
		}
		if err != nil {
			return err
		}
		return receipt.WriteFile(ctx, r.target, id, dropEmptyReceipts(receipts))
	})
}

// prepareDeletions leaves no evidence by which a later job would count a deleted copy as consumed.
func (d *Destination) prepareDeletions(ctx context.Context, target store.Store, r receiptUpdater, id receipt.FileID,
	entries []manifest.Entry, receipts []receipt.Receipt,
) error {
	if err := d.removeOtherClaims(ctx, entries, receipts); err != nil {
		return err
	}
	if err := d.announceDeletions(ctx, entries); err != nil {
		return err
	}
	if err := d.recoverReceipts(ctx, target, id, entries, receipts); err != nil {
		return err
	}
	return r.recordDeletions(ctx, id, entries, receipts)
}

// recoverReceipts fills the element of receipts for each removed copy that a job from this source wrote without one.
func (d *Destination) recoverReceipts(
	ctx context.Context, target store.Store, id receipt.FileID, entries []manifest.Entry, receipts []receipt.Receipt,
) error {
	var indexes []int
	var keys []string
	for i := range entries {
		planned := entries[i].Decisions[0]
		if planned.IsRemovedCopy() && planned.Reason != decision.WithdrawnCopy && !d.policy.HasOwnReceipt(&receipts[i]) {
			indexes, keys = append(indexes, i), append(keys, entries[i].Key)
		}
	}
	if len(keys) == 0 {
		return nil
	}
	// An earlier task may have deleted the copies, and the cached table may precede its file.
	recorded, err := receipt.ReadFile(ctx, target, id)
	if err != nil && !errors.Is(err, receipt.ErrLost) {
		return err
	}
	recovered, err := d.getInventoryServer(target).RecoverReceipts(ctx, keys)
	for i := range recovered {
		if index, isFound := findReceipt(recorded, keys[i]); isFound {
			receipts[indexes[i]] = recorded[index]
		} else if recovered[i].Key != "" {
			receipts[indexes[i]] = recovered[i]
		}
	}
	return err
}

func (d *Destination) identifyRetirementFile(
	pass *wire.Pass, request *wire.RetireReceiptsRequest, stage manifest.Stage,
) receipt.FileID {
	id := receipt.FileID{
		JobID:        d.config.JobID,
		Pass:         pass,
		SegmentIndex: request.GetSegmentIndex(),
		Run:          receipt.RunRetired,
	}
	if stage.IsWithdrawal {
		id.Run = receipt.FormatSentinelRun(stage.Depth, true)
	}
	return id
}

func dropEmptyReceipts(receipts []receipt.Receipt) []receipt.Receipt {
	return slices.DeleteFunc(slices.Clone(receipts), func(r receipt.Receipt) bool { return r.Key == "" })
}

// A receiptUpdater applies one RetireReceiptsRequest.
type receiptUpdater struct {
	policy                             *compare.Policy
	target                             store.Store
	writer                             store.Writer
	warnOfKeptCopy, warnOfKeptSentinel func(error)
	isDirectory                        bool
	// lockedDirectories holds the prefixes below which nothing is deleted, because their sentinels could not be.
	lockedDirectories lockedDirectories
}

// warnOfKeptCopy names the first copy that the store refuses to delete. The report has all of them.
func (d *Destination) warnOfKeptCopy(err error) {
	if d.config.Warn != nil && !d.hasKeptCopy.Swap(true) {
		d.config.Warn(fmt.Sprintf("--delete kept the copies that could not be deleted, as removed_at_source; "+
			"the first is at %v", d.annotateError(err)))
	}
}

// warnOfKeptSentinel names the first sentinel that the store refuses to withdraw, with the store's error.
func (d *Destination) warnOfKeptSentinel(err error) {
	if d.config.Warn != nil && !d.hasKeptSentinel.Swap(true) {
		d.config.Warn(fmt.Sprintf("the sentinels that could not be removed stay visible, although their directories lack "+
			"changes of the source; the first is at %v", d.annotateError(err)))
	}
}

// recordDeletions precedes the deletions. It updates their receipts, and stores them, so that an object that an
// interrupted task deleted can be told from one that was lost or taken. The final receipts replace that file.
func (r receiptUpdater) recordDeletions(
	ctx context.Context, id receipt.FileID, entries []manifest.Entry, receipts []receipt.Receipt,
) error {
	candidates := map[string]*receipt.Receipt{}
	for i := range receipts {
		receipts[i].Flags &^= receipt.FlagRewritten
		if planned := entries[i].Decisions[0]; planned.IsExcluded {
			receipts[i].Flags |= receipt.FlagExcluded
		} else if planned.IsRemovedCopy() {
			receipts[i].Flags &^= receipt.FlagExcluded
		}
		if r.deletesObject(entries[i].Decisions[0], &receipts[i]) {
			candidates[receipts[i].Key] = &receipts[i]
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	// The cached table may precede the file of an earlier task.
	recorded, err := receipt.ReadFile(ctx, r.target, id)
	if err != nil && !errors.Is(err, receipt.ErrLost) {
		return err
	}
	for _, stored := range recorded {
		if candidate := candidates[stored.Key]; candidate != nil {
			*candidate = stored
		}
	}
	err = pipeline.VisitIndexes(ctx, len(receipts), retireConcurrency, func(ctx context.Context, i int) error {
		stored := candidates[receipts[i].Key]
		if stored == nil || stored.State.IsTombstone() || stored.Flags&receipt.FlagDeleting != 0 {
			return nil
		}
		if r.policy.IsDeliveredOnce(stored) {
			if _, err := r.target.Stat(ctx, stored.Key); errors.Is(err, store.ErrNotFound) {
				stored.State = r.policy.SelectMissingState(stored)
				return nil
			} else if err != nil {
				return err
			}
		}
		stored.State = receipt.StateRemovedAtSource
		stored.Flags |= receipt.FlagDeleting
		return nil
	})
	if err != nil {
		return err
	}
	var marked []receipt.Receipt
	for _, stored := range candidates {
		marked = append(marked, *stored)
	}
	return receipt.WriteFile(ctx, r.target, id, marked)
}

func (r receiptUpdater) deletesObject(planned decision.Decision, stored *receipt.Receipt) bool {
	return planned.Action == decision.Delete && stored.Key != "" && r.policy.Directories.ContainsKey(stored.Key) &&
		!stored.State.IsTombstone() && !r.isLocked(stored.Key)
}

// retireObject sets the state of stored, after any deletion that the state records.
func (r receiptUpdater) retireObject(ctx context.Context, entry *manifest.Entry, stored *receipt.Receipt) error {
	planned := entry.Decisions[0]
	if stored.State == receipt.StateAbsent && stored.Flags&receipt.FlagDeleting != 0 {
		stored.State = receipt.StateDeleted // The source has lost a sentinel that an earlier pass withdrew.
		stored.UnixSeconds = time.Now().Unix()
	}
	if stored.Key == "" || stored.State.IsTombstone() {
		return nil
	}
	if planned.Reason == decision.MissingCopy || planned.Reason == decision.WithdrawnCopy {
		isMissing, err := r.confirmMissing(ctx, stored.Key)
		mayBeConsumed := r.policy.IsDeliveredOnce(stored) && stored.Flags&receipt.FlagDeleting == 0
		if isMissing && planned.Reason == decision.WithdrawnCopy && !mayBeConsumed {
			stored.State, stored.UnixSeconds = receipt.StateDeleted, time.Now().Unix()
		} else if isMissing {
			stored.State = r.policy.SelectMissingState(stored)
			if stored.State.IsTombstone() { // In a tombstone, the flag attributes the removal to the job that wrote it.
				stored.Flags &^= receipt.FlagDeleting
			}
		}
		return err
	}
	if !stored.IsCopyFrom(r.policy.SourceID) {
		return nil
	}
	isDeleted := r.deletesObject(planned, stored)
	stored.State = receipt.StateRemovedAtSource
	if planned.Action == decision.Delete && r.isLocked(stored.Key) {
		// A sentinel that the source still has locks this key again only if the retry counts as a change.
		if _, isReadOnly := r.lockedDirectories.findLock(stored.Key); !isReadOnly {
			stored.Flags |= receipt.FlagDeletionRefused
		}
		return nil
	}
	if stored.Kind == store.KindDirectory && r.isDirectory && r.policy.DeletesRemoved {
		stored.State = receipt.StateAbsent // If it stays, the deletion of its last entry may remove it.
	}
	if !isDeleted {
		return r.clearCanceledDeletion(ctx, stored)
	}
	stored.Flags &^= receipt.FlagDeleting | receipt.FlagDeletionRefused
	if err := r.deleteCopy(ctx, stored, int(entry.KeptDepth)); errors.Is(err, store.ErrChanged) {
		// No later job counts the modified copy as a change of its directory.
		stored.Flags = stored.Flags&^receipt.FlagOwnCopy | receipt.FlagAdopted
		return nil
	} else if store.IsObjectError(err) {
		// The store may have applied an attempt whose reply was an error or was lost.
		if _, statErr := r.target.Stat(ctx, stored.Key); !errors.Is(statErr, store.ErrNotFound) {
			r.warnOfKeptCopy(err)
			stored.State = receipt.StateRemovedAtSource // A directory keeps its receipt too, for the next job's retry.
			stored.Flags |= receipt.FlagDeletionRefused
			if statErr != nil {
				stored.Flags |= receipt.FlagDeleting
			}
			return nil
		}
	} else if err != nil {
		return err
	}
	stored.State = receipt.StateDeleted
	stored.UnixSeconds = time.Now().Unix()
	return nil
}

// clearCanceledDeletion removes receipt.FlagDeleting if the copy still exists, so that its later absence counts as
// consumption.
func (r receiptUpdater) clearCanceledDeletion(ctx context.Context, stored *receipt.Receipt) error {
	if stored.Flags&receipt.FlagDeleting == 0 {
		return nil
	}
	_, err := r.target.Stat(ctx, stored.Key)
	if err == nil {
		stored.Flags &^= receipt.FlagDeleting
	} else if errors.Is(err, store.ErrNotFound) || outcome.ClassifyError(err) == outcome.ObjectFailed {
		return nil
	}
	return err
}

// deleteCopy returns store.ErrChanged if the object of stored has other content or attributes. A fence, a hard link or
// a chmod changes only its version.
func (r receiptUpdater) deleteCopy(ctx context.Context, stored *receipt.Receipt, keptDepth int) error {
	if err := r.checkAttributes(ctx, stored); err != nil {
		return err
	}
	deletion := store.Deletion{Key: stored.Key, Version: stored.DestinationVersion, KeptDepth: keptDepth}
	err := r.writer.DeleteObject(ctx, deletion)
	if !errors.Is(err, store.ErrChanged) || stored.Kind == store.KindDirectory {
		return err
	}
	object, err := r.target.Stat(ctx, stored.Key)
	if errors.Is(err, store.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	if isUnmodified, err := r.hasRecordedContent(ctx, object, stored); !isUnmodified {
		return cmp.Or(err, store.ErrChanged)
	}
	deletion.Version = object.Version
	return r.writer.DeleteObject(ctx, deletion)
}

// checkAttributes returns store.ErrChanged if the object of stored has other attributes, which the condition of a
// deletion does not cover.
func (r receiptUpdater) checkAttributes(ctx context.Context, stored *receipt.Receipt) error {
	if r.isDirectory {
		return nil
	}
	object, err := r.target.Stat(ctx, stored.Key)
	isEdited := false
	if err == nil {
		isEdited, err = stored.HasEditedAttributes(ctx, r.target, object)
	}
	if isEdited {
		return store.ErrChanged
	} else if errors.Is(err, store.ErrNotFound) {
		return nil
	}
	return err
}

// restrictDirectories removes the permissions that entry.ParentModes lacks from the directories above its key.
func (r receiptUpdater) restrictDirectories(ctx context.Context, entry *manifest.Entry) error {
	updater, isSupported := r.writer.(store.ModeTimeWriter)
	if !isSupported || !r.isDirectory {
		return nil
	}
	// The update's own error means that a directory is missing, so those below it need no restriction.
	_, err := updater.SetModeAndTime(ctx, []store.ModeTimeUpdate{{Source: entry.Object, OnlyRestricts: true}})
	return err
}

// confirmMissing checks a key that the inventory lacks, which also omits the objects of an unreadable directory.
func (r receiptUpdater) confirmMissing(ctx context.Context, key string) (bool, error) {
	if r.policy.DeliversOnce && !r.isDirectory {
		return true, nil
	}
	_, err := r.target.Stat(ctx, key)
	if outcome.ClassifyError(err) == outcome.ObjectFailed {
		return errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrChanged), nil
	}
	return false, err
}

// hasRecordedContent reads object only if it has the size and kind of stored, but another version.
func (r receiptUpdater) hasRecordedContent(
	ctx context.Context,
	object store.Object,
	stored *receipt.Receipt,
) (bool, error) {
	if stored.MatchesObject(object) {
		return true, nil
	}
	if object.Size != stored.Size || object.Kind != stored.Kind {
		return false, nil
	}
	digest, err := store.HashObject(ctx, r.target, object)
	if err != nil && outcome.ClassifyError(err) != outcome.ObjectFailed {
		return false, err
	}
	return err == nil && digest == stored.Checksum, nil
}
