package solver

import (
	"math"
	"slices"
)

const (
	// A perturbation lowers the price of up to maxOpenedPoolCount pools. With closeProbability it also raises that of a
	// discounted pool to its first tier's, plus up to maxClosePenalty of that.
	maxOpenedPoolCount = 3
	closeProbability   = 0.7
	maxClosePenalty    = 0.3
	// minCostGain is the relative saving for which the search moves to other tiers.
	minCostGain = 1e-5
)

// getMaxPoolLoad returns the highest load that the VMs of a pool's region can send at minRate or faster.
func (m *model) getMaxPoolLoad(pool int, minRate float64) float64 {
	region := &m.regions[m.poolRegions[pool]]
	return min(
		m.pools[pool][len(m.pools[pool])-1].end,
		min(region.egress*float64(region.vmLimit), region.egressQuota)/minRate,
	)
}

// listPoolSecants returns lines that underestimate the cost of each pool at minRate or faster.
func (m *model) listPoolSecants(minRate float64) []tierLine {
	lines := make([]tierLine, len(m.pools))
	for index := 1; index < len(m.pools); index++ {
		lines[index] = m.pools[index].computeMeanLine(m.getMaxPoolLoad(index, minRate))
	}
	return lines
}

// computeMeanLine returns the line through the origin that is exact at a positive load.
func (p tierPool) computeMeanLine(load float64) tierLine {
	return tierLine{slope: p.computeCost(load) / load}
}

// settleTiers alternates between pricing each pool at the tier that solution reaches and solving again, which cannot
// worsen the objective. It returns a relaxation whose tiers are exact, or nil if it is infeasible.
func (s *search) settleTiers(solution *relaxation) *relaxation {
	const maxStepCount = 8
	node := s.newRootNode()
	node.tiers = nil
	for range maxStepCount {
		tiers := s.model.findTiers(solution.flows, solution.rate)
		if slices.Equal(tiers, node.tiers) {
			break
		}
		node.tiers = tiers
		if solution, _ = s.solveNodeRelaxation(node, solution.start, math.Inf(-1)); solution == nil {
			return nil
		}
	}
	return solution
}

// searchTiers returns best or a better relaxation, by iterated local search over the pools that get volume discounts.
// Under a cap it lowers the cost at the rate reached, which is always feasible, and spends each saving on rate.
func (s *search) searchTiers(best *relaxation) *relaxation {
	original := s.goal
	s.isScreening = true
	defer func() { s.goal, s.isScreening = original, false }()
	for s.hasWorkLeft(tierWorkShare) {
		if original.objective == negatedRate {
			if best.rate >= original.rate.upper*(1-costMargin) {
				break
			}
			s.goal = goal{rate: interval{best.rate * (1 - costMargin), best.rate}, maxCost: math.Inf(1)}
		}
		next := s.perturbTiers(best)
		if next == nil || next.cost >= best.cost*(1-minCostGain) {
			continue
		}
		s.goal = original
		if original.objective == negatedRate {
			next = s.settleTiers(next)
		}
		best = chooseBetter(best, next)
	}
	return best
}

// perturbTiers returns the local optimum that follows if a few pools have the mean price of a high load, and perhaps
// one that solution uses loses its discount.
func (s *search) perturbTiers(solution *relaxation) *relaxation {
	m, random := s.model, s.pricer.random
	node := s.newRootNode()
	node.poolLines = make([]tierLine, len(m.pools))
	var tieredPools, discountedPools []int
	for index, load := range m.sumPoolLoads(solution.flows, solution.rate) {
		tier := m.pools[index].findTier(load)
		node.poolLines[index] = m.pools[index][tier]
		if tier > 0 {
			discountedPools = append(discountedPools, index)
		}
		if tier < len(m.pools[index])-1 {
			tieredPools = append(tieredPools, index)
		}
	}
	shuffle(random, tieredPools)
	for _, index := range tieredPools[:min(len(tieredPools), 1+random.IntN(maxOpenedPoolCount))] {
		load := m.getMaxPoolLoad(index, node.rate.lower)
		node.poolLines[index].slope = m.pools[index][m.pools[index].findTier(load)].slope
		if random.IntN(2) == 0 {
			node.poolLines[index] = m.pools[index].computeMeanLine(load)
		}
	}
	if len(discountedPools) > 0 && random.Float64() < closeProbability {
		index := discountedPools[random.IntN(len(discountedPools))]
		node.poolLines[index] = tierLine{slope: m.pools[index][0].slope * (1 + maxClosePenalty*random.Float64())}
	}
	perturbed, _ := s.solveNodeRelaxation(node, solution.start, math.Inf(-1))
	if perturbed == nil ||
		slices.Equal(m.findTiers(perturbed.flows, perturbed.rate), m.findTiers(solution.flows, solution.rate)) {
		return nil
	}
	return s.settleTiers(perturbed)
}
