package machine

import (
	"math"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/scans"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/shards"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// raiseTargetsForCheck rents VMs for the final checks that run, and keeps VMs for those that follow within a boot.
func raiseTargetsForCheck(j *job, targets map[string]int) {
	if !j.record.IsListingSealed || j.isCleaningUp() || j.pass.NeedsRepeat() || j.controller.isFleetMinimal {
		return
	}
	isEndNear := j.record.Phase == phaseAdmit || j.budget.RemainingTime <= max(j.timers.Boot, startupGracePeriod)
	runningTimes, nextTimes := map[string]time.Duration{}, map[string]time.Duration{}
	for index, totals := range j.progress.Pass.Destinations {
		region := j.getSpec().Destinations[index].Region
		switch {
		case (j.record.FinishedMask|j.record.CompletedMask)&(1<<index) != 0:
		case totals.Finish != nil || j.record.Phase == phaseFinish:
			runningTimes[region] += estimateCheckWork(j, totals)
		case isEndNear:
			nextTimes[region] += estimateCheckWork(j, totals)
		}
	}
	surplus := j.budget.ComputeUnspent() - j.budget.PlannedCost
	for _, region := range j.getSpec().ListDestinationRegions() {
		if targets[region] > 0 && runningTimes[region]+nextTimes[region] > 0 {
			count := countScanGateways(j, region, runningTimes[region], nextTimes[region],
				surplus-describeRestart(j).EstimateFinishCost())
			targets[region] = max(targets[region], count)
		}
	}
}

// estimateCheckWork returns how long one gateway would take for the final check of a destination. Until that ends, it
// is the time of all keys, so that no VM stops between two steps.
func estimateCheckWork(j *job, totals *wire.DestinationTotals) (workTime time.Duration) {
	scheduler := j.dispatcher.Scans
	keyCount := totals.Verified.GetObjects()
	if !j.getSpec().GetSelection().GetDeliverOnce() {
		keyCount = max(keyCount, totals.Needed.GetObjects()) + totals.Unchanged.GetObjects()
	}
	workTime = scheduler.EstimateWorkTime(nil, keyCount)
	// A step that is much slower, as one that hashes the copies, gets VMs once it has lasted as long as their boot.
	if scan := totals.Finish.GetScan(); time.Duration(scan.GetScanNanos()) > j.timers.Boot {
		workTime = max(workTime, scheduler.EstimateWorkTime(scan, scans.CountRemainingKeys(scan)))
	}
	return workTime
}

// countScanGateways returns the gateways of region for scans that would take one of them runningTime and nextTime.
// It rents none for nextTime. Those beyond the first may use half of surplus.
func countScanGateways(j *job, region string, runningTime, nextTime time.Duration, surplus units.Money) int {
	if shards.CountGateways(runningTime+nextTime, 0, math.MaxInt) == 1 {
		return 1
	}
	terms := j.terms.GetRegion(region)
	overheadCost := j.terms.ComputeOpeningCost(region) + terms.ComputeVMCost(j.timers.Boot)
	limit := min(computeVMLimits(j, j.cluster.listActiveJobs())[region], 1+int(max(surplus/2, 0)/max(overheadCost, 1)))
	keptCount := min(j.fleet.CountByRegion((*fleet.Gateway).IsServing)[region],
		shards.CountGateways(runningTime+nextTime, 0, limit))
	return max(keptCount, shards.CountGateways(runningTime, max(j.timers.Boot, terms.VMMinimumBilling), limit))
}
