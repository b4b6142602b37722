package quote

import (
	"math"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
)

const (
	maxPeriodIterations = 3
	// shareTolerance is a change of the shares that is not worth another plan.
	shareTolerance = 0.005
)

// computePeriodShares returns the part of a transfer in each billing period from that of now on, or nil if that one
// holds all. As in the ledger, each period ends profile.ResetGuardTime early.
func computePeriodShares(now time.Time, startDelay, transferTime time.Duration) []float64 {
	start := now.Add(startDelay + profile.ResetGuardTime)
	shares := profile.SplitAtBillingPeriods(start, transferTime)
	if _, end := profile.FindBillingPeriod(now); start.Before(end) {
		return shares
	}
	if shares == nil {
		return []float64{0, 1}
	}
	return append([]float64{0}, shares...)
}

// chooseAcrossPeriods returns the result of choosePlan. How the data divides between billing periods depends on the
// plan's duration, so a job that spans several is planned again with the shares of its previous plan.
//
// A refusal is decided with the shares of the slowest acceptable plan, which do not depend on the cap.
// The cap that it states is therefore accepted.
func (c *calculator) chooseAcrossPeriods(choosePlan planChooser) (*solver.Plan, error) {
	plan, err := choosePlan(c)
	if c.Now.IsZero() || c.IsBareModel() || len(c.Profile.Tariff.Schedules) == 0 {
		return plan, err
	}
	first := *c
	chooseWithSharesOf := func(reference *solver.Plan, tolerance float64) {
		problem := *c.problem
		problem.PeriodShares = computePeriodShares(c.Now, c.computeStartDelay(reference), reference.TransferTime)
		problem.InitialRoutes = first.cheapest.Routes // These do not depend on the cap either.
		isClose := func(a, b float64) bool { return math.Abs(a-b) <= tolerance }
		if slices.EqualFunc(problem.PeriodShares, c.problem.PeriodShares, isClose) {
			return
		}
		if err = c.setProblem(&problem); err == nil {
			plan, err = choosePlan(c)
		}
	}
	for iteration := 0; iteration < maxPeriodIterations && err == nil; iteration++ {
		chooseWithSharesOf(plan, shareTolerance)
	}
	if err != nil {
		reference, referenceErr := first.findCheapestAcceptable()
		if isInfeasible(referenceErr) { // The refusal then states the cap of the highest floor.
			reference, referenceErr = first.findHighestFloorPlan(units.MaxMoney)
		}
		if referenceErr == nil {
			chooseWithSharesOf(reference, 0)
		}
	}
	return plan, err
}
