package quote

import (
	"fmt"
	"math"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
)

// buildRefusal returns the *RefusalError of a job for which no affordable plan reaches requiredRate.
func (c *calculator) buildRefusal(requiredRate units.Gbps) error {
	fastest, err := c.findHighestFloorPlan(c.computeMaxCeiling())
	isAffordable := err == nil
	if isInfeasible(err) {
		fastest, err = c.findHighestFloorPlan(units.MaxMoney)
	}
	if err != nil {
		return err
	}
	refusal := &RefusalError{MaxThroughput: c.convertToThroughput(fastest.Rate)}
	if c.countsDelaysAgainstFloor() {
		meanRate := units.ComputeRate(max(c.TotalPayload, c.sumPayload()), c.computeMinDeadline(fastest))
		refusal.MaxThroughput = min(refusal.MaxThroughput, meanRate)
	}
	maxCost, hasCap := c.getCap()
	alternative := fmt.Sprintf("a floor of %v or a deadline of %v would be accepted",
		roundDownRate(refusal.MaxThroughput), c.computeMinDeadline(fastest))

	cheapest, err := c.findCheapestAcceptable()
	refusal.IsCapTooLow = err == nil
	switch {
	case isInfeasible(err):
		refusal.MinCost = c.computeMinCap(fastest)
		refusal.Reason = fmt.Sprintf("no plan meets %s; %s", c.describeFloor(), alternative)
		if !hasCap || !isAffordable {
			refusal.Reason += fmt.Sprintf(", at a cap of %v", refusal.MinCost)
		}
	case err != nil:
		return err
	case requiredRate == 0:
		refusal.MinCost = c.computeMinCap(cheapest)
		refusal.Reason = fmt.Sprintf("the cap of %v is too low for the cheapest plan; a cap of %v would be accepted",
			maxCost, refusal.MinCost)
	default:
		refusal.MinCost = c.computeMinCap(cheapest)
		refusal.Reason = fmt.Sprintf("the cap of %v is too low for %s; a cap of %v would be accepted",
			maxCost, c.describeFloor(), refusal.MinCost)
		if isAffordable {
			refusal.Reason += "; under the present cap " + alternative
		}
	}
	if !c.IsAdmitted && err == nil {
		provider, minCost := c.findBestRelayProvider(requiredRate, refusal.MinCost, (*calculator).computeMinCap)
		if provider != "" {
			refusal.Reason += fmt.Sprintf("; --relay-provider %s would need only %v", provider, minCost)
		}
	}
	return refusal
}

// findHighestFloorPlan returns the plan within maxCeiling that meets the highest floor.
func (c *calculator) findHighestFloorPlan(maxCeiling units.Money) (*solver.Plan, error) {
	if c.countsDelaysAgainstFloor() {
		return c.findEarliestFinish(maxCeiling, func(*calculator) units.Gbps { return unlimitedRate })
	}
	return c.solver.FindFastest(maxCeiling, unlimitedRate)
}

// roundDownRate keeps the four significant digits that a rate is printed with, so that a printed floor is feasible.
func roundDownRate(rate units.Gbps) units.Gbps {
	precision := math.Pow10(3 - int(math.Floor(math.Log10(float64(rate)))))
	return units.Gbps(math.Floor(float64(rate)*precision*(1+1e-12)) / precision)
}
