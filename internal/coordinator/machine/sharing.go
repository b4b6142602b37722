package machine

import (
	"maps"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/sharing"
)

// newShare returns what activeJobs leave to j.
func newShare(j *job, activeJobs []*job) sharing.Share {
	share := sharing.Share{Job: describeVMDemand(j), GetVMLimit: j.cluster.provider.getVMLimit}
	share.CanRestart = func() bool { return canRestart(j) }
	for _, active := range activeJobs {
		share.ActiveJobs = append(share.ActiveJobs, describeVMDemand(active))
	}
	return share
}

func describeVMDemand(j *job) sharing.Job {
	c := j.controller
	hasAdmittedFloor := j.getSpec().HasFloor() && j.record.IsAdmitted
	demand := sharing.Job{
		ID: j.id, Spec: j.getSpec(), Targets: c.goal.Targets, CountHeld: c.scaler.CountHeld, IsUrgent: isUrgent(j),
		LacksAccountQuota: lacksAccountQuota(j), KeepsTargets: hasAdmittedFloor || j.isCleaningUp(),
		LacksEndpointQuota: c.lacksEndpointQuota, IsCleanup: j.isCleaningUp(),
		KeepsLastVMs: func() bool { return j.isWorking() && !canRestart(j) },
	}
	switch {
	case awaitsPredecessor(j):
		demand.Targets = nil
	case hasAdmittedFloor && j.isWorking() && j.record.FinishedMask != 0 && len(j.fleet.Gateways()) > 0:
		reserveFinishedDestinations(j, &demand)
	}
	return demand
}

// lacksEndpointQuota reports whether j has no gateway, and cannot rent its endpoints even if the other jobs give up
// their relays and surplus VMs in those regions.
func lacksEndpointQuota(j *job) bool {
	if len(j.fleet.Gateways()) > 0 {
		return false
	}
	regions := listNeededEndpoints(j)
	isFull := func(region string) bool {
		holders := slices.DeleteFunc(j.cluster.listActiveJobs(), func(other *job) bool {
			return !other.getSpec().IsEndpointRegion(region) || other.fleet.CountRented(region) == 0
		})
		return len(holders) >= j.cluster.provider.getVMLimit(region)
	}
	return slices.ContainsFunc(regions, isFull) || newProviderQuotas(j.cluster, nil).FindShortage(regions) != ""
}

// reserveFinishedDestinations keeps one VM from the other jobs, without renting it, for the last check of each
// destination that j has completed early.
func reserveFinishedDestinations(j *job, demand *sharing.Job) {
	reserved := map[string]int{}
	for index := range bitmask.IterateIndexes(j.record.FinishedMask) {
		reserved[j.getSpec().Destinations[index].Region] = 1
	}
	targets := maps.Clone(reserved)
	for region, count := range demand.Targets {
		targets[region] = max(targets[region], count)
	}
	countHeld := demand.CountHeld
	demand.Targets = targets
	demand.CountHeld = func(region string) int { return max(countHeld(region), reserved[region]) }
}

// computeVMLimits returns the VMs that j may plan for in each region. Every endpoint has one, which it may wait for.
func computeVMLimits(j *job, activeJobs []*job) map[string]int {
	share := newShare(j, activeJobs)
	regions := j.cluster.config.Profile.Regions
	limits := make(map[string]int, len(regions))
	for index := range regions {
		name := regions[index].Name
		limit := share.CountFairShareVMs(name)
		if j.record.IsAdmitted || j.record.Phase != phaseAdmit { // A refusal is final, and a region's failures are not.
			limit = j.fleet.Regions.LimitVMs(name, limit)
		}
		if j.controller.isFleetMinimal {
			limit = min(limit, 1)
		}
		if limit == 0 && j.getSpec().IsEndpointRegion(name) {
			limit = 1
		}
		limits[name] = limit
	}
	return limits
}

// computeExclusiveVMLimits returns the VMs that j can wait for in each region. Once it is admitted, these include
// the VMs of its plans, because the loss of a pool host or a provider's shortage may be short.
func computeExclusiveVMLimits(j *job) map[string]int {
	limits := computeVMLimits(j, nil)
	if !j.record.IsAdmitted {
		return limits
	}
	admittedVMs := j.record.Job.AdmittedPlan.CountVMsByRegion()
	for _, vms := range []map[string]int{j.controller.planner.Target().GetRequiredVMs(), admittedVMs} {
		for region, count := range vms {
			if isRegionAllowed(j, region) {
				limits[region] = max(limits[region], min(count, j.terms.GetRegion(region).MaxVMs))
			}
		}
	}
	return limits
}

func countAvailableVMs(j *job, region string) int {
	if awaitsPredecessor(j) {
		return 0
	}
	activeJobs := j.cluster.listActiveJobs()
	count := newShare(j, activeJobs).CountAvailableVMs(region)
	if len(j.fleet.Gateways()) == 0 && !j.getSpec().HasFloor() && !j.isCleaningUp() {
		for _, other := range activeJobs {
			count -= countUnclaimedFloorVMs(other, region)
		}
	}
	return max(count, 0)
}

// countUnclaimedFloorVMs returns the VMs of region that an admitted floor is about to claim, as after a restart of the
// cluster. A job that started on one of them would keep it.
func countUnclaimedFloorVMs(j *job, region string) int {
	if !j.getSpec().HasFloor() || !j.record.IsAdmitted || !j.isWorking() || j.controller.lacksEndpointQuota ||
		awaitsPredecessor(j) {
		return 0
	}
	count := int(j.record.Job.AdmittedPlan.GetVms()[region])
	if target := j.controller.planner.Target(); target != nil {
		count = target.VMs[region]
	}
	if j.controller.idleTime.After(j.dispatcher.LastProgress) { // releaseIdleVMs has lowered the goal, but not the plan.
		count = min(count, 1)
	}
	return max(count-j.controller.scaler.CountHeld(region), 0)
}

// refuseIfNoVMIsFree refuses a job with a floor for which other jobs leave no VM at an endpoint.
func refuseIfNoVMIsFree(j *job) {
	if !j.getSpec().HasFloor() || j.record.IsAdmitted || len(j.fleet.Gateways()) > 0 {
		return
	}
	share := newShare(j, j.cluster.listActiveJobs())
	for _, region := range j.getSpec().ListEndpointRegions() {
		if competitor := share.DescribeCompetitor(); competitor != "" && share.CountFairShareVMs(region) == 0 {
			j.end(stateRefused, causeOther, "no VM is free in "+region+" to meet the floor or deadline"+competitor)
			return
		}
	}
	// Ordinary jobs keep their last VM, but may be about to end.
	timeout := j.timers.ComputeDefaultRetryTime(0)
	if seconds := j.getSpec().DeadlineSeconds; seconds > 0 {
		timeout = min(timeout, units.ConvertSeconds(seconds))
	}
	if isQueued(j) && j.cluster.clock.HasElapsed(j.phaseStart, timeout) {
		j.end(stateRefused, causeOther, "no VM is free to meet the floor or deadline: "+j.outages.Reason().Text)
	}
}

// newProviderQuotas returns what all jobs but excluded, which may be nil, leave of the account-wide quotas.
func newProviderQuotas(c *cluster, excluded *job) sharing.ProviderQuotas {
	return sharing.NewProviderQuotas(c.config.Profile, func(yield func(region string) bool) {
		for _, g := range c.gatewaysByID {
			if g.job != excluded && !yield(g.Region) {
				return
			}
		}
	})
}

func computeProviderVMLimits(j *job) map[string]int {
	return newProviderQuotas(j.cluster, j).ComputeVMLimits(j.getSpec().ListEndpointRegions())
}

// limitToProviderQuotas returns orders without the VMs that would exceed an account-wide quota. The first VMs of the
// endpoints are rented together or not at all, so that waiting jobs cannot deadlock.
func limitToProviderQuotas(j *job, orders fleet.Orders) fleet.Orders {
	if len(orders.First)+len(orders.Further) == 0 {
		return orders
	}
	quotas := computeFreeAccountQuotas(j)
	isRelay := func(region string) bool { return !j.getSpec().IsEndpointRegion(region) }
	endpoints := slices.DeleteFunc(slices.Clone(orders.First), isRelay)
	if region := quotas.FindShortage(endpoints); region != "" {
		j.controller.scaler.ReleaseClaims()
		return fleet.Orders{WaitReason: fleet.DescribeWait(region, quotas.DescribeLimit(region))}
	}
	quotas.ReserveVMs(endpoints)
	orders.First = slices.DeleteFunc(orders.First, func(region string) bool {
		isDenied := isRelay(region) && len(quotas.ReserveVMs([]string{region})) == 0
		if isDenied && j.controller.planner.Target().GetRequiredVMs()[region] > 0 {
			orders.WaitReason = fleet.DescribeWait(region, quotas.DescribeLimit(region))
		}
		return isDenied
	})
	orders.Further = quotas.ReserveVMs(orders.Further)
	return orders
}
