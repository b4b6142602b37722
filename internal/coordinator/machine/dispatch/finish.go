package dispatch

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/scans"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// FinishKind is what a FinishTask does.
type FinishKind int

const (
	// Check confirms a destination's copy.
	Check FinishKind = iota
	// CheckFailedPass is Check for a pass that ends with failed objects. It compares each of the others too.
	CheckFailedPass
	// Complete also fences its writers, removes staged data and writes the completion marker.
	Complete
	// CompleteEarly is Complete for a job that continues, and so keeps its claim.
	CompleteEarly
	// CleanUp only fences its writers and removes staged data.
	CleanUp
)

// AssignFinishTasks starts or continues the work of kind at each destination that is not in doneMask.
// It waits for the tasks of any other work there, and then discards their checkpoint.
func AssignFinishTasks(d *Dispatcher, doneMask uint32, kind FinishKind) {
	if !mayAssign(d) {
		return
	}
	busyMask := findFinishingMask(d)
	for index, totals := range d.progress.Pass.Destinations {
		if doneMask&(1<<index) != 0 {
			continue
		}
		task := buildFinishTask(d, index, kind)
		isBusy := busyMask&(1<<index) != 0
		switch {
		case totals.Finish != nil && isSameWork(totals.Finish.Task, task):
			totals.Finish.Task = task
		case isBusy:
			continue
		default:
			totals.Finish = nil
		}
		assignFinishScan(d, task, isBusy)
	}
}

// ContinueFinishTasks assigns the next tasks of the work that has begun at each destination that is not in doneMask.
func ContinueFinishTasks(d *Dispatcher, doneMask uint32) {
	if !mayAssign(d) {
		return
	}
	for index, totals := range d.progress.Pass.Destinations {
		if totals.Finish != nil && doneMask&(1<<index) == 0 {
			assignFinishScan(d, totals.Finish.Task, findFinishingMask(d)&(1<<index) != 0)
		}
	}
}

// DiscardFinishScans makes the work at each destination start again.
func (d *Dispatcher) DiscardFinishScans() {
	for _, totals := range d.progress.Pass.GetDestinations() {
		totals.Finish = nil
	}
}

// findFinishingMask returns the destinations for which a gateway holds a FinishTask.
func findFinishingMask(d *Dispatcher) (mask uint32) {
	for _, g := range d.fleet.Gateways() {
		for _, task := range g.Record.Tasks {
			if finish := task.GetFinish(); finish != nil {
				mask |= 1 << finish.DestinationIndex
			}
		}
	}
	return mask
}

// isSameWork ignores KeepsClaim, which only the last step reads.
func isSameWork(a, b *wire.FinishTask) bool {
	a = proto.CloneOf(a)
	a.KeepsClaim = b.KeepsClaim
	return proto.Equal(a, b)
}

func assignFinishScan(d *Dispatcher, work *wire.FinishTask, isBusy bool) {
	scan := d.progress.Pass.Destinations[work.DestinationIndex].Finish.GetScan()
	region := d.record.Job.Spec.Destinations[work.DestinationIndex].Region
	mayAdd := true
	d.Scans.Assign(scan, region, isBusy, func(g *fleet.Gateway, scanTask *wire.ScanTask) uint64 {
		if !mayAdd {
			return 0
		}
		mayAdd = d.Retry.Cause == "" // One task tests whether a store has recovered.
		finish := proto.CloneOf(work)
		finish.Scan = scanTask
		task := &wire.Task{Kind: &wire.Task_Finish{Finish: finish}}
		addTask(d, g, task)
		return task.Id
	})
}

// applyFinishProgress updates the checkpoint after a task that has not ended its work.
func (d *Dispatcher) applyFinishProgress(task *wire.Task, progress *wire.ScanProgress) {
	work := proto.CloneOf(task.GetFinish())
	work.Scan = nil
	totals := d.progress.Pass.Destinations[work.DestinationIndex]
	scan, err := scans.ApplyProgress(totals.Finish.GetScan(), task.Id, task.GetFinish().Scan, progress)
	switch {
	case err != nil:
		d.owner.FailTask(&wire.TaskResult{Outcome: wire.TaskOutcome_TASK_OUTCOME_FATAL, Cause: err.Error()})
	case scan != nil && task.Pass.GetNumber() == d.record.Pass.GetNumber():
		totals.Finish = &wire.FinishScan{Task: work, Scan: scan}
	}
	d.RecordProgress()
}

func buildFinishTask(d *Dispatcher, index int, kind FinishKind) *wire.FinishTask {
	totals := d.progress.Pass.Destinations[index]
	total := &wire.Volume{}
	total.Add(totals.Unchanged)
	total.Add(totals.Verified)
	var interruptedIndexes []uint64
	var recountedPass uint32
	if kind == CleanUp {
		recountedPass = findRestoredPass(d.record, d.progress, index)
		interruptedIndexes = slices.Sorted(maps.Keys(totals.InterruptedCounts))
	}
	return &wire.FinishTask{
		DestinationIndex: uint32(index), Complete: kind != CleanUp, CheckOnly: kind == Check || kind == CheckFailedPass,
		ReceiptFileCount: totals.ReceiptFileCount, Total: total, SampleKey: totals.SampleKey,
		HasFailures:  kind == CheckFailedPass,
		KeepsClaim:   kind == CompleteEarly,
		ReleaseOnly:  kind == CleanUp && (!d.record.IsAdmitted || d.record.CompletedMask&(1<<index) != 0),
		HasOmissions: totals.Omissions.GetObjectsOmitted()+totals.Omissions.GetObjectsDeferred() > 0,
		HasDeferrals: totals.Omissions.GetObjectsDeferred() > 0,

		InterruptedSegmentIndexes: interruptedIndexes, RecountedPass: recountedPass,
	}
}
