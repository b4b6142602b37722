package solver

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

const (
	// orderedTreeCount is the number of terminal orders that thorough pricing tries.
	orderedTreeCount = 2
	// Quick pricing builds a greedy tree once in greedyInterval calls, because that takes most of its time.
	greedyInterval = 4
)

// heuristicPricer finds short trees for a job with more than MaxExactDestinations. See journal/many-destinations.md.
type heuristicPricer struct {
	*treeEditor
	// random has a fixed seed, so results are deterministic.
	random *rand.Rand
}

func newHeuristicPricer(s *steinerSolver) *heuristicPricer {
	return &heuristicPricer{newTreeEditor(s), rand.New(rand.NewPCG(1, 1))}
}

// listTerminals returns the regions of the destinations of mask, without the source.
func (m *model) listTerminals(mask uint32) (terminals []int) {
	for index := range m.regions {
		if m.regions[index].destinationMask&mask != 0 && index != m.source {
			terminals = append(terminals, index)
		}
	}
	return terminals
}

// findTrees returns local optima of commodity within regions, shortest first, or nil if no tree exists.
// It starts from one of starts, or a greedy tree. If isThorough, it also searches the neighborhoods of the best.
func (p *heuristicPricer) findTrees(commodity int, regions []int, starts []*tree, isThorough bool) (found []*tree) {
	addTree := func(start *tree) {
		found = append(found, p.improveTree(start, regions))
		slices.SortStableFunc(found, func(a, b *tree) int { return cmp.Compare(p.measureTree(a), p.measureTree(b)) })
	}
	terminals := p.model.listTerminals(p.model.commodities[commodity].mask)
	if isThorough || len(starts) == 0 || p.random.IntN(greedyInterval) == 0 {
		shuffle(p.random, terminals)
		greedy := p.buildGreedyTree(commodity, terminals, regions)
		if greedy == nil {
			return nil
		}
		addTree(greedy)
	}
	if len(starts) > 0 {
		addTree(starts[p.random.IntN(len(starts))])
	}
	if isThorough && len(terminals) > 1 {
		for range orderedTreeCount {
			addTree(p.findOrderedTree(commodity, p.drawTerminalOrder(found[0]), regions))
		}
	}
	return found
}

// drawTerminalOrder returns the terminals of t in a random depth-first order.
func (p *heuristicPricer) drawTerminalOrder(t *tree) []int {
	mask := p.model.commodities[t.commodity].mask
	orders := make([][][]int, len(p.model.regions))
	// orders[region] holds the order of each subtree of region.
	join := func(region int) []int {
		if region != p.model.source && p.model.regions[region].destinationMask&mask != 0 {
			orders[region] = append(orders[region], []int{region})
		}
		shuffle(p.random, orders[region])
		return slices.Concat(orders[region]...)
	}
	for _, e := range slices.Backward(t.edges) {
		orders[e.src] = append(orders[e.src], join(e.dst))
	}
	return join(p.model.source)
}

func shuffle[E any](random *rand.Rand, elements []E) {
	random.Shuffle(len(elements), func(i, j int) { elements[i], elements[j] = elements[j], elements[i] })
}

// priceTreesHeuristically is priceTrees, but its second result is only an estimate.
func (m *master) priceTreesHeuristically(p *heuristicPricer, regions []int, isThorough bool,
) (trees []*tree, reducedCost float64) {
	m.computeLinkPrices(regions, p.prices)
	// The simplex counts only its pivots. These terms stand for the prices and for the rest of an iteration.
	p.operationCount += int64(5*len(regions)*len(regions) + 4*len(m.elements)*len(m.trees))
	for commodity := range m.model.commodities {
		var starts []*tree
		for index, t := range m.trees {
			if t.commodity == commodity && m.program.Value(m.treeColumns[index]) > 0 {
				starts = append(starts, t)
			}
		}
		commodityPrice := m.getRowPrice(commodityRow, commodity)
		found := p.findTrees(commodity, regions, starts, isThorough)
		if found == nil {
			return nil, 0
		}
		reducedCost += min(0, commodityPrice+p.measureTree(found[0]))
		for _, t := range found {
			if commodityPrice+p.measureTree(t) < -reducedCostTolerance &&
				!m.hasTree(t) && !slices.ContainsFunc(trees, t.isEqual) {
				trees = append(trees, t)
			}
		}
	}
	return trees, reducedCost
}

// boundReducedCost returns a lower bound, at most zero, on the change of the solved master's objective per unit of
// rate. The prices of steiner must be those of that solution.
func (m *master) boundReducedCost(steiner *steinerSolver, regions []int) (bound float64) {
	for commodity := range m.model.commodities {
		bound += min(0, m.getRowPrice(commodityRow, commodity)+steiner.computeLengthBound(commodity, regions))
	}
	return bound
}
