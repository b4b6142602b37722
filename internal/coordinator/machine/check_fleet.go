package machine

import (
	"math"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/scans"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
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
			runningTimes[region] += estimateCheckWork(j, region, totals)
		case isEndNear:
			nextTimes[region] += estimateCheckWork(j, region, totals)
		}
	}
	check := buildRestartCostModel(j).DescribeFinalCheck()
	surplus := j.budget.ComputeUnspent() - j.budget.PlannedCost - buildRestartCostModel(j).EstimateFinishCost()
	for _, region := range j.getSpec().ListDestinationRegions() {
		if targets[region] > 0 && runningTimes[region]+nextTimes[region] > 0 {
			budget := surplus/2 + check.EstimateCheckOverheadCost(j.pricing.GetRegion(region))
			targets[region] = max(targets[region], countScanGateways(j, region, runningTimes[region], nextTimes[region], budget))
		}
	}
}

// estimateCheckWork returns how long one gateway would take for the final check of a destination. Until that ends, it
// is the time of all keys, so that no VM stops between two steps.
func estimateCheckWork(j *job, region string, totals *wire.DestinationTotals) (workTime time.Duration) {
	scheduler := j.dispatcher.Scans
	keyCount := totals.Verified.GetObjects()
	if !j.getSpec().GetSelection().GetDeliverOnce() {
		keyCount = max(keyCount, totals.Needed.GetObjects()) + totals.Unchanged.GetObjects()
	}
	workTime = max(scheduler.EstimateWorkTime(nil, keyCount),
		buildRestartCostModel(j).DescribeFinalCheck().EstimateCheckWork(j.pricing.GetRegion(region)))
	// A step that is much slower, as one that hashes the copies, gets VMs once it has lasted as long as their boot.
	if scan := totals.Finish.GetScan(); time.Duration(scan.GetScanNanos()) > j.timers.Boot {
		workTime = max(workTime, scheduler.EstimateWorkTime(scan, scans.CountRemainingKeys(scan)))
	}
	return workTime
}

// countScanGateways returns the gateways of region for scans that would take one of them runningTime and nextTime.
// It rents none for nextTime. The overhead of those beyond the first may cost budget.
func countScanGateways(j *job, region string, runningTime, nextTime time.Duration, budget units.Money) int {
	if quote.CountScanVMs(runningTime+nextTime, 0, math.MaxInt) == 1 {
		return 1
	}
	regionProfile := j.pricing.GetRegion(region)
	overhead := max(j.timers.Boot, quote.GetScanOverhead(regionProfile))
	// A lease is refunded, but the cap must cover it beside the requests of the scan.
	affordableCount := min(max(budget, 0)/max(regionProfile.VMPrice.ComputeCost(overhead)+j.pricing.Allowances.Sum(), 1),
		j.budget.ComputeUnspent()/2/max(j.pricing.ComputeOpeningCost(region), 1))
	limit := min(computeVMLimits(j)[region], 1+int(affordableCount))
	keptCount := min(j.fleet.CountByRegion((*fleet.Gateway).IsServing)[region],
		quote.CountScanVMs(runningTime+nextTime, 0, limit))
	return max(keptCount, quote.CountScanVMs(runningTime, overhead, limit))
}
