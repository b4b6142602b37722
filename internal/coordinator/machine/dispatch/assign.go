package dispatch

import (
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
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

// AssignStoreProbe makes g test the store at locationIndex in JobSpec.ListLocations.
func AssignStoreProbe(d *Dispatcher, g *fleet.Gateway, locationIndex int) {
	probe := &wire.StoreProbeTask{LocationIndex: uint32(locationIndex)}
	addTask(d, g, &wire.Task{Kind: &wire.Task_StoreProbe{StoreProbe: probe}})
}

// AssignInitialTasks starts or continues the listing, or the link probe, once every endpoint region has a gateway.
func AssignInitialTasks(d *Dispatcher, terms ListingTerms) {
	spec := d.record.Job.Spec
	lacksGateway := func(region string) bool { return d.fleet.FindActive(region) == nil }
	regions := []string{spec.Source.Region}
	for index := range bitmask.IterateIndexes(spec.ComputeFullMask() &^ d.record.Separation.GetUnlistedMask()) {
		regions = append(regions, spec.Destinations[index].Region)
	}
	switch {
	case !mayAssign(d) || slices.ContainsFunc(regions, lacksGateway):
	case spec.Probe == nil:
		assignListTasks(d, terms)
	case !d.HasTasks():
		probe := &wire.Task_Probe{Probe: &wire.ProbeTask{Limits: spec.Probe}}
		addTask(d, d.fleet.FindActive(spec.Source.Region), &wire.Task{Kind: probe})
	}
}

// AssignCopyDeletion has a source gateway delete the job's restored copies, unless one is doing so.
func AssignCopyDeletion(d *Dispatcher) {
	isDeletion := func(task *wire.Task) bool { return task.GetDeleteRestoredCopies() != nil }
	isAssigned := d.fleet.Contains(func(g *fleet.Gateway) bool { return slices.ContainsFunc(g.Record.Tasks, isDeletion) })
	if g := d.fleet.FindActive(d.record.Job.Spec.Source.Region); g != nil && mayAssign(d) && !isAssigned {
		addTask(
			d,
			g,
			&wire.Task{Kind: &wire.Task_DeleteRestoredCopies{DeleteRestoredCopies: &wire.DeleteRestoredCopiesTask{}}},
		)
	}
}
