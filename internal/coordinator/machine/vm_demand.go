package machine

import (
	"maps"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/allocation"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
)

const (
	// A job gives way only if its slack is restartCostFactor times what the restart commits. For an ordinary job it
	// needs timeSliceCostFactor times as much, so that repeated restarts leave slack for faults.
	restartCostFactor   = 2
	timeSliceCostFactor = 20
	// A time slice lasts minTimeSlice, or timeSliceBootCount boots if that is longer.
	minTimeSlice       = 2 * time.Minute
	timeSliceBootCount = 5
)

// describeDemand returns the input of j to allocation.AllocateVMs.
func describeDemand(j *job) *allocation.Demand {
	spec := j.getSpec()
	demand := &allocation.Demand{
		Traits: allocation.Traits{
			ID: j.id, Priority: getPriority(j), HasFloor: spec.HasFloor(),
			KeepsTargets: spec.HasFloor() && j.record.IsAdmitted && !j.isCleaningUp(),
			CanPreempt:   j.needsGateways() && j.controller.hasTargetFleet && !spec.DryRun,
		},
		Targets: listTargets(j),
		Held:    j.fleet.CountRentedByRegion(),
	}
	demand.Endpoints = selectEndpoints(j, demand.Targets)
	if j.budget == nil || len(j.cluster.jobs) < 2 {
		return demand
	}
	timeSlice := max(minTimeSlice, timeSliceBootCount*j.timers.Boot)
	demand.IsLong = j.budget.RemainingTime > timeSlice
	demand.IsStalled = isIdleWithGateways(j)
	// A job that writes its completion markers gives way only while it waits.
	canYield := j.isWorking() || j.record.Outcome == stateDone && j.record.Phase == phaseFinish && j.outages.IsWaiting()
	demand.CanRestart = canYield && len(demand.Held) > 0 && canRestart(j)
	demand.HasUsedTimeSlice = demand.IsLong && demand.CanRestart && j.record.Phase == phaseCopy &&
		j.budget.Slack >= timeSliceCostFactor*estimateRestartCost(j) &&
		j.cluster.clock.HasElapsed(j.dequeueTime, timeSlice)
	return demand
}

func getPriority(j *job) allocation.Priority {
	switch {
	case j.isCleaningUp():
		return allocation.PriorityCleanup
	case j.getSpec().HighPriority:
		return allocation.PriorityHigh
	case j.getSpec().HasFloor():
		return allocation.PriorityFloor
	default:
		return allocation.PriorityOrdinary
	}
}

// listTargets returns the VMs that j needs by region. Until its controller has a target fleet, these are its endpoints
// and what it holds.
func listTargets(j *job) map[string]int {
	c, spec := j.controller, j.getSpec()
	targets := map[string]int{}
	raiseTargets := func(counts map[string]int) {
		for region, count := range counts {
			if count > targets[region] {
				targets[region] = count
			}
		}
	}
	addRegions := func(regions []string) {
		for _, region := range regions {
			targets[region] = max(targets[region], 1)
		}
	}
	switch {
	case j.cluster.isSuspended || j.findRangeOwner() != nil:
		return nil
	case j.record.Phase == phaseDrain && j.record.Outcome.IsTerminal(), j.record.Phase == phaseFinish && !c.hasTargetFleet:
		addRegions(spec.ListDestinationRegions())
	case !j.needsGateways():
		return nil
	case !c.hasTargetFleet:
		addRegions(spec.ListEndpointRegions())
		raiseTargets(j.fleet.CountRentedByRegion())
	case len(c.targetFleet.Targets) == 0:
		return nil
	default:
		raiseTargets(c.targetFleet.Targets)
		addRegions(c.awaitedRelays)
	}
	// The source VM of a job that is finishing is no surplus for others, because a queued job is about to take it over.
	if j.record.Outcome.IsTerminal() && mayPassVM(j, spec.Source.Region) &&
		j.fleet.Contains(func(g *fleet.Gateway) bool { return g.Region == spec.Source.Region }) {
		addRegions([]string{spec.Source.Region})
	}
	if spec.HasFloor() && j.record.IsAdmitted && j.isWorking() {
		raiseTargets(listFloorVMs(j))
	}
	return targets
}

// listAwaitedRelays returns the relay regions of a plan that j waits for.
func listAwaitedRelays(j *job) (regions []string) {
	if target := j.controller.planner.Target(); j.record.Phase == phaseCopy && target != nil && target.WaitCause != "" {
		for region, count := range target.GetRequiredVMs() {
			if count > 0 && !j.getSpec().IsEndpointRegion(region) && isRegionAllowed(j, region) {
				regions = append(regions, region)
			}
		}
	}
	return regions
}

// listFloorVMs returns the VMs that an admitted floor keeps from other jobs, whether or not it can rent them now.
func listFloorVMs(j *job) map[string]int {
	counts := j.record.Job.AdmittedPlan.CountVMsByRegion()
	if target := j.controller.planner.Target(); target != nil && j.record.Phase == phaseCopy {
		// A region that supplies too few VMs has lowered the target, but the floor still needs them.
		maps.DeleteFunc(counts,
			func(region string, count int) bool { return j.fleet.Regions.LimitVMs(region, count) == count })
		for region, count := range target.VMs {
			counts[region] = max(counts[region], count)
		}
	}
	// releaseIdleVMs has lowered the target fleet, but not the plan.
	if j.controller.idleTime.After(j.dispatcher.LastProgress) {
		for region, count := range counts {
			counts[region] = min(count, 1)
		}
	}
	// A destination that was completed early is checked again at the end.
	for index := range bitmask.IterateIndexes(j.record.FinishedMask) {
		region := j.getSpec().Destinations[index].Region
		counts[region] = max(counts[region], 1)
	}
	return counts
}

func selectEndpoints(j *job, targets map[string]int) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(targets)), func(region string) bool {
		return !j.getSpec().IsEndpointRegion(region)
	})
}

// listNeededEndpoints returns the source and destination regions in which the job's phase needs a gateway.
func listNeededEndpoints(j *job) []string {
	return selectEndpoints(j, j.controller.targetFleet.Targets)
}

// isIdleWithGateways reports whether j has paid for gateways without progress for longer than other jobs take to give
// up their surplus VMs.
func isIdleWithGateways(j *job) bool {
	return j.isWorking() && len(j.fleet.Gateways()) > 0 &&
		j.cluster.clock.HasElapsed(j.dispatcher.LastProgress, j.timers.QuotaRelease+2*j.timers.Boot)
}

func estimateRestartCost(j *job) units.Money {
	cost := buildRestartCostModel(j).EstimateListingCost()
	for _, g := range j.fleet.Gateways() {
		cost += j.pricing.ComputeOpeningCost(g.Region)
	}
	return cost
}

// canRestart reports whether j holds no gateway, or may release them all and start again within its cap.
func canRestart(j *job) bool {
	if len(j.fleet.Gateways()) == 0 {
		return true
	}
	restartCost := estimateRestartCost(j)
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
	unsentCost := funding.ComputeWorkCost(j.pricing, j.getSpec(), unsent, planner.PriceWork(unsent).Planned)
	drainCost := j.budget.PlannedCost - unsentCost
	drainCost = max(drainCost-planner.PlannedCatchUpCost(), 0)
	return drainCost + j.budget.CheapestCost + buildRestartCostModel(
		j,
	).ComputeVMReserves(planner.Target().GetRequiredVMs())
}
