package machine

import (
	"cmp"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/replan"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/status"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// lateOutageShare of a job's cost stays unplanned for an outage of its whole fleet near the end, when too few bytes are
// left to pay for it on cheaper routes. See journal/waiting-out-outages.md.
const lateOutageShare = 0.0002

// describeJob returns the work and the money that the job has left, for a plan.
func describeJob(j *job) replan.Job {
	content := j.pass.DescribeContent()
	request := quote.Request{
		Profile:             openTiers(j).BuildProfile(j.cluster.clock.Now()),
		Now:                 j.cluster.clock.Now(),
		PaidTime:            listPaidTimes(j),
		ProviderVMLimits:    computeProviderVMLimits(j),
		Spec:                j.getSpec(),
		Spent:               j.ledger.Settled(),
		Elapsed:             j.cluster.clock.Since(j.record.Job.SubmitTime.AsTime()),
		TotalPayload:        content.NeededBytes,
		TotalObjects:        countListedObjects(j),
		ListedKeysPerSecond: j.record.ListedKeysPerSecond,
		StoreLatency:        j.fleet.FindMaxStoreLatency(),
		SegmentBytes:        j.dispatcher.Queue.MaxPayloadBytes,
		IsAdmitted:          j.record.IsAdmitted,
		PacketOverhead:      cmp.Or(j.cluster.config.PacketOverhead, j.cluster.config.Profile.PacketOverhead()),
		Lease:               j.cluster.pricing.ComputeQuotedLease(),
		BootCost:            j.cluster.pricing.Allowances.VM.BootCost,
	}
	if j.record.IsAdmitted {
		request.WorkLimit = solver.ControlWorkLimit
	}
	if j.cap.IsSet() {
		request.MaxCost = new(j.cap.GetAmount())
	}
	if size := newSizer(j).MaxChunkBytes; size > units.Bytes(j.record.ChunkBytes) {
		request.PartBytes = size
	}
	cleanupMargin := j.cluster.pricing.CoverFilters(j.getSpec()).ComputeCleanupMargin(j.getSpec())
	described := replan.Job{
		Quote: request,
		Expected: content.EstimateWork(
			j.dispatcher.ListUndeliveredDemands(countPaidBytes(j, content, request.PartBytes)),
		),
		Optimistic:         content.EstimateBestWork(listOptimisticDemands(j)),
		BestPacketOverhead: request.PacketOverhead,
		Reserve:            cleanupMargin + j.budget.ExcessLeaseCost,
		ExclusiveVMLimits:  computeExclusiveVMLimits(j),
		MeasuredCores:      j.fleet.AverageMeasuredCores(),
		AllowedTime:        computeAllowedTime(j),
		Partition: replan.Partition{
			Separation: j.record.Separation, Deferred: j.dispatcher.Queue.Backlog.ListDeferredDemands(),
		},
	}
	if j.record.FinishedMask != j.getSpec().ComputeFullMask() {
		described.Partition.FinishedMask = j.record.FinishedMask
	}
	for _, g := range j.fleet.Gateways() {
		described.Reserve += units.Money(g.Record.Counters.Held) // It is withheld until the last chunk has arrived.
	}
	// A stated cap must cover the finish. Later, only a plan that can spare it leaves it unspent.
	if restart := buildRestartCostModel(j); j.record.IsAdmitted {
		described.Reserve += restart.EstimateFinishCost() + (j.ledger.Settled() + j.budget.PlannedCost).Scale(lateOutageShare)
		described.Reserve += computeSubsetTailReserve(j)
	} else {
		described.Quote.Spent += restart.EstimateFinishCost() + estimateComparisonCost(j)
		described.Quote.Spent += j.cluster.config.Rental.Coordinator.CancelCost
		described.Quote.UnplannedCost = restart.ComputeMaxAttributeCost() + restart.UnpaidCost
	}
	if j.pass.NeedsRepeat() {
		described.Reserve += buildRestartCostModel(j).EstimateListingCost() + units.Money(j.record.UnlistedCost)
	}
	addRestores(j, &described)
	if j.controller.estimator.HasMeasuredOverhead() {
		applyMeasuredOverhead(j, content, &described)
	}
	return described
}

// computeSubsetTailReserve returns what stays unplanned for the end of a job with subsets. Its last segments run on few
// gateways and slow routes while the whole fleet is billed, and without slack its grants would throttle them further.
func computeSubsetTailReserve(j *job) units.Money {
	// The last routes may spend it, so it is at most maxRemainingShare of the remaining cost.
	const spendDuration, maxCostShare, maxRemainingShare = 3 * time.Second, 0.0015, 0.1
	if plan := j.controller.planner.Plan(); plan == nil || !plan.HasSubsets() {
		return 0
	}
	admitted := j.record.Job.AdmittedPlan
	cost := units.Money(admitted.GetCostNanodollars())
	reserve := cost.Scale(spendDuration.Seconds()/max(admitted.GetDurationSeconds(), 1)) +
		j.budget.VMRate.ComputeCost(j.timers.Boot)
	return min(reserve, cost.Scale(maxCostShare), j.budget.PlannedCost.Scale(maxRemainingShare))
}

// countPaidBytes returns the payload whose routes cost as much as the chunks in flight have paid so far.
func countPaidBytes(j *job, content replan.Content, partBytes units.Bytes) units.Bytes {
	wireBytes := -partBytes // It may have left its sender's report, and not be in its receiver's yet.
	plan := cmp.Or(j.controller.planner.Plan(), &replan.Plan{})
	for _, g := range j.fleet.Gateways() {
		if g.IsResponsive() && g.IsPeer() {
			wireBytes += plan.CountPaidBytes(g.Region, g.Record.Counters)
		}
	}
	payloadRatio := float64(content.SentPayloadBytes) / float64(max(content.SentWireBytes, 1))
	return units.Bytes(payloadRatio * float64(max(wireBytes, 0)))
}

// applyMeasuredOverhead replaces the listing's bound on framing and the expected packet overhead, as far as the
// measurements contradict their sum.
func applyMeasuredOverhead(j *job, content replan.Content, described *replan.Job) {
	if content.SentPayloadBytes == 0 {
		return
	}
	framingRatio := float64(content.SentWireBytes)/float64(content.SentPayloadBytes) - content.EstimateSentRatio()
	boundBytes := described.Expected.SumWireBytes()
	described.Expected = described.Expected.LimitFraming(framingRatio)
	described.Optimistic = described.Optimistic.LimitFraming(framingRatio)
	prior := (1+described.Quote.PacketOverhead)*float64(boundBytes)/float64(max(described.Expected.SumWireBytes(), 1)) - 1
	described.Quote.PacketOverhead = j.controller.estimator.EstimateOverhead(prior)
	described.BestPacketOverhead = min(described.BestPacketOverhead, described.Quote.PacketOverhead)
}

var phaseStages = map[wire.JobPhase]funding.Stage{
	phaseIdle: funding.Idle, phaseList: funding.Preparing, phaseAdmit: funding.Preparing, phaseCopy: funding.Copying,
	phaseDrain: funding.Stopping, phaseFinish: funding.Finishing, phaseRelease: funding.Stopping,
	phaseVerify: funding.Preparing,
}

// assessBudget returns the job's financial position.
func assessBudget(j *job) *funding.Budget {
	c := j.controller
	projection := funding.Projection{
		Spec: j.getSpec(), Cap: j.cap.GetAmount(), Stage: phaseStages[j.record.Phase], IsAdmitted: j.record.IsAdmitted,
		MaxForfeit: units.MaxMoney, SpendRates: c.spendRates, ChunkBytes: units.Bytes(j.record.ChunkBytes),
		IsAwaitingVMs: j.needsGateways() && len(j.fleet.Gateways()) == 0 && (lacksEndpointHost(j) || isQueued(j) ||
			j.outages.IsDormant()),
		TimeSinceProgress: j.cluster.clock.Since(j.dispatcher.LastProgress),
		Deletions:         j.describeDeletions(),
	}
	projection.HasUnreleasedClaims = !j.record.IsAdmitted && !j.getSpec().DryRun && j.record.Phase != phaseFinish &&
		(j.isWorking() || j.record.Phase == phaseDrain)
	if j.cluster.isSuspended && len(j.fleet.Gateways()) == 0 {
		projection.Stage = funding.Idle
	}
	if c.planner.Prices().Planned > 0 {
		content := j.pass.DescribeContent()
		undelivered := content.EstimateWork(j.dispatcher.ListUndeliveredDemands(0))
		unsent := content.EstimateWork(listLeastDemands(j))
		plannedPrice, cheapestPrice := c.planner.PriceWork(undelivered).Planned, c.planner.PriceWork(unsent).Cheapest
		projection.PlannedCost = funding.ComputeWorkCost(j.pricing, j.getSpec(), undelivered, plannedPrice)
		projection.CheapestCost = funding.ComputeWorkCost(j.pricing, j.getSpec(), unsent, cheapestPrice)
		projection.PlannedCost += c.planner.PlannedCatchUpCost()
		projection.CheapestCost += c.planner.CatchUpCost()
		projection.RemainingTime = c.estimateRemainingTime(unsent)
	}
	if c.forecast.Plan() != nil {
		projection.MaxForfeit = c.forecast.SpendLimit() - j.ledger.Settled() // Forfeits count toward that limit.
		projection.ForecastTime = units.ConvertSeconds(c.forecast.Plan().Message.GetDurationSeconds())
	}
	return funding.Assess(projection, j.pricing, j.checkpoint, j.fleet)
}

func buildRestartCostModel(j *job) funding.RestartCostModel {
	return funding.RestartCostModel{
		Pricing:           j.pricing,
		Record:            j.record,
		Backlog:           &j.dispatcher.Queue.Backlog,
		Content:           j.pass.DescribeContent(),
		Price:             j.controller.planner.Prices().Restart,
		Settled:           j.ledger.Settled(),
		UnpaidCost:        j.checkpoint.EstimateUnpaidCost(),
		ListedObjectCount: countListedObjects(j),
		Deletions:         j.describeDeletions(),
	}
}

func countListedObjects(j *job) int64 {
	return status.GetReportedPass(j.record, j.progress).GetListed().GetObjects()
}

// computeRequiredBudget returns what a paused job needs beyond its spend. It exceeds the budget that was too small.
func computeRequiredBudget(j *job, insufficientBudget units.Money) units.Money {
	required := buildRestartCostModel(j).ComputeRequiredBudget(j.dispatcher.CountFailedBytes())
	if j.isVerification() {
		required = computeVerifyBudget(j)
	}
	return max(required,
		min(insufficientBudget, j.cap.GetAmount()-j.ledger.Settled())+j.pricing.ComputeMinBudget(j.getSpec()))
}
