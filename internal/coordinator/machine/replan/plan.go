package replan

import (
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/estimator"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
)

const (
	// A resource is saturated if its planned load is saturationShare of its estimate.
	saturationShare = 0.99
	// Plans whose rates differ by less than rateTolerance of their total are not worth a new topology.
	rateTolerance = 0.002
	// A source gateway's bytes in flight are lost with it. They may cost inFlightSlackShare of its part
	// of the slack, but always cover its rate for minInFlightDuration plus inFlightRoundTrips of the longest route.
	inFlightSlackShare  = 0.5
	minInFlightDuration = 750 * time.Millisecond
	inFlightRoundTrips  = 2
	// That duration covers the queues of inFlightHopCount hops. The trees of many destinations are higher.
	inFlightHopCount    = 3
	inFlightHopDuration = 400 * time.Millisecond
)

// Plan is a set of routes and the VMs that carry them.
type Plan struct {
	Message *hopcopyv1.Plan
	// LinkRates holds each link's wire rate, summed over routes and gateways.
	LinkRates map[profile.LinkKey]units.Gbps
	// MaxInFlightBytes bounds one source gateway's unacknowledged bytes.
	MaxInFlightBytes units.Bytes
	// RequiresCompression is set if the budget does not cover uncompressed chunks.
	RequiresCompression bool
	// PostponedMask holds the destinations that no route reaches. The chunks that one of them lacks wait at the source.
	PostponedMask uint32
}

// ListLinks returns the links that carry chunks, in order.
func (p *Plan) ListLinks() []profile.LinkKey { return sortLinks(p.LinkRates) }

// ListRouteLinks returns the links of each route.
func (p *Plan) ListRouteLinks() [][]profile.LinkKey {
	routes := make([][]profile.LinkKey, len(p.Message.Routes))
	for index, route := range p.Message.Routes {
		for _, link := range route.Links {
			routes[index] = append(routes[index], GetLinkKey(link))
		}
	}
	return routes
}

// HasSubsets reports whether the routes serve more sets of destinations than a separation of two makes.
func (p *Plan) HasSubsets() bool { return len(p.sumRatesByMask()) > 3 }

func sortLinks(rates map[profile.LinkKey]units.Gbps) []profile.LinkKey {
	return slices.SortedFunc(maps.Keys(rates), profile.LinkKey.Compare)
}

// GetLinkKey returns the key of a link of a route.
func GetLinkKey(link *hopcopyv1.Link) profile.LinkKey {
	return profile.LinkKey{Src: link.Src, Dst: link.Dst}
}

// ComputeSpendRates returns the planned egress spend of one gateway in each region.
func (p *Plan) ComputeSpendRates(network *profile.Profile) map[string]units.SpendRate {
	rates := map[string]units.SpendRate{}
	for _, key := range p.ListLinks() {
		perSecond := p.LinkRates[key].BytesPerSecond() * float64(network.CeilingPrice(key.Src, key.Dst))
		rates[key.Src] += units.SpendRate(perSecond / float64(max(p.Message.Vms[key.Src], 1)))
	}
	return rates
}

// ComputeLongestRoundTrip returns the highest sum of round-trip times on a path of the routes.
func (p *Plan) ComputeLongestRoundTrip(network *profile.Profile) (longest time.Duration) {
	for _, route := range p.Message.Routes {
		roundTrips := map[string]time.Duration{}
		for _, hop := range route.Links {
			link, _ := network.LookupLink(hop.Src, hop.Dst)
			roundTrips[hop.Dst] = roundTrips[hop.Src] + link.RTT
			longest = max(longest, roundTrips[hop.Dst])
		}
	}
	return longest
}

// computeHeight returns the most links on a path of the routes.
func (p *Plan) computeHeight() (height int) {
	for _, route := range p.Message.Routes {
		depths := map[string]int{}
		for _, hop := range route.Links {
			depths[hop.Dst] = depths[hop.Src] + 1
			height = max(height, depths[hop.Dst])
		}
	}
	return height
}

// isEquivalent reports whether gateways would behave alike under both plans.
func (p *Plan) isEquivalent(other *Plan) bool {
	tolerance := rateTolerance * p.Message.ThroughputGbps
	isSameLink := func(a, b *hopcopyv1.Link) bool { return GetLinkKey(a) == GetLinkKey(b) }
	isSameRoute := func(a, b *hopcopyv1.Route) bool {
		return a.DestinationMask == b.DestinationMask && slices.EqualFunc(a.Links, b.Links, isSameLink) &&
			max(math.Abs(a.Gbps-b.Gbps), math.Abs(a.MaxGbps-b.MaxGbps)) <= tolerance
	}
	return p.Message.TranscodedShare == other.Message.TranscodedShare && p.PostponedMask == other.PostponedMask &&
		p.RequiresCompression == other.RequiresCompression && maps.Equal(p.Message.Vms, other.Message.Vms) &&
		slices.EqualFunc(p.Message.Routes, other.Message.Routes, isSameRoute)
}

func newPlan(q *quote.Quote) *Plan {
	maps.DeleteFunc(q.LinkRates, func(_ profile.LinkKey, rate units.Gbps) bool { return rate <= 0 })
	return &Plan{Message: q.Plan, LinkRates: q.LinkRates}
}

// buildPlan converts a quote for r to the plan that gateways execute.
func buildPlan(r *Request, q *quote.Quote, target *Target) *Plan {
	plan := newPlan(q)
	restoreRouteMasks(r, plan.Message)
	if r.plan != nil && len(r.job.Expected.Demands) == 1 && isEquallyGood(r, r.plan, plan) {
		// The solver picks any of several optima, and each change of routes costs connections.
		plan.Message.Routes = proto.CloneOf(r.plan.Message).Routes
		plan.LinkRates = r.plan.LinkRates
		for _, route := range plan.Message.Routes {
			route.MaxGbps = 0
		}
	}
	addHeadroom(plan, r.estimates, target.isLoose)
	work := r.job.Expected
	plan.Message.TranscodedShare = work.Transcoding.Share
	budget := target.maxCost - r.job.Quote.Spent - q.Cost.Store
	saving := target.Prices.Planned.ComputeCost(work.SumPayloadBytes()).Scale(1 - work.CompressionRatio)
	cost := target.Prices.Planned.ComputeCost(work.SumWireBytes())
	plan.RequiresCompression = saving > 0 && cost+saving+max(q.Reserve, 0) > budget

	slack := ComputeSlack(budget, target.Prices.Cheapest.ComputeCost(work.SumWireBytes()))
	affordableBytes := float64(slack) * inFlightSlackShare / max(float64(target.Prices.Planned), 1e-9)
	latency := minInFlightDuration + inFlightRoundTrips*plan.ComputeLongestRoundTrip(r.job.Quote.Profile) +
		time.Duration(max(plan.computeHeight()-inFlightHopCount, 0))*inFlightHopDuration
	totalBytes := max(affordableBytes, float64(max(q.WireRate, target.WireRate).BytesIn(latency)))
	sourceCount := max(q.Plan.Vms[r.job.Quote.Spec.Source.Region], 1)
	plan.MaxInFlightBytes = units.Bytes(min(totalBytes/float64(sourceCount), float64(units.TiB)))
	return plan
}

// isEquallyGood reports whether the routes of previous still fit, and serve the same demands as next for as much.
func isEquallyGood(r *Request, previous, next *Plan) bool {
	const tolerance = 1e-5
	vms := previous.Message.Vms
	if !maps.Equal(vms, next.Message.Vms) {
		return false
	}
	for key, rate := range previous.LinkRates {
		capacity, isEstimated := r.estimates.Present.Links[key]
		if !isEstimated || rate > (1+tolerance)*capacity*units.Gbps(vms[key.Src]) {
			return false
		}
	}
	for port, rate := range previous.sumPortRates() {
		if rate > (1+tolerance)*r.estimates.GetPortProbe(port).Rate*units.Gbps(vms[port.Region]) {
			return false
		}
	}
	isClose := func(a, b float64) bool { return math.Abs(a-b) <= tolerance*a }
	return isClose(float64(computeMeanPrice(previous.Message.Routes)), float64(computeMeanPrice(next.Message.Routes))) &&
		maps.EqualFunc(previous.sumRatesByMask(), next.sumRatesByMask(), isClose)
}

func (p *Plan) sumRatesByMask() map[uint32]float64 {
	rates := map[uint32]float64{}
	for _, route := range p.Message.Routes {
		rates[route.DestinationMask] += route.Gbps
	}
	return rates
}

// computeMeanPrice returns zero without routes.
func computeMeanPrice(routes []*hopcopyv1.Route) units.USDPerGB {
	var totalRate, cost float64
	for _, route := range routes {
		totalRate += route.Gbps
		cost += route.Gbps * float64(computeRoutePrice(route))
	}
	return units.USDPerGB(cost / max(totalRate, math.SmallestNonzeroFloat64))
}

func computeRoutePrice(route *hopcopyv1.Route) (price units.USDPerGB) {
	for _, link := range route.Links {
		price += units.USDPerGB(link.UsdPerGb)
	}
	return price
}

func (p *Plan) sumPortRates() map[estimator.Port]units.Gbps {
	rates := map[estimator.Port]units.Gbps{}
	for _, key := range p.ListLinks() {
		for _, port := range estimator.ListPorts(key) {
			rates[port] += p.LinkRates[key]
		}
	}
	return rates
}

// addHeadroom lets flow control, and not an estimate, limit the routes that cross a saturated link or VM.
// A route below the mean price of its destinations may take all of that resource's headroom, because probing then saves money too.
// Under a loose cap, it reaches up to the best rate seen, so that an estimate that is too low costs no time.
func addHeadroom(plan *Plan, estimates *estimator.Estimates, isLoose bool) {
	portRates := plan.sumPortRates()
	hasSubsets := plan.HasSubsets()
	for _, route := range plan.Message.Routes {
		maxExcess := math.Inf(1)
		maxLoad := math.Inf(1)
		alternatives := slices.DeleteFunc(slices.Clone(plan.Message.Routes), func(other *hopcopyv1.Route) bool {
			return other.DestinationMask != route.DestinationMask
		})
		if computeRoutePrice(route) > (1+rateTolerance)*computeMeanPrice(alternatives) {
			if hasSubsets && !isLoose {
				route.MaxGbps = 0 // Other subsets often leave it room, which it would fill at the cost of the slack.
				continue
			}
			maxLoad = route.Gbps
		}
		applyProbe := func(probe estimator.Probe, load units.Gbps, region string) {
			if isLoose {
				probe.Headroom = max(probe.Headroom, float64(probe.BestRate/probe.Rate)-1)
			}
			if load >= saturationShare*probe.Rate*units.Gbps(plan.Message.Vms[region]) {
				maxExcess = min(maxExcess, probe.Headroom*min(float64(load), maxLoad))
			}
		}
		for _, link := range route.Links {
			key := GetLinkKey(link)
			applyProbe(estimates.GetLinkProbe(key), plan.LinkRates[key], key.Src)
			for _, port := range estimator.ListPorts(key) {
				applyProbe(estimates.GetPortProbe(port), portRates[port], port.Region)
			}
		}
		if !math.IsInf(maxExcess, 1) {
			route.MaxGbps = max(route.MaxGbps, route.Gbps+maxExcess)
		}
	}
}
