package machine

import (
	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/dispatch"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/outage"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/outbox"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// Probes may spend admittedProbeShare of the slack. Before admission, nothing shows that the cap has any.
const (
	admittedProbeShare   = 0.25
	unadmittedProbeShare = 0.02
)

// checkOutage reports what the job waits for, and pauses it if its monitor decides so.
func checkOutage(j *job) {
	wasDormant, hadReleasedVMs := j.outages.IsDormant(), j.outages.HasReleasedVMs()
	decision := j.outages.Update(observeOutage(j))
	if decision.HasWoken {
		j.dispatcher.RecordProgress()
	}
	if decision.HasContinued {
		announceWait(j, "continued", "the wait has ended")
	}
	if decision.HasStartedWaiting {
		j.AddEvent("waiting", "%s", j.outages.Reason().Text)
	}
	if decision.IsAnnounced {
		announceWait(j, "still_waiting", j.outages.Reason().Text)
	}
	if j.outages.TakeChange() {
		j.markRecordChanged()
		j.controller.isStale = true
		j.fleet.Regions.AllowStarts()
	}
	if !wasDormant && j.outages.IsDormant() {
		j.stopGateways()
		if !hadReleasedVMs {
			j.AddEvent("released", "releasing all gateways until the outage ends")
		}
	}
	if decision.Pause.Text != "" {
		j.pause(selectCause(decision.Pause.IsCapTooLow), decision.Pause.Text)
	}
}

// announceWait omits the event while the webhook has a backlog, because only a resume bounds that otherwise.
func announceWait(j *job, kind, message string) {
	if len(j.record.PendingNotifications) < outbox.MaxPendingCount/2 {
		j.AddEvent(kind, "%s", message)
	}
}

// resetWait ends the wait of a job that is about to enter nextPhase.
func resetWait(j *job, nextPhase wire.JobPhase) {
	wasAnnounced := j.record.Wait.GetIsAnnounced()
	j.outages.Reset()
	if wasAnnounced && (nextPhase != phaseDrain || j.record.Outcome.IsActive()) {
		announceWait(j, "continued", "the wait has ended")
	}
}

// advanceDormancy replaces the phase's work while the job has no VM, or only that of a probe.
func advanceDormancy(j *job) {
	c := j.controller
	j.fleet.ResetSilence()
	c.updateTargetFleet()
	c.reconcileFleet()
	if c.separation.TakeDueProposal() {
		j.outages.RetryNow()
	}
	reason := j.outages.Reason()
	switch g := j.fleet.FindActive(reason.Region); {
	case !j.outages.NeedsProbeResult() || g == nil:
	case reason.Cause != outage.Store:
		j.outages.RecordProbe(true)
	case !holdsTasks(g):
		dispatch.AssignStoreProbe(j.dispatcher, g, reason.LocationIndex)
	}
}

func chooseProbeTargets(j *job) map[string]int {
	if !j.outages.IsProbing() {
		return map[string]int{}
	}
	return map[string]int{j.outages.Reason().Region: 1}
}

func describeWait(j *job) *hopcopyv1.Wait {
	if !j.outages.IsWaiting() {
		return nil
	}
	return j.outages.DescribeWait(observeOutage(j))
}

// describeCostlyOutage returns the end of the reason of a job that lacks money, or "" unless it pays for an outage.
func describeCostlyOutage(j *job) string {
	if computeOutageBudget(j) == 0 {
		return ""
	}
	return " during an outage: " + j.outages.Reason().Text
}

// computeOutageBudget returns the VM cost of waiting for the present outage until the retry timeout, or zero without
// an outage. The planned fleet runs until it counts as idle, and the probes follow.
func computeOutageBudget(j *job) units.Money {
	if !j.outages.IsWaiting() {
		return 0
	}
	waitTime := j.outages.ComputeMaxWaitTime(observeOutage(j))
	if waitTime == 0 {
		return 0
	}
	budget := estimateProbeCost(j, "").Scale(outage.EstimateMinProbeCount(j.timers, waitTime))
	for region, count := range j.record.Job.Plan.GetVms() {
		idleCost := j.pricing.GetRegion(region).ComputeVMCost(j.timers.FleetChangeDelay + j.timers.Boot + j.pricing.Lease)
		budget = min(budget+idleCost.Scale(float64(count)), units.MaxMoney)
	}
	return budget
}

// estimateProbeCost returns the cost of a failing probe in probeRegion or, if that is empty, of a failing retry.
func estimateProbeCost(j *job, probeRegion string) (cost units.Money) {
	plannedVMs := j.record.Job.Plan.GetVms()
	for _, region := range j.pricing.GetProfile().Regions {
		isUsed := plannedVMs[region.Name] > 0 || j.getSpec().IsEndpointRegion(region.Name)
		if region.Name == probeRegion || probeRegion == "" && isUsed {
			cost += region.ComputeVMCost(outage.EstimateProbeDuration(j.timers)) + j.pricing.Allowances.Sum()
		}
	}
	return cost
}

// waitingJob answers the questions of a job's outage.Monitor.
type waitingJob struct{ *job }

func (w waitingJob) IsFleetIdle() bool {
	if len(w.fleet.Gateways()) == 0 { // Its failed starts may cost money, unless it can request no VM.
		return !isInfeasible(w.job)
	}
	return w.controller.isFleetIdle()
}

func (w waitingJob) IsProviderDown(region string) bool {
	return w.cluster.provider.failure != nil || region != "" && w.cluster.provider.lacksHosts(region)
}

func (w waitingJob) CountAffordableProbes(region string) float64 {
	share := unadmittedProbeShare
	if w.record.IsAdmitted {
		share = admittedProbeShare
	}
	return share * float64(w.budget.Slack) / float64(max(estimateProbeCost(w.job, region), 1))
}

func observeOutage(j *job) *outage.Observation {
	c, retry := j.controller, j.dispatcher.Retry
	o := &outage.Observation{
		Clock:               j.cluster.clock,
		Timers:              j.timers,
		LastProgress:        j.dispatcher.LastProgress,
		LastDurableProgress: j.dispatcher.LastDurableProgress,
		LimitRecordFailure:  j.checkpoint.GetCurrentFailure(j.record.Outcome),
		TaskFailureTime:     retry.LastFailure,
		SeparationRefusal:   c.separation.GetRefusal(),
		Cuts:                j.publisher.Cuts(),
		AreLinksStalled:     c.estimator.IsStalled(),
		IsQueued:            isQueued(j),
		PlannedDuration:     units.ConvertSeconds(j.record.Job.AdmittedPlan.GetDurationSeconds()),
		RetryForSeconds:     j.getSpec().RetryForSeconds,
		IsCleaningUp:        j.isCleaningUp() || j.isIdle() && j.record.Outcome != stateDone,
		IsStopped:           j.isIdle(),
		Job:                 waitingJob{j},
	}
	if locations := j.getSpec().ListLocations(); retry.IsStoreFailure && retry.LocationIndex < len(locations) {
		o.TaskFailure = outage.Reason{
			Cause: outage.Store, Text: retry.Cause, Region: locations[retry.LocationIndex].Region,
			LocationIndex: retry.LocationIndex,
		}
	} else if retry.Cause != "" {
		o.TaskFailure = outage.Reason{Cause: outage.Stall, Text: retry.Cause}
	}
	if target := c.planner.Target(); target != nil && target.WaitCause != "" && j.record.Phase == phaseCopy {
		o.PlanWait = outage.Reason{Cause: outage.Network, Text: target.WaitCause, IsCapTooLow: target.IsCapTooLow}
	}
	for _, g := range j.fleet.Gateways() {
		o.WorkCount += g.Record.Counters.GetRequestCount() + g.Record.Counters.GetReceivedBytes()
	}
	if j.cluster.clock.Since(o.LastProgress) >= j.timers.Suspicion {
		o.IsBlockedByJobs = isBlockedByJobs(j)
		for _, region := range listNeededEndpoints(j) {
			if j.fleet.FindActive(region) == nil && (o.SilentRegion == "" || region == j.getSpec().Source.Region) {
				o.SilentRegion = region
			}
		}
	}
	return o
}
