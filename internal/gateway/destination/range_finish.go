package destination

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// planRangeCompaction returns nil unless the job is the only one that merges receipts.
func (f *finisher) planRangeCompaction(ctx context.Context, table *receipt.Table) (*wire.CompactionPlan, error) {
	if !table.NeedsRangeCompaction(f.config.JobID) {
		return nil, nil
	}
	flagName := buildFlag(f.owner, receipt.FlagCompacting).FormatName()
	if err := f.writer.WriteMetadata(ctx, flagName, nil); err != nil {
		return nil, err
	}
	claims, err := f.listRangeClaims(ctx)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(slices.Concat(claims.active, claims.ended),
		func(claim receipt.RangeClaim) bool { return claim.HasFlag(receipt.FlagCompacting) }) {
		return nil, f.writer.DeleteMetadata(ctx, flagName)
	}
	f.discardSnapshot() // The runs of a job that has ended since the last one may have been incomplete.
	if table, err = f.openTable(ctx); err != nil {
		return nil, err
	}
	return table.PlanRangeCompaction(ctx, f.config.JobID, claims.listOwners(), f.scan.GetSliceKeyCount())
}

func (f *finisher) listRangeClaims(ctx context.Context) (rangeClaims, error) {
	target, err := f.config.GetStore() // The fence of f.target hides the store's optional interfaces.
	if err != nil {
		return rangeClaims{}, err
	}
	return f.writers.listRangeClaims(ctx, target)
}

// finishRangeCompaction deletes the inputs of the job's merge, unless a job that has started meanwhile may be reading
// them, and writes the index.
func (f *finisher) finishRangeCompaction(ctx context.Context, table *receipt.Table) error {
	claims, err := f.listRangeClaims(ctx)
	if plan := f.state.Compaction; plan != nil && err == nil {
		var mayDelete bool
		if mayDelete, err = table.MayDeleteInputs(ctx, plan, claims.listOwners()); mayDelete {
			err = table.FinishCompaction(ctx, plan)
		}
	}
	if err != nil {
		return err
	}
	return table.WriteRangeIndex(ctx, claims.listOwners())
}

// endRangeClaim is the end of endClaim for a job for some directories.
func (f *finisher) endRangeClaim(ctx context.Context) error {
	target, err := f.config.GetStore()
	if err != nil {
		return err
	}
	closer := rootCloser{
		destinationLocker: &f.writers.destinationLocker, target: target, owner: f.owner, writer: f.writer.Writer,
		isReleasing: !f.task.GetKeepsClaim(), removeProbes: f.removeRecordedProbes,
	}
	if f.task.GetComplete() {
		closer.completion = f.completion
		closer.recordMarker = func() { f.markerPass.Store(f.pass.GetNumber()) }
	}
	if err := closer.closeRoot(ctx); err != nil || !closer.isReleasing {
		return err
	}
	return f.deleteClaim(ctx)
}

// IsMarkerWithheld reports whether the root has no marker, although the job has completed its directories.
func (d *Destination) IsMarkerWithheld(ctx context.Context) (bool, error) {
	if d.writers.isWholeRoot() || d.config.Assignment.GetSpec().GetDryRun() ||
		d.markerPass.Load() == d.tokens.getTopology().GetPass() {
		return false, nil
	}
	target, err := d.config.GetStore()
	if err != nil {
		return false, err
	}
	marker, err := receipt.ReadValidMarker(ctx, target)
	if err != nil {
		return false, d.annotateError(err)
	}
	return marker == nil, nil
}

// abandonRangeClaim removes a claim under which the job has changed nothing. Other jobs may have left the shared record
// to it.
func (c *destinationLocker) abandonRangeClaim(
	ctx context.Context,
	target store.Store,
	writer store.Writer,
	owner *receipt.Owner,
) error {
	closer := rootCloser{destinationLocker: c, target: target, owner: owner, writer: writer, isReleasing: true}
	if err := closer.closeRoot(ctx); err != nil {
		return err
	}
	return writer.DeleteMetadata(ctx, receipt.FormatRangeDirectory(owner.JobID))
}

// A rootCloser does what is left to the last job of a shared root: the last writer writes the marker, and the last owner
// deletes the shared record. Both depend on a listing of the claims, so they pass through a writer that a flag has named
// before that listing. A job that the listing misses finds that flag, and fences the writer.
type rootCloser struct {
	*destinationLocker
	target store.Store
	owner  *receipt.Owner
	// writer changes the files of the job's own claim.
	writer store.MetadataWriter
	// completion is nil unless the job has completed its range.
	completion *receipt.Marker
	// recordMarker is set with completion, and is called once the root has a marker.
	recordMarker func()
	isReleasing  bool
	// removeProbes may be nil.
	removeProbes func(context.Context)
}

// closeRoot requires that the job makes no further change in its range.
func (c rootCloser) closeRoot(ctx context.Context) error {
	for {
		flag := buildFlag(c.owner, receipt.FlagClosing)
		if flag.WriterID = rand.Text(); c.isReleasing {
			flag.Kind = receipt.FlagReleasing
		}
		writer, err := c.target.OpenWriter(ctx, getScope(c.owner).formatFinishID(), flag.WriterID)
		if err != nil {
			return err
		}
		isFenced, err := c.attemptClose(ctx, flag, writer)
		if closeErr := writer.Close(); !isFenced {
			return errors.Join(err, closeErr)
		}
	}
}

// attemptClose reports whether another job has fenced writer, which flag names.
func (c rootCloser) attemptClose(ctx context.Context, flag receipt.RangeFlag, writer store.Writer,
) (isFenced bool, _ error) {
	err := pipeline.RunTogether(func() error { return c.writer.WriteMetadata(ctx, flag.FormatName(), nil) }, func() error {
		names, err := receipt.ListWritingFlags(ctx, c.target, c.owner.JobID)
		if err != nil {
			return err
		}
		names = append(names, buildFlag(c.owner, receipt.FlagCompacting).FormatName())
		return pipeline.VisitIndexes(ctx, len(names), len(names),
			func(ctx context.Context, i int) error { return store.DeleteMetadataFile(ctx, c.writer, names[i]) })
	})
	if err != nil {
		return false, err
	}
	claims, err := c.listRangeClaims(ctx, c.target)
	if err == nil {
		err = c.fenceEarlierAttempts(ctx, claims, flag)
	}
	if err != nil {
		return false, err
	}
	// The writers of an ended job are revoked only by its cleanup.
	hasWriter := slices.ContainsFunc(slices.Concat(claims.active, claims.ended),
		func(claim receipt.RangeClaim) bool { return claim.HasFlag(receipt.FlagWriting) })
	hasOwner := slices.ContainsFunc(claims.active,
		func(claim receipt.RangeClaim) bool { return !claim.HasFlag(receipt.FlagReleasing) })
	if hasWriter {
		return false, nil
	}
	isLastOwner := c.isReleasing && !hasOwner
	var deleteRecord store.PreparedChange
	err = pipeline.RunTogether(func() error {
		err := c.writeRootMarker(ctx, writer)
		if err == nil && c.completion != nil {
			c.recordMarker()
		}
		return err
	}, func() (err error) {
		if isLastOwner {
			deleteRecord, err = c.prepareRecordDeletion(ctx, writer)
		}
		return err
	})
	if err == nil && isLastOwner {
		err = c.deleteSharedFiles(ctx, writer)
	}
	if err == nil && deleteRecord != nil { // The record keeps a job for the whole root out until then.
		err = deleteRecord(ctx)
	}
	return errors.Is(err, store.ErrFenced), err
}

// fenceEarlierAttempts revokes the job's other closing writers, whose flags it may delete.
func (c rootCloser) fenceEarlierAttempts(ctx context.Context, claims rangeClaims, current receipt.RangeFlag) error {
	var earlier receipt.RangeClaim
	for _, claim := range claims.all {
		if claim.JobID == current.JobID {
			earlier.Flags = slices.DeleteFunc(slices.Clone(claim.Flags), func(f receipt.RangeFlag) bool { return f == current })
		}
	}
	_, err := fenceClosers(ctx, c.target, []receipt.RangeClaim{earlier})
	return err
}

// writeRootMarker keeps a marker that another job has written since the last change.
func (c rootCloser) writeRootMarker(ctx context.Context, writer store.Writer) error {
	if c.completion == nil {
		return nil
	}
	var history receipt.JobHistory
	var table *receipt.Table
	err := pipeline.RunTogether(func() (err error) {
		history, err = receipt.ReadJobHistory(ctx, c.target)
		return err
	}, func() (err error) {
		table, err = receipt.OpenFileList(ctx, c.target)
		return err
	})
	if err != nil || history.HasMarker() {
		return err
	}
	marker := *c.completion
	marker.Unfinished = history.ListUnfinishedOrigins()
	return receipt.WriteSharedMarker(ctx, writer, marker, table)
}

func (c rootCloser) deleteSharedFiles(ctx context.Context, writer store.Writer) error {
	if c.removeProbes != nil {
		c.removeProbes(ctx)
	}
	if c.completion != nil && c.completion.DeliversOnce {
		return receipt.DeleteUnusedClaims(ctx, c.target, writer)
	}
	return nil
}

// prepareRecordDeletion returns nil unless the root has the shared record.
func (c rootCloser) prepareRecordDeletion(ctx context.Context, writer store.Writer) (store.PreparedChange, error) {
	// A job that abandons its claim may have met the record of a job for the whole root.
	if owner, err := receipt.ReadOwner(ctx, c.target); !owner.IsShared() {
		return nil, err
	}
	return store.GetPreparer(writer).PrepareFileDeletion(ctx, receipt.FormatOwnerName("", true))
}
