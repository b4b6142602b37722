package solver

import (
	"math"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// computeMarginalPrice returns the price above which the linear program of g uses no route, for the fleet of c.
// A cap that does not bind that fleet may still forbid a larger one, so fractional VM counts are tried next.
func (m *model) computeMarginalPrice(g goal, c *candidate) units.USDPerGB {
	g.deadline = time.Now().Add(DefaultTimeLimit / 10)
	g.tiers = m.findTiers(c.flows, 1)
	s := newSearch(m, g, nil)
	s.isScreening = true
	start := newWarmStart(c)
	for _, node := range []*subproblem{s.newFixedNode(c.vms, c), s.newRootNode()} {
		solution, _ := s.solveNodeRelaxation(node, start, math.Inf(-1))
		if solution == nil {
			continue
		}
		start = solution.start
		if spendPrice := s.master.getRowPrice(spendRow, 0); spendPrice > reducedCostTolerance {
			cost := 0.0
			for index, pool := range m.pools {
				cost += pool[g.tiers[index].first].intercept // Every route bears its share of the earlier tiers.
			}
			for commodity := range m.commodities {
				cost -= s.master.getRowPrice(commodityRow, commodity) / spendPrice
			}
			return units.USDPerGB(cost * m.costUnit / (m.problem.getGigabits() / 8))
		}
	}
	return units.USDPerGB(math.Inf(1))
}
