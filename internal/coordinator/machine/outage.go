package machine

import (
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/outage"
)

// checkOutage reports what the job waits for, and pauses it if its monitor decides so.
func checkOutage(j *job) {
	decision := j.outages.Update(observeOutage(j))
	if decision.HasStartedWaiting {
		j.AddEvent("waiting", "%s", j.outages.Reason().Text)
	}
	if decision.Pause.Text != "" {
		j.pause(selectCause(decision.Pause.IsCapTooLow), decision.Pause.Text)
	}
}

// computeOutageBudget returns the VM cost of waiting for the present outage until the retry timeout, or zero without
// an outage. The planned fleet runs until it counts as idle, and one VM in each region after that.
func computeOutageBudget(j *job) (budget units.Money) {
	if !j.outages.IsWaiting() {
		return 0
	}
	waitTime := j.outages.ComputeMaxWaitTime(observeOutage(j))
	if waitTime == 0 {
		return 0
	}
	plannedVMs := j.record.Job.Plan.CountVMsByRegion()
	for _, region := range j.cluster.config.Profile.Regions {
		if vmCount := plannedVMs[region.Name]; vmCount > 0 || j.getSpec().IsEndpointRegion(region.Name) {
			idleCost := region.ComputeVMCost(j.timers.Persistence + j.timers.Boot + j.terms.Lease)
			budget = min(budget+region.ComputeVMCost(waitTime)+idleCost.Scale(float64(vmCount)), units.MaxMoney)
		}
	}
	return budget
}

func observeOutage(j *job) *outage.Observation {
	c := j.controller
	o := &outage.Observation{
		Clock:             j.cluster.clock,
		Timers:            j.timers,
		LastProgress:      j.dispatcher.LastProgress,
		MarkFailure:       j.checkpoint.GetCurrentFailure(j.record.Outcome),
		RetryCause:        j.dispatcher.Retry.Cause,
		SeparationRefusal: c.separation.GetRefusal(),
		Cuts:              j.publisher.Cuts(),
		AreLinksStalled:   c.estimator.IsStalled(),
		IsQueued:          isQueued(j),
		PlannedDuration:   units.ConvertSeconds(j.record.Job.AdmittedPlan.GetDurationSeconds()),
		RetryForSeconds:   j.getSpec().RetryForSeconds,
		IsCleaningUp:      j.isCleaningUp(),
	}
	if target := c.planner.Target(); target != nil && j.record.Phase == phaseCopy {
		o.PlanWait = outage.Reason{Text: target.WaitCause, IsCapTooLow: target.IsCapTooLow}
	}
	for _, g := range j.fleet.Gateways() {
		o.WorkCount += g.Record.Counters.GetRequestCount() + g.Record.Counters.GetReceivedBytes()
	}
	return o
}
