package solver

import (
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

	// Column generation ends when its estimated gap in cost is within a tolerance. That in rate may be larger by a factor.
	costTolerance       = 3e-4
	screeningTolerance  = 1e-3
	rateToleranceFactor = 5
)

// heuristicState is the part of a search that only a job with more than MaxExactDestinations has.
type heuristicState struct {
	pricer    *heuristicPricer
	workLimit float64
	// isScreening is set while the search tries many tiers, which it prices quickly and loosely.
	isScreening bool
	// incumbentStart is nil, or the basis from which the search last took an incumbent.
	incumbentStart *warmStart
}

func (m *model) chooseWorkLimit(g goal, incumbent *candidate) float64 {
	limit := float64(HeuristicWorkLimit)
	if m.problem.WorkLimit > 0 {
		limit = float64(m.problem.WorkLimit)
	} else if m.problem.InitialRoutes != nil || m.initial != nil {
		limit = seededWorkLimit
	}
	if g.objective == totalCost && (incumbent != nil || g.rate.lower == m.minRate) {
		return secondaryWorkShare * limit
	}
	return limit
}

// hasWorkLeft reports whether the search has used less than share of its work limit.
func (s *search) hasWorkLeft(share float64) bool {
	return float64(s.countOperations()) < share*s.workLimit
}

// generateTreesHeuristically is generateTrees, but only estimates the bound.
// It returns no trees once they promise a negligible gain.
func (s *search) generateTreesHeuristically(regions []int, objective float64) (trees []*tree, reducedCost float64) {
	tolerance := costTolerance
	if s.isScreening {
		tolerance = screeningTolerance
	}
	if s.goal.objective != totalCost {
		tolerance *= rateToleranceFactor
	}
	isInfeasible := math.IsInf(objective, 1)
	priceTrees := func(isThorough bool) (hasGain bool) {
		trees, reducedCost = s.master.priceTreesHeuristically(s.pricer, regions, isThorough)
		return len(trees) > 0 &&
			(isInfeasible || computeGap(objective, s.computeLagrangianBound(objective, reducedCost)) > tolerance)
	}
	// Only thorough pricing finds a relay that pays off for several destinations together, so a first plan needs it.
	isFirstRoot := s.master.node.poolLines != nil && s.model.initial == nil
	if priceTrees(false) || !s.isScreening && (isFirstRoot || isInfeasible || s.hasWorkLeft(1)) && priceTrees(true) {
		return trees, reducedCost
	}
	return nil, reducedCost
}

// searchHeuristically replaces branch-and-bound for a job with more than MaxExactDestinations. It searches over volume
// tiers with fractional VM counts, and then over VM counts. It returns a proved bound on the objective.
func (s *search) searchHeuristically() (bound float64) {
	start := newWarmStart(s.incumbent)
	var seeds []*relaxation
	if s.model.initial != nil {
		seeds = append(seeds, &s.model.initial.relaxation)
	}
	if s.incumbent != nil {
		seeds = append(seeds, &relaxation{flows: s.incumbent.flows, rate: 1, start: start})
	}
	if s.model.initial != nil {
		start = &warmStart{trees: slices.Concat(s.model.initial.start.trees, start.trees), rate: start.rate}
	}
	root, bound := s.solveRoot(start)
	s.offerInitialFleet()
	best := root
	if s.model.hasTiers() {
		best = nil
		for _, seed := range append(seeds, root) {
			if seed != nil {
				best = chooseBetter(best, s.settleTiers(seed))
			}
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
	case s.goal.objective == negatedProfit:
		return nil, -node.rate.upper * s.goal.revenue
	default:
		return nil, 0
	}
}
