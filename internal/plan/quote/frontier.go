package quote

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// frontierSteps is the number of equal rate intervals between the cheapest plan and the fastest.
const frontierSteps = 12

// ComputeFrontier returns quotes from the cheapest plan to the fastest, each faster and more expensive.
// It ignores the constraint of request. Each quote's MaxCost is its cost plus the whole reserve.
func ComputeFrontier(request Request) ([]*Quote, error) {
	request.Spec = proto.CloneOf(request.Spec)
	request.MaxCost = nil
	request.Spec.MaxCostNanodollars = nil
	request.Spec.DryRun = false
	c, err := newCalculator(request)
	if err != nil {
		return nil, err
	}
	cheapest, err := c.solver.FindCheapest(0)
	if err != nil {
		return nil, err
	}
	fastest, err := c.findFastestAffordable()
	if err != nil {
		return nil, err
	}
	c.solver.SetInitialRoutes(cheapest.Routes)
	var frontier []*Quote
	for step := range frontierSteps + 1 {
		c.startTime = time.Now()
		plan, err := c.solver.FindCheapest(cheapest.Rate + max(0, fastest.Rate-cheapest.Rate)*units.Gbps(step)/frontierSteps)
		if err != nil {
			return nil, err
		}
		c.solver.SetInitialRoutes(plan.Routes)
		frontier = append(frontier, c.buildQuote(plan))
	}
	return removeDominatedQuotes(frontier), nil
}

func removeDominatedQuotes(quotes []*Quote) []*Quote {
	const minSavingFraction = 1e-6
	slices.SortStableFunc(quotes, func(a, b *Quote) int {
		return cmp.Or(
			cmp.Compare(a.Plan.GetDurationSeconds(), b.Plan.GetDurationSeconds()),
			cmp.Compare(a.Cost.Total(), b.Cost.Total()),
		)
	})
	kept := quotes[:1]
	for _, slower := range quotes[1:] {
		if addFraction(slower.Cost.Total(), minSavingFraction) < kept[len(kept)-1].Cost.Total() {
			kept = append(kept, slower)
		}
	}
	slices.Reverse(kept)
	return kept
}
