package machine

import (
	"cmp"
	"maps"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/sharing"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
)

// A job gives way only if its slack is restartCostFactor times what the restart commits.
const restartCostFactor = 2

// isUrgent reports whether ordinary jobs give up their last VMs for j. A cleanup is short, and releases destinations.
func isUrgent(j *job) bool {
	return j.isCleaningUp() || j.getSpec().HighPriority && !j.getSpec().DryRun
}

// describePriority returns the fields of describeVMDemand that decide which job preempts which.
func describePriority(j *job) sharing.Job {
	return sharing.Job{Spec: j.getSpec(), IsUrgent: isUrgent(j), IsCleanup: j.isCleaningUp()}
}

// listNeededEndpoints returns the source and destination regions in which the job's phase needs a gateway.
func listNeededEndpoints(j *job) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(j.controller.goal.Targets)), func(region string) bool {
		return !j.getSpec().IsEndpointRegion(region)
	})
}

// fitsAccountQuotas reports whether the account-wide quotas allow one VM in each of regions while no job runs.
func fitsAccountQuotas(c *cluster, regions []string) bool {
	return sharing.NewProviderQuotas(c.config.Profile, slices.Values([]string{})).FindShortage(regions) == ""
}

// lacksAccountQuota reports whether j is urgent, has no gateway, and would not fit the account-wide quotas even if all
// preemptible jobs gave way.
func lacksAccountQuota(j *job) bool {
	if !isUrgent(j) || len(j.fleet.Gateways()) > 0 {
		return false
	}
	quotas := sharing.NewProviderQuotas(j.cluster.config.Profile, func(yield func(region string) bool) {
		for _, g := range j.cluster.gatewaysByID {
			if !describePriority(g.job).IsPreemptibleBy(describePriority(j)) && !yield(g.Region) {
				return
			}
		}
	})
	return quotas.FindShortage(listNeededEndpoints(j)) != ""
}

// findWaitingUrgentJob returns an urgent job without gateways that could run if j gave way, or nil.
func findWaitingUrgentJob(j *job) *job {
	activeJobs := j.cluster.listActiveJobs()
	for _, other := range activeJobs {
		isWaiting := isUrgent(other) && len(other.fleet.Gateways()) == 0 && !awaitsPredecessor(other)
		if isWaiting && newShare(j, activeJobs).YieldsTo(describeVMDemand(other)) {
			return other
		}
	}
	return nil
}

// computeFreeAccountQuotas returns what j may still rent of the account-wide quotas.
func computeFreeAccountQuotas(j *job) sharing.ProviderQuotas {
	quotas := newProviderQuotas(j.cluster, nil)
	if urgent := findWaitingUrgentJob(j); urgent != nil {
		quotas.ReserveVMs(listNeededEndpoints(urgent))
	}
	if len(j.fleet.Gateways()) == 0 && !isUrgent(j) {
		// A job that pays for its endpoints gets its relays before a job that waits at no cost starts.
		for _, other := range j.cluster.listActiveJobs() {
			quotas.ReserveVMs(listMissingRelays(other))
		}
	}
	return quotas
}

// findAccountPreemptor returns the ID of an urgent job that waits for an account-wide quota, of which j is the newest
// ordinary user or, if it has none, the newest preemptible one. Otherwise it returns "".
func findAccountPreemptor(j *job) string {
	urgent := findWaitingUrgentJob(j)
	if urgent == nil {
		return ""
	}
	region := newProviderQuotas(j.cluster, nil).FindShortage(listNeededEndpoints(urgent))
	if region == "" {
		return ""
	}
	provider := j.terms.GetRegion(region).Provider
	users := slices.DeleteFunc(j.cluster.listActiveJobs(), func(other *job) bool {
		return !usesProvider(other, provider) || !describePriority(other).IsPreemptibleBy(describePriority(urgent))
	})
	if slices.ContainsFunc(users, func(other *job) bool { return !isUrgent(other) }) {
		users = slices.DeleteFunc(users, isUrgent)
	}
	if len(users) == 0 || users[len(users)-1] != j {
		return ""
	}
	return urgent.id
}

// yieldToUrgentJob releases all VMs of a preemptible job whose last VM in a region an urgent job needs, if its cap
// pays for the restart. The job then queues. A job that writes its completion markers yields only while it waits.
func yieldToUrgentJob(j *job) {
	canYield := j.isWorking() || j.record.Outcome == stateDone && j.outages.IsWaiting()
	if !canYield || len(j.fleet.Gateways()) == 0 || !slices.ContainsFunc(j.cluster.listActiveJobs(), isUrgent) {
		return
	}
	urgentID := cmp.Or(newShare(j, j.cluster.listActiveJobs()).FindPreemptor(), findAccountPreemptor(j))
	if urgentID != "" {
		j.AddEvent("preempted", "releasing all gateways for job %s", urgentID)
		j.end(stateRunning, causeNone, "")
	}
}

// canRestart reports whether j holds no gateway, or may release them all and start again within its cap.
func canRestart(j *job) bool {
	if len(j.fleet.Gateways()) == 0 {
		return true
	}
	restartCost := describeRestart(j).EstimateListingCost()
	for _, g := range j.fleet.Gateways() {
		restartCost += j.terms.ComputeOpeningCost(g.Region)
	}
	switch {
	case j.budget == nil || j.budget.Slack < restartCostFactor*restartCost:
		return false
	case j.record.IsAdmitted:
		return j.budget.ComputeUnspent() >= estimateReadmissionCost(j)
	case isIdleWithGateways(j) && j.outages.IsWaiting():
		return true // Its VMs cost money while it waits, too.
	default: // The cost of the copy is unknown, so only the margin of a stated cap counts as slack.
		return j.cap.GetAmount().Scale(quote.RerunCostFraction) >= restartCostFactor*restartCost
	}
}

// estimateReadmissionCost returns the unspent cap that j needs to drain its chunks in flight on the routes in force,
// and to be admitted on new VMs, including the relays that it waits for.
func estimateReadmissionCost(j *job) units.Money {
	planner := j.controller.planner
	unsent := j.pass.DescribeContent().EstimateWork(listLeastDemands(j))
	drainCost := j.budget.PlannedCost - funding.ComputeWorkCost(j.terms, j.getSpec(), unsent, planner.Prices().Planned)
	drainCost = max(drainCost-planner.CatchUpCost(), 0)
	return drainCost + j.budget.CheapestCost + describeRestart(j).ComputeVMReserves(planner.Target().GetRequiredVMs())
}
