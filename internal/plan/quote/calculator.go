package quote

import (
	"errors"
	"math"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
)

const (
	// noBoot is shorter than every boot time.
	noBoot time.Duration = -1
	// negligibleTimeShare is a part of a job's duration that is not worth another plan.
	negligibleTimeShare = 0.03
	// negligibleCostShare is a saving that is not worth a lower rate on fewer VMs.
	negligibleCostShare = 0.01
)

var unlimitedRate = units.Gbps(math.Inf(1))

// calculator searches for the plan and the cap of one quote.
type calculator struct {
	timeModel
	solver *solver.Solver
	// cheapest is the cheapest plan at any rate.
	cheapest *solver.Plan
	// uncompressedCeiling is the ceiling cost of that plan without compression, or zero if no saving is uncertain.
	uncompressedCeiling units.Money
	startTime           time.Time
}

func newCalculator(request Request) (*calculator, error) {
	c := &calculator{timeModel: timeModel{Request: request}, startTime: time.Now()}
	err := c.setProblem(request.buildProblem())
	if isInfeasible(err) {
		return nil, &RefusalError{Reason: err.Error(), IsUnreachable: true}
	}
	return c, err
}

func (c *calculator) setProblem(problem *solver.Problem) (err error) {
	c.problem = problem
	if c.solver, err = solver.NewSolver(problem); err == nil {
		c.cheapest, err = c.solver.FindCheapest(0)
	}
	return err
}

func isInfeasible(err error) bool {
	_, ok := errors.AsType[*solver.InfeasibleError](err)
	return ok
}

// convertToThroughput converts a wire rate to source bytes. A job without payload keeps the wire rate.
func (m *timeModel) convertToThroughput(rate units.Gbps) units.Gbps {
	if payload := m.sumPayload(); payload > 0 {
		return rate * units.Gbps(float64(payload)/float64(m.problem.WireSize()))
	}
	return rate
}

// choosePlan returns the cheapest plan above the job's floor, or else the fastest under its cap, or a *RefusalError.
func (c *calculator) choosePlan() (*solver.Plan, error) {
	if c.Spec.HasFloor() {
		c.forwardingTime = c.estimateForwardingTime() + c.estimateImbalanceTime()
		return c.chooseCheapestPlan()
	}
	plan, err := c.findFastestAffordable()
	if !isInfeasible(err) {
		return plan, err
	}
	return c.findPlanWithShortLeases()
}

// findFastestAffordable returns the plan that finishes first on what the reserve leaves of the cap.
func (c *calculator) findFastestAffordable() (*solver.Plan, error) {
	return c.findEarliestFinish(c.computePlanBudget(), (*calculator).computeUsefulRate)
}

// findEarliestFinish returns the plan that finishes first within budget, the wait for more VMs included.
// It pays for no speed above the result of getSufficientRate.
func (c *calculator) findEarliestFinish(budget units.Money, getSufficientRate func(*calculator) units.Gbps,
) (*solver.Plan, error) {
	best, err := c.findEarliestOfAnyOrCurrentVMs(budget, getSufficientRate)
	if err != nil {
		return nil, err
	}
	computeFinish := func(plan *solver.Plan) time.Duration { return c.computeFleetWait(plan) + plan.TransferTime }
	for _, limit := range c.listShorterBootTimes() {
		if (c.getLongestBootTime() - limit).Seconds() < negligibleTimeShare*computeFinish(best).Seconds() {
			continue
		}
		var plan *solver.Plan
		restricted, err := c.restrictToBootTime(limit)
		if err == nil {
			plan, err = restricted.solver.FindFastest(budget, getSufficientRate(restricted))
		}
		switch {
		case isInfeasible(err):
		case err != nil:
			return nil, err
		case computeFinish(plan).Seconds() < (1-negligibleTimeShare)*computeFinish(best).Seconds():
			best = plan
		}
	}
	return best, nil
}

func (c *calculator) findEarliestOfAnyOrCurrentVMs(budget units.Money, getSufficientRate func(*calculator) units.Gbps,
) (*solver.Plan, error) {
	plan, err := c.solver.FindFastest(budget, getSufficientRate(c))
	if err != nil {
		return nil, err
	}
	mayGainFromCurrentVMs := plan.Bottleneck == solver.StartupBottleneck && c.getLongestBootTime() > 0
	if c.computeFleetWait(plan) == 0 && !mayGainFromCurrentVMs {
		return plan, nil
	}
	immediate, err := c.findFastestOnCurrentVMs(budget, getSufficientRate)
	switch {
	case isInfeasible(err):
		return plan, nil
	case err != nil:
		return nil, err
	case immediate.TransferTime-plan.TransferTime > c.computeFleetWait(plan):
		return plan, nil
	case immediate.Rate < plan.Rate:
		immediate.Bottleneck = solver.StartupBottleneck
	default:
		immediate.Bottleneck = plan.Bottleneck
	}
	return immediate, nil
}

func (c *calculator) findFastestOnCurrentVMs(budget units.Money, getSufficientRate func(*calculator) units.Gbps,
) (*solver.Plan, error) {
	restricted, err := c.restrictToCurrentVMs()
	if err != nil {
		return nil, err
	}
	return restricted.solver.FindFastest(budget, getSufficientRate(restricted))
}

// computeThroughput returns the rate of source bytes under plan. If only the cap makes the job wait for more VMs,
// that wait counts, so that a higher cap never has a lower throughput.
func (c *calculator) computeThroughput(plan *solver.Plan) units.Gbps {
	throughput := c.convertToThroughput(plan.Rate)
	wait := c.computeFleetWait(plan)
	if wait == 0 || c.Spec.HasFloor() || c.IsAdmitted {
		return throughput
	}
	immediate, err := c.findFastestOnCurrentVMs(units.MaxMoney, (*calculator).computeUsefulRate)
	if err != nil || immediate.TransferTime-plan.TransferTime > wait {
		return throughput
	}
	return throughput * units.Gbps(plan.TransferTime.Seconds()/(plan.TransferTime+wait).Seconds())
}

// restrictToCurrentVMs returns a calculator whose plans start no further VM.
func (c *calculator) restrictToCurrentVMs() (*calculator, error) { return c.restrictToBootTime(noBoot) }

// restrictToBootTime returns a calculator whose plans start no VM that boots for longer than limit.
func (c *calculator) restrictToBootTime(limit time.Duration) (*calculator, error) {
	problem := *c.problem
	problem.VMLimits = map[string]int{}
	for _, region := range c.Profile.Regions {
		problem.VMLimits[region.Name] = c.problem.GetVMLimit(region)
		if region.VMBootTime > limit {
			problem.VMLimits[region.Name] = min(c.problem.GetVMLimit(region), c.countCurrentVMs(region.Name))
		}
	}
	problem.InitialRoutes = c.cheapest.Routes
	restricted := *c
	return &restricted, restricted.setProblem(&problem)
}
