package machine

import (
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// minHangTime exceeds most store calls, during which a job has neither progress nor a reason to wait.
const minHangTime = 2 * time.Minute

// lacksEndpointHost reports whether the pool has no host in an endpoint region that the job waits for.
func lacksEndpointHost(j *job) bool {
	return slices.ContainsFunc(listNeededEndpoints(j), j.cluster.provider.lacksHosts)
}

// isFleetIdle reports whether the job has waited or hung for so long that its VMs have cost more than it would to rent them
// again and to resend what they hold. Once true, it stays so until the job makes progress.
func (c *controller) isFleetIdle() bool {
	j := c.job
	if c.idleTime.After(j.dispatcher.LastProgress) || j.outages.HasReleasedVMs() {
		return true
	}
	waitTime := j.cluster.clock.Since(j.dispatcher.LastProgress)
	minWaitTime := j.timers.FleetChangeDelay
	if !j.outages.IsWaiting() {
		waitTime = min(waitTime, j.outages.ComputeHangTime(j.cluster.clock.Now()))
		minWaitTime = max(minWaitTime, minHangTime)
	} else if j.record.Phase == phaseCopy && j.budget.VMRate.ComputeCost(waitTime) > j.budget.Slack {
		minWaitTime = 0 // As long a wait again would pause the job, which costs more time than a boot.
	}
	if waitTime < minWaitTime {
		return false
	}
	var replacementCost units.Money
	for _, g := range j.fleet.Gateways() {
		replacementCost += j.pricing.GetRegion(g.Region).ComputeVMCost(j.timers.Boot+j.pricing.Lease) +
			c.planner.Prices().Planned.ComputeCost(units.Bytes(g.Record.Counters.BufferedBytes))
	}
	if j.budget.VMRate.ComputeCost(waitTime) <= replacementCost {
		return false
	}
	c.idleTime = j.cluster.clock.Now()
	return true
}

// releaseIdleVMs limits the targets of an idle fleet to one VM per region, which shows when the outage ends. A listing
// that lacks a host needs none, because the pool reports the host's return.
func (c *controller) releaseIdleVMs() {
	j := c.job
	if !c.isFleetIdle() {
		return
	}
	for _, counts := range []map[string]int{c.targetFleet.Targets, c.targetFleet.InUse} {
		for region, count := range counts {
			counts[region] = min(count, 1)
		}
	}
	if j.record.Phase == phaseList && lacksEndpointHost(j) && !j.fleet.Contains(holdsTasks) {
		for _, g := range j.fleet.Gateways() {
			g.Stop()
		}
	}
}
