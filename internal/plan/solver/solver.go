package solver

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

const (
	// DefaultTimeLimit is the time after which a solver call returns its best plan.
	DefaultTimeLimit = 1900 * time.Millisecond
	// ControlWorkLimit is a Problem.WorkLimit for replanning. It keeps a call on 40 regions to tens of milliseconds.
	ControlWorkLimit = 8e6

	// CapBottleneck is the Plan.Bottleneck of a plan that more money would make faster.
	CapBottleneck = "the cost cap"
	// StartupBottleneck is the Plan.Bottleneck of a plan that reaches the sufficient rate.
	StartupBottleneck = "VM start-up time (the job is too small for more VMs to help)"

	// The model's cap is lower than the real one by these margins, which absorb the simplex's
	// tolerances and the rounding of each bill item to a nanodollar.
	costMargin                 = 1e-7
	roundingMargin units.Money = 256
	// rateMargin keeps a floor at exactly the network's capacity feasible.
	rateMargin = 1e-9
	// maxModelCost is the scaled cost above which a cap is lowered, to keep the master well conditioned.
	maxModelCost = 1e4
)

// AddCostMargin returns a limit under which the solver's tolerances cannot exclude a plan with the given ceiling cost.
func AddCostMargin(ceiling units.Money) units.Money {
	return ceiling + 2*(roundingMargin+units.Money(float64(ceiling)*costMargin))
}

// InfeasibleError reports that no plan satisfies a constraint.
type InfeasibleError struct {
	Reason string
}

func (e *InfeasibleError) Error() string { return e.Reason }

// Solver answers questions about one Problem. Its plans have passed Validate.
// Results are deterministic unless the time limit ends a search. It is not safe for concurrent use.
type Solver struct {
	problem   *Problem
	model     *model
	timeLimit time.Duration
	// cheapest caches the cheapest candidate at any rate, and cheapestBound the bound on its cost.
	cheapest      *candidate
	cheapestBound float64
	// answers holds earlier results, because a refusal asks several questions twice.
	answers map[question]answer
}

// A question holds the arguments of FindCheapest, or of FindFastest if isFastest is set.
type question struct {
	isFastest  bool
	rate       units.Gbps
	maxCeiling units.Money
}

type answer struct {
	plan *Plan
	err  error
}

// findAnswer returns a shallow copy of the result of solve, which it calls once for each question.
func (s *Solver) findAnswer(asked question, solve func() (*Plan, error)) (*Plan, error) {
	known, exists := s.answers[asked]
	if !exists {
		known.plan, known.err = solve()
		s.answers[asked] = known
	}
	if known.err != nil {
		return nil, known.err
	}
	return new(*known.plan), nil
}

// NewSolver returns a solver, or an *InfeasibleError if a destination cannot be reached at any cost.
func NewSolver(problem *Problem) (*Solver, error) {
	if err := problem.Validate(); err != nil {
		return nil, err
	}
	m, err := newModel(problem)
	if err != nil {
		return nil, err
	}
	return &Solver{
		problem: problem, model: m, timeLimit: cmp.Or(problem.TimeLimit, DefaultTimeLimit), answers: map[question]answer{},
	}, nil
}

// SetInitialRoutes replaces the problem's InitialRoutes for the following calls.
func (s *Solver) SetInitialRoutes(routes []Route) { s.model.initial = s.model.convertRoutes(routes) }

func (m *model) newCostGoal(minRate float64, deadline time.Time) goal {
	g := goal{
		rate:     interval{max(m.minRate, min(minRate, m.maxRate)), m.maxRate},
		maxCost:  math.Inf(1),
		deadline: deadline,
	}
	if m.problem.WireSize() == 0 {
		g.rate.upper = g.rate.lower
	}
	return g
}

// minimizeCost searches for the cheapest candidate whose rate is at least minRate.
func (m *model) minimizeCost(minRate float64, incumbent *candidate, deadline time.Time) (*candidate, float64) {
	if minRate > m.maxRate*(1+rateMargin) {
		return nil, math.Inf(1)
	}
	g := m.newCostGoal(minRate, deadline)
	if best, bound := runSearch(m, g, incumbent); best != nil {
		return best, bound
	}
	// The margin is not applied at first, because the simplex would spend it on routes of negligible rate.
	g.rate.lower *= 1 - rateMargin
	return runSearch(m, g, nil)
}

func (s *Solver) findCheapestCandidate() (*candidate, float64) {
	if s.cheapest == nil {
		s.cheapest, s.cheapestBound = s.model.minimizeCost(0, nil, time.Now().Add(s.timeLimit/4))
	}
	return s.cheapest, s.cheapestBound
}

// FindCheapest returns the cheapest plan whose rate is at least minRate, which may be zero.
func (s *Solver) FindCheapest(minRate units.Gbps) (*Plan, error) {
	return s.findAnswer(question{rate: minRate}, func() (*Plan, error) { return s.solveCheapest(minRate) })
}

func (s *Solver) solveCheapest(minRate units.Gbps) (*Plan, error) {
	deadline := time.Now().Add(s.timeLimit)
	var best *candidate
	var bound float64
	if minRate > 0 {
		best, bound = s.model.minimizeCost(float64(minRate/s.model.rateUnit), nil, deadline)
	} else {
		best, bound = s.findCheapestCandidate()
	}
	if best == nil {
		return nil, newInfeasibleError(fmt.Sprintf("reaches %v", minRate), bound)
	}
	gap := computeGap(best.cost+s.model.fixedCost, max(0, bound)+s.model.fixedCost)
	plan := s.model.buildPlan(best, minRate)
	plan.Bottleneck = s.model.describeBottleneck(best)
	floorGoal := s.model.newCostGoal(float64(minRate/s.model.rateUnit)*(1-rateMargin), deadline)
	plan.MarginalPrice = s.model.computeMarginalPrice(floorGoal, best)
	return s.finishPlan(plan, gap, "cost (this is the cheapest plan that is fast enough)")
}

// FindFastest returns the fastest plan whose Cost.Ceiling is at most maxCeiling, and the cheapest one at that rate.
// It pays for no speed above sufficientRate, which may be infinite.
func (s *Solver) FindFastest(maxCeiling units.Money, sufficientRate units.Gbps) (*Plan, error) {
	return s.findAnswer(question{true, sufficientRate, maxCeiling},
		func() (*Plan, error) { return s.solveFastest(maxCeiling, sufficientRate) })
}

func (s *Solver) solveFastest(maxCeiling units.Money, sufficientRate units.Gbps) (*Plan, error) {
	m := s.model
	start := time.Now()
	g := goal{
		objective: negatedRate, maxCeiling: maxCeiling, deadline: start.Add(s.timeLimit * 3 / 4),
		rate:    interval{m.minRate, min(m.maxRate, max(m.minRate, float64(sufficientRate/m.rateUnit)))},
		maxCost: max(0, ((maxCeiling-roundingMargin).USD()/m.costUnit-m.fixedCost)*(1-costMargin)),
	}
	incumbent, costBound := s.findCheapestCandidate()
	if incumbent != nil {
		g.maxCost = min(g.maxCost, maxModelCost*max(1, incumbent.cost))
		if m.buildPlan(incumbent, 0).Cost.Ceiling > maxCeiling {
			incumbent = nil
		}
	}
	best := incumbent
	bound := math.Inf(1)
	if incumbent != nil || costBound <= g.maxCost {
		best, bound = runSearch(m, g, incumbent)
	}
	if best == nil {
		return nil, newInfeasibleError("fits the cap", bound)
	}
	g.deadline = start.Add(s.timeLimit)
	cheaper, _ := m.minimizeCost(min(best.rate, g.rate.upper), best, g.deadline)
	if m.buildPlan(cheaper, 0).Cost.Ceiling <= maxCeiling {
		best = spendTierSavings(m, g, cheaper, bound)
	}
	rate := min(best.rate, g.rate.upper)
	plan := m.buildPlan(best, 0)
	plan.Bottleneck = m.describeBottleneck(best)
	plan.MarginalPrice = m.computeMarginalPrice(g, best)
	if rate >= g.rate.upper*(1-costMargin) {
		return s.finishPlan(plan, computeGap(-rate, bound), StartupBottleneck)
	}
	if best.cost >= g.maxCost*(1-costMargin) && g.maxCost > 0 {
		// Other routes would avoid the saturated resources, at a higher cost.
		plan.Bottleneck = ""
	}
	return s.finishPlan(plan, computeGap(-rate, bound), CapBottleneck)
}

// FindMostProfitable returns the plan that maximizes price * rate - cost per second, without store fees.
// It returns an *InfeasibleError if no route costs less than price. An infinite price selects the fastest plan.
func (s *Solver) FindMostProfitable(price units.USDPerGB) (*Plan, error) {
	m := s.model
	g := goal{
		objective: negatedProfit,
		revenue:   float64(price) * m.problem.getGigabits() / 8 / m.costUnit,
		rate: interval{
			min(minModelRate, m.maxRate),
			m.maxRate,
		},
		maxCost:  math.Inf(1),
		deadline: time.Now().Add(s.timeLimit),
	}
	if g.revenue > maxModelCost || m.problem.WireSize() == 0 {
		return s.FindFastest(units.MaxMoney, units.Gbps(math.Inf(1)))
	}
	best, bound := runSearch(m, g, nil)
	if best == nil || best.cost-m.computeVMCost(best.vms, best.rate) > g.revenue*(1+costMargin) {
		return nil, &InfeasibleError{Reason: fmt.Sprintf("no route costs less than $%.4g per GB", float64(price))}
	}
	plan := m.buildPlan(best, 0)
	plan.MarginalPrice = price
	plan.Bottleneck = m.describeBottleneck(best)
	return s.finishPlan(plan, computeGap(best.rate*(best.cost-g.revenue), bound), CapBottleneck)
}

func (s *Solver) finishPlan(plan *Plan, gap float64, defaultBottleneck string) (*Plan, error) {
	plan.OptimalityGap = gap
	plan.Bottleneck = cmp.Or(plan.Bottleneck, defaultBottleneck)
	if err := Validate(s.problem, plan); err != nil {
		return nil, fmt.Errorf("the solver produced an invalid plan: %w", err)
	}
	s.problem.assignMaxRates(plan)
	return plan, nil
}

// newInfeasibleError claims infeasibility only when an infinite bound proves it.
func newInfeasibleError(constraint string, bound float64) error {
	if math.IsInf(bound, 1) {
		return &InfeasibleError{Reason: "no plan " + constraint}
	}
	return &InfeasibleError{Reason: "the search ended before it found a plan that " + constraint}
}
