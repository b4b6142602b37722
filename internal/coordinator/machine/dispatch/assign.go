package dispatch

import (
	"maps"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// maxTasksPerGateway bounds the size of a gateway's record and of a directive.
const maxTasksPerGateway = 256

func mayAssign(d *Dispatcher) bool {
	return d.Retry.Cause == "" || !d.HasTasks() && !d.clock.Now().Before(d.Retry.nextAttempt)
}

func addTask(d *Dispatcher, g *fleet.Gateway, task *wire.Task) {
	d.progress.LastTaskId++
	task.Id = d.progress.LastTaskId
	task.Pass = d.record.Pass
	g.Record.Tasks = append(g.Record.Tasks, task)
	markTasksChanged(g)
}

// AssignInitialTask starts or continues the listing, or the link probe, once every endpoint region has a gateway.
func AssignInitialTask(d *Dispatcher, sampleSalt uint64, network *profile.Profile) {
	spec := d.record.Job.Spec
	lacksGateway := func(region string) bool { return d.fleet.FindActive(region) == nil }
	regions := []string{spec.Source.Region}
	for index := range bitmask.IterateIndexes(spec.ComputeFullMask() &^ d.record.Separation.GetUnlistedMask()) {
		regions = append(regions, spec.Destinations[index].Region)
	}
	if d.HasTasks() || !mayAssign(d) || slices.ContainsFunc(regions, lacksGateway) {
		return
	}
	list := &wire.ListTask{Checkpoint: d.progress.Pass.Checkpoint, SampleSalt: sampleSalt}
	list.UnlistedMask = d.record.Separation.GetUnlistedMask()
	list.HashLimit = computeListingHashLimit(network, spec.Source.Region)
	list.ComparesAllCopies = d.record.HasDifferingCopies
	list.ReuseTerms = buildReuseTerms(network, spec)
	task := &wire.Task{Kind: &wire.Task_List{List: list}}
	if spec.Probe != nil {
		task.Kind = &wire.Task_Probe{Probe: &wire.ProbeTask{Limits: spec.Probe}}
	}
	addTask(d, d.fleet.FindActive(spec.Source.Region), task)
	d.listing.startTask(task.Id, d.clock.Now())
}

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

// AssignFinishTasks gives one FinishTask to each destination that is not in doneMask.
func AssignFinishTasks(d *Dispatcher, doneMask uint32, kind FinishKind) {
	if !mayAssign(d) {
		return
	}
	for _, g := range d.fleet.Gateways() {
		for _, task := range g.Record.Tasks {
			if finish := task.GetFinish(); finish != nil {
				doneMask |= 1 << finish.DestinationIndex
			}
		}
	}
	for index, region := range d.record.Job.Spec.ListDestinationRegions() {
		g := d.fleet.FindActive(region)
		if g == nil || doneMask&(1<<index) != 0 {
			continue
		}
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
		addTask(d, g, &wire.Task{Kind: &wire.Task_Finish{Finish: &wire.FinishTask{
			DestinationIndex: uint32(index), Complete: kind != CleanUp, CheckOnly: kind == Check || kind == CheckFailedPass,
			ReceiptFileCount: totals.ReceiptFileCount, Total: total, SampleKey: totals.SampleKey,
			HasFailures:  kind == CheckFailedPass,
			KeepsClaim:   kind == CompleteEarly,
			ReleaseOnly:  kind == CleanUp && (!d.record.IsAdmitted || d.record.CompletedMask&(1<<index) != 0),
			HasOmissions: totals.Omissions.GetObjectsOmitted()+totals.Omissions.GetObjectsDeferred() > 0,
			HasDeferrals: totals.Omissions.GetObjectsDeferred() > 0,

			InterruptedSegmentIndexes: interruptedIndexes, RecountedPass: recountedPass,
		}}})
	}
}
