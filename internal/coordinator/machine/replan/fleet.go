package replan

import (
	"cmp"
	"maps"
	"math"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/estimator"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
)

const (
	// MinLeaseMargin is the least time by which leases outlast a job's projected end.
	MinLeaseMargin = time.Second
	// A cap is loose if the fastest plan leaves looseSurplusShare of the budget.
	looseSurplusShare = 0.001
	// A fleet that is no faster must save these parts of the remaining cost. A loose cap risks speed for it.
	minCostGain      = 0.001
	minLooseCostGain = 0.02
	// Within minSavingTime of a job's last read, releasing VMs would resend more than it saves.
	minSavingTime = 10 * time.Second
	// minFloorRateGain is the part of its rate by which a job with a floor must fall short before it rents more VMs.
	minFloorRateGain = 0.02
	// The marginal price is averaged over budgets that differ by up to marginalSlackShare of the slack,
	// or over deadlines that differ by up to marginalTimeShare of the remaining time.
	marginalSlackShare = 0.15
	marginalTimeShare  = 0.12
	// minDetourGain is the part of the rate that the VMs of a detour must restore.
	minDetourGain = 0.03
	// Spares are rented for jobs that last minSpareBootCount boots.
	minSpareBootCount = 4
	// A cap that binds pays for spares that cost at most spareCostShare of the plan, as in a job of hundreds of VMs.
	spareCostShare = 0.001
)

// Prices are costs of egress and VM time per wire GB.
type Prices struct {
	// Planned is that of the target fleet, and Cheapest that of the cheapest plan without faults.
	Planned, Cheapest units.USDPerGB
	// Restart is that of the cheapest plan around the present faults. The required cost of a pause is based on it.
	Restart units.USDPerGB
}

// Target is the fleet that a job should have, and the terms of its fault-free plan. It is never modified.
type Target struct {
	// VMs includes spares, detours, trials and the VMs that are retained during a shortfall.
	VMs      map[string]int
	Prices   Prices
	WireRate units.Gbps
	// WaitCause is set while the job waits, with few VMs, for a link or a relay that it cannot do without.
	WaitCause string
	// IsCapTooLow means that a higher cap would end that wait.
	IsCapTooLow bool
	// Bottleneck is that of the best plan on any fleet. If it is the cap, HigherCapSaving is what capIncrease more saves.
	Bottleneck      string
	HigherCapSaving time.Duration

	// requiredVMs is what the plan needs.
	requiredVMs map[string]int
	// subsetRoutes and demandPrices are those of the plan if its demands may run at their own rates, and otherwise nil.
	subsetRoutes []*hopcopyv1.Route
	demandPrices *solver.DemandPrices
	maxCost      units.Money
	// budgetPrice is the budget per wire GB, and marginalPrice the price above which the plan uses no route.
	budgetPrice, marginalPrice units.USDPerGB
	isLoose                    bool
	// isProvisional is set if an admission counted on a relay that has no VM for the job now. The fleet is then solved
	// at once, so that the plan's more expensive routes do not spend the slack that the wait needs.
	isProvisional bool
	// outageCount is the number of outages that the plan avoids.
	outageCount int

	shortfall shortfall

	// rates is set if the fleet of a job with a floor was chosen by its profit.
	rates rateRange
	// costElasticity is the part of its cost that such a job saves per part more time. It keeps its last value.
	costElasticity      float64
	hasProfitableDetour bool
}

// IsLoose reports whether the cap pays for the fastest plan.
func (t *Target) IsLoose() bool { return t.isLoose }

// GetRequiredVMs returns the VMs that the plan needs, including those that the job waits for. t may be nil.
func (t *Target) GetRequiredVMs() map[string]int {
	if t == nil {
		return nil
	}
	return t.requiredVMs
}

// CountVMs returns the number of VMs in all regions.
func (t *Target) CountVMs() (total int) {
	for _, count := range t.VMs {
		total += count
	}
	return total
}

func newTarget(r *Request, q *quote.Quote, capacities estimator.Capacities) *Target {
	target := newTargetWithoutMarginalPrice(r, q, capacities)
	slack := (target.budgetPrice - target.Prices.Cheapest).ComputeCost(r.job.Expected.SumWireBytes())
	target.marginalPrice = estimateMarginalPrice(r.buildQuoteRequest(capacities), q, slack)
	setDemandPrices(r, target, q, capacities)
	return target
}

func newTargetWithoutMarginalPrice(r *Request, q *quote.Quote, capacities estimator.Capacities) *Target {
	request := r.buildQuoteRequest(r.estimates.FaultFree)
	vms := q.Plan.CountVMsByRegion()
	target := &Target{
		VMs: vms, requiredVMs: vms, WireRate: q.WireRate, maxCost: q.MaxCost, outageCount: capacities.OutageCount,
		Bottleneck: solver.CapBottleneck,
	}
	target.Prices.Planned = computePrice(request, q)
	target.Prices.Cheapest = target.Prices.Planned
	if cheapest, err := quote.ComputeCheapest(request); err == nil {
		target.Prices.Cheapest = min(computePrice(request, cheapest), target.Prices.Planned)
	}
	surplus := q.Budget - q.Cost.Ceiling
	target.budgetPrice = target.Prices.Planned +
		units.USDPerGB(float64(max(surplus, 0))/float64(max(r.job.Expected.SumWireBytes(), 1)))
	target.isLoose = !request.Spec.HasFloor() && math.IsInf(float64(q.MarginalPrice), 1) &&
		surplus > q.Cost.Ceiling.Scale(looseSurplusShare)
	return target
}

// estimateMarginalPrice returns what a further wire GB per second costs around the budget of q, VMs included.
// The solver's own price omits them, and jumps wherever a whole VM does not fit the budget.
func estimateMarginalPrice(request quote.Request, q *quote.Quote, slack units.Money) units.USDPerGB {
	solveNeighbor := func(distance float64) (*quote.Quote, error) {
		if request.Spec.HasFloor() {
			return quote.Compute(shiftDeadline(request, q, distance))
		}
		neighbor := request
		neighbor.Spent -= slack.Scale(distance * marginalSlackShare)
		return quote.Compute(neighbor)
	}
	slower, err := solveNeighbor(-1)
	if err != nil {
		return q.MarginalPrice
	}
	faster, err := solveNeighbor(1)
	if err != nil || faster.WireRate <= (1+rateTolerance)*slower.WireRate {
		return q.MarginalPrice
	}
	return computeMarginalPrice(request, slower, faster)
}

// computeMarginalPrice returns the spend per wire GB of the rate that faster adds to slower.
func computeMarginalPrice(request quote.Request, slower, faster *quote.Quote) units.USDPerGB {
	extraSpend := computeSpendRate(request, faster) - computeSpendRate(request, slower)
	return units.USDPerGB(float64(extraSpend) / (faster.WireRate - slower.WireRate).BytesPerSecond())
}

// excludeSuspectedLinks adds the links that are probably cut to capacities.
func excludeSuspectedLinks(r *Request, capacities estimator.Capacities) estimator.Capacities {
	capacities.Links = maps.Clone(capacities.Links)
	for _, key := range r.estimates.SuspectedLinks {
		capacities.Links[key] = 0
	}
	return capacities
}

// findLastingPlan returns the best plan that avoids the persistent outages, and the capacities that it assumes.
func findLastingPlan(r *Request) (*quote.Quote, estimator.Capacities, error) {
	capacities := r.estimates.Persistent
	if capacities.OutageCount > 0 && len(r.estimates.SuspectedLinks) > 0 {
		unsuspected := excludeSuspectedLinks(r, capacities)
		if q, err := quote.Compute(r.buildQuoteRequest(unsuspected)); err == nil {
			return q, unsuspected, nil
		}
	}
	q, err := quote.Compute(r.buildQuoteRequest(capacities))
	return q, capacities, err
}

// solveAdmission plans a job that starts or resumes. It refuses one that does not fit even at the best rates seen.
func solveAdmission(r *Request) (*quote.Quote, *Target, error) {
	q, capacities, refusal := findLastingPlan(r)
	if refusal == nil {
		r.foundRoutes = q.Routes
		target := newTarget(r, q, capacities)
		setBottleneck(target, r.buildQuoteRequest(capacities), q)
		target.VMs = addSpares(r, target)
		return q, target, nil
	}
	request := r.buildOptimisticRequest()
	if !request.IsAdmitted && request.Spec.HasFloor() {
		// A floor cannot wait for other jobs.
		request.VMLimits, request.ProviderVMLimits = r.vms.Limits, r.job.Quote.ProviderVMLimits
	}
	q, err := quote.Compute(request)
	if err != nil {
		return nil, nil, err
	}
	if request.IsAdmitted {
		if q, err = quote.ComputeCheapest(request); err != nil {
			return nil, nil, err
		}
	}
	target := newTarget(r, q, r.estimates.FaultFree)
	target.isProvisional = findTargetAwaitingRelay(r, request) != nil
	return q, target, nil
}

// solveFleet returns the target of a running job.
func solveFleet(r *Request) (*Target, error) {
	q, capacities, refusal := findLastingPlan(r)
	if refusal == nil {
		r.foundRoutes = q.Routes
		target := chooseTarget(r, q, capacities)
		setBottleneck(target, r.buildQuoteRequest(capacities), q)
		detour := findProfitableDetour(r, target)
		target.hasProfitableDetour = !isWithin(detour, target.requiredVMs)
		target.shortfall = trackShortfall(r, target)
		target.VMs = mergeVMs(addSpares(r, target), findDetour(r, target), detour, listAffordableTrials(r, target),
			listRetainedVMs(r, target))
		return target, nil
	}
	optimistic := r.buildOptimisticRequest()
	optimistic.Lease = cmp.Or(optimistic.Lease, MinLeaseMargin)
	if _, err := quote.Compute(optimistic); err != nil && !IsUnreachable(err) {
		return nil, err
	}
	if target := findTargetAwaitingRelay(r, optimistic); target != nil {
		return target, nil
	}
	faultFree := r.buildQuoteRequest(r.estimates.FaultFree)
	cheapest, err := quote.ComputeCheapest(faultFree)
	if err != nil { // The relays that the job needs have no VMs now.
		waiting := *r.target
		waiting.WaitCause = err.Error()
		waiting.IsCapTooLow = false
		return &waiting, nil
	}
	cheapest = keepFleetUnlessImproved(r, cheapest, r.estimates.FaultFree, quote.ComputeCheapest)
	target := newTarget(r, cheapest, r.estimates.FaultFree)
	if capacities.OutageCount > 0 {
		shrinkWhileWaiting(r, target, refusal)
	}
	return target, nil
}

// findTargetAwaitingRelay returns a target that waits, if the cap fits only plans with a relay that has no VM for the
// job now. Otherwise it returns nil. Routes above the price of such a plan stay unused.
func findTargetAwaitingRelay(r *Request, optimistic quote.Request) *Target {
	exclusive := r.buildQuoteRequest(r.estimates.FaultFree)
	exclusive.VMLimits = r.job.ExclusiveVMLimits
	exclusive.ProviderVMLimits = nil
	expected := exclusive
	expected.Spent = optimistic.Spent
	expected.Lease = optimistic.Lease
	needsRelay := exceedsCapOnAvailableVMs(r, optimistic) || exceedsCapOnAvailableVMs(r, expected) && fitsCap(expected)
	if !needsRelay {
		return nil
	}
	cheapest, err := quote.ComputeCheapest(exclusive)
	if err != nil {
		return nil
	}
	target := newTargetWithoutMarginalPrice(r, cheapest, r.estimates.FaultFree)
	target.VMs = map[string]int{}
	// relayLimits is what each account-wide quota leaves once the plan's endpoints have one VM each.
	relayLimits := map[string]int{}
	maps.Copy(relayLimits, r.job.Quote.ProviderVMLimits)
	for _, region := range exclusive.Profile.Regions {
		_, hasQuota := relayLimits[region.Provider]
		if hasQuota && target.requiredVMs[region.Name] > 0 && exclusive.Spec.IsEndpointRegion(region.Name) {
			relayLimits[region.Provider]--
		}
	}
	for _, region := range exclusive.Profile.Regions {
		relayLimit, hasQuota := relayLimits[region.Provider]
		needsRelayQuota := hasQuota && !exclusive.Spec.IsEndpointRegion(region.Name)
		switch {
		case target.requiredVMs[region.Name] == 0:
		case r.vms.Limits[region.Name] == 0 || needsRelayQuota && relayLimit <= 0:
			target.WaitCause = "waiting for a VM in " + region.Name + ": the cheapest completion does not fit the cap without it"
			target.IsCapTooLow = true
		default:
			target.VMs[region.Name] = 1
			if needsRelayQuota {
				relayLimits[region.Provider]--
			}
		}
	}
	if target.WaitCause == "" {
		return nil
	}
	return target
}

// exceedsCapOnAvailableVMs reports whether request has plans on the VMs that the job may have now, but none fits the cap.
func exceedsCapOnAvailableVMs(r *Request, request quote.Request) bool {
	request.VMLimits = r.vms.Limits
	request.ProviderVMLimits = r.job.Quote.ProviderVMLimits
	_, err := quote.Compute(request)
	return err != nil && !IsUnreachable(err)
}

func fitsCap(request quote.Request) bool {
	_, err := quote.Compute(request)
	return err == nil
}

// chooseTarget returns the target without spares, detours and trials. q is the best plan on any fleet.
func chooseTarget(r *Request, q *quote.Quote, capacities estimator.Capacities) *Target {
	if r.canVaryRate() {
		if rates, isFound := findRateRange(r.buildQuoteRequest(capacities), q); isFound {
			return findMostProfitableTarget(r, q, capacities, rates)
		}
	}
	target := newTarget(r, keepFleetUnlessImproved(r, q, capacities, quote.Compute), capacities)
	target.costElasticity = r.target.costElasticity
	return target
}

// shrinkWhileWaiting reduces target, which needs a failed link, to the VMs that test its links or pay for themselves.
func shrinkWhileWaiting(r *Request, target *Target, refusal error) {
	target.WaitCause = "the cheapest completion does not fit the cap without it"
	target.IsCapTooLow = !IsUnreachable(refusal)
	if !target.IsCapTooLow {
		target.WaitCause = refusal.Error()
	}
	target.VMs = map[string]int{}
	for region := range target.requiredVMs {
		target.VMs[region] = 1
	}
	if q, err := quote.ComputeMostProfitable(r.buildQuoteRequest(r.estimates.Persistent), target.budgetPrice); err == nil {
		target.VMs = mergeVMs(target.VMs, q.Plan.CountVMsByRegion())
	}
}

// keepFleetUnlessImproved returns the plan for the fleet in force, unless candidate is worth a change.
func keepFleetUnlessImproved(
	r *Request, candidate *quote.Quote, capacities estimator.Capacities, compute func(quote.Request) (*quote.Quote, error),
) *quote.Quote {
	if !r.isWithinLimits(r.target.requiredVMs) {
		return candidate
	}
	request := fixFleet(r.buildQuoteRequest(capacities), r.target.requiredVMs)
	isTooLate := r.timers.Remaining < minSavingTime && isWithin(candidate.Plan.CountVMsByRegion(), r.target.requiredVMs)
	current, err := compute(request)
	if err != nil && isTooLate {
		current, err = quote.ComputeCheapest(request)
	}
	if err != nil {
		return candidate
	}
	rateGain := 1 - float64(current.WireRate/candidate.WireRate)
	costGain := 1 - float64(candidate.Cost.Ceiling)/float64(current.Cost.Ceiling)
	remaining := current.TransferTime
	if !isWithin(candidate.Plan.CountVMsByRegion(), r.vms.Working) {
		remaining -= r.timers.Boot
	}
	isFaster := rateGain*max(remaining, 0).Seconds() > r.timers.MinFleetGain.Seconds()
	isCheaper := costGain > minCostGain
	switch {
	case r.job.Quote.Spec.HasFloor():
		isFaster = isFaster && rateGain > minFloorRateGain
	case current.Cost.Ceiling <= current.Budget && current.Budget <= candidate.Budget.Scale(1+minCostGain):
		isCheaper = costGain > minLooseCostGain && rateGain > -rateTolerance
	}
	if (isFaster || isCheaper) && !isTooLate {
		return candidate
	}
	return current
}

// addSpares returns the VMs of target, with one more in each region if a loose cap pays for them or they cost little.
func addSpares(r *Request, target *Target) map[string]int {
	remaining := units.ConvertSeconds(float64(r.job.Expected.SumWireBytes()) / target.WireRate.BytesPerSecond())
	if r.timers.Boot < r.timers.Replacement || remaining < minSpareBootCount*r.timers.Boot {
		return target.requiredVMs
	}
	vms := map[string]int{}
	for region, count := range target.requiredVMs {
		vms[region] = min(count+1, max(count, r.vms.Limits[region]))
	}
	spareRate := computeVMSpendRate(r.job.Quote, vms) - computeVMSpendRate(r.job.Quote, target.requiredVMs)
	isCheap := float64(spareRate) <= spareCostShare*target.WireRate.BytesPerSecond()*float64(target.Prices.Planned)
	if target.isLoose && canAffordVMs(r, target, vms, remaining, target.Prices.Planned) ||
		isCheap && canAffordVMs(r, target, vms, remaining, target.Prices.Cheapest) {
		return vms
	}
	return target.requiredVMs
}

// canAffordVMs reports whether half of what the budget leaves at price pays for growing the fleet to vms for duration.
func canAffordVMs(r *Request, target *Target, vms map[string]int, duration time.Duration, price units.USDPerGB) bool {
	request := r.job.Quote
	rate := computeVMSpendRate(request, mergeVMs(vms, target.requiredVMs)) -
		computeVMSpendRate(request, target.requiredVMs)
	return rate.ComputeCost(duration) <= (target.budgetPrice-price).ComputeCost(r.job.Expected.SumWireBytes())/2
}

// findDetour returns a fleet that restores the rate during outages that may be short, if the cap is loose.
func findDetour(r *Request, target *Target) map[string]int {
	if !target.isLoose || r.estimates.Present.OutageCount == target.outageCount {
		return nil
	}
	request := r.buildQuoteRequest(excludeSuspectedLinks(r, r.estimates.Present))
	request.MinVMs = limitVMs(mergeVMs(target.requiredVMs, r.target.VMs), r.vms.Limits)
	detour, err := quote.Compute(request)
	if err != nil {
		return nil
	}
	current, err := quote.Compute(fixFleet(request, request.MinVMs))
	if err == nil && current.WireRate >= (1-minDetourGain)*detour.WireRate {
		return request.MinVMs
	}
	return detour.Plan.CountVMsByRegion()
}

func listAffordableTrials(r *Request, target *Target) map[string]int {
	vms := limitVMs(r.estimates.TrialVMs, r.vms.Limits)
	if len(vms) == 0 || !canAffordVMs(r, target, vms, r.timers.FleetChangeDelay+r.timers.Boot, target.Prices.Cheapest) {
		return nil
	}
	return mergeVMs(vms, limitVMs(r.target.VMs, r.vms.Limits)) // The trial needs its senders.
}

// mergeVMs returns the highest count of each region.
func mergeVMs(fleets ...map[string]int) map[string]int {
	merged := map[string]int{}
	for _, vms := range fleets {
		for region, count := range vms {
			merged[region] = max(merged[region], count)
		}
	}
	return merged
}

// limitVMs returns the lower count of each region that both have VMs in.
func limitVMs(vms, limits map[string]int) map[string]int {
	limited := map[string]int{}
	for region, count := range vms {
		count = min(count, limits[region])
		if count > 0 {
			limited[region] = count
		}
	}
	return limited
}

func isWithin(vms, limits map[string]int) bool {
	for region, count := range vms {
		if count > limits[region] {
			return false
		}
	}
	return true
}
