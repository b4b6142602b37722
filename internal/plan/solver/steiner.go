package solver

import (
	"math"
	"math/bits"
	"slices"
)

// tree is a route in model terms: one column of the master program.
type tree struct {
	commodity int
	// A parent edge precedes its children.
	edges []edge
	// cost excludes that of tier pools.
	cost float64
}

type edge struct {
	src, dst int
	// load is the link's rate per unit of the tree's rate.
	load float64
}

// newTree returns the tree of commodity with those of edges that lead to one of its destinations, and sets their loads.
func (m *model) newTree(commodity int, edges []edge) *tree {
	c := m.commodities[commodity]
	result := &tree{commodity: commodity}
	masksBelow := make([]uint32, len(m.regions))
	for index, e := range slices.Backward(edges) {
		mask := masksBelow[e.dst] | m.regions[e.dst].destinationMask&c.mask
		masksBelow[e.src] |= mask
		edges[index].load = c.getLoadFactor(mask)
		result.cost += edges[index].load * m.links[m.getLinkIndex(e.src, e.dst)].cost
	}
	result.edges = slices.DeleteFunc(edges, func(e edge) bool { return e.load == 0 })
	return result
}

// steinerSolver finds directed Steiner trees by dynamic programming over a family of destination subsets
// (Dreyfus-Wagner, with one Dijkstra pass per subset in place of all-pairs shortest paths).
// The family is all subsets in findTree, and the intervals of one order in findOrderedTree. Subset 0 is unused.
type steinerSolver struct {
	model *model
	// prices holds the non-negative length of each link, infinite for a missing one.
	prices []float64
	// lengths[subset][region] is the length of the best tree from region to the destinations of subset.
	lengths [][]float64
	steps   [][]steinerStep

	unsettled      []int
	operationCount int64
}

// steinerStep is the first decision of a subtree: fork into two subsets if left is not zero, or else go to nextRegion.
type steinerStep struct {
	left, right int16
	nextRegion  int32
}

func newSteinerSolver(m *model) *steinerSolver {
	return &steinerSolver{model: m, prices: make([]float64, len(m.links))}
}

// findTree returns a shortest tree of commodity within regions, or nil, and a lower bound on its length.
// The job must have at most MaxExactDestinations. A subset's index is its mask.
//
// When demands differ between destinations, the dynamic program may enter one region over two links, which no tree
// can. It is then run again without each of those links in turn, to a depth of maxDepth.
func (s *steinerSolver) findTree(commodity int, regions []int, maxDepth int) (*tree, float64) {
	fullMask := int(s.model.commodities[commodity].mask)
	for mask := 1; mask <= fullMask; mask++ {
		if mask&^fullMask != 0 {
			continue
		}
		s.resetSubset(mask, regions)
		remainder := mask & (mask - 1)
		if remainder == 0 {
			s.setTerminal(mask, s.model.destinations[bits.TrailingZeros(uint(mask))])
		}
		for submask := remainder; submask > 0; submask = (submask - 1) & remainder {
			s.mergeSubtrees(mask, mask^submask, submask, regions)
		}
		s.extendPaths(mask, s.model.commodities[commodity].getLoadFactor(uint32(mask)), regions)
	}
	length := s.lengths[fullMask][s.model.source]
	if math.IsInf(length, 1) {
		return nil, length
	}
	best, conflictingLinks := s.buildTree(commodity, fullMask)
	if maxDepth == 0 || conflictingLinks == nil || s.measureTree(best) <= length+reducedCostTolerance {
		return best, length
	}
	bound := math.Inf(1)
	for _, link := range conflictingLinks {
		price := s.prices[link]
		s.prices[link] = math.Inf(1)
		alternative, alternativeBound := s.findTree(commodity, regions, maxDepth-1)
		s.prices[link] = price
		bound = min(bound, alternativeBound)
		if alternative != nil && s.measureTree(alternative) < s.measureTree(best) {
			best = alternative
		}
	}
	return best, bound
}

// findOrderedTree returns the shortest tree of commodity whose subtrees each reach an interval of terminals, or nil
// if no tree exists. terminals holds the commodity's destination regions, at least one.
// Any tree qualifies for its own depth-first order, so the result is the optimum of a large neighborhood of that tree.
func (s *steinerSolver) findOrderedTree(commodity int, terminals, regions []int) *tree {
	c := s.model.commodities[commodity]
	getSubset := func(first, last int) int { return 1 + last*(last+1)/2 + first }
	for last := range terminals {
		var mask uint32
		for first := last; first >= 0; first-- {
			subset := getSubset(first, last)
			s.resetSubset(subset, regions)
			if first == last {
				s.setTerminal(subset, terminals[first])
			}
			for split := first; split < last; split++ {
				s.mergeSubtrees(subset, getSubset(first, split), getSubset(split+1, last), regions)
			}
			mask |= s.model.regions[terminals[first]].destinationMask & c.mask
			s.extendPaths(subset, c.getLoadFactor(mask), regions)
		}
	}
	root := getSubset(0, len(terminals)-1)
	if math.IsInf(s.lengths[root][s.model.source], 1) {
		return nil
	}
	result, _ := s.buildTree(commodity, root)
	return result
}

func (s *steinerSolver) measureTree(t *tree) float64 {
	length := 0.0
	for _, e := range t.edges {
		length += e.load * s.prices[s.model.getLinkIndex(e.src, e.dst)]
	}
	return length
}

func (s *steinerSolver) resetSubset(subset int, regions []int) {
	for len(s.lengths) <= subset {
		s.lengths = append(s.lengths, make([]float64, len(s.model.regions)))
		s.steps = append(s.steps, make([]steinerStep, len(s.model.regions)))
	}
	lengths := s.lengths[subset]
	for _, region := range regions {
		lengths[region] = math.Inf(1)
	}
}

func (s *steinerSolver) setTerminal(subset, region int) {
	s.lengths[subset][region] = 0
	s.steps[subset][region] = steinerStep{nextRegion: -1}
}

// mergeSubtrees considers, in each region, the fork of subset into left and right.
func (s *steinerSolver) mergeSubtrees(subset, left, right int, regions []int) {
	lengths := s.lengths[subset]
	steps := s.steps[subset]
	leftLengths := s.lengths[left]
	rightLengths := s.lengths[right]
	for _, region := range regions {
		if length := leftLengths[region] + rightLengths[region]; length < lengths[region] {
			lengths[region] = length
			steps[region] = steinerStep{left: int16(left), right: int16(right)}
		}
	}
	s.operationCount += int64(len(regions))
}

// extendPaths runs Dijkstra's algorithm on reversed links. It stops at the source, because a subtree that is
// longer than the source's own can be replaced by it. As the solver's inner loop, it works in place on dense arrays,
// unlike package shortestpath.
func (s *steinerSolver) extendPaths(subset int, load float64, regions []int) {
	lengths := s.lengths[subset]
	steps := s.steps[subset]
	s.unsettled = append(s.unsettled[:0], regions...)
	unsettled := s.unsettled
	nearest := 0
	for index, region := range unsettled {
		if lengths[region] < lengths[unsettled[nearest]] {
			nearest = index
		}
	}
	for nearest >= 0 && unsettled[nearest] != s.model.source {
		dst := unsettled[nearest]
		unsettled[nearest] = unsettled[len(unsettled)-1]
		unsettled = unsettled[:len(unsettled)-1]
		prices := s.prices[s.model.getLinkIndex(0, dst):]
		dstLength := lengths[dst]
		nearestLength := math.Inf(1)
		nearest = -1
		for index, src := range unsettled {
			if length := dstLength + load*prices[src]; length < lengths[src] {
				lengths[src] = length
				steps[src] = steinerStep{nextRegion: int32(dst)}
			}
			if lengths[src] < nearestLength {
				nearest = index
				nearestLength = lengths[src]
			}
		}
		s.operationCount += 3 * int64(len(unsettled))
	}
}

// buildTree follows the recorded steps from subset root. A region that two branches enter keeps only its first parent,
// and conflictingLinks then holds two links into one such region.
func (s *steinerSolver) buildTree(commodity, root int) (result *tree, conflictingLinks []int) {
	m := s.model
	var edges []edge
	var visit func(subset, region int)
	visit = func(subset, region int) {
		step := s.steps[subset][region]
		if next := int(step.nextRegion); step.left != 0 {
			visit(int(step.left), region)
			visit(int(step.right), region)
		} else if next >= 0 {
			if index := slices.IndexFunc(edges, func(e edge) bool { return e.dst == next }); index < 0 {
				edges = append(edges, edge{src: region, dst: next})
			} else if parent := edges[index].src; parent != region {
				conflictingLinks = []int{m.getLinkIndex(parent, next), m.getLinkIndex(region, next)}
			}
			visit(subset, next)
		}
	}
	visit(root, m.source)
	return m.newTree(commodity, edges), conflictingLinks
}
