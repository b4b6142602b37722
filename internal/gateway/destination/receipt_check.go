package destination

// These steps detect a destination that has lost receipts, was changed by another job, or was emptied at any time
// after the pass wrote its first receipt file.

import (
	"cmp"
	"context"
	"math"

	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/scan"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func (f *finisher) getPassTotals() receipt.PassTotals {
	return receipt.PassTotals{
		JobID: f.config.JobID, Pass: f.pass,
		FileCount: f.task.GetReceiptFileCount(), ObjectCount: f.task.GetTotal().GetObjects(),
		WasUnowned:    f.owner.FollowsComparison && f.owner.Pass == f.pass.GetNumber(),
		RequireObject: func(ctx context.Context, key string) error { return f.requireObjects(ctx, f.target, key) },
	}
}

// startCheck makes the requests that do not depend on the number of keys.
func (f *finisher) startCheck(ctx context.Context) error {
	f.state.ClaimUnixNanos = f.owner.ClaimTime.UnixNano()
	f.discardSnapshot()
	var steps errgroup.Group
	steps.Go(func() error {
		if f.writers.isWholeRoot() {
			f.removeRecordedProbes(ctx)
		}
		return nil
	})
	// The checks that follow find the effect of a late request, once there can be no further one.
	if checker, isChecker := f.writer.Writer.(store.LateRequestChecker); isChecker && !f.task.GetCheckOnly() {
		if err := checker.CheckLateRequests(ctx); err != nil {
			return cmp.Or(steps.Wait(), err)
		}
	}
	if f.task.GetTotal().GetObjects() == 0 {
		return steps.Wait()
	}
	// The sample key may be one that has failed.
	if key := string(f.task.GetSampleKey()); key != "" && !f.task.GetHasFailures() {
		steps.Go(func() error { return f.requireObjects(ctx, f.target, key) })
	}
	table, err := f.openRangeTable(ctx)
	if err == nil {
		err = f.getPassTotals().CheckRuns(table)
	}
	return cmp.Or(steps.Wait(), err)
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
			return names, nil
		},
		Scan: func(ctx context.Context, slice *scan.Slice) error {
			maxCount := f.task.GetTotal().GetObjects() - f.state.FileReceiptCount
			if isAffected {
				maxCount = math.MaxInt64
			}
			counts, err := f.getPassTotals().CheckFiles(ctx, f.target, names, slice, maxCount)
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
