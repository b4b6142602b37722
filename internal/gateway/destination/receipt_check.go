package destination

// These steps detect a destination that has lost receipts, was changed by another job, or was emptied at any time
// after the pass wrote its first receipt file.

import (
	"context"
	"math"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/scan"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func (f *finisher) getPassTotals() receipt.PassTotals {
	totals := receipt.PassTotals{
		JobID: f.config.JobID, Pass: f.pass,
		FileCount: f.task.GetReceiptFileCount(), ObjectCount: f.task.GetTotal().GetObjects(),
		WasUnowned: f.owner.FollowsComparison && f.owner.Pass == f.pass.GetNumber(),
	}
	// Otherwise the object step requires the object of every receipt of the pass.
	if !f.comparesObjects() || f.task.GetHasFailures() {
		totals.RequireObject = func(ctx context.Context, key string) error { return f.requireObjects(ctx, f.target, key) }
	}
	return totals
}

// startCheck opens the writer, and makes the requests that do not depend on the number of keys.
func (f *finisher) startCheck(ctx context.Context) error {
	f.state.ClaimUnixNanos = f.owner.ClaimTime.UnixNano()
	f.discardSnapshot()
	err := f.openWriter(ctx, func() error {
		return pipeline.RunTogether(func() error { return f.checkSampleKey(ctx) }, func() error { return f.checkRuns(ctx) })
	})
	if f.writer != nil && f.writers.isWholeRoot() {
		f.removeRecordedProbes(ctx)
	}
	return err
}

// checkSampleKey first rules out any further late request, so that it and the later steps find the effect of each.
func (f *finisher) checkSampleKey(ctx context.Context) error {
	err := f.checkLateRequests(ctx)
	key := string(f.task.GetSampleKey())
	// The sample key may be one that has failed.
	if err != nil || f.task.GetTotal().GetObjects() == 0 || key == "" || f.task.GetHasFailures() {
		return err
	}
	return f.requireObjects(ctx, f.target, key)
}

func (f *finisher) checkRuns(ctx context.Context) error {
	if f.task.GetTotal().GetObjects() == 0 {
		return nil
	}
	table, err := f.openRangeTable(ctx)
	if err != nil {
		return err
	}
	return f.getPassTotals().CheckRuns(table)
}

// countReceipts returns a lower bound on the destination's receipts.
func (f *finisher) countReceipts() int64 {
	return max(f.state.FileReceiptCount, f.state.ComparedReceiptCount)
}

// buildFileStep returns the step that reads all affected receipt files, or else as many others as the count needs.
func (f *finisher) buildFileStep(isAffected bool) *scan.Step {
	var names scan.Names
	return &scan.Step{
		Open: func(ctx context.Context) (scan.Space, error) {
			if f.task.GetTotal().GetObjects() == 0 || !isAffected && f.countReceipts() >= f.task.GetTotal().GetObjects() {
				return nil, nil
			}
			table, err := f.openRangeTable(ctx)
			if err != nil {
				return nil, err
			}
			affected, others := table.ListAffectedFiles(f.config.JobID)
			if names = others; isAffected {
				names = affected
			}
			return f.getPassTotals().BuildFileSpace(names), nil
		},
		Scan: func(ctx context.Context, slice *scan.Slice) error {
			maxCount := f.task.GetTotal().GetObjects() - f.state.FileReceiptCount
			if isAffected {
				maxCount = math.MaxInt64
			}
			counts, err := f.getPassTotals().CheckFiles(ctx, f.getCheckedStore(), names, slice, maxCount)
			slice.Found.Finish = &wire.FinishState{PassFileCount: counts.PassFileCount, FileReceiptCount: counts.ReceiptCount}
			return err
		},
	}
}

// checkFileCount follows the step of the affected files, whose loss would make the objects seem changed.
func (f *finisher) checkFileCount(context.Context) error {
	if f.task.GetTotal().GetObjects() == 0 {
		return nil
	}
	return f.getPassTotals().CheckFileCount(f.state.PassFileCount)
}

// concludeCheck evaluates the totals of all slices.
func (f *finisher) concludeCheck(context.Context) error {
	if err := f.getPassTotals().CheckReceiptCount(f.countReceipts()); err != nil || f.hasFileList() {
		return err
	}
	for _, tally := range []*wire.ObjectTally{f.state.GetExpected(), f.state.GetAll()} {
		if len(tally.GetLostKey()) > 0 && tally.GetIntactCount() < f.task.GetTotal().GetObjects() {
			return describeLoss(string(tally.GetLostKey()))
		}
	}
	return nil
}
