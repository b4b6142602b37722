package compare

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// An object that the destination's own receipt does not describe may still be a delivery from this source: that of a
// job that ended before it wrote receipts, or of one whose destination was a directory above or below this one.

// applyEvidence consults the cheaper kinds of evidence first.
func (r *InventoryServer) applyEvidence(ctx context.Context, inspections []*inspection,
	request *wire.InspectObjectsRequest,
) error {
	open := slices.Clone(inspections)
	hasOpen := func() bool {
		open = slices.DeleteFunc(open, func(i *inspection) bool { return !i.needsEvidence })
		return len(open) > 0
	}
	if !hasOpen() {
		return nil
	}
	writers, err := r.listUnfinishedWriters(ctx, request.GetLayout() != nil)
	if err == nil {
		err = r.visitInspections(ctx, open,
			func(i *inspection, ctx context.Context) error { return i.applyStoreEvidence(ctx, writers) })
	}
	if err == nil && hasOpen() {
		err = r.applyRecords(ctx, open, r.findPendingIntents)
	}
	if err == nil && request.GetSendersReceipts() != nil && hasOpen() {
		err = r.applySendersReceipts(ctx, open, request.GetSendersReceipts())
	}
	if err == nil && request.GetSearchesOtherRoots() && r.policy.FindOtherReceipts != nil && hasOpen() {
		err = r.applyRecords(ctx, open, r.policy.FindOtherReceipts)
	}
	if err == nil && request.GetSearchesOtherRoots() && hasOpen() {
		err = r.visitInspections(ctx, open, (*inspection).applyEndedJob)
	}
	return err
}

// hasRecord is false if only a tombstone has the content of the object.
func (i *inspection) hasRecord() bool {
	return i.copy == decision.CopyUnmodified && i.provenance != decision.ProvenanceNone
}

func (i *inspection) applyEndedJob(ctx context.Context) error {
	if i.hasRecord() {
		return nil
	}
	isWritten, err := receipt.IsWrittenByEndedJob(ctx, i.destination, i.object, &i.stored, i.policy.SourceID,
		func() (checksum.Digest, error) { return i.hashObject(ctx) })
	if isWritten {
		i.copy, i.provenance = decision.CopyUnmodified, decision.ProvenanceWritten
	}
	return err
}

// listUnfinishedWriters returns the jobs from this source that may have written objects without receipts.
func (r *InventoryServer) listUnfinishedWriters(ctx context.Context, isTransfer bool) ([]receipt.Delivery, error) {
	r.tableMutex.Lock()
	defer r.tableMutex.Unlock()
	if !r.hasWriters {
		writers, err := receipt.ListUnfinishedWriters(ctx, r.destination)
		if err != nil {
			return nil, err
		}
		r.writers, r.hasWriters = writers, true
	}
	return slices.DeleteFunc(slices.Clone(r.writers), func(writer receipt.Delivery) bool {
		if writer.JobID == r.policy.JobID {
			return r.pass <= 1 && !isTransfer
		}
		return writer.SourceID != r.policy.SourceID
	}), nil
}

func (i *inspection) applyStoreEvidence(ctx context.Context, writers []receipt.Delivery) (err error) {
	var isWritten bool
	if i.object.Kind == store.KindDirectory && i.policy.HasDirectoryModes {
		isWritten, err = i.hasOwnCopyBelow(ctx, i.object.Key)
	}
	var jobIDs []string
	var periods []store.Period
	for _, writer := range writers {
		jobIDs = append(jobIDs, writer.JobID)
		periods = append(periods,
			store.Period{Start: writer.StartTime, End: cmp.Or(writer.EndTime, writer.StartTime.Add(math.MaxInt64))})
	}
	if recognizer, isSupported := i.destination.(store.ContentRecognizer); isSupported && len(writers) > 0 &&
		!isWritten && err == nil {
		isWritten, err = recognizer.IsWrittenByJob(ctx, i.object, jobIDs,
			func() (checksum.Digest, error) { return i.hashObject(ctx) })
	}
	if isWritten {
		i.copy, i.provenance, i.needsEvidence = decision.CopyUnmodified, decision.ProvenanceWritten, false
		return nil
	}
	// Sources may share a version, so this evidence does not outweigh a receipt of the object.
	if recognizer, isSupported := i.destination.(store.WriteRecognizer); isSupported && len(writers) > 0 &&
		i.hasSizeOfSource() && !i.hasRecord() && err == nil {
		i.result.IsWrittenIfEqual, err = recognizer.IsWrittenDuring(ctx, i.object, i.entry.Object, periods)
	}
	return err
}

// hasOwnCopyBelow reports whether a job from this source has written into directory. The deletion of that object would
// have removed the emptied directory, if the source had lost both at once.
func (r *InventoryServer) hasOwnCopyBelow(ctx context.Context, directory string) (bool, error) {
	table, err := r.GetTable(ctx)
	if err != nil {
		return false, err
	}
	for stored, err := range table.Iterate(ctx, directory, selection.FindDirectoryEnd(directory)) {
		if err != nil || !strings.HasPrefix(stored.Key, directory) {
			return false, err
		}
		if stored.GetProvenance(r.policy.SourceID).IsWritten() {
			return true, nil
		}
	}
	return false, nil
}

func (r *InventoryServer) findPendingIntents(ctx context.Context, keys []string) ([][]receipt.Receipt, error) {
	table, err := r.GetTable(ctx)
	if err != nil {
		return nil, err
	}
	return r.intents.FindPending(ctx, table, keys)
}

// applyRecords accepts each record from this source that has the content of the object in place, or that names its
// version as corrupt.
func (r *InventoryServer) applyRecords(ctx context.Context, inspections []*inspection,
	findRecords func(ctx context.Context, keys []string) ([][]receipt.Receipt, error),
) error {
	records, err := findRecords(ctx, listKeys(inspections))
	if err != nil {
		return err
	}
	return r.hasher.visitObjects(ctx, len(inspections), func(ctx context.Context, index int) error {
		i := inspections[index]
		for _, record := range records[index] {
			provenance := record.GetProvenance(r.policy.SourceID)
			if record.SourceID != r.policy.SourceID || i.copy == decision.CopyUnmodified && provenance <= i.provenance {
				continue
			}
			if i.isCorruptCopyOf(ctx, &record) {
				i.copy, i.provenance, i.needsEvidence = decision.CopyCorrupt, provenance, false
				break
			}
			if i.hasContentOf(ctx, &record) {
				i.copy, i.provenance, i.needsEvidence = decision.CopyUnmodified, provenance, !provenance.IsWritten()
			}
		}
		return ignoreObjectFailure(i.readErr)
	})
}

// recognizeArchivedCopy describes an object that cannot be hashed by its metadata. An edit may keep that metadata, so
// it does not outweigh a receipt of another version.
func (i *inspection) recognizeArchivedCopy(ctx context.Context) (err error) {
	recognizer, canArchive := i.destination.(store.CopyRecognizer)
	if !canArchive || i.provenance != decision.ProvenanceNone {
		return nil
	}
	i.result.IsArchivedCopy, err = recognizer.IsCopyOf(ctx, i.object, i.entry.Object)
	if err == nil && i.result.IsArchivedCopy {
		i.result.IsWrittenIfEqual, err = recognizer.IsOwnCopyOf(ctx, i.object, i.entry.Object)
	}
	if err == nil && i.result.IsArchivedCopy {
		i.result.ArchivedCrc, err = store.DescribeProviderCRC(ctx, i.destination, i.object)
	}
	i.result.IsArchivedCopy = i.result.IsArchivedCopy && err == nil
	return err
}
