package solver

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

// tierPool is the concave cost of the links that share volume tiers, as a function of their summed load.
// A load of 1 sends all the data once. journal/volume-tiers.md compares the ways to search over tiers.
type tierPool []tierLine

// tierLine is the cost from one tier's start to its end. It overestimates the cost of any other load.
type tierLine struct {
	start, end       float64
	intercept, slope float64
}

// tierRange holds the first and the last index of the tiers in which a pool's load may end.
type tierRange struct{ first, last int }

// buildTierPool returns the tiers of pool that the job can reach, with costs in dollars.
func (p *Problem) buildTierPool(pool profile.TierPool) (lines tierPool) {
	billedGigabytes := p.WireSize().Gigabytes() * (1 + p.Reserve.EgressFraction)
	maxLoad := float64(len(p.Destinations))
	for index, tier := range p.Profile.Tariff.BuildCeilingCurve(pool, p.PeriodShares) {
		line := tierLine{end: maxLoad, slope: float64(tier.Price) * billedGigabytes}
		if index > 0 {
			line.start = tier.From.Gigabytes() / billedGigabytes
			if line.start >= maxLoad {
				break
			}
			lines[index-1].end = line.start
			line.intercept = lines[index-1].computeCost(line.start) - line.slope*line.start
		}
		lines = append(lines, line)
	}
	return lines
}

func (l tierLine) computeCost(load float64) float64 { return l.intercept + l.slope*load }

func (p tierPool) findTier(load float64) (index int) {
	for index+1 < len(p) && load > p[index].end {
		index++
	}
	return index
}

func (p tierPool) computeCost(load float64) float64 { return p[p.findTier(load)].computeCost(load) }

// computeSecant returns the line through the cost at both ends of tiers, which underestimates it between them.
func (p tierPool) computeSecant(tiers tierRange) tierLine {
	first := p[tiers.first]
	last := p[tiers.last]
	if last.end <= first.end {
		return first
	}
	slope := (last.computeCost(last.end) - first.computeCost(first.start)) / (last.end - first.start)
	return tierLine{first.start, last.end, first.computeCost(first.start) - slope*first.start, slope}
}

// listAllTiers returns the ranges that exclude no tier.
func (m *model) listAllTiers() []tierRange {
	ranges := make([]tierRange, len(m.pools))
	for index, pool := range m.pools {
		ranges[index].last = len(pool) - 1
	}
	return ranges
}

// sumPoolLoads returns the load of each pool under flows whose rates add up to rate for each commodity.
func (m *model) sumPoolLoads(flows []flow, rate float64) []float64 {
	loads := make([]float64, len(m.pools))
	for _, f := range flows {
		for _, e := range f.tree.edges {
			loads[m.links[m.getLinkIndex(e.src, e.dst)].pool] += e.load * f.rate / rate
		}
	}
	return loads
}

// findTiers returns, for each pool, the range of only the tier in which flows end.
func (m *model) findTiers(flows []flow, rate float64) []tierRange {
	ranges := make([]tierRange, len(m.pools))
	for index, load := range m.sumPoolLoads(flows, rate) {
		tier := m.pools[index].findTier(load)
		ranges[index] = tierRange{tier, tier}
	}
	return ranges
}

// splitTiers returns two subproblems that divide the tiers of the pool whose cost solution underestimates most,
// or nil if it underestimates none.
func (m *model) splitTiers(node *subproblem, solution *relaxation) []*subproblem {
	loads := m.sumPoolLoads(solution.flows, solution.rate)
	worstIndex := -1
	worstError := costMargin
	for index, pool := range m.pools {
		underestimate := pool.computeCost(loads[index]) - pool.computeSecant(node.tiers[index]).
			computeCost(loads[index])
		if underestimate > worstError {
			worstIndex = index
			worstError = underestimate
		}
	}
	if worstIndex < 0 {
		return nil
	}
	tier := min(m.pools[worstIndex].findTier(loads[worstIndex]), node.tiers[worstIndex].last-1)
	down := *node
	up := *node
	down.tiers = slices.Clone(node.tiers)
	down.tiers[worstIndex].last = tier
	up.tiers = slices.Clone(node.tiers)
	up.tiers[worstIndex].first = tier + 1
	return []*subproblem{&down, &up}
}

// descendTiers looks for a candidate near solution. It alternates between pricing each pool at the tier that the
// solution reaches and solving again, which cannot worsen the objective, and then searches over VM counts.
func (s *search) descendTiers(solution *relaxation) {
	node := s.newRootNode()
	for {
		tiers := s.model.findTiers(solution.flows, solution.rate)
		if slices.Equal(tiers, node.tiers) {
			break
		}
		var key []byte
		for _, tier := range tiers {
			key = binary.AppendUvarint(key, uint64(tier.first))
		}
		if s.triedTiers[string(key)] {
			return
		}
		s.triedTiers[string(key)] = true
		node.tiers = tiers
		solution, _ = s.solveNodeRelaxation(node, solution.start, math.Inf(-1))
		if solution == nil {
			return
		}
	}
	if !s.canPrune(solution.objective) {
		g := s.goal
		g.tiers = node.tiers
		inner := newSearch(s.model, g, s.incumbent)
		inner.exploreTree(solution.start)
		s.incumbent = inner.incumbent
		s.innerOperationCount += inner.countOperations()
	}
}

// spendTierSavings returns the best candidate near best. If the work limit ended the search for a rate far from bound,
// the following search for a cost may have found cheaper tiers, whose savings buy a higher rate.
func spendTierSavings(m *model, g goal, best *candidate, bound float64) *candidate {
	s := newSearch(m, g, best)
	if !m.hasTiers() || computeGap(s.getObjective(best), bound) <= gapSchedule[len(gapSchedule)-1].rateGap {
		return best
	}
	seed := &relaxation{flows: best.flows, rate: 1, start: newWarmStart(best)}
	if s.pricer == nil {
		s.descendTiers(seed)
	} else if settled := s.settleTiers(seed); settled != nil {
		s.offerRoundedFleet(settled)
	}
	return s.incumbent
}

func (m *model) hasTiers() bool {
	return slices.ContainsFunc(m.pools, func(p tierPool) bool { return len(p) > 1 })
}
