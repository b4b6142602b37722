package replan

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/estimator"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// endpointLoad times its measured rate is planned for a store or a CPU, so that its recovery shows.
	endpointLoad = 1.25
	// A heuristic search for a fleet gets heuristicFleetWorkFactor times the work of others while minThoroughDuration
	// remains. Otherwise its cheapest plan can be 0.7% too expensive, which is half of the slack of a tight cap.
	heuristicFleetWorkFactor = 10
	minThoroughDuration      = 2 * time.Minute
)

// Job is the work and the money that a job has left.
type Job struct {
	// Quote has neither demands, VM counts nor capacities.
	Quote quote.Request
	// Expected counts the chunks in flight as unpaid. Optimistic counts them as paid, and decides about a pause.
	Expected, Optimistic Work
	// BestPacketOverhead replaces that of Quote for Optimistic.
	BestPacketOverhead float64
	// Reserve is left unspent if a plan fits without it.
	Reserve units.Money
	// ExclusiveVMLimits are the limits without other jobs, whose VMs the job waits for rather than fail.
	ExclusiveVMLimits map[string]int
	// AllowedTime is the time from submit that the job's floor or deadline allows, or zero.
	AllowedTime time.Duration
	Partition   Partition
	// MeasuredCores holds the cores per VM of the regions whose gateways have lacked CPU time for transcoding.
	MeasuredCores map[string]float64
}

// VMs counts a job's VMs by region.
type VMs struct {
	// Working VMs carry chunks. Serving includes those that are expected to. Limits is the most that the job may have.
	Working, Serving, Limits map[string]int
	// Allocated is Limits without those that follow a refusal or a failure.
	Allocated map[string]int
	// ProviderLimits is the most that the job may have at each provider with an account-wide quota.
	ProviderLimits map[string]int
}

type scope int

const (
	scopeRates scope = iota
	scopeFleet
	scopeAdmission
	scopeForecast
	scopeSeparation
)

// Request is a planning problem. It shares no mutable state with its creator.
type Request struct {
	JobID string

	scope     scope
	now       time.Time
	cause     string
	job       Job
	vms       VMs
	estimates *estimator.Estimates
	timers    policy.Timers
	// target, plan and outlook are those in force, or zero.
	target  *Target
	plan    *Plan
	outlook Outlook
	// foundRoutes are those of the first plan that the Solve of this request has found.
	foundRoutes []solver.Route
	// maxDemand bounds the demands that the listing of a forecast will find.
	maxDemand *wire.Demand
	// destinationIndexes is nil, or holds the job's index of each destination that the request is limited to.
	destinationIndexes []int
	// VMTypes is set by the Solve of a first admission.
	VMTypes map[string]string
}

// Result is the answer to a Request.
type Result struct {
	Request *Request
	// Quote is set for an admission.
	Quote *quote.Quote
	// Err is a *quote.RefusalError if the job cannot finish, even at the best rates seen.
	Err error
	// RequiredCap is set for a separation.
	RequiredCap units.Money
	// Outlook is zero unless the request has a separation.
	Outlook Outlook
	// ReplacementCap is set for a first admission with uncompared copies. It also pays for replacing all of them.
	ReplacementCap units.Money

	// withheldAmount is what the served destinations may not spend, and catchUpCost the cheapest catch-up.
	withheldAmount, catchUpCost units.Money
	target                      *Target
	// plan is nil if no route reaches every destination now.
	plan *Plan
	// isOverspent is set if no plan on the present fleet fits the budget.
	isOverspent bool
	// restartPrice is as in Prices. It is set even if Err is.
	restartPrice units.USDPerGB
}

// Solve computes the result. It may take seconds, and may run concurrently with the state machine.
func (r *Request) Solve() Result {
	if r.canVaryRate() || r.target.hasDemandPrices() {
		r.estimates = r.estimates.RaiseLowerBounds()
	}
	r.estimates = r.estimates.ApplyScale()
	if r.scope == scopeFleet && len(r.job.Quote.Spec.Destinations) > solver.MaxExactDestinations &&
		r.timers.Remaining >= minThoroughDuration {
		r.job.Quote.WorkLimit *= heuristicFleetWorkFactor
	}
	r.job.Quote.Spec = r.buildQuoteRequest(r.estimates.FaultFree).SelectLargerReserve().Spec
	chooseVMTypes(r)
	chooseTranscoding(r)
	result := Result{Request: r, target: r.target}
	if r.scope == scopeAdmission || r.scope == scopeFleet {
		result.restartPrice = computeRestartPrice(selectUnfinished(r))
	}
	served, err := fundSeparation(r, &result)
	if result.Err = err; err != nil || r.scope == scopeSeparation {
		return result
	}
	result.withheldAmount = served.job.Quote.Spent + served.job.Reserve - r.job.Quote.Spent - r.job.Reserve
	return solveServed(served, result)
}

// solveServed completes result for a request that has no separated destination.
func solveServed(r *Request, result Result) Result {
	switch r.scope {
	case scopeForecast:
		result.Quote, result.Err = solveForecast(r)
		return result
	case scopeAdmission:
		result.Quote, result.target, result.Err = solveAdmission(r)
		if result.Err == nil {
			result.Quote.Plan.PriorCostNanodollars = int64(r.job.Quote.Spent) // The job's Reserve is a margin, not a cost.
			result.plan = buildPlan(r, result.Quote, result.target)
			result.ReplacementCap = computeReplacementCap(r)
		}
		return result
	case scopeFleet:
		result.target, result.Err = solveFleetForSubsets(r)
		if result.Err != nil {
			return result
		}
		if r.job.Partition.Separation != nil && r.isFastestUnderCap() && !result.target.isLoose {
			result.Outlook.IsCapBinding = true
		}
	}
	if result.plan = solveDemandRates(r, result.target); result.plan != nil {
		return result
	}
	var rates *quote.Quote
	rates, result.isOverspent = solveRates(r, result.target)
	if rates != nil {
		result.plan = buildPlan(r, rates, result.target)
	}
	return result
}

// buildQuoteRequest returns the request for the expected work, on any fleet within the limits.
func (r *Request) buildQuoteRequest(capacities estimator.Capacities) quote.Request {
	request := r.job.Quote
	request.Profile = limitCores(request.Profile, r.job.MeasuredCores)
	request.Demands = r.job.Expected.Demands
	request.CompressionRatio = r.job.Expected.CompressionRatio
	request.Transcoding = r.job.Expected.Transcoding
	request.InitialRoutes = r.listInitialRoutes()
	request.Spent += r.job.Reserve
	request.VMLimits = r.vms.Limits
	request.LiveVMs = r.vms.Serving
	request.LinkRates = capacities.Links
	request.VMEgress = capacities.Egress
	request.VMIngress = capacities.Ingress
	request.Elapsed += r.computeFinishingMargin()
	if capacities.Endpoint != nil {
		r.applyEndpointLimit(&request, capacities.Endpoint)
	}
	return request
}

// applyEndpointLimit assumes that more VMs lift a limit of unknown scope if the cap is loose, and otherwise
// that fewer VMs reach it. The fleet that results tests that assumption.
func (r *Request) applyEndpointLimit(request *quote.Request, limit *estimator.EndpointLimit) {
	if r.destinationIndexes != nil && limit.LocationIndex > 0 {
		if r.job.Partition.Separation.GetSeparatedMask()&(1<<(limit.LocationIndex-1)) != 0 {
			return // The trailing share stands for the limit.
		}
		limit = new(*limit)
		limit.LocationIndex = 1 + slices.Index(r.destinationIndexes, limit.LocationIndex-1)
		if limit.LocationIndex == 0 {
			return
		}
	}
	rate := endpointLoad * limit.Rate
	isLoose := r.target != nil && r.target.isLoose
	if limit.Scope == estimator.ScopeShared || limit.Scope == estimator.ScopeUnknown && !isLoose {
		request.StoreRates = map[int]units.Gbps{limit.LocationIndex: rate}
		return
	}
	rates := &request.VMIngress
	if limit.LocationIndex == 0 {
		rates = &request.VMEgress
	}
	region := request.Spec.ListLocations()[limit.LocationIndex].Region
	port := estimator.Port{Region: region, IsIngress: limit.LocationIndex > 0}
	wireRate := rate * units.Gbps(request.CompressionRatio) / units.Gbps(limit.VMCount)
	*rates = maps.Clone(*rates)
	(*rates)[region] = min(wireRate, r.estimates.GetPortProbe(port).Rate)
}

// isWithinLimits reports whether the job may have vms in each region and at each provider.
func (r *Request) isWithinLimits(vms map[string]int) bool {
	providerCounts := map[string]int{}
	for _, region := range r.job.Quote.Profile.Regions {
		if _, hasQuota := r.job.Quote.ProviderVMLimits[region.Provider]; hasQuota {
			providerCounts[region.Provider] += vms[region.Name]
		}
	}
	return isWithin(vms, r.vms.Limits) && isWithin(providerCounts, r.job.Quote.ProviderVMLimits)
}

// fixFleet makes request pay for, and use at most, vms.
func fixFleet(request quote.Request, vms map[string]int) quote.Request {
	request.VMLimits = make(map[string]int, len(request.Profile.Regions))
	for _, region := range request.Profile.Regions {
		request.VMLimits[region.Name] = vms[region.Name]
	}
	request.ProviderVMLimits = nil
	request.MinVMs = vms
	request.LiveVMs = vms
	return request
}

// buildOptimisticRequest returns the request whose refusal stops the job.
func (r *Request) buildOptimisticRequest() quote.Request {
	request := r.buildQuoteRequest(r.estimates.Best)
	request.Profile = r.job.Quote.Profile
	request.Demands = r.job.Optimistic.Demands
	request.CompressionRatio = r.job.Optimistic.CompressionRatio
	request.Transcoding = r.job.Optimistic.Transcoding
	request.Spent = r.job.Quote.Spent
	if !request.IsAdmitted {
		request.Elapsed = r.job.Quote.Elapsed
	}
	request.PacketOverhead = r.job.BestPacketOverhead
	request.VMLimits = r.job.ExclusiveVMLimits
	request.ProviderVMLimits = nil
	return request
}

// IsUnreachable reports whether err says that no route reaches a destination.
func IsUnreachable(err error) bool {
	refusal, isRefusal := errors.AsType[*quote.RefusalError](err)
	return isRefusal && refusal.IsUnreachable
}

// computePrice returns what the ledger is charged for egress and VM time per wire GB of q.
func computePrice(request quote.Request, q *quote.Quote) units.USDPerGB {
	if q.WireRate <= 0 {
		return 0
	}
	return units.USDPerGB(float64(computeSpendRate(request, q)) / q.WireRate.BytesPerSecond())
}

func computeSpendRate(request quote.Request, q *quote.Quote) units.SpendRate {
	rate := computeVMSpendRate(request, q.Plan.CountVMsByRegion())
	for _, key := range sortLinks(q.LinkRates) {
		price := request.Profile.CeilingPrice(key.Src, key.Dst) + request.ComputeOverheadPrice(key)
		rate += units.SpendRate(q.LinkRates[key].BytesPerSecond() * float64(price))
	}
	if q.TransferTime > 0 {
		rate -= units.SpendRate(float64(q.Cost.Discount) / q.TransferTime.Seconds())
	}
	return rate
}

func computeVMSpendRate(request quote.Request, vms map[string]int) (rate units.SpendRate) {
	for _, region := range request.Profile.Regions {
		rate += units.SpendRate(vms[region.Name]) * region.VMPrice.ComputeSpendRate()
	}
	return rate
}

func computeRestartPrice(r *Request) units.USDPerGB {
	present := r.estimates.Present
	for _, capacities := range []estimator.Capacities{excludeSuspectedLinks(r, present), present, r.estimates.FaultFree} {
		request := r.buildQuoteRequest(capacities)
		if cheapest, err := quote.ComputeCheapest(request); err == nil {
			return computePrice(request, cheapest)
		}
	}
	return 0
}
