package solver

import (
	"cmp"
	"math"
	"slices"
)

const (
	// HeuristicWorkLimit replaces the time limit of a job with more than MaxExactDestinations. Its local optima differ
	// by several percent, so a result that depended on the machine's load could refuse the cap that it had stated.
	HeuristicWorkLimit = 1.5e9
	// seededWorkLimit replaces HeuristicWorkLimit for a problem with InitialRoutes.
	seededWorkLimit = 5e7
	// secondaryWorkShare of the limit goes to a search for the cheapest plan at any rate, which converges sooner,
	// and to the one that follows a search for a rate.
	secondaryWorkShare = 0.2
	// tierWorkShare is the part of the work limit after which the search turns from tiers to VM counts.
	tierWorkShare = 0.8
	// maxRoundingCount bounds the programs that one rounding solves for provider quotas, and again for billed time.
	maxRoundingCount = 5
)

var (
	knobOpen   = int(Knob("OPEN", 3))
	knobClose  = Knob("CLOSE", 0.7)
	knobPen    = Knob("PEN", 0.3)
	knobTol    = Knob("TOL", 3e-4)
	knobWork   = Knob("WORK", HeuristicWorkLimit)
	knobBranch = Knob("BRANCH", 0) > 0
	knobAccept = Knob("ACCEPT", 0)
)

// searchHeuristically replaces branch-and-bound for a job with more than MaxExactDestinations. It searches over volume
// tiers with fractional VM counts, and then over VM counts. It returns a proved bound on the objective.
func (s *search) searchHeuristically() (bound float64) {
	start := newWarmStart(s.incumbent)
	seeds := []*relaxation{s.model.initial}
	if s.incumbent != nil {
		seeds = append(seeds, &relaxation{flows: s.incumbent.flows, rate: 1, start: start})
	}
	if s.model.initial != nil {
		start = s.model.initial.start
	}
	root, bound := s.solveRoot(start)
	var best *relaxation
	for _, seed := range append(seeds, root) {
		if seed != nil {
			best = chooseBetter(best, s.settleTiers(seed))
		}
	}
	if best == nil {
		return bound
	}
	s.offerRoundedFleet(best)
	if s.model.hasTiers() && s.goal.objective != negatedProfit && !s.canPrune(bound) {
		if improved := s.searchTiers(best); improved != best {
			s.offerRoundedFleet(improved)
		}
	}
	s.releaseVMs(bound)
	return bound
}

func chooseBetter(a, b *relaxation) *relaxation {
	if a == nil || b != nil && b.objective < a.objective {
		return b
	}
	return a
}

// solveRoot returns the relaxation of all plans, if it finds one, and the bound that dual ascent proves for it.
func (s *search) solveRoot(start *warmStart) (*relaxation, float64) {
	node := s.newRootNode()
	if s.goal.objective == negatedRate && s.incumbent != nil {
		node.rate.lower = min(max(node.rate.lower, s.incumbent.rate), node.rate.upper)
	}
	node.poolLines = s.model.listPoolSecants(node.rate.lower)
	root, estimate := s.solveNodeRelaxation(node, start, math.Inf(-1))
	switch {
	case root != nil:
		return root, s.computeLagrangianBound(root.objective, s.master.boundReducedCost(s.steiner, node.listRegions()))
	case math.IsInf(estimate, 1) && s.master.boundReducedCost(s.steiner, node.listRegions()) >= -reducedCostTolerance:
		return nil, math.Inf(1)
	case s.goal.objective == negatedRate:
		return nil, -node.rate.upper
	default:
		return nil, math.Inf(-1)
	}
}

// getMaxPoolLoad returns the highest load that the VMs of a pool's region can send at minRate or faster.
func (m *model) getMaxPoolLoad(pool int, minRate float64) float64 {
	region := &m.regions[m.poolRegions[pool]]
	return min(m.pools[pool][len(m.pools[pool])-1].end, region.egress*float64(region.vmLimit)/minRate)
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
	defer func() { s.goal = original; s.isQuick = false }()
	s.isQuick = Knob("QUICK", 1) > 0
	for s.hasWorkLeft(tierWorkShare) {
		if original.objective == negatedRate {
			if best.rate >= original.rate.upper*(1-costMargin) {
				break
			}
			s.goal = goal{rate: interval{best.rate * (1 - costMargin), best.rate}, maxCost: math.Inf(1)}
		}
		next := s.perturbTiers(best)
		if next == nil || next.cost >= best.cost*(1-1e-5) {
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
	for _, index := range tieredPools[:min(len(tieredPools), 1+random.IntN(knobOpen))] {
		load := m.getMaxPoolLoad(index, node.rate.lower)
		node.poolLines[index].slope = m.pools[index][m.pools[index].findTier(load)].slope
		if random.IntN(2) == 0 {
			node.poolLines[index] = m.pools[index].computeMeanLine(load)
		}
	}
	if len(discountedPools) > 0 && random.Float64() < knobClose {
		index := discountedPools[random.IntN(len(discountedPools))]
		node.poolLines[index] = tierLine{slope: m.pools[index][0].slope * (1 + knobPen*random.Float64())}
	}
	perturbed, _ := s.solveNodeRelaxation(node, solution.start, math.Inf(-1))
	if perturbed == nil || slices.Equal(m.findTiers(perturbed.flows, perturbed.rate), m.findTiers(solution.flows, solution.rate)) {
		return nil
	}
	return s.settleTiers(perturbed)
}

// offerRoundedFleet rounds the VM counts of solution up. Where that exceeds a provider's quota, it fixes that
// provider's counts and solves for the other regions first.
func (s *search) offerRoundedFleet(solution *relaxation) {
	node := s.newRootNode()
	node.tiers = s.model.findTiers(solution.flows, solution.rate)
	for range maxRoundingCount {
		rounded := s.model.roundUp(solution)
		s.offerCandidate(rounded)
		vms := s.model.trimToProviderLimits(rounded.vms, solution.vms)
		if slices.Equal(vms, rounded.vms) {
			s.offerFleet(vms, rounded, solution.start)
			return
		}
		for index, count := range vms {
			if provider := s.model.regions[index].provider; count < rounded.vms[index] {
				for other := range s.model.regions {
					if s.model.regions[other].provider == provider {
						node.vms[other] = interval{vms[other], vms[other]}
					}
				}
			}
		}
		if solution, _ = s.solveNodeRelaxation(node, solution.start, math.Inf(-1)); solution == nil {
			return
		}
	}
}

// offerFleet optimizes the routes for vms, at the tiers of reference. The program bills VM time as at the rate of
// reference, so a slower result is solved again at its own.
func (s *search) offerFleet(vms []float64, reference *candidate, start *warmStart) {
	for range maxRoundingCount {
		solution, _ := s.solveNodeRelaxation(s.newFixedNode(vms, reference), start, math.Inf(-1))
		if solution == nil || s.incumbent != nil && solution.objective >= s.getObjective(s.incumbent) {
			return
		}
		reference, start = s.model.roundUp(solution), solution.start
		if s.offerCandidate(reference); s.incumbent == reference {
			s.incumbentStart = start
			return
		}
	}
}

// releaseVMs tries the incumbent's fleet without one VM of each region, the least used first.
func (s *search) releaseVMs(bound float64) {
	for previous := (*candidate)(nil); s.incumbent != previous; {
		previous = s.incumbent
		usedVMs := s.model.computeVMsPerRate(s.model.computeLoad(previous.flows))
		var regions []int
		for index := range usedVMs {
			usedVMs[index] = usedVMs[index]*previous.rate - previous.vms[index]
			regions = append(regions, index)
		}
		slices.SortStableFunc(regions, func(a, b int) int { return cmp.Compare(usedVMs[a], usedVMs[b]) })
		for _, region := range regions {
			if !s.hasWorkLeft(1) || s.canPrune(bound) {
				return
			}
			if vms := slices.Clone(s.incumbent.vms); vms[region] > float64(s.model.regions[region].minCount) {
				vms[region]--
				s.offerFleet(vms, s.incumbent, cmp.Or(s.incumbentStart, newWarmStart(s.incumbent)))
			}
		}
	}
}

// hasWorkLeft reports whether the search has used less than share of its work limit.
func (s *search) hasWorkLeft(share float64) bool {
	limit := knobWork
	if p := s.model.problem; p.WorkLimit > 0 {
		limit = float64(p.WorkLimit)
	} else if p.InitialRoutes != nil || s.model.initial != nil {
		limit = seededWorkLimit
	}
	if s.isSecondary {
		limit *= secondaryWorkShare
	}
	return float64(s.countOperations()) < share*limit
}
