package solver

import (
	"math"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

// initialPlan holds the flows of InitialRoutes at a rate of 1.
type initialPlan struct {
	relaxation
	// plannedRate is the highest rate that the routes of every commodity had. It is zero if one has none.
	plannedRate float64
}

// offerInitialFleet offers the fleet that the initial routes need at their rate. Rounding a relaxation may need much
// work to find one as good.
func (s *search) offerInitialFleet() {
	initial := s.model.initial
	if initial == nil || initial.plannedRate == 0 {
		return
	}
	flows := slices.Clone(initial.flows)
	for index := range flows {
		flows[index].rate *= min(initial.plannedRate, s.model.maxRate) * (1 - costMargin)
	}
	c := s.model.roundUp(&relaxation{flows: flows})
	if s.offerCandidate(c); s.incumbent != c {
		s.offerFleet(s.model.trimToProviderLimits(c.vms, c.vms), c, newWarmStart(c))
	}
}

// convertRoutes returns the plan of routes, or nil if none of them exists in the model.
// A commodity without routes of its own mask takes those of any larger one.
func (m *model) convertRoutes(routes []Route) *initialPlan {
	regionIndexes := map[string]int{}
	for index := range m.regions {
		regionIndexes[m.regions[index].Name] = index
	}
	result := &initialPlan{relaxation{rate: 1, start: &warmStart{}}, math.Inf(1)}
	for commodity, c := range m.commodities {
		hasOwnRoutes := slices.ContainsFunc(routes, func(route Route) bool { return route.DestinationMask == c.mask })
		firstIndex := len(result.flows)
		var totalRate units.Gbps
		for _, route := range routes {
			if c.mask&^route.DestinationMask != 0 || hasOwnRoutes && route.DestinationMask != c.mask || !(route.Rate > 0) {
				continue
			}
			if t := m.convertLinks(commodity, route.Links, regionIndexes); t != nil {
				result.flows = append(result.flows, flow{t, float64(route.Rate)})
				result.start.trees = append(result.start.trees, t)
				totalRate += route.Rate
			}
		}
		result.plannedRate = min(result.plannedRate, float64(totalRate/m.rateUnit)/c.getLoadFactor(c.mask))
		for index := firstIndex; index < len(result.flows); index++ {
			result.flows[index].rate /= float64(totalRate)
		}
	}
	if result.flows == nil {
		return nil
	}
	return result
}

// convertLinks returns the tree of commodity within the available ones of links, or nil if it misses a destination.
func (m *model) convertLinks(commodity int, links []profile.LinkKey, regionIndexes map[string]int) *tree {
	isReached := make([]bool, len(m.regions))
	isReached[m.source] = true
	reachedMask := m.regions[m.source].destinationMask
	var edges []edge
	for _, key := range links {
		src, hasSrc := regionIndexes[key.Src]
		dst, hasDst := regionIndexes[key.Dst]
		if hasSrc && hasDst && isReached[src] && !isReached[dst] && m.links[m.getLinkIndex(src, dst)].ratePerVM > 0 {
			isReached[dst] = true
			reachedMask |= m.regions[dst].destinationMask
			edges = append(edges, edge{src: src, dst: dst})
		}
	}
	if m.commodities[commodity].mask&^reachedMask != 0 {
		return nil
	}
	return m.newTree(commodity, edges)
}
