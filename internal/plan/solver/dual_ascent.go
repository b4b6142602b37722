package solver

import (
	"cmp"
	"math"
	"slices"
)

// maxSeparateDemandCount is the number of demands of a commodity that get a dual ascent of their own.
const maxSeparateDemandCount = 64

// computeLengthBound returns a lower bound on the length of every tree of commodity within regions.
// A link's load is a sum over the demands, so the bounds of any partition of the demands add up.
func (s *steinerSolver) computeLengthBound(commodity int, regions []int) (bound float64) {
	c := s.model.commodities[commodity]
	if len(c.demands) <= 1 || c.totalSize == 0 {
		return s.ascendDuals(c.mask, c.getLoadFactor, regions)
	}
	demands := slices.SortedStableFunc(slices.Values(c.demands),
		func(a, b Demand) int { return cmp.Compare(b.WireSize, a.WireSize) })
	for index := 0; len(demands) > 0; index++ {
		group := demands[:1]
		if index == maxSeparateDemandCount {
			group = demands
		}
		demands = demands[len(group):]
		var mask uint32
		for _, demand := range group {
			mask |= demand.DestinationMask & c.mask
		}
		getLoad := func(mask uint32) float64 { return float64(sumWireSize(group, mask)) / float64(c.totalSize) }
		bound += s.ascendDuals(mask, getLoad, regions)
	}
	return bound
}

// ascendDuals is Wong's dual ascent for the destinations of mask. It divides each link's price among cuts that the
// link enters and that exclude the source. Every tree carries getLoad of a cut's destinations into that cut.
//
// Small cuts share fewer links with others, so each round lets every terminal raise twice as many as the last.
func (s *steinerSolver) ascendDuals(mask uint32, getLoad func(uint32) float64, regions []int) (bound float64) {
	ascent := dualAscent{
		steinerSolver: s, mask: mask, getLoad: getLoad, regions: regions, slacks: slices.Clone(s.prices),
		distances: make([]float64, len(s.model.regions)),
	}
	terminals := s.model.listTerminals(mask)
	for maxCutCount := 1; len(terminals) > 0 && !math.IsInf(bound, 1); maxCutCount *= 2 {
		terminals = slices.DeleteFunc(terminals, func(terminal int) bool {
			gain, isConnected := ascent.raiseCuts(terminal, maxCutCount)
			bound += gain
			return isConnected
		})
	}
	return bound
}

type dualAscent struct {
	*steinerSolver
	mask    uint32
	getLoad func(uint32) float64
	regions []int
	// slacks holds the part of each link's price that no cut has.
	slacks    []float64
	distances []float64
}

// raiseCuts raises at most maxCutCount nested cuts around terminal, by Dijkstra's algorithm on the reversed slacks.
// isConnected is set once links without slack lead from the source to terminal.
func (a *dualAscent) raiseCuts(terminal, maxCutCount int) (gain float64, isConnected bool) {
	a.unsettled = append(a.unsettled[:0], a.regions...)
	order := a.unsettled // It begins with the settled regions.
	for _, region := range order {
		a.distances[region] = math.Inf(1)
	}
	a.distances[terminal] = 0
	var cutMask uint32
	var radius float64
	settledCount := 0
	for nearest := slices.Index(order, terminal); ; {
		dst := order[nearest]
		if math.IsInf(a.distances[dst], 1) {
			return math.Inf(1), true
		}
		if a.distances[dst] > radius {
			gain += (a.distances[dst] - radius) * a.getLoad(cutMask)
			radius = a.distances[dst]
			maxCutCount--
		}
		if isConnected = dst == a.model.source; isConnected || maxCutCount == 0 {
			break
		}
		order[nearest], order[settledCount] = order[settledCount], dst
		settledCount++
		cutMask |= a.model.regions[dst].destinationMask & a.mask
		slacks := a.slacks[a.model.getLinkIndex(0, dst):]
		nearest = settledCount
		for index := settledCount; index < len(order); index++ {
			src := order[index]
			a.distances[src] = min(a.distances[src], radius+slacks[src])
			if a.distances[src] < a.distances[order[nearest]] {
				nearest = index
			}
		}
	}
	for _, dst := range order[:settledCount] {
		slacks := a.slacks[a.model.getLinkIndex(0, dst):]
		for _, src := range order {
			slacks[src] = max(0, slacks[src]-max(0, min(a.distances[src], radius)-a.distances[dst]))
		}
	}
	a.operationCount += 5 * int64(settledCount*len(order))
	return gain, isConnected
}
