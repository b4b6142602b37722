package solver

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// gapStep is the gap at which a search stops once it has done operationCount operations.
type gapStep struct {
	operationCount   int64
	costGap, rateGap float64
}

// gapSchedule relaxes the gap by work and not by time, so that results do not depend on the machine's load.
// An operation takes one or two nanoseconds.
var gapSchedule = []gapStep{
	{0, 1e-5, 1e-4},
	{5e6, 1e-4, 1e-3},
	{3e7, 5e-4, 4e-3},
	{3e8, 1e-3, 9e-3},
}

// tierWorkLimit ends a search over volume tiers. With many destinations its bound may converge
// long after its best plan has.
const tierWorkLimit = 1.5e8

// objective is the quantity that a search minimizes.
type objective int

const (
	totalCost objective = iota
	negatedRate
	// negatedProfit is rate * (cost - goal.revenue).
	negatedProfit
)

// goal is the objective and the side constraints of a search.
type goal struct {
	objective objective
	// revenue is the value of sending all the data.
	revenue float64
	// demands, if not nil, lets commodities exceed the rate. It requires negatedProfit.
	demands *demandGoal
	rate    interval
	// tiers, if not nil, restricts the tiers of each pool.
	tiers []tierRange
	// maxCost is the model's form of maxCeiling, and infinite when there is no cap.
	maxCost    float64
	maxCeiling units.Money
	deadline   time.Time
}

// search is one best-first branch-and-price run, or one heuristic search.
type search struct {
	model   *model
	goal    goal
	master  *master
	steiner *steinerSolver
	// heuristicState is zero if pricing is exact.
	heuristicState
	// queue is sorted by descending bound.
	queue     []*queuedNode
	incumbent *candidate
	// closedBound is the lowest bound of any subproblem that was closed without being split.
	closedBound    float64
	costEstimate   float64
	triedVMVectors map[string]bool
	triedTiers     map[string]bool
	// innerOperationCount is the work of the searches that descendTiers ran.
	innerOperationCount int64
}

type queuedNode struct {
	node  *subproblem
	start *warmStart
	bound float64
}

func newSearch(m *model, g goal, incumbent *candidate) *search {
	s := &search{
		model:          m,
		goal:           g,
		master:         newMaster(m, g.demands),
		steiner:        newSteinerSolver(m),
		incumbent:      incumbent,
		closedBound:    math.Inf(1),
		triedVMVectors: map[string]bool{},
		triedTiers:     map[string]bool{},
	}
	if !m.problem.isExact() {
		s.heuristicState = heuristicState{pricer: newHeuristicPricer(s.steiner), workLimit: m.chooseWorkLimit(g, incumbent)}
	}
	return s
}

// newRootNode returns the subproblem that holds every fleet.
func (s *search) newRootNode() *subproblem {
	node := &subproblem{rate: s.goal.rate, totalVMs: interval{0, math.Inf(1)}, tiers: s.goal.tiers}
	if node.tiers == nil {
		node.tiers = s.model.listAllTiers()
	}
	for index := range s.model.regions {
		region := &s.model.regions[index]
		node.vms = append(node.vms, interval{float64(region.minCount), float64(region.vmLimit)})
	}
	return node
}

// newFixedNode returns the subproblem that holds only the given VM counts, at the tiers and billed time of c.
func (s *search) newFixedNode(vms []float64, c *candidate) *subproblem {
	node := &subproblem{
		rate:        s.goal.rate,
		totalVMs:    interval{0, math.Inf(1)},
		tiers:       s.model.findTiers(c.flows, 1),
		billingRate: c.rate,
	}
	for _, count := range vms {
		node.vms = append(node.vms, interval{count, count})
	}
	return node
}

// newWarmStart returns a start from the trees of c, which may be nil.
func newWarmStart(c *candidate) *warmStart {
	start := &warmStart{}
	if c != nil {
		start.rate = c.rate
		for _, f := range c.flows {
			start.trees = append(start.trees, f.tree)
		}
	}
	return start
}

// runSearch returns the best candidate for g, starting from incumbent, which may be nil, and a bound on the objective.
// With no candidate, an infinite bound proves infeasibility.
func runSearch(m *model, g goal, incumbent *candidate) (best *candidate, bound float64) {
	s := newSearch(m, g, incumbent)
	if s.pricer != nil {
		bound = s.searchHeuristically()
		return s.incumbent, bound
	}
	start := newWarmStart(incumbent)
	if incumbent != nil && g.tiers == nil && m.hasTiers() {
		s.descendTiers(&relaxation{flows: incumbent.flows, rate: 1, start: start})
	}
	s.exploreTree(start)
	return s.incumbent, s.closedBound
}

func (s *search) exploreTree(start *warmStart) {
	root := &queuedNode{node: s.newRootNode(), start: start, bound: math.Inf(-1)}
	if s.goal.objective == negatedRate {
		root.bound = -s.goal.rate.upper
	}
	s.processNode(root)
	for len(s.queue) > 0 {
		next := s.queue[len(s.queue)-1]
		s.queue = s.queue[:len(s.queue)-1]
		if s.canPrune(next.bound) || s.isExpired() || s.exceedsWorkLimit() {
			s.closedBound = min(s.closedBound, next.bound)
			break
		}
		s.processNode(next)
	}
}

func (s *search) processNode(queued *queuedNode) {
	node := queued.node
	if s.goal.objective == negatedRate && s.incumbent != nil {
		// Only faster plans matter, and a higher lower bound on the rate tightens the relaxed VM costs.
		node.rate.lower = min(max(node.rate.lower, s.incumbent.rate), node.rate.upper)
	}
	solution, bound := s.solveNodeRelaxation(node, queued.start, queued.bound)
	var children []*subproblem
	isOpen := solution != nil && !s.canPrune(bound)
	if isOpen {
		children = s.model.splitTiers(node, solution)
	}
	if children != nil {
		s.descendTiers(solution)
	} else if isOpen {
		s.roundSolution(solution)
		// The second test ends a search whose bound pricing cannot close, which needs unequal demands.
		if !s.canPrune(bound) && (s.incumbent == nil || solution.objective < s.getObjective(s.incumbent)) {
			children = s.model.splitNode(node, solution)
		}
	}
	if len(children) == 0 {
		s.closedBound = min(s.closedBound, bound)
	}
	for _, child := range children {
		// Among equal bounds the newest node is taken first.
		index, _ := slices.BinarySearchFunc(s.queue, bound, func(other *queuedNode, bound float64) int {
			return cmp.Or(cmp.Compare(bound, other.bound), -1)
		})
		s.queue = slices.Insert(s.queue, index, &queuedNode{child, solution.start, bound})
	}
}

// roundSolution rounds the VM counts up, and then optimizes the routes for those counts.
func (s *search) roundSolution(solution *relaxation) {
	rounded := s.model.roundUp(solution)
	s.offerCandidate(rounded)
	vms := s.model.trimToProviderLimits(rounded.vms, solution.vms)
	var key []byte
	for _, count := range vms {
		key = binary.AppendUvarint(key, uint64(count))
	}
	if s.triedVMVectors[string(key)] || s.canPrune(solution.objective) {
		return
	}
	s.triedVMVectors[string(key)] = true
	fixed := s.newFixedNode(vms, rounded)
	fixed.billingRate = solution.rate
	if optimized, _ := s.solveNodeRelaxation(fixed, solution.start, math.Inf(-1)); optimized != nil {
		s.offerCandidate(s.model.roundUp(optimized))
	}
}

func (s *search) offerCandidate(c *candidate) {
	const rateTolerance = 1e-6
	if c.rate < s.goal.rate.lower*(1-rateTolerance) ||
		s.incumbent != nil && s.getObjective(c) >= s.getObjective(s.incumbent) {
		return
	}
	if !slices.Equal(c.vms, s.model.trimToProviderLimits(c.vms, c.vms)) {
		return
	}
	if math.IsInf(s.goal.maxCost, 1) ||
		c.cost <= s.goal.maxCost+costMargin && s.model.buildPlan(c, 0).Cost.Ceiling <= s.goal.maxCeiling {
		s.incumbent = c
	}
}

func (s *search) getObjective(c *candidate) float64 {
	switch s.goal.objective {
	case negatedRate:
		return -min(c.rate, s.goal.rate.upper)
	case negatedProfit:
		return c.rate * (c.cost - s.goal.revenue)
	default:
		return c.cost
	}
}

// computeGap returns the relative distance from objective down to bound.
func computeGap(objective, bound float64) float64 {
	if objective-bound <= 1e-10 {
		return 0
	}
	return (objective - bound) / max(math.Abs(objective), math.Abs(bound))
}

func (s *search) getGapTolerance() float64 {
	operationCount := s.countOperations()
	var current gapStep
	for _, step := range gapSchedule {
		if operationCount >= step.operationCount {
			current = step
		}
	}
	if s.goal.objective != totalCost {
		return current.rateGap
	}
	return current.costGap
}

func (s *search) canPrune(bound float64) bool {
	return s.incumbent != nil && computeGap(s.getObjective(s.incumbent), bound) <= s.getGapTolerance()
}

func (s *search) countOperations() int64 {
	return s.master.program.OperationCount() + s.steiner.operationCount
}

func (s *search) isExpired() bool { return s.model.problem.isExpired(s.goal.deadline) }

func (p *Problem) isExpired(deadline time.Time) bool {
	return p.WorkLimit <= 0 && p.isExact() && time.Now().After(deadline)
}

func (s *search) exceedsWorkLimit() bool {
	limit := s.model.problem.WorkLimit
	if len(s.triedTiers) > 0 {
		limit = min(cmp.Or(limit, tierWorkLimit), tierWorkLimit)
	}
	return limit > 0 && s.countOperations() > limit && (s.incumbent != nil || s.goal.objective == negatedRate)
}
