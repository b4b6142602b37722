package dispatch

import (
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
