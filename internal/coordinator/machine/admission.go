package machine

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/estimator"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/replan"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/status"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/storage"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// floorTolerance is the lateness that a projection cannot resolve.
const floorTolerance = 1500 * time.Millisecond

// HandlePlanResult applies a plan, or refuses or pauses its job.
func (m *Machine) HandlePlanResult(result PlanResult) {
	j, exists := m.cluster.jobsByID[result.Request.JobID]
	if !exists {
		return
	}
	c := j.controller
	applyForecast(j, result)
	if isRefused := c.separation.ApplyPrice(result); isRefused {
		j.markRecordChanged()
	}
	if !c.planner.IsAwaited(result) {
		return
	}
	c.isStale = true
	j.needsReconcile = true
	if repeatsAdmission(j, result) {
		c.repeatedAdmissionCount++
		c.planner.DiscardRequest()
		return
	}
	if raiseRestoreDays(j, result) {
		c.planner.DiscardRequest()
		return
	}
	previous := c.planner.Target()
	change, cause := c.planner.Apply(result)
	j.storage.AddChanges(storage.ControlRecord)
	if result.Err != nil {
		stopUnplannableJob(j, result.Err)
		return
	}
	if previous == nil || !maps.Equal(previous.VMs, c.planner.Target().VMs) {
		c.targetTime = m.cluster.clock.Now()
	}
	if change != replan.NoChange {
		j.record.Job.Plan = c.planner.Plan().Message
		j.markRecordChanged()
	}
	if j.record.Phase == phaseAdmit {
		applyVMTypes(j, result)
		if safeCap := computeSafeCap(j, result); !compareCopiesFirst(j, safeCap) {
			admitJob(j, result.Quote, safeCap)
		}
	} else if change == replan.Replanned {
		j.AddEvent("replanned", "%s: now %s", cmp.Or(cause, "another fleet is better"), describePlan(j))
	}
}

// maxRepeatedAdmissionCount allows for a request that precedes the other floor's claim of its VMs.
const maxRepeatedAdmissionCount = 3

// repeatsAdmission reports whether the first plan of a floor needs VMs that other jobs have been allocated while it
// was solved.
func repeatsAdmission(j *job, result PlanResult) bool {
	if j.record.Phase != phaseAdmit || j.record.IsAdmitted || !j.getSpec().HasFloor() || result.Err != nil ||
		j.controller.repeatedAdmissionCount >= maxRepeatedAdmissionCount {
		return false
	}
	updateDemands(j.cluster)
	for region, count := range result.Quote.Plan.CountVMsByRegion() {
		if count > max(getAllocation(j).CountLimit(region), 1) {
			return true
		}
	}
	return false
}

func describePlan(j *job) string {
	plan := j.record.Job.Plan
	text := fmt.Sprintf("%v for %v in total (routes: %d, VMs: %d)",
		units.Gbps(plan.ThroughputGbps), j.ledger.Settled()+units.Money(plan.CostNanodollars),
		len(plan.Routes), plan.CountVMs())
	if target := j.controller.planner.Target(); !maps.Equal(target.VMs, plan.CountVMsByRegion()) {
		text += fmt.Sprintf("; the target is %d VMs", target.CountVMs())
	}
	return text
}

// applyVMTypes replaces the gateways of the regions for which a first admission has chosen another VM type.
func applyVMTypes(j *job, result PlanResult) {
	types := result.Request.VMTypes
	if len(types) == 0 {
		return
	}
	result.Quote.Plan.VmTypes = types
	j.pricing = j.cluster.pricing.CoverFilters(j.getSpec()).SelectVMTypes(types)
	j.cleanupCost = 0
	j.controller.estimator = estimator.New(j.pricing.GetProfile(), j.getSpec().ListLocationRegions())
	inheritSlowLinks(j)
	for _, g := range j.fleet.Gateways() {
		if types[g.Region] != "" {
			g.Stop()
		}
	}
}

// computeSafeCap returns the cap that finishes the job even if all uncompared copies differ, or zero if it has none.
// A difference leads to another listing, which hashes the remaining copies again.
func computeSafeCap(j *job, result PlanResult) units.Money {
	if result.ReplacementCap == 0 || j.getSpec().DryRun || j.record.HasDifferingCopies {
		return 0
	}
	return min(result.ReplacementCap+result.Quote.Cost.Total()+buildRestartCostModel(j).EstimateListingCost(),
		units.MaxMoney)
}

// compareCopiesFirst starts a listing that compares every copy if the job cannot have safeCap, and reports whether it did.
func compareCopiesFirst(j *job, safeCap units.Money) bool {
	if safeCap <= j.cap.GetAmount() {
		return false
	}
	j.AddEvent("relisting", "listing again to compare all copies in place, because replacing them would need a cap of %v",
		safeCap)
	j.record.HasDifferingCopies = true
	j.record.Job.Plan = nil
	listAgain(j, false)
	return true
}

// hasPendingComparison reports whether compareCopiesFirst would list again under a tight cap.
func hasPendingComparison(j *job) bool {
	return !j.record.IsAdmitted && !j.record.HasDifferingCopies && j.record.Job.HasUncomparedCopies
}

// estimateComparisonCost returns the cost of that listing for a quote from which a user chooses a cap, and otherwise zero.
func estimateComparisonCost(j *job) units.Money {
	if !hasPendingComparison(j) || !j.getSpec().DryRun && !j.isPricingRefusal {
		return 0
	}
	return buildRestartCostModel(j).EstimateListingCost()
}

// admitJob starts the copy. A cap that it derives is at least safeCap.
func admitJob(j *job, admitted *quote.Quote, safeCap units.Money) {
	record := j.record
	if !record.IsAdmitted {
		record.Job.AdmittedPlan = admitted.Plan
	}
	if !j.cap.IsSet() {
		// With an explicit reserve, the quote does not include prepaid leases.
		minCap := j.ledger.Settled() + admitted.Cost.Total() + j.budget.ComputeUnspendable()
		impliedCap := max(admitted.MaxCost, j.ledger.Committed(), minCap, safeCap)
		if impliedCap > j.cap.ComputeBudgetLimit() {
			record.Job.RequiredCostNanodollars = int64(impliedCap)
			j.end(stateRefused, causeMonthlyBudget,
				fmt.Sprintf("%s, and the job needs %v", j.cap.DescribeBudgetLimit(), impliedCap))
			return
		}
		j.cap.SetDerivedAmount(impliedCap)
	}
	j.AddEvent("planned", "%s", describePlan(j))
	j.cap.ReserveQuote(max(j.ledger.Settled()+admitted.Cost.Total()+admitted.Reserve, safeCap), j.AddEvent)
	if admitted.IsCapTight && !record.IsAdmitted {
		j.AddEvent("cap_tight", "the cap is within %.0f%% of the cheapest plan, so slower links can pause the job",
			100*quote.DriftFraction)
	}
	needsRestores := isQuotingRestores(j)
	if needsRestores {
		admitRestores(j, admitted)
	}
	if j.getSpec().DryRun {
		j.end(stateDone, causeOther, "dry run: nothing was copied")
		return
	}
	for _, g := range j.fleet.Gateways() {
		if units.Bytes(g.Record.BufferBytes) < newSizer(j).ComputeMinBufferBytes() {
			g.Stop() // It was started before the listing found the largest part size.
		}
	}
	record.IsAdmitted = true
	if needsRestores {
		startRestoringPass(j)
		return
	}
	j.setPhase(phaseCopy)
	j.controller.refreshEstimates(admitted.TransferTime)
}

// stopUnplannableJob refuses or pauses a job that cannot finish even at the best rates seen.
func stopUnplannableJob(j *job, err error) {
	refusal, isRefusal := errors.AsType[*quote.RefusalError](err)
	switch {
	case !isRefusal:
		j.pause(causeOther, "planning failed: "+err.Error())
	case j.record.Phase == phaseAdmit && j.record.Separation.GetUnlistedMask() != 0:
		awaitUnlisted(j, refusal.MinCost)
	case hasPendingComparison(j) && !j.getSpec().DryRun && !j.isPricingRefusal:
		j.isPricingRefusal = true // The next request for admission states the amounts.
	case !j.record.IsAdmitted:
		j.record.Job.RequiredCostNanodollars = int64(refusal.MinCost)
		j.record.Job.MaxThroughputGbps = float64(refusal.MaxThroughput)
		j.end(stateRefused, selectCause(refusal.IsCapTooLow), refusal.Reason+describeCompetitor(j))
	case replan.IsUnreachable(err):
		j.pause(causeOther, refusal.Reason)
	default:
		reason := fmt.Sprintf("the cheapest completion does not fit the cap of %v", j.cap.GetAmount())
		if cuts := j.controller.estimator.ListCuts(); len(cuts) > 0 {
			reason = fmt.Sprintf("link %v is unreachable, and %s", cuts[0], reason)
		} else {
			reason += describeCostlyOutage(j)
		}
		j.pause(causeCap, reason)
		j.record.RequiredBudget = int64(j.cap.GetAmount() - j.ledger.Settled())
	}
}

// stopStarvedJob ends the activity of a job whose cap denies it what it needs.
func stopStarvedJob(j *job) {
	switch {
	case !j.record.IsAdmitted && !j.isCleaningUp():
		stopStarvedListing(j)
	case (j.record.Phase == phaseCopy || j.record.Phase == phaseVerify) && !j.controller.isFleetMinimal &&
		len(j.fleet.Gateways()) > len(j.getSpec().ListEndpointRegions()):
		j.controller.isFleetMinimal = true
		j.AddEvent("replanned", "releasing all gateways to free their prepaid leases")
		j.end(stateRunning, causeNone, "")
	default:
		j.pause(causeCap, fmt.Sprintf("the cap of %v is exhausted%s", j.cap.GetAmount(), describeCostlyOutage(j)))
		j.record.RequiredBudget = int64(j.cap.GetAmount() - j.ledger.Settled())
		j.record.OutageBudget += int64(sumBlockedFees(j))
	}
}

// sumBlockedFees returns what the gateways without a segment wait for in the destination regions, which no plan has if
// it is the fee of a fence.
func sumBlockedFees(j *job) (total units.Money) {
	for _, g := range j.fleet.Gateways() {
		hasSegment := slices.ContainsFunc(g.Record.Tasks, func(task *wire.Task) bool { return task.GetSegment() != nil })
		if !hasSegment && slices.Contains(j.getSpec().ListDestinationRegions(), g.Region) {
			total += units.Money(g.Record.Counters.GetBlocked())
		}
	}
	return total
}

// stopStarvedListing refuses a job whose cap does not cover its first listing. It pauses one that cannot pay for the
// gateways that would release its destinations, because only an unfinished job may keep them.
func stopStarvedListing(j *job) {
	const problem = "does not cover listing the source, so the full cost is not known"
	cause, reason := causeCap, fmt.Sprintf("the cap of %v %s", j.cap.GetAmount(), problem)
	if j.cap.IsBudgetRemainder() {
		cause, reason = causeMonthlyBudget, fmt.Sprintf("%s, which %s", j.cap.DescribeBudgetLimit(), problem)
	}
	// A job that is rebuilt from the limit record of its submit has rented no destination gateway.
	mayHaveRented := j.progress.LastTaskId > 0 || len(j.record.FencedGateways) > 0 || j.record.CommandCount > 1
	if j.mayHaveClaimed() && mayHaveRented && len(j.fleet.Gateways()) == 0 {
		j.pause(cause, reason)
		return
	}
	j.record.Job.RequiredCostNanodollars = int64(buildRestartCostModel(j).ComputePartialRequiredCap())
	j.record.Job.IsRequiredCostPartial = true
	j.end(stateRefused, cause, reason)
}

// computeAllowedTime returns the time from submit that the job's floor and deadline allow, or zero if it has neither.
func computeAllowedTime(j *job) time.Duration {
	spec := j.getSpec()
	seconds := spec.DeadlineSeconds
	if spec.MinGbps > 0 {
		floorSeconds := float64(j.progress.Pass.Listed.Bytes) / units.Gbps(spec.MinGbps).BytesPerSecond()
		seconds = min(floorSeconds, cmp.Or(seconds, floorSeconds))
	}
	return units.ConvertSeconds(seconds)
}

// checkElapsedTime reports a floor or deadline whose time has passed, in any phase.
func checkElapsedTime(j *job) {
	allowedTime := units.ConvertSeconds(j.getSpec().DeadlineSeconds)
	if j.record.IsListingSealed { // A floor's time depends on the listed bytes.
		allowedTime = computeAllowedTime(j)
	}
	if allowedTime > 0 && j.record.IsAdmitted && !j.isCleaningUp() && j.record.Outcome != statePaused &&
		j.cluster.clock.Since(j.record.Job.SubmitTime.AsTime()) > allowedTime+floorTolerance {
		reportMissedFloor(j)
	}
}

func reportMissedFloor(j *job) {
	if !j.record.IsFloorMissed {
		j.record.IsFloorMissed = true
		j.AddEvent("floor_missed", status.FloorMissedReason)
	}
}

// checkFloor reports a floor or deadline that neither the plan nor the job's mean rate comes close to meeting.
func checkFloor(j *job) {
	if !j.getSpec().HasFloor() {
		return
	}
	remaining := min(j.budget.RemainingTime, projectRemainingTime(j)) + buildRestartCostModel(j).EstimateCheckTime()
	lateness := j.cluster.clock.Since(j.record.Job.SubmitTime.AsTime()) - computeAllowedTime(j) + remaining
	switch {
	case lateness > floorTolerance+remaining/5:
		reportMissedFloor(j)
	case lateness < -floorTolerance && j.record.IsFloorMissed:
		j.record.IsFloorMissed = false
		j.markRecordChanged()
	}
}
