package machine

import (
	"maps"
	"slices"

	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
)

// listBlockedRegions returns the regions in which j needs a first VM, and other jobs hold them all.
func listBlockedRegions(j *job) []string {
	c := j.controller
	needed := maps.Clone(c.goal.Targets)
	if target := c.planner.Target(); target != nil && target.WaitCause != "" && needed != nil {
		maps.Copy(needed, target.GetRequiredVMs())
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(needed)), func(region string) bool {
		return needed[region] == 0 || j.fleet.CountRented(region) > 0 ||
			j.cluster.provider.getVMLimit(region) == 0 || countAvailableVMs(j, region) > 0 && !isAccountFull(j.cluster, region)
	})
}

// listMissingRelays returns the relay regions that the plan of j needs, in which j has no VM although the region has one.
func listMissingRelays(j *job) []string {
	if j.record.Phase != phaseCopy || len(j.fleet.Gateways()) == 0 {
		return nil
	}
	regions := slices.Sorted(maps.Keys(j.controller.planner.Target().GetRequiredVMs()))
	return slices.DeleteFunc(regions, func(region string) bool {
		return j.getSpec().IsEndpointRegion(region) || j.fleet.CountRented(region) > 0 || !isRegionAllowed(j, region) ||
			j.fleet.Regions.LimitVMs(region, countAvailableVMs(j, region)) == 0
	})
}

// isAccountFull reports whether the account-wide quota of the provider of region has no free VM.
func isAccountFull(c *cluster, region string) bool {
	return newProviderQuotas(c, nil).FindShortage([]string{region}) != ""
}

// holdsQuota reports whether j holds a VM in region, or in the exhausted account-wide quota of its provider.
func holdsQuota(j *job, region string) bool {
	return j.fleet.CountRented(region) > 0 ||
		isAccountFull(j.cluster, region) && usesProvider(j, j.terms.GetRegion(region).Provider)
}

func usesProvider(j *job, provider string) bool {
	return j.fleet.Contains(func(g *fleet.Gateway) bool { return j.terms.GetRegion(g.Region).Provider == provider })
}

// isIdleWithGateways reports whether j has paid for gateways without progress for longer than other jobs take to give
// up their surplus VMs.
func isIdleWithGateways(j *job) bool {
	return j.isWorking() && len(j.fleet.Gateways()) > 0 &&
		j.cluster.clock.HasElapsed(j.dispatcher.LastProgress, j.timers.QuotaRelease+2*j.timers.Boot)
}

// releaseBlockedFleet releases all VMs of a job that only waits for other jobs' VMs, if its cap pays for the restart.
// A job that waits for a relay does so only for another job that needs its VMs, and then queues until that one stops.
func releaseBlockedFleet(j *job) {
	if !isIdleWithGateways(j) || len(j.cluster.listActiveJobs()) < 2 {
		return
	}
	blockedRegions := listBlockedRegions(j)
	if len(blockedRegions) == 0 || !canRestart(j) {
		return
	}
	if !slices.ContainsFunc(blockedRegions, j.getSpec().IsEndpointRegion) {
		if j.predecessor = findBlockedJob(j); j.predecessor == nil {
			return
		}
	}
	j.AddEvent("preempted", "releasing all gateways until other jobs free a VM in %s", blockedRegions[0])
	j.end(stateRunning, causeNone, "")
}

// findBlockedJob returns an idle job that waits for a VM of j, and is older or cannot give way itself, or nil.
func findBlockedJob(j *job) *job {
	isOlder := true
	for _, other := range j.cluster.listActiveJobs() {
		if other == j {
			isOlder = false
		} else if isIdleWithGateways(other) && (isOlder || !canRestart(other)) &&
			slices.ContainsFunc(listBlockedRegions(other), func(region string) bool { return holdsQuota(j, region) }) {
			return other
		}
	}
	return nil
}

// awaitsPredecessor reports whether j has given its VMs to a job that still needs them.
func awaitsPredecessor(j *job) bool {
	return j.predecessor != nil && !j.isCleaningUp()
}

// forgetPredecessor ends the wait of j once the job that it gave way to stops, or gives way itself.
func forgetPredecessor(j *job) {
	if other := j.predecessor; other != nil && (other.isIdle() || other.predecessor != nil) {
		j.predecessor = nil
		j.controller.isStale = true
	}
}
