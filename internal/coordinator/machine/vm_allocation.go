package machine

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/allocation"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/storage"
)

// A queued job is reconciled after each of its events. Otherwise only its elapsed time changes, which is refreshed
// every minQueuedRefreshInterval, or less often so that all jobs together cause maxQueuedRefreshRate commits a second.
const (
	minQueuedRefreshInterval = 5 * time.Second
	maxQueuedRefreshRate     = 10
)

// updateDemand makes the next read of any job's allocation follow the present state of j. If only the traits of a
// queued job have changed, that waits for the next Flush, because those of all jobs change in the first one of a term.
func updateDemand(j *job) {
	demand, provider := describeDemand(j), j.cluster.provider
	switch {
	case j.demand != nil && demand.Equal(j.demand):
		return
	case j.demand != nil && demand.HasSameVMs(j.demand) && len(demand.Held) == 0 && j.allocation != nil &&
		(j.allocation.Status == allocation.StatusQueued || len(demand.Targets) == 0):
		provider.hasChangedTraits = true
	default:
		provider.isAllocationStale = true
	}
	j.demand = demand
}

// updateDemands calls updateDemand for the jobs that events have changed, and ends the delay of all changes.
func updateDemands(c *cluster) {
	for _, j := range c.jobs {
		if j.needsReconcile && (!j.isIdle() || j.allocation != nil) {
			updateDemand(j)
		}
	}
	c.provider.isAllocationStale = c.provider.isAllocationStale || c.provider.hasChangedTraits
}

// refreshAllocations allocates the VMs if a demand or a quota has changed, and wakes each job whose verdict has.
func refreshAllocations(c *cluster) {
	if !c.provider.isAllocationStale {
		return
	}
	c.provider.isAllocationStale, c.provider.hasChangedTraits = false, false
	var jobs []*job
	for _, j := range c.jobs {
		if j.isIdle() {
			j.demand, j.allocation = nil, nil
		} else if j.demand != nil {
			jobs = append(jobs, j)
		}
	}
	slices.SortStableFunc(jobs, func(a, b *job) int { return a.getQueueTime().Compare(b.getQueueTime()) })
	demands := make([]*allocation.Demand, len(jobs))
	for index, j := range jobs {
		demands[index] = j.demand
	}
	allocations := allocation.AllocateVMs(c.provider.quotas, demands)
	c.awaitedRegions = map[string]bool{}
	for index, j := range jobs {
		if allocations[index].Status == allocation.StatusQueued {
			for _, region := range j.demand.Endpoints {
				c.awaitedRegions[region] = true
			}
		}
		if j.allocation != nil && j.allocation.Status != allocations[index].Status {
			if j.allocation.Status == allocation.StatusQueued && !j.outages.HasReleasedVMs() {
				j.dispatcher.RecordProgress() // No timeout counts the time in the queue.
			}
			j.needsReconcile = true
			j.controller.isStale = true
			j.storage.AddChanges(storage.Status)
		}
		j.allocation = allocations[index]
	}
}

func (j *job) getQueueTime() time.Time {
	if !j.requeueTime.IsZero() {
		return j.requeueTime
	}
	return j.record.Job.SubmitTime.AsTime()
}

// getAllocation returns the allocation of a job that is not idle.
func getAllocation(j *job) *allocation.Allocation {
	if j.demand == nil {
		updateDemand(j)
	}
	refreshAllocations(j.cluster)
	return j.allocation
}

// isQueued reports whether the job waits, at no cost, only for other jobs to release their VMs or its keys.
// A job that could not get its VMs even alone is not queued.
func isQueued(j *job) bool {
	return j.needsGateways() && len(j.fleet.Gateways()) == 0 &&
		(j.findRangeOwner() != nil || getAllocation(j).Status == allocation.StatusQueued)
}

// computeWakeTime returns until when ticks need not reconcile j, because it is queued and has no timeout.
func computeWakeTime(j *job) time.Time {
	hasTimeout := j.getSpec().HasFloor() || !j.checkpoint.IsDurable() || j.storage.IsProvisional() ||
		len(j.record.PendingNotifications) > 0 && j.cluster.config.WebhookURL != ""
	if hasTimeout || !isQueued(j) {
		return time.Time{}
	}
	interval := max(minQueuedRefreshInterval, time.Duration(len(j.cluster.jobs))*time.Second/maxQueuedRefreshRate)
	wakeTime := j.cluster.clock.Now().Add(interval)
	if rental := j.cluster.config.Rental.Coordinator; rental.Name != "" && rental.PauseTime.Before(wakeTime) {
		return rental.PauseTime
	}
	return wakeTime
}

// requestLaunches retires the gateways that the target fleet of j does not need, and returns the VMs that j lacks and
// may rent.
func requestLaunches(j *job) fleet.LaunchRequests {
	updateDemand(j)
	granted := getAllocation(j)
	if len(j.fleet.Gateways()) == 0 {
		if granted.Status != allocation.StatusGranted {
			return fleet.LaunchRequests{WaitRegion: granted.ShortRegion, WaitReason: describeVMWait(j, granted.ShortRegion)}
		}
		j.dequeueTime = j.cluster.clock.Now()
	}
	launchRequests := limitToAccountQuotas(j, j.controller.scaler.Reconcile(j.controller.targetFleet))
	if withdrawUnusableOffers(j, launchRequests) {
		return fleet.LaunchRequests{}
	}
	return launchRequests
}

func describeVMWait(j *job, region string) string {
	cause := j.cluster.provider.describeShortage(region)
	if quota := j.cluster.provider.quotas[region]; quota.ProviderMaxVMs > 0 &&
		countAvailableVMs(j, region) > j.fleet.CountRented(region) {
		cause = fmt.Sprintf("the account at %s is at its limit of %d VMs", quota.Provider, quota.ProviderMaxVMs)
	}
	return fleet.DescribeWait(region, cause)
}

// limitToAccountQuotas returns launchRequests without the VMs that would exceed an account-wide quota. The first VMs of
// the endpoints are rented together or not at all.
func limitToAccountQuotas(j *job, launchRequests fleet.LaunchRequests) fleet.LaunchRequests {
	startCounts := map[string]int{}
	isDenied := func(region string) bool {
		count, hasQuota := getAllocation(j).CountAccountStarts(region)
		provider := j.cluster.provider.quotas[region].Provider
		startCounts[provider]++
		return hasQuota && startCounts[provider] > count
	}
	for _, region := range launchRequests.First {
		if j.getSpec().IsEndpointRegion(region) && isDenied(region) {
			return fleet.LaunchRequests{WaitRegion: region, WaitReason: describeVMWait(j, region)}
		}
	}
	launchRequests.First = slices.DeleteFunc(launchRequests.First, func(region string) bool {
		isRelayDenied := !j.getSpec().IsEndpointRegion(region) && isDenied(region)
		if isRelayDenied && j.controller.planner.Target().GetRequiredVMs()[region] > 0 {
			launchRequests.WaitRegion, launchRequests.WaitReason = region, describeVMWait(j, region)
		}
		return isRelayDenied
	})
	launchRequests.Further = slices.DeleteFunc(launchRequests.Further, isDenied)
	return launchRequests
}

// releaseVMsIfPreempted makes j release all VMs and queue, if its allocation says so.
func releaseVMsIfPreempted(j *job) {
	if !j.needsGateways() || len(j.fleet.Gateways()) == 0 {
		return
	}
	switch verdict := getAllocation(j).Verdict; verdict.Status {
	case allocation.StatusTimeSliced:
		j.requeueTime = j.cluster.clock.Now()
		j.AddEvent("preempted", "releasing all gateways, so that job %s does not wait for this long one", verdict.PreemptorID)
	case allocation.StatusPreempted:
		j.AddEvent("preempted", "releasing all gateways for job %s", verdict.PreemptorID)
	case allocation.StatusBlocked:
		j.AddEvent("preempted", "releasing all gateways until other jobs free a VM in %s", verdict.ShortRegion)
	default:
		return
	}
	j.end(stateRunning, causeNone, "")
}

// countAvailableVMs returns the VMs of region that j may hold now.
func countAvailableVMs(j *job, region string) int { return getAllocation(j).CountAvailable(region) }

// isAccountFull reports whether an account-wide quota keeps j from starting a VM in region.
func isAccountFull(j *job, region string) bool {
	count, hasQuota := getAllocation(j).CountAccountStarts(region)
	return hasQuota && count == 0
}

// computeVMLimits returns the VMs that j may plan for in each region. Every endpoint has one, which it may wait for.
func computeVMLimits(j *job) map[string]int { return applyOwnLimits(j, getAllocation(j).CountLimit) }

// listAllocatedVMs returns the VMs that j may have in the regions of its destinations once none of them fails.
func listAllocatedVMs(j *job) map[string]int {
	limits := map[string]int{}
	for _, region := range j.getSpec().ListDestinationRegions() {
		if !j.controller.isFleetMinimal {
			limits[region] = getAllocation(j).CountLimit(region)
		}
	}
	return limits
}

func applyOwnLimits(j *job, countLimit func(region string) int) map[string]int {
	limits := make(map[string]int, len(j.cluster.provider.quotas))
	for region := range j.cluster.provider.quotas {
		limit := countLimit(region)
		if j.record.IsAdmitted || j.record.Phase != phaseAdmit { // A refusal is final, and a region's failures are not.
			limit = j.fleet.Regions.LimitVMs(region, limit)
		}
		if j.controller.isFleetMinimal {
			limit = min(limit, 1)
		}
		if limit == 0 && j.getSpec().IsEndpointRegion(region) {
			limit = 1
		}
		limits[region] = limit
	}
	return limits
}

// computeExclusiveVMLimits returns the VMs that j can wait for in each region. Once it is admitted, these include
// the VMs of its plans, because the loss of a pool host or a provider's shortage may be short.
func computeExclusiveVMLimits(j *job) map[string]int {
	limits := applyOwnLimits(j, j.cluster.provider.getVMLimit)
	if !j.record.IsAdmitted {
		return limits
	}
	admittedVMs := j.record.Job.AdmittedPlan.CountVMsByRegion()
	for _, vms := range []map[string]int{j.controller.planner.Target().GetRequiredVMs(), admittedVMs} {
		for region, count := range vms {
			if isRegionAllowed(j, region) {
				limits[region] = max(limits[region], min(count, j.pricing.GetRegion(region).MaxVMs))
			}
		}
	}
	return limits
}

// computeProviderVMLimits returns the VMs that j may plan for at each provider with a quota, or nil if none has one.
// Every endpoint has one VM, which it may wait for.
func computeProviderVMLimits(j *job) (limits map[string]int) {
	quotas := j.cluster.provider.quotas
	endpointCounts := map[string]int{}
	for _, region := range j.getSpec().ListEndpointRegions() {
		endpointCounts[quotas[region].Provider]++
	}
	for region, quota := range quotas {
		if _, isKnown := limits[quota.Provider]; quota.ProviderMaxVMs > 0 && !isKnown {
			count, _ := getAllocation(j).CountAccountLimit(region)
			if limits == nil {
				limits = map[string]int{}
			}
			limits[quota.Provider] = max(count, endpointCounts[quota.Provider])
		}
	}
	return limits
}

// dropSparesAboveAccountLimits lowers targets to the account-wide limits of j, but not below the VMs of its plan.
func dropSparesAboveAccountLimits(j *job, targets map[string]int) {
	quotas, freeCounts := j.cluster.provider.quotas, computeProviderVMLimits(j)
	if freeCounts == nil || j.record.Phase != phaseCopy {
		return
	}
	for region, count := range targets {
		freeCounts[quotas[region].Provider] -= count
	}
	for _, region := range slices.Sorted(maps.Keys(targets)) {
		spareCount := targets[region] - max(j.controller.planner.Target().GetRequiredVMs()[region], 1)
		if quota := quotas[region]; quota.ProviderMaxVMs > 0 {
			droppedCount := max(min(spareCount, -freeCounts[quota.Provider]), 0)
			targets[region] -= droppedCount
			freeCounts[quota.Provider] += droppedCount
		}
	}
}

// describeCompetitor returns a suffix for the refusal of a floor, which names a job that keeps VMs from it, or "".
func describeCompetitor(j *job) string {
	for _, region := range j.getSpec().ListEndpointRegions() {
		if id, count := getAllocation(j).FindCompetitor(region); id != "" && j.getSpec().HasFloor() {
			return fmt.Sprintf("; job %s holds %d of the %d VMs in %s", id, count, j.cluster.provider.getVMLimit(region), region)
		}
	}
	return ""
}

// refuseIfNoVMIsFree refuses a job with a floor for which other jobs leave no VM at an endpoint.
func refuseIfNoVMIsFree(j *job) {
	if !j.getSpec().HasFloor() || j.record.IsAdmitted || !isQueued(j) {
		return
	}
	for _, region := range j.getSpec().ListEndpointRegions() {
		if id, _ := getAllocation(j).FindCompetitor(region); id != "" && getAllocation(j).CountLimit(region) == 0 {
			j.end(stateRefused, causeOther, "no VM is free in "+region+" to meet the floor or deadline"+describeCompetitor(j))
			return
		}
	}
	// Ordinary jobs keep their last VM, but may be about to end.
	timeout := j.timers.ComputeMinRetryTime()
	timeout = min(timeout, cmp.Or(units.ConvertSeconds(j.getSpec().DeadlineSeconds), timeout))
	if j.cluster.clock.HasElapsed(j.phaseStart, timeout) {
		j.end(stateRefused, causeOther, "no VM is free to meet the floor or deadline: "+j.outages.Reason().Text)
	}
}

// isBlockedByJobs reports whether j lacks a first VM in a region, or in an account, whose VMs other jobs hold.
func isBlockedByJobs(j *job) bool {
	if len(j.cluster.jobs) < 2 || !j.needsGateways() {
		return false
	}
	for region := range listTargets(j) {
		if j.fleet.CountRented(region) == 0 && j.cluster.provider.getVMLimit(region) > 0 &&
			(countAvailableVMs(j, region) == 0 || isAccountFull(j, region)) {
			return !isInfeasible(j)
		}
	}
	return false
}

// isInfeasible reports whether j could not get the VMs of its endpoints even alone.
func isInfeasible(j *job) bool { return getAllocation(j).Status == allocation.StatusInfeasible }
