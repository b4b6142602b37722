package quote

import (
	"cmp"
	"fmt"

	"github.com/hopcopy/hopcopy/internal/plan/solver"
)

// ExportModel returns the job's mixed-integer program as an LP file, also for a job that would be refused.
// Under a cap its objective is the wire rate. Above a floor it is the cost at the chosen plan's rate,
// because cost is not linear in a variable rate.
func ExportModel(request Request) ([]byte, error) {
	if count := len(request.Spec.GetDestinations()); count > solver.MaxExactDestinations {
		return nil, fmt.Errorf("the job has %d destinations, but its program can be exported for at most %d",
			count, solver.MaxExactDestinations)
	}
	c, err := newCalculator(request)
	if err != nil {
		return nil, err
	}
	rate := cmp.Or(min(c.computeRequiredRate(), maxFloorGbps), c.cheapest.Rate)
	if plan, err := c.choosePlan(); err == nil {
		rate = plan.Rate
	}
	if request.Spec.HasFloor() {
		return c.solver.ExportCheapest(rate), nil
	}
	return c.solver.ExportFastest(c.computePlanBudget(), rate), nil
}
