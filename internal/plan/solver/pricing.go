package solver

import (
	"slices"
)

const (
	// reducedCostTolerance is the least improvement for which a tree enters the master.
	reducedCostTolerance = 1e-8
	// tieBreakWeight makes pricing prefer cheap and fast links among those of equal dual price.
	tieBreakWeight = 1e-11
	// maxConflictDepth limits one pricing step to 15 runs of the dynamic program.
	maxConflictDepth = 3
)

// getRowPrice returns the dual price of a row that is present.
func (m *master) getRowPrice(kind elementKind, index int) float64 {
	return m.program.ComputeRowPrice(m.variables[kind][index])
}

// computeLinkPrices fills prices with each link's contribution to a tree's reduced cost, for the links between regions.
func (m *master) computeLinkPrices(regions []int, prices []float64) {
	spendPrice := max(0, m.getRowPrice(spendRow, 0))
	egressPrices := make([]float64, len(m.model.regions))
	for _, src := range regions {
		egressPrices[src] = (m.getCapacityPrice(egressRow, src) + m.getUnusedVMPrice(src)) / m.model.regions[src].egress
		egressPrices[src] += m.getCapacityPrice(egressQuotaRow, src) / m.model.regions[src].egressQuota
		if totalEgress := m.model.regions[src].totalEgress; totalEgress > 0 {
			egressPrices[src] += m.getCapacityPrice(totalEgressRow, src) / totalEgress
		}
	}
	for _, dst := range regions {
		ingressPrice := m.getCapacityPrice(ingressRow, dst) / m.model.regions[dst].ingress
		offset := m.model.getLinkIndex(0, dst)
		for _, src := range regions {
			// The zero rate of a missing link makes its price infinite.
			link := &m.model.links[offset+src]
			prices[offset+src] = (spendPrice+tieBreakWeight)*(link.cost+m.poolSlopes[link.pool]) +
				egressPrices[src] + ingressPrice + tieBreakWeight/link.ratePerVM
		}
	}
	for _, e := range m.elements {
		switch index := int(e.index); e.kind {
		case linkRateRow:
			prices[index] += m.getCapacityPrice(e.kind, index) / m.model.links[index].ratePerVM
		case linkCapacityRow:
			prices[index] += m.getCapacityPrice(e.kind, index) / m.model.links[index].capacity
		}
	}
}

// getCapacityPrice returns the dual price of a capacity row, which is zero when the row is absent.
func (m *master) getCapacityPrice(kind elementKind, index int) float64 {
	if m.variables[kind][index] == absent {
		return 0
	}
	return max(0, m.getRowPrice(kind, index))
}

// getUnusedVMPrice returns the reduced cost of the first VM of a region that has none. The egress row of such a
// region is tight, so moving that amount onto it gives another optimal dual solution, under which relays are not free.
func (m *master) getUnusedVMPrice(region int) float64 {
	if m.node.vms[region].lower > 0 {
		return 0
	}
	class := newVM
	if m.model.regions[region].liveCount > 0 {
		class = liveVM
	}
	if column := m.variables[class][region]; column != absent {
		return max(0, m.program.ComputeReducedCost(column))
	}
	return max(0, m.getRowPrice(spendRow, 0)*m.getVMSpendRate(region, class)+m.getRowPrice(totalVMRow, 0)+
		m.getCapacityPrice(providerRow, m.model.regions[region].provider))
}

// priceTrees returns the trees that improve the solved master, and a lower bound, at most zero,
// on the change of its objective per unit of rate.
func (m *master) priceTrees(steiner *steinerSolver, regions []int) (trees []*tree, reducedCostBound float64) {
	m.computeLinkPrices(regions, steiner.prices)
	for commodity := range m.model.commodities {
		t, length := steiner.findTree(commodity, regions, maxConflictDepth)
		if t == nil {
			return nil, 0
		}
		commodityPrice := m.getRowPrice(commodityRow, commodity)
		reducedCostBound += min(0, commodityPrice+length)
		if commodityPrice+steiner.measureTree(t) < -reducedCostTolerance && !m.hasTree(t) {
			trees = append(trees, t)
		}
	}
	return trees, reducedCostBound
}

func (m *master) hasTree(t *tree) bool { return slices.ContainsFunc(m.trees, t.isEqual) }

func (t *tree) isEqual(other *tree) bool {
	return other.cost == t.cost && other.commodity == t.commodity && slices.Equal(other.edges, t.edges)
}
