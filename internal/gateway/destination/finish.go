package destination

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/scan"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/retry"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// RunFinishTask returns nil progress if the task has ended its scan. It may be repeated after an interruption at any step.
func (d *Destination) RunFinishTask(ctx context.Context, pass *wire.Pass, task *wire.FinishTask,
) (*wire.ScanProgress, error) {
	if d.config.Assignment.GetSpec().GetDryRun() {
		return nil, nil
	}
	f := finisher{Destination: d, pass: pass, task: task, scan: scan.NewTask(task.GetScan())}
	f.state = cmp.Or(f.scan.State.Finish, &wire.FinishState{})
	f.scan.State.Finish = f.state
	target, err := d.config.GetStore()
	if err == nil {
		f.target = target
		err = f.runTask(ctx)
	}
	if task.GetReleaseOnly() {
		err = errors.Join(err, d.removeIdentity(ctx, target))
	}
	if err != nil {
		return nil, d.annotateError(err)
	}
	return f.progress, nil
}

// A finisher ends a job's claim on a destination.
type finisher struct {
	*Destination
	// target changes metadata through writer once that is open.
	target store.Store
	pass   *wire.Pass
	task   *wire.FinishTask
	owner  *receipt.Owner
	writer *scopedWriter
	// completion is set once this pass has completed the job's range.
	completion *receipt.Marker
	// nestedRoots is set by readNestedRoots, and enclosingRoots by readEnclosingMarkers.
	nestedRoots, enclosingRoots []otherRoot
	// release is set by prepareRelease.
	release store.PreparedChange

	scan  *scan.Task
	state *wire.FinishState
	// checkedFiles lets the steps of the check share their reads.
	checkedFiles fileCache
	// progress is set if later tasks continue the scan.
	progress *wire.ScanProgress
}

func (f *finisher) runTask(ctx context.Context) error {
	marker, err := f.readMarkerAndOwner(ctx)
	isCompleted := marker != nil && marker.JobID == f.config.JobID && marker.Pass == f.pass.GetNumber()
	if isCompleted {
		f.completion = marker
	}
	if isCompleted && f.task.GetComplete() && !f.scan.HasShard() {
		if err := f.checkCompletedCopy(ctx, marker); err != nil {
			return err
		}
	}
	completes := f.task.GetComplete() && !isCompleted
	if err == nil && f.state.ClaimUnixNanos != 0 && !isCompleted &&
		(f.owner == nil || f.owner.ClaimTime.UnixNano() != f.state.ClaimUnixNanos) {
		return describeClaimLoss("during the final check")
	}
	if err == nil && f.owner == nil && completes {
		err = f.claimDestination(ctx)
	}
	if err != nil && (completes || !errors.Is(err, receipt.ErrOwned)) {
		return err
	}
	if f.owner == nil {
		return f.revokeWithoutClaim(ctx)
	}
	if !completes {
		// On a full disk, only the removal of the staged data makes space for a writer.
		if err := f.revokeScopes(ctx, scope.formatDataID); err != nil {
			return err
		}
	}
	if !f.task.GetReleaseOnly() {
		if err := f.restrictReceipts(ctx, f.pass); err != nil {
			return err
		}
	}
	err = f.endClaim(ctx, completes)
	if f.writer != nil {
		defer f.writer.Close()
	}
	// A writer whose files were deleted along with the destination's objects also reports ErrFenced.
	if errors.Is(err, store.ErrFenced) && f.task.GetComplete() {
		if owner, readErr := f.writers.readOwnRecord(ctx, f.target); owner == nil && readErr == nil {
			return outcome.WithClass(outcome.StateLost, fmt.Errorf("%s was deleted: %w", receipt.OwnerPath, err))
		}
	}
	return err
}

// readMarkerAndOwner sets f.owner, and returns the marker even with an error. A marker that cannot be read is nil, and is
// replaced. As the task's first request, it fails only the cleanup of a store that does not answer within retry.Timeout.
func (f *finisher) readMarkerAndOwner(ctx context.Context) (marker *receipt.Marker, _ error) {
	readOwner := func() (err error) {
		f.owner, err = f.writers.readOwner(ctx, f.target, false)
		return err
	}
	if f.task.GetComplete() {
		err := pipeline.RunTogether(readOwner, func() error {
			marker, _ = receipt.ReadCompletion(ctx, f.target, f.writers.origin)
			return nil
		})
		return marker, err
	}
	markerCtx, cancel := context.WithTimeout(ctx, retry.Timeout)
	defer cancel()
	marker, _ = receipt.ReadCompletion(markerCtx, f.target, f.writers.origin)
	if errors.Is(markerCtx.Err(), context.DeadlineExceeded) {
		return nil, fmt.Errorf("%w: no answer for %v", store.ErrOutage, retry.Timeout)
	}
	if f.task.GetReleaseOnly() {
		f.writers.disableClaims() // No claim may follow a read that has found no owner record.
	}
	return marker, readOwner()
}

// checkCompletedCopy finds losses since marker, which is hours old if other destinations took longer.
// It does not compare each object, because the marker has let the recipient start to edit them.
func (f *finisher) checkCompletedCopy(ctx context.Context, marker *receipt.Marker) error {
	if key := string(f.task.GetSampleKey()); key != "" && marker.Objects > 0 {
		if err := f.requireObjects(ctx, f.target, key); err != nil {
			return err
		}
	}
	if !f.writers.isWholeRoot() { // Once the claim has ended, another job may merge the job's runs.
		if owner, err := f.writers.readOwnRecord(ctx, f.target); owner == nil {
			return err
		}
	}
	table, err := receipt.OpenFileList(ctx, f.target)
	if err != nil {
		return err
	}
	fileCounts := table.CountFiles()
	for directory, expected := range marker.ReceiptFileCounts {
		if count := fileCounts[directory]; count < expected {
			return fmt.Errorf("%w: %s has %d receipt files, expected %d", receipt.ErrLost, directory, count, expected)
		}
	}
	return nil
}

// claimDestination claims a destination that was empty and got no write, or whose owner record was deleted.
func (f *finisher) claimDestination(ctx context.Context) error {
	_, err := f.writers.claimDestination(ctx, false)
	if err == nil {
		f.owner, err = f.writers.readOwner(ctx, f.target, false)
	}
	if errors.Is(err, store.ErrFenced) || err == nil && f.owner == nil {
		return outcome.WithClass(outcome.StateLost, fmt.Errorf("%s was deleted", receipt.OwnerPath))
	}
	return err
}

// revokeWithoutClaim keeps the job's gateways from claiming the destination later.
func (f *finisher) revokeWithoutClaim(ctx context.Context) error {
	if f.task.GetReleaseOnly() {
		return f.deleteRangeFlags(ctx)
	}
	if err := f.revokeScopes(ctx, scope.formatDataID); err != nil {
		return err
	}
	if err := f.revokeScopes(ctx, scope.formatFinishID); err != nil {
		return err
	}
	return f.deleteRangeFlags(ctx)
}

// deleteRangeFlags removes what an interrupted claim or release has left.
func (f *finisher) deleteRangeFlags(ctx context.Context) error {
	if f.writers.isWholeRoot() {
		return nil
	}
	return f.target.DeleteMetadata(ctx, receipt.FormatRangeDirectory(f.config.JobID))
}

func (f *finisher) revokeScopes(ctx context.Context, formatID func(scope) string) error {
	return scope{f.config.JobID, f.pass.GetNumber()}.revokeThrough(ctx, f.target, formatID)
}

// openWriter also runs read, which may be nil, and changes no metadata through f.target. That follows the fence of any lost
// gateway, whose last changes it must see.
func (f *finisher) openWriter(ctx context.Context, read func() error) error {
	topology := f.tokens.getTopology()
	// Any gateway writes the same files for a shard, so a lost one can disturb only the steps between the shards.
	needsFence := !f.scan.HasShard() && len(topology.GetFencedGatewayIds()) > 0
	var reads errgroup.Group
	if read != nil && !needsFence {
		reads.Go(read)
	}
	scopeID := getScope(f.owner).formatFinishID()
	writer, err := f.target.OpenWriter(ctx, scopeID, f.config.GatewayID)
	readErr := reads.Wait()
	if err != nil {
		return err
	}
	f.writer = &scopedWriter{Writer: writer, scopeID: scopeID}
	f.target = store.FenceMetadata(f.target, writer)
	if !needsFence {
		return readErr
	}
	if err := f.writer.fenceLostGateways(ctx, f.target, topology); err != nil || read == nil {
		return err
	}
	return read()
}

// listSteps returns the steps of a task with Complete. Their indexes are part of a stored checkpoint.
func (f *finisher) listSteps() []*scan.Step {
	steps := []*scan.Step{
		{Run: f.startCheck},
		f.buildFileStep(true),
		{Run: f.checkFileCount},
		f.buildObjectStep(),
		f.buildFileStep(false),
		f.buildUnchangedStep(),
		{Run: f.concludeCheck},
	}
	if f.task.GetCheckOnly() {
		return steps
	}
	return append(steps,
		&scan.Step{Run: f.sealReceipts},
		f.buildRecordStep(),
		f.buildCompactionStep(),
		&scan.Step{Run: f.recordCompletion},
	)
}

func (f *finisher) endClaim(ctx context.Context, completes bool) (err error) {
	runsScan := completes || f.task.GetCheckOnly()
	if !runsScan || !f.scan.IsFirst() { // Otherwise startCheck opens it.
		if err := f.openWriter(ctx, nil); err != nil {
			return err
		}
	}
	if runsScan {
		f.progress, err = f.scan.Run(ctx, f.listSteps())
		if f.progress != nil || f.task.GetCheckOnly() {
			return err
		}
	} else if f.writers.isWholeRoot() {
		f.removeRecordedProbes(ctx)
	}
	if !completes && !f.task.GetReleaseOnly() {
		f.owner.Origin = f.writers.origin // A record of release c4617ce has only the job ID.
		if err := recordUnfinishedDelivery(ctx, f.target, f.owner); err != nil {
			f.config.Logger.Warn("the delivery record is left to a later job", "error", f.annotateError(err))
		}
	}
	if err == nil && f.completion != nil {
		err = f.restoreOtherMarkers(ctx)
	}
	switch {
	case err != nil:
	case !f.writers.isWholeRoot():
		err = f.endRangeClaim(ctx)
	case !f.task.GetKeepsClaim():
		err = f.deleteClaim(ctx)
	}
	if err != nil || f.task.GetKeepsClaim() {
		return err
	}
	// A delayed request of an earlier pass may still create its owner record, which must count as released too.
	return getScope(f.owner).revokeThrough(ctx, f.target, scope.formatFinishID)
}

// prepareRelease reads what the end of the claim deletes. No writer of the job's data may be open.
func (f *finisher) prepareRelease(ctx context.Context) error {
	directories := []string{receipt.ExpectationDirectory}
	if !f.writers.isWholeRoot() {
		directories = listJobDirectories(f.config.JobID)
	} else if f.deletesObjects() || f.hasWithdrawnMarker.Load() || f.pass.GetNumber() > 1 {
		directories = append(directories, deletionsDirectory)
	}
	preparer := store.GetPreparer(f.writer.Writer)
	deletions := make([]store.PreparedChange, len(directories))
	var deleteOwner store.PreparedChange
	err := pipeline.RunTogether(func() error {
		return pipeline.VisitIndexes(ctx, len(directories), len(directories), func(ctx context.Context, i int) (err error) {
			deletions[i], err = preparer.PrepareDirectoryDeletion(ctx, directories[i])
			return err
		})
	}, func() (err error) {
		if f.writers.isWholeRoot() {
			deleteOwner, err = preparer.PrepareFileDeletion(ctx, receipt.FormatOwnerName(f.config.JobID, true))
			return err
		}
		deleteOwner = f.deleteRangeFlags
		return nil
	})
	if err != nil {
		return err
	}
	// The owner record is deleted last, because it keeps other jobs from writing to those directories.
	f.release = func(ctx context.Context) error {
		err := pipeline.VisitIndexes(ctx, len(deletions), len(deletions),
			func(ctx context.Context, i int) error { return deletions[i](ctx) })
		if err != nil {
			return err
		}
		return deleteOwner(ctx)
	}
	return nil
}

// deleteClaim deletes the job's working files and its owner record. It follows any marker, because a finish that is
// repeated before that needs both.
func (f *finisher) deleteClaim(ctx context.Context) error {
	if f.release == nil {
		if err := f.prepareRelease(ctx); err != nil {
			return err
		}
	}
	return f.release(ctx)
}
