package replan

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// catchUpMargin of the cheapest catch-up is set aside beyond its cost.
const catchUpMargin = 0.02

// Partition says which destinations a plan serves. The zero value serves all. See journal/separation.md.
type Partition struct {
	Separation *wire.Separation
	// FinishedMask holds the destinations that need no gateway any more.
	FinishedMask uint32
	// Deferred is what only separated destinations lack. It is not part of the job's Work.
	Deferred []*wire.Demand
}

// splitDemands divides demands into what is sent now, and what the separated destinations catch up on later.
func splitDemands(demands []*wire.Demand, separation *wire.Separation) (present, later []*wire.Demand) {
	separatedMask := separation.GetSeparatedMask()
	for _, demand := range demands {
		addPart := func(share float64, laterMask uint32) {
			if part := []*wire.Demand{demand.Scale(share)}; share > 0 {
				present = append(present, wire.RestrictDemands(part, ^laterMask)...)
				later = append(later, wire.RestrictDemands(part, laterMask)...)
			}
		}
		var share float64
		if mask := demand.DestinationMask; mask&^separatedMask != 0 && mask&separation.GetTrailingMask() != 0 {
			share = separation.GetTrailingShare()
		}
		addPart(share, separation.GetDownMask())
		addPart(1-share, separatedMask)
	}
	return present, later
}

// selectDestinations returns the request of a job that has only the destinations of mask, which the solver numbers
// consecutively.
func selectDestinations(r *Request, mask uint32, expected, optimistic []*wire.Demand) *Request {
	selected := *r
	full := r.job.Quote.Spec
	spec := proto.CloneOf(full)
	spec.Destinations = nil
	mask &= full.ComputeFullMask()
	selected.destinationIndexes = slices.Collect(bitmask.IterateIndexes(mask))
	for _, index := range selected.destinationIndexes {
		spec.Destinations = append(spec.Destinations, full.Destinations[index])
	}
	selected.job.Quote.Spec = spec
	selected.job.Expected.Demands = renumberDemands(expected, mask)
	selected.job.Optimistic.Demands = renumberDemands(optimistic, mask)
	return &selected
}

// renumberMask returns the mask in which bit i stands for destinationIndexes[i].
func renumberMask(mask uint32, destinationIndexes []int) (renumbered uint32) {
	for position, index := range destinationIndexes {
		renumbered |= mask >> index & 1 << position
	}
	return renumbered
}

// restoreMask is the inverse of renumberMask. It returns mask if destinationIndexes is nil.
func restoreMask(mask uint32, destinationIndexes []int) (restored uint32) {
	if destinationIndexes == nil {
		return mask
	}
	for position, index := range destinationIndexes {
		restored |= mask >> position & 1 << index
	}
	return restored
}

// renumberDemands returns the demands of the destinations of mask, which it numbers consecutively.
// It sums the exact demands that then have the same mask.
func renumberDemands(demands []*wire.Demand, mask uint32) (renumbered []*wire.Demand) {
	destinationIndexes := slices.Collect(bitmask.IterateIndexes(mask))
	byMask := map[uint32]*wire.Demand{}
	for _, demand := range wire.RestrictDemands(demands, mask) {
		demand = demand.Transform(func(demand *wire.Demand) *wire.Demand {
			result := demand.Scale(1)
			result.DestinationMask = renumberMask(demand.DestinationMask, destinationIndexes)
			return result
		})
		if demand.Parts == nil {
			if total := byMask[demand.DestinationMask]; total != nil {
				total.AddScaled(demand, 1)
				continue
			}
			byMask[demand.DestinationMask] = demand
		}
		renumbered = append(renumbered, demand)
	}
	return renumbered
}

// listInitialRoutes returns the routes that r has found, or else those of the plan in force, in the numbering of r.
func (r *Request) listInitialRoutes() []solver.Route {
	if r.foundRoutes != nil || r.plan == nil {
		return r.foundRoutes
	}
	if r.scope == scopeFleet && r.target.hasDemandPrices() {
		return r.convertRoutes(r.target.subsetRoutes)
	}
	return r.convertRoutes(r.plan.Message.Routes)
}

// convertRoutes returns the routes of a plan in the numbering of r.
func (r *Request) convertRoutes(messages []*hopcopyv1.Route) (routes []solver.Route) {
	for _, planned := range messages {
		route := solver.Route{DestinationMask: planned.DestinationMask, Rate: units.Gbps(planned.Gbps)}
		if r.destinationIndexes != nil {
			route.DestinationMask = renumberMask(route.DestinationMask, r.destinationIndexes)
		}
		for _, link := range planned.Links {
			route.Links = append(route.Links, GetLinkKey(link))
		}
		routes = append(routes, route)
	}
	return routes
}

// restoreRouteMasks converts the masks of a plan for r to the job's numbering.
func restoreRouteMasks(r *Request, plan *hopcopyv1.Plan) {
	if r.destinationIndexes == nil {
		return
	}
	for _, route := range plan.Routes {
		route.DestinationMask = restoreMask(cmp.Or(route.DestinationMask, math.MaxUint32), r.destinationIndexes)
	}
}

// selectUnfinished returns the request for all remaining work, which a resumed job would plan.
func selectUnfinished(r *Request) *Request {
	partition := r.job.Partition
	if partition.FinishedMask|partition.Separation.GetSeparatedMask() == 0 {
		return r
	}
	demands := slices.Concat(r.job.Expected.Demands, partition.Deferred)
	return selectDestinations(r, ^partition.FinishedMask, demands, demands)
}

// selectServed returns the request for the work that is sent now, and the demands of the catch-up.
func selectServed(r *Request) (served *Request, deferred []*wire.Demand) {
	partition := r.job.Partition
	separation := partition.Separation
	if separation.GetSeparatedMask() == 0 && partition.FinishedMask == 0 {
		return r, nil
	}
	expected, deferred := splitDemands(slices.Concat(r.job.Expected.Demands, partition.Deferred), separation)
	optimistic, _ := splitDemands(slices.Concat(r.job.Optimistic.Demands, partition.Deferred), separation)
	served = selectDestinations(r, ^(partition.FinishedMask | separation.GetDownMask()), expected, optimistic)
	served.vms.Limits = mergeVMs(r.vms.Limits)
	for index := range bitmask.IterateIndexes(separation.GetDownMask()) {
		if region := r.job.Quote.Spec.Destinations[index].Region; !served.job.Quote.Spec.IsEndpointRegion(region) {
			served.vms.Limits[region] = 0 // It cannot relay either.
		}
	}
	return served, deferred
}

// setCatchUpAside returns the cheapest cost of the deferred demands of r, and served without that money.
func setCatchUpAside(r, served *Request, deferred []*wire.Demand) (covered *Request, cost units.Money, err error) {
	if len(deferred) == 0 {
		return served, 0, nil
	}
	catchUp := selectDestinations(r, r.job.Partition.Separation.GetSeparatedMask(), deferred, deferred)
	cheapest, err := quote.ComputeCheapest(buildRecoveredRequest(catchUp, r.estimates.FaultFree))
	if err != nil {
		return nil, 0, err
	}
	cost = cheapest.Cost.Ceiling
	leastCost := cost
	// Only the best rates seen may stop a job, because a store or a fleet that is slow now may recover.
	if best, err := quote.ComputeCheapest(buildRecoveredRequest(catchUp, r.estimates.Best)); err == nil {
		leastCost = min(leastCost, best.Cost.Ceiling)
	}
	covered = new(*served)
	covered.job.Quote.Spent += leastCost
	covered.job.Reserve += cost - leastCost + cost.Scale(catchUpMargin)
	return covered, cost, nil
}

// computeRequiredCap returns the least cap that pays for the work of served and for what it sets aside.
func computeRequiredCap(served *Request) (units.Money, error) {
	cheapest, err := quote.ComputeCheapest(served.buildQuoteRequest(served.estimates.Persistent))
	if err != nil {
		return 0, err
	}
	return cheapest.RequiredCost, nil
}

// shareSlack leaves the catch-up its proportional part of the slack, so that it is not held to the slowest plan.
func shareSlack(served *Request, catchUpCost units.Money) {
	request := served.job.Quote
	if catchUpCost == 0 || request.MaxCost == nil {
		return
	}
	if required, err := computeRequiredCap(served); err == nil && required < *request.MaxCost {
		share := float64(catchUpCost) / float64(catchUpCost+required-request.Spent)
		served.job.Reserve += (*request.MaxCost - required).Scale(share)
	}
}

// NewSeparationRequest returns a request whose result has only the RequiredCap and the Outlook of the job's partition.
func NewSeparationRequest(jobID string, now Snapshot, job Job) *Request {
	return &Request{
		JobID: jobID, scope: scopeSeparation, job: job, vms: now.VMs, estimates: now.Estimates, timers: now.Timers,
	}
}
