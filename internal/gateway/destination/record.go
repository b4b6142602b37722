package destination

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/scan"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// describeOrigin returns the description of the job in the documents of its destination.
func describeOrigin(config Config) receipt.Origin {
	spec := config.Assignment.GetSpec()
	return receipt.Origin{
		JobID:       config.JobID,
		Source:      spec.GetSource().GetRegion() + "=" + spec.GetSource().GetUrl(),
		SourceID:    receipt.ComputeSourceID(spec.GetSource()),
		SelectionID: selection.ComputeID(spec.GetSelection(), config.getLocation()),
		Filters:     selection.DescribeFilters(spec, config.Index),
		Directories: selection.FindDestinationRange(spec, config.Index),
	}
}

// sealReceipts ends all changes of the job's receipts, and plans the steps that copy them. It overlaps its independent
// requests, because their latency adds to the job's.
func (f *finisher) sealReceipts(ctx context.Context) error {
	var unfinished []receipt.Origin
	var steps errgroup.Group
	steps.Go(func() error { return f.revokeScopes(ctx, scope.formatDataID) })
	steps.Go(func() (err error) {
		if err = announceChange(ctx, f.target, f.writer.Writer, f.owner); err == nil {
			unfinished, err = receipt.ResolveUnfinished(ctx, f.target, f.writers.origin, f.getCoverage())
		}
		return err
	})
	if err := steps.Wait(); err != nil {
		return err
	}
	// The listings follow the revocation, after which no writer adds a file.
	f.state.HasUnfinished = len(unfinished) > 0
	f.discardSnapshot()
	var mayHaveRewritten bool
	steps.Go(func() (err error) {
		mayHaveRewritten, err = f.resolveIntents(ctx)
		return err
	})
	var storedNames receipt.RecordNames
	steps.Go(func() (err error) {
		storedNames, err = f.listRecord(ctx)
		return err
	})
	table, err := f.openTable(ctx)
	if err = cmp.Or(steps.Wait(), err); err == nil && mayHaveRewritten {
		f.discardSnapshot() // The listing of a directory may omit a file that is replaced during it.
		table, err = f.openTable(ctx)
	}
	if err != nil {
		return err
	}
	f.state.Record = table.NewRecordWriter(f.config.JobID).AddEarlierRecord(storedNames).PlanBlocks(
		f.scan.GetSliceKeyCount(), f.state.FileReceiptCount/max(f.state.PassFileCount, 1))
	if f.writers.isWholeRoot() {
		f.state.Compaction, err = table.PlanCompaction(ctx, f.config.JobID, f.scan.GetSliceKeyCount())
	} else {
		f.state.Compaction, err = f.planRangeCompaction(ctx, table)
	}
	if err != nil {
		f.warnOfCompactionFailure(err)
	}
	return nil
}

// resolveIntents must follow the revocation of the job's writers.
func (f *finisher) resolveIntents(ctx context.Context) (mayHaveRewritten bool, _ error) {
	mayHaveRewritten, err := receipt.ResolveIntents(ctx, f.target, f.config.JobID, f.pass, f.owner.Directories)
	if errors.Is(err, receipt.ErrDeletionUndone) {
		return mayHaveRewritten, outcome.WithClass(outcome.StateLost, err)
	} else if err != nil {
		f.config.Logger.Warn("resolving intents failed; the next job repeats it", "error", f.annotateError(err))
	}
	if f.policy.DeliversOnce && !f.state.HasUnfinished && !f.mayLackReceipts() && f.writers.isWholeRoot() {
		return mayHaveRewritten, receipt.DeleteUnusedClaims(ctx, f.target, f.writer.Writer)
	}
	return mayHaveRewritten, nil
}

func (f *finisher) getCoverage() receipt.Coverage {
	switch selected := f.config.Assignment.GetSpec().GetSelection(); {
	case f.task.GetHasDeferrals():
		return receipt.DefersKeys
	case selected.GetCompleteOnly() && !selected.GetRequiresSentinels():
		return receipt.OmitsIncompleteKeys
	}
	return receipt.CoversAllKeys
}

// mayLackReceipts reports whether an earlier pass may have published a key that this one has given no receipt.
func (f *finisher) mayLackReceipts() bool {
	return f.pass.GetNumber() > 1 && f.getCoverage() != receipt.CoversAllKeys
}

func (f *finisher) warnOfCompactionFailure(err error) {
	f.config.Logger.Warn("receipt compaction failed; the next job repeats it", "error", f.annotateError(err))
}

func (f *finisher) listRecord(ctx context.Context) (receipt.RecordNames, error) {
	return f.snapshot.recordNames.Load(f.state.SnapshotId,
		func() (receipt.RecordNames, error) { return receipt.ListRecord(ctx, f.target, f.config.JobID) })
}

// buildRecordStep returns the step that writes the receipt files of the delivery record.
func (f *finisher) buildRecordStep() *scan.Step {
	var writer receipt.RecordWriter
	var storedNames receipt.RecordNames
	return &scan.Step{
		Open: func(ctx context.Context) (scan.Space, error) {
			table, err := f.openTable(ctx)
			if err == nil {
				storedNames, err = f.listRecord(ctx)
			}
			if err != nil {
				return nil, err
			}
			writer = table.NewRecordWriter(f.config.JobID).AddEarlierRecord(storedNames)
			return writer.Table, nil
		},
		Scan: func(ctx context.Context, slice *scan.Slice) error {
			fileCount, err := writer.WriteSlice(ctx, f.state.Record, storedNames, slice)
			slice.Found.Finish = &wire.FinishState{Record: &wire.BlockPlan{OutputFileCount: fileCount}}
			return err
		},
	}
}

// buildCompactionStep returns the step that writes the merged run. Its failure only abandons the compaction.
func (f *finisher) buildCompactionStep() *scan.Step {
	var table *receipt.Table
	return &scan.Step{
		Open: func(ctx context.Context) (_ scan.Space, err error) {
			plan := f.state.Compaction
			if plan == nil || plan.Failure != "" {
				return nil, nil
			}
			if table, err = f.openTable(ctx); err != nil {
				return nil, err
			}
			return table.SelectInputs(plan), nil
		},
		Scan: func(ctx context.Context, slice *scan.Slice) error {
			fileCount, err := table.CompactSlice(ctx, f.state.Compaction, slice)
			if err != nil && isInterrupted(ctx, err) {
				return err
			}
			found := &wire.CompactionPlan{Blocks: &wire.BlockPlan{OutputFileCount: fileCount}}
			if err != nil {
				found.Failure = outcome.EncodeError(err).GetCause()
			}
			slice.Found.Finish = &wire.FinishState{Compaction: found}
			return nil
		},
	}
}

// recordCompletion writes the summary of the delivery record, and then the marker that identifies it and the receipts.
func (f *finisher) recordCompletion(ctx context.Context) error {
	if err := f.recordWithdrawal(ctx, f.target, f.writer); err != nil {
		return err
	}
	if f.state.Compaction != nil {
		f.discardSnapshot() // An earlier attempt may have deleted inputs.
	}
	table, err := f.openTable(ctx)
	if err != nil {
		return err
	}
	origin := f.writers.origin
	var unfinished []receipt.Origin
	if f.state.HasUnfinished {
		if unfinished, err = receipt.ResolveUnfinished(ctx, f.target, origin, f.getCoverage()); err != nil {
			return err
		}
	}
	delivery := receipt.Delivery{Origin: origin, StartTime: f.owner.ClaimTime, EndTime: time.Now().UTC()}
	// The search changes table, so these precede it.
	recordWriter, fileCounts := table.NewRecordWriter(origin.JobID), f.countReceiptFiles(table)
	var search, release, writes errgroup.Group
	defer func() { _, _ = search.Wait(), release.Wait() }() // deleteClaim repeats a failed preparation.
	search.Go(func() error { return table.FindRetiredRanges(ctx) })
	if !f.task.GetKeepsClaim() {
		release.Go(func() error { return f.prepareRelease(ctx) })
	}
	if err := recordWriter.SummarizeFiles(ctx, f.state.Record, &delivery); err != nil {
		return err
	}
	writes.Go(func() error { return f.writeSummary(ctx, &delivery) })
	if f.writers.isWholeRoot() {
		writes.Go(func() error { return receipt.DeleteSavedCounts(ctx, f.writer.Writer) })
	}
	if f.state.Compaction != nil {
		if err := writes.Wait(); err != nil {
			return err
		}
	}
	writes.Go(func() error {
		err := search.Wait()
		if err == nil {
			err = f.finishCompaction(ctx, table)
		}
		if err != nil {
			f.warnOfCompactionFailure(err)
		}
		return nil
	})
	if f.state.Compaction != nil { // The marker counts the files that the merge has left.
		_ = writes.Wait() // The summary has been written.
		fileCounts = f.countReceiptFiles(table)
	}
	f.completion = &receipt.Marker{
		Origin: origin, Pass: f.pass.GetNumber(),
		Objects: f.task.GetTotal().GetObjects(), Bytes: units.Bytes(f.task.GetTotal().GetBytes()),
		IsPartial: origin.SelectionID != "" || !f.writers.isWholeRoot() || f.task.GetHasOmissions() ||
			f.config.Assignment.GetSpec().GetSelection().GetCompleteOnly(),
		DeliversOnce: f.policy.DeliversOnce, DeliveryDigest: delivery.Digest, Unfinished: unfinished,
		ReceiptFileCounts: fileCounts,
	}
	// The marker is staged during those writes, and appears after them.
	err = receipt.WriteCompletion(ctx, f.writer.Writer, *f.completion, writes.Wait)
	return cmp.Or(writes.Wait(), err)
}

func (f *finisher) countReceiptFiles(table *receipt.Table) map[string]int {
	if f.writers.isWholeRoot() {
		return table.CountFiles()
	}
	return table.CountJobFiles(f.config.JobID)
}

func (f *finisher) writeSummary(ctx context.Context, delivery *receipt.Delivery) error {
	err := delivery.WriteSummary(ctx, f.target)
	if err == nil && f.mayLackReceipts() {
		err = receipt.KeepAsWriter(ctx, f.target, delivery)
	}
	return err
}

// finishCompaction deletes the inputs of the job's merge, if any, and writes the index.
func (f *finisher) finishCompaction(ctx context.Context, table *receipt.Table) error {
	if !f.writers.isWholeRoot() {
		return f.finishRangeCompaction(ctx, table)
	}
	if f.state.Compaction != nil {
		if err := table.FinishCompaction(ctx, f.state.Compaction); err != nil {
			return err
		}
	}
	return table.WriteIndex(ctx)
}

// recordUnfinishedDelivery writes the record of an owner whose writers are revoked. A marker shows that the owner
// has completed the destination, or has not written to it, also if it cannot be decoded.
func recordUnfinishedDelivery(ctx context.Context, target store.Store, owner *receipt.Owner) error {
	if !owner.Directories.IsWholeRoot() { // The root's marker shows nothing about this owner.
		if names, err := receipt.ListWritingFlags(ctx, target, owner.JobID); len(names) == 0 {
			return err
		}
	}
	marker, err := receipt.ReadCompletion(ctx, target, owner.Origin)
	if marker != nil || errors.Is(err, recordfile.ErrCorrupt) || errors.Is(err, recordfile.ErrVersion) {
		return nil
	} else if err != nil {
		return err
	}
	table, err := receipt.OpenTable(ctx, target)
	if err == nil {
		err = table.ResolveDeletions(ctx, target, owner.JobID)
	}
	if err != nil {
		return err
	}
	return table.WriteDelivery(ctx, &receipt.Delivery{
		Origin: owner.Origin, IsUnfinished: true, StartTime: owner.ClaimTime, EndTime: time.Now().UTC(),
	})
}
