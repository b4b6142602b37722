package receipt

import (
	"context"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/scan"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// localMemoryLimit fills 80 Gbps at 50 ms per read.
const localMemoryLimit = 512 * units.MiB

// A LocalTree runs each step of a verification as one slice, in this process.
type LocalTree struct {
	*Tree
	state     *wire.VerifyState
	collector Collector
}

// FindTree lists root to find its nested deliveries.
func FindTree(ctx context.Context, root store.Store, open OpenFunc) (*LocalTree, error) {
	t := &LocalTree{Tree: NewTree(root, open)}
	return t, t.runSteps(ctx, func(run *TreeRun) []*scan.Step {
		run.Report = t.collector.AddFinding
		return run.ListSearchSteps()
	})
}

func (t *LocalTree) runSteps(ctx context.Context, listSteps func(*TreeRun) []*scan.Step) error {
	defer t.Close()
	task := scan.NewTask(&wire.ScanTask{State: &wire.ScanState{Verify: t.state}})
	run := t.NewRun(task)
	t.state = run.State
	_, err := task.Run(ctx, listSteps(run)) // Only the last step of each list has EndsTask.
	return err
}

// MeasureVolume returns a state with the totals of the objects that have a receipt. Call it at most once.
func (t *LocalTree) MeasureVolume(ctx context.Context) (*wire.VerifyState, error) {
	err := t.runSteps(ctx, (*TreeRun).ListMeasureSteps)
	return t.state, err
}

// Verify checks the objects and properties that scope selects, with readerCount concurrent reads. Call it at most once.
// report is Collector.Report, and its error ends the call. Verify invalidates the receipt of an object whose content
// changed or became unreadable under the same version, so the next job sends it.
func (t *LocalTree) Verify(ctx context.Context, scope Scope, readerCount int, report func(Result) error,
) (root Summary, nested []NestedSummary, err error) {
	t.collector.Report = report
	invalidator := Invalidator{Tree: t.Tree}
	err = t.runSteps(ctx, func(run *TreeRun) []*scan.Step {
		run.Scope, run.ReaderCount, run.MemoryLimit = scope, readerCount, localMemoryLimit
		run.Report = func(ctx context.Context, finding Finding) error {
			if err := invalidator.AddFinding(ctx, finding); err != nil {
				return err
			}
			return t.collector.AddFinding(ctx, finding)
		}
		return run.ListVerifySteps()
	})
	if err != nil {
		_ = invalidator.Flush(ctx) // What was found before the error is still repaired.
		return root, nil, err
	}
	return t.collector.Summaries[0].Summary, t.collector.Summaries[1:], t.collector.Finish(ctx)
}

// Verify is LocalTree.Verify without a search for nested deliveries.
func Verify(ctx context.Context, destination store.Store, scope Scope, readerCount int, report func(Result) error,
) (Summary, error) {
	t := &LocalTree{Tree: NewTree(destination, nil)}
	summary, _, err := t.Verify(ctx, scope, readerCount, report)
	return summary, err
}
