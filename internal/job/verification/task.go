// Package verification runs the steps of verify as the tasks of a job. The tasks leave their findings in the work store,
// from which a client reads them. See journal/verify-as-a-job.md.
package verification

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/scan"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// maxNestedCount bounds the state that each task carries.
const maxNestedCount = 2000

// ErrTooManyNested means that a destination has more nested deliveries than one job verifies.
var ErrTooManyNested = fmt.Errorf("the destination has more than %d nested deliveries; "+
	"verify its subdirectories separately, or omit --max-cost", maxNestedCount)

// A Verifier runs the tasks of one job on one gateway.
type Verifier struct {
	JobID string
	Spec  *hopcopyv1.Verification
	Tree  *receipt.Tree
	Work  store.Metadata
	// ReaderCount and MemoryLimit are as in receipt.TreeRun.
	ReaderCount int
	MemoryLimit units.Bytes
}

// RunTask runs a task with a wire.VerifyTask.
func (v *Verifier) RunTask(ctx context.Context, message *wire.Task) (*wire.TaskResult, error) {
	task := scan.NewTask(message.GetVerify().GetScan())
	writer := &findingsWriter{
		work: v.Work, directory: formatFindingsDirectory(v.JobID), writerID: message.GetWriterID(),
	}
	run := v.Tree.NewRun(task)
	if len(run.State.NestedPrefixes) > maxNestedCount {
		return nil, ErrTooManyNested
	}
	run.Scope = receipt.Scope{SampleFraction: v.Spec.GetSampleFraction(), SkipsContent: v.Spec.GetSizesOnly()}
	run.ReaderCount, run.MemoryLimit, run.Report = v.ReaderCount, v.MemoryLimit, writer.addFinding
	// The search ends its task, so the other steps are built from its result.
	steps := slices.Concat(run.ListSearchSteps(), run.ListMeasureSteps(), run.ListVerifySteps())
	for index, step := range steps {
		writer.wrapStep(step, uint32(index), run.State)
	}
	outcome := &wire.VerifyResult{}
	steps = append(steps, &scan.Step{Run: func(ctx context.Context) (err error) {
		outcome.IsComplete, err = v.writeResult(ctx, message, writer.directory, run.State.FindingCount)
		return err
	}})
	progress, err := task.Run(ctx, steps)
	outcome.HasFindings = writer.fileCount > 0
	return &wire.TaskResult{Scan: progress, Verify: outcome}, err
}

// wrapStep makes step store its findings, and count them in the scan's state, before it returns.
func (w *findingsWriter) wrapStep(step *scan.Step, index uint32, state *wire.VerifyState) {
	record := func(ctx context.Context, startAfter string, run func() error) (findingCount int64, _ error) {
		w.pending.position, w.findingCount = position{index, startAfter}, 0
		if err := run(); err != nil {
			return 0, err
		}
		return w.findingCount, w.flush(ctx)
	}
	if run := step.Run; run != nil {
		step.Run = func(ctx context.Context) error {
			findingCount, err := record(ctx, "", func() error { return run(ctx) })
			state.FindingCount += findingCount
			return err
		}
		return
	}
	process := step.Scan
	step.Scan = func(ctx context.Context, slice *scan.Slice) error {
		findingCount, err := record(ctx, slice.Keys.StartAfter, func() error { return process(ctx, slice) })
		slice.Found.Add(&wire.ScanState{Verify: &wire.VerifyState{FindingCount: findingCount}})
		return err
	}
}

// writeResult invalidates the receipts that the findings name. No slice does that, because two may share a receipt file.
func (v *Verifier) writeResult(ctx context.Context, message *wire.Task, directory string, findingCount int64,
) (isComplete bool, err error) {
	writerIDs := roaring64.New()
	if encoded := message.GetVerify().GetWriterTaskIds(); len(encoded) > 0 {
		err = writerIDs.UnmarshalBinary(encoded)
	}
	writerIDs.Add(message.GetWriterID())
	stored := result{FormatVersion: resultVersion}
	if err == nil {
		stored.FileNames, err = sortFiles(ctx, v.Work, directory, writerIDs.Contains, findingCount)
	}
	if err != nil {
		return false, err
	}
	invalidator := receipt.Invalidator{Tree: v.Tree}
	collector := receipt.Collector{Report: func(receipt.Result) error { return nil }}
	err = visitFindings(ctx, v.Work, directory, stored.FileNames, func(finding receipt.Finding) error {
		return errors.Join(invalidator.AddFinding(ctx, finding), collector.AddFinding(ctx, finding))
	})
	if err != nil {
		return false, err
	}
	for _, summary := range collector.Summaries {
		stored.InvalidationFailures = append(stored.InvalidationFailures, summary.InvalidationFailure)
	}
	content, err := json.Marshal(stored)
	if err != nil {
		return false, err
	}
	return collector.IsComplete(), v.Work.WriteMetadata(
		ctx,
		formatResultName(v.JobID, message.GetPass().GetNumber()),
		content,
	)
}
