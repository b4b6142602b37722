package solver

import (
	"errors"
	"math"

	"github.com/hopcopy/hopcopy/internal/plan/solver/lp"
)

const (
	// rebuildInterval is the number of generated trees after which the master drops its unused trees and rows.
	rebuildInterval         = 40
	maxDinkelbachIterations = 50
	// convergenceFraction is the part of the gap tolerance that column generation may leave unresolved.
	convergenceFraction = 0.25
)

// relaxation is a solution of a subproblem with fractional VM counts.
type relaxation struct {
	objective  float64
	rate, cost float64
	totalVMs   float64
	vms        []float64
	flows      []flow
	start      *warmStart
}

type flow struct {
	tree *tree
	rate float64
}

// solveNodeRelaxation solves node by column generation. It returns a lower bound on the objective of node,
// which is at least bound, and a solution unless node is infeasible or the simplex failed.
// With heuristic pricing the bound is only an estimate.
func (s *search) solveNodeRelaxation(node *subproblem, start *warmStart, bound float64) (*relaxation, float64) {
	regions := node.listRegions()
	s.master.rebuildProgram(node, start, s.goal.maxCost)
	isFresh := false
	rebuildSize := len(s.master.trees) + rebuildInterval
	rebuildObjective := math.Inf(1)
	for {
		objective, err := s.solveMaster()
		if err != nil && !errors.Is(err, lp.ErrInfeasible) {
			// Rounding errors have accumulated in the tableau.
			if isFresh {
				return nil, bound
			}
			isFresh = true
			s.master.rebuildProgram(node, &warmStart{rate: start.rate}, s.goal.maxCost)
			continue
		}
		trees, reducedCost := s.generateTrees(regions, objective)
		switch {
		case err == nil:
			bound = max(bound, s.computeLagrangianBound(objective, reducedCost))
			if len(trees) == 0 || s.pricer == nil && s.isConverged(objective, bound) {
				return s.master.extractRelaxation(objective), bound
			}
		case len(trees) == 0:
			return nil, math.Inf(1)
		case s.incumbent != nil && s.isExpired():
			return nil, bound
		}
		// Dropping trees only after strict progress prevents cycling.
		if len(s.master.trees) >= rebuildSize && objective < rebuildObjective-reducedCostTolerance {
			compacted := s.master.saveWarmStart()
			compacted.rate = start.rate
			s.master.rebuildProgram(node, compacted, s.goal.maxCost)
			rebuildSize = len(s.master.trees) + rebuildInterval
			rebuildObjective = objective
		}
		for _, t := range trees {
			s.master.addTree(t)
		}
	}
}

func (s *search) isConverged(objective, bound float64) bool {
	return s.canPrune(bound) || s.isExpired() || computeGap(objective, bound) <= convergenceFraction*s.getGapTolerance()
}

// generateTrees returns trees that improve the solved master, and a bound on their reduced cost.
// objective is infinite if the master is infeasible.
func (s *search) generateTrees(regions []int, objective float64) (trees []*tree, reducedCost float64) {
	if s.pricer == nil {
		return s.master.priceTrees(s.steiner, regions)
	}
	return s.generateTreesHeuristically(regions, objective)
}

// solveMaster returns the optimum of the restricted master: the negated rate, or the cost.
// Cost is the ratio of the spend row to the rate, which Dinkelbach's iteration minimizes.
func (s *search) solveMaster() (float64, error) {
	program := &s.master.program
	rate := s.master.variables[rateColumn][0]
	if s.goal.objective == negatedRate {
		program.SetCost(rate, -1)
		if err := program.Solve(); err != nil {
			return math.Inf(1), err
		}
		return -program.Value(rate), nil
	}
	program.SetCost(s.master.variables[spendRow][0], 1)
	if s.goal.objective == negatedProfit {
		program.SetCost(rate, -s.goal.revenue)
		if err := program.Solve(); err != nil {
			return math.Inf(1), err
		}
		return program.Value(rate)*(s.master.getCost()-s.goal.revenue) - s.master.sumSurplusRevenue(), nil
	}
	for range maxDinkelbachIterations {
		program.SetCost(rate, -s.costEstimate)
		if err := program.Solve(); err != nil {
			return math.Inf(1), err
		}
		previous := s.costEstimate
		s.costEstimate = s.master.getCost()
		if math.Abs(s.costEstimate-previous) <= 1e-10*max(1, previous) {
			return s.costEstimate, nil
		}
	}
	return math.Inf(1), lp.ErrIterationLimit
}

// computeLagrangianBound bounds the objective over all trees, generated or not.
func (s *search) computeLagrangianBound(objective, reducedCost float64) float64 {
	switch s.goal.objective {
	case negatedRate:
		// Every solution satisfies -rate >= objective + reducedCost * rate.
		return max(-s.master.node.rate.upper, objective/max(0, 1+reducedCost))
	case negatedProfit:
		return objective + reducedCost*s.master.node.rate.upper
	default:
		return max(0, objective+reducedCost)
	}
}

func (m *master) extractRelaxation(objective float64) *relaxation {
	// Dropping a smaller share changes the cost by less than costMargin.
	const minShare = costMargin / 2
	result := &relaxation{
		objective: objective, rate: m.getValue(rateColumn, 0), cost: m.getCost(), totalVMs: m.getValue(totalVMRow, 0),
		vms: make([]float64, len(m.model.regions)), start: m.saveWarmStart(),
	}
	for region := range result.vms {
		result.vms[region] = m.getValue(liveVMColumn, region) + m.getValue(newVMColumn, region)
	}
	for index, column := range m.treeColumns {
		if rate := m.program.Value(column); rate > minShare*result.rate {
			result.flows = append(result.flows, flow{m.trees[index], rate})
			// A region that carries any flow needs a whole VM, so its count must not pass for zero.
			for _, e := range m.trees[index].edges {
				result.vms[e.dst] = max(result.vms[e.dst], 2*integralityTolerance)
			}
		}
	}
	return result
}
