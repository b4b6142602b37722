package machine

import (
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/replan"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/separation"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// separationOwner applies the decisions of a separation.Controller to its job.
type separationOwner struct{ *job }

func (o separationOwner) GetPlanner() *replan.Planner { return o.controller.planner }

func (o separationOwner) RecordSeparationChange() {
	o.controller.isStale = true
	o.publisher.InvalidateOverlay()
	o.markRecordChanged()
}

func (o separationOwner) RequestSeparationPrice(proposed *wire.Separation) *replan.Request {
	described := describeJob(o.job)
	described.Partition.Separation = proposed
	request := replan.NewSeparationRequest(o.id, o.controller.buildSnapshot(), described)
	o.cluster.output.PlanRequests = append(o.cluster.output.PlanRequests, request)
	return request
}

func (o separationOwner) DescribeWaitPeriod() (start time.Time, timeout time.Duration, isWaiting bool) {
	if !o.outages.IsWaiting() {
		return time.Time{}, 0, false
	}
	start, timeout = o.outages.ComputeWaitPeriod(observeOutage(o.job))
	return start, timeout, true
}

func (o separationOwner) PauseForOperator(reason string) { o.pause(causeOther, reason) }

func (o separationOwner) RepeatPassWithDeferredWork() (isListing bool) {
	repeatPassWithDeferredWork(o.job)
	return o.record.Phase == phaseList
}

// repeatPassWithDeferredWork lists again once no task is left, although the backlog has work.
func repeatPassWithDeferredWork(j *job) {
	if !j.dispatcher.HasTasks() {
		carryOverDeferredCost(j)
		j.repeatPass()
	}
}

func (c *controller) updateSeparation() {
	c.separation.Update(separation.Measurements{
		Estimator: c.estimator, WindowEnd: c.lastWindow,
		HasCuts: len(c.job.publisher.Cuts()) > 0, RemainingTime: c.job.budget.RemainingTime,
		LacksHosts: c.job.cluster.provider.lacksHosts,
	})
}

// awaitUnlisted lists again, with all destinations, because the cap does not cover a full copy to the unlisted ones.
func awaitUnlisted(j *job, requiredCap units.Money) {
	j.AddEvent("waiting", "all destinations wait for one that could not be listed; %s",
		separation.DescribeRequiredCap(requiredCap))
	j.record.ListsAllDestinations = true
	carryOverDeferredCost(j)
	listAgain(j, j.record.IsAdmitted && j.record.StateLoss == "")
}

// carryOverDeferredCost keeps the cost of the backlog, which a new pass discards, until that pass has listed it.
func carryOverDeferredCost(j *job) {
	j.record.UnlistedCost = int64(buildRestartCostModel(j).ComputeMaxWorkCost())
}
