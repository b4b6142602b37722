package solver

import (
	"math"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/solver/lp"
)

// A DemandPrice holds the marginal cost of a wire GB on the planned routes of a demand, and its value. The difference
// is the rent of the VMs and of the scarce capacities that it needs. See journal/partners-at-their-own-rates.md.
type DemandPrice struct{ Cost, Value units.USDPerGB }

// DemandPrices are the dual values of a plan without faults.
type DemandPrices struct {
	// ByMask is keyed by the mask of each demand's routes, and Mean covers all data.
	ByMask map[uint32]DemandPrice
	Mean   DemandPrice
	// PoolVolumes holds the bytes of each tier pool, which decide its marginal price.
	PoolVolumes map[profile.TierPool]units.Bytes
}

// SurplusTerms limit what a demand sends beyond the rate that all demands have in proportion to their sizes.
type SurplusTerms struct {
	// RentShare is the part of its rent that such a GB may cost in addition. Below 1, the common rate has precedence.
	RentShare float64
	// MinDuration is the least time in which a surplus rate may send all of its demand.
	MinDuration time.Duration
}

// A surplus is the rate of one commodity beyond that which all commodities have.
type surplus struct {
	// revenue is the value of sending the whole commodity.
	revenue, maxRate float64
	// vmsPerRate and writeLoads are indexed by region, and storeLoads by location.
	vmsPerRate, writeLoads, storeLoads []float64
}

// demandGoal is the part of a goal that lets the commodities run at different rates.
type demandGoal struct {
	// surpluses is indexed by commodity.
	surpluses []surplus
	// storeLoads holds the part of each store's limit that a rate of 1 for all commodities takes.
	storeLoads []float64
}

// ComputeDemandPrices divides price, the value of a wire GB of all data, among the demands, as the most profitable plan
// with fractional VMs does. That plan has the tiers of the problem's InitialRoutes.
func (s *Solver) ComputeDemandPrices(price units.USDPerGB) (*DemandPrices, error) {
	m := s.model
	if m.initial == nil {
		return nil, &InfeasibleError{Reason: "the problem has none of its InitialRoutes"}
	}
	prices := &DemandPrices{ByMask: map[uint32]DemandPrice{}, PoolVolumes: map[profile.TierPool]units.Bytes{}}
	for index, load := range m.sumPoolLoads(m.initial.flows, 1) {
		prices.PoolVolumes[m.poolKeys[index]] = units.Bytes(load * float64(m.problem.WireSize()))
	}
	g := s.newProfitGoal(prices)
	g.revenue = float64(price) * m.getCostPerPrice()
	solution, solved := m.solveAtTiers(g, m.initial.start)
	if solution == nil {
		return nil, &InfeasibleError{Reason: "the search ended before it found prices for the demands"}
	}
	costs := m.sumMarginalCosts(m.roundUp(solution).flows, g.tiers)
	// Volume discounts and the limit of the rate itself belong to no demand.
	commonValue := g.revenue
	for index := range m.commodities {
		commonValue += solved.getRowPrice(commodityRow, index)
	}
	for index, c := range m.commodities {
		share := c.getLoadFactor(c.mask)
		prices.ByMask[c.mask] = DemandPrice{
			Cost:  units.USDPerGB(costs[index] / share / m.getCostPerPrice()),
			Value: units.USDPerGB((commonValue - solved.getRowPrice(commodityRow, index)/share) / m.getCostPerPrice()),
		}
		prices.Mean.Cost += units.USDPerGB(costs[index] / m.getCostPerPrice())
	}
	prices.Mean.Value = price
	return prices, nil
}

// getCostPerPrice returns the scaled cost of all data at one dollar per wire GB.
func (m *model) getCostPerPrice() float64 { return m.problem.getGigabits() / 8 / m.costUnit }

// newProfitGoal returns a goal without a revenue, at the tiers of prices.
func (s *Solver) newProfitGoal(prices *DemandPrices) goal {
	m := s.model
	g := goal{
		objective: negatedProfit, rate: interval{m.minRate, m.maxRate}, maxCost: math.Inf(1),
		deadline: time.Now().Add(s.timeLimit),
	}
	for index, pool := range m.pools {
		tier := pool.findTier(float64(prices.PoolVolumes[m.poolKeys[index]]) / float64(max(m.problem.WireSize(), 1)))
		g.tiers = append(g.tiers, tierRange{tier, tier})
	}
	return g
}

// solveAtTiers returns the relaxation of g, or nil, with each pool at the marginal price of its tier.
func (m *model) solveAtTiers(g goal, start *warmStart) (*relaxation, *master) {
	s := newSearch(m, g, nil)
	node := s.newRootNode()
	for index, tier := range g.tiers {
		node.poolLines = append(node.poolLines, tierLine{slope: m.pools[index][tier.first].slope})
	}
	solution, _ := s.solveNodeRelaxation(node, start, math.Inf(-1))
	return solution, s.master
}

// FindDemandRates returns the most profitable plan in which all demands have a common rate in proportion to their
// sizes, and each may exceed it. Demands that avoid a slow destination then use the capacity that it leaves idle.
// The plan's Rate is the sum of all, and its Cost that of sending each demand on its own mix of routes.
func (s *Solver) FindDemandRates(prices *DemandPrices, terms SurplusTerms) (*Plan, error) {
	m := s.model
	cheapest, _ := s.findCheapestCandidate()
	if cheapest == nil {
		return nil, &InfeasibleError{Reason: "the search ended before it found a plan"}
	}
	g := s.newProfitGoal(prices)
	g.demands = &demandGoal{storeLoads: m.listStoreLoads(m.problem)}
	cheapestCosts := m.sumMarginalCosts(cheapest.flows, g.tiers)
	for index, c := range m.commodities {
		costPerPrice := c.getLoadFactor(c.mask) * m.getCostPerPrice()
		price, isKnown := prices.ByMask[c.mask]
		if !isKnown {
			price.Cost = units.USDPerGB(cheapestCosts[index] / costPerPrice)
			price.Value = price.Cost + prices.Mean.Value - prices.Mean.Cost
		}
		g.revenue += float64(price.Value) * costPerPrice
		added := m.newSurplus(c)
		added.revenue = (float64(price.Cost) + terms.RentShare*float64(price.Value-price.Cost)) * costPerPrice
		added.maxRate = m.problem.getGigabits() / float64(m.rateUnit) / terms.MinDuration.Seconds()
		g.demands.surpluses = append(g.demands.surpluses, added)
	}
	start := newWarmStart(cheapest)
	if m.initial != nil {
		start.trees = slices.Concat(m.initial.start.trees, start.trees)
	}
	solution, _ := m.solveAtTiers(g, start)
	if solution == nil {
		return nil, &InfeasibleError{Reason: "the search ended before it found rates for the demands"}
	}
	plan := m.buildDemandPlan(solution)
	plan.MarginalPrice = prices.Mean.Value
	return s.finishPlan(plan, 0, CapBottleneck)
}

// sumMarginalCosts returns the cost of the flows of each commodity, with each pool at the price of its tier.
func (m *model) sumMarginalCosts(flows []flow, tiers []tierRange) []float64 {
	costs := make([]float64, len(m.commodities))
	for _, f := range flows {
		costs[f.tree.commodity] += f.rate * f.tree.cost
		for _, e := range f.tree.edges {
			pool := m.links[m.getLinkIndex(e.src, e.dst)].pool
			costs[f.tree.commodity] += f.rate * e.load * m.pools[pool][tiers[pool].first].slope
		}
	}
	return costs
}

// newSurplus returns the loads that a rate of 1 for c alone puts on the locations.
func (m *model) newSurplus(c *modelCommodity) surplus {
	alone := *m.problem
	alone.Demands = c.demands
	result := surplus{storeLoads: m.listStoreLoads(&alone)}
	locationLoads := alone.listLocationLoads()
	for index := range m.regions {
		vmsPerRate, writeLoad := m.computeLocationLoads(index, locationLoads, c.getLoadFactor(c.mask))
		result.vmsPerRate = append(result.vmsPerRate, vmsPerRate)
		result.writeLoads = append(result.writeLoads, writeLoad)
	}
	return result
}

// listStoreLoads returns, by location, the part of the store's limit that the demands of part take at a rate of 1.
func (m *model) listStoreLoads(part *Problem) (loads []float64) {
	for _, busiest := range part.listStoreResources() {
		loads = append(loads, busiest.seconds*float64(m.rateUnit)/m.problem.getGigabits())
	}
	return loads
}

// addSurplusColumns lets each commodity exceed the rate, within the limits of the locations.
func (m *master) addSurplusColumns(g *demandGoal) {
	for location, load := range g.storeLoads {
		if load > 0 {
			m.registerElement(storeRow, location, m.program.AddRow(math.Inf(-1), 1, m.makeTerm(rateColumn, 0, load)))
		}
	}
	for commodity, added := range g.surpluses {
		terms := []lp.Term{m.makeTerm(commodityRow, commodity, -1)}
		addLoad := func(kind elementKind, index int, load float64) {
			if load > 0 && m.variables[kind][index] != absent {
				terms = append(terms, m.makeTerm(kind, index, load))
			}
		}
		for location, load := range added.storeLoads {
			addLoad(storeRow, location, load)
		}
		for index := range m.model.regions {
			addLoad(vmLoadRow, index, added.vmsPerRate[index])
			if totalEgress := m.model.regions[index].totalEgress; totalEgress > 0 {
				addLoad(totalEgressRow, index, added.writeLoads[index]/totalEgress)
			}
		}
		m.registerElement(surplusColumn, commodity, m.program.AddColumn(-added.revenue, 0, added.maxRate, terms...))
	}
}

// sumSurplusRevenue returns what the surplus rates of the solved program earn.
func (m *master) sumSurplusRevenue() (revenue float64) {
	if m.demands != nil {
		for commodity, added := range m.demands.surpluses {
			revenue += added.revenue * m.getValue(surplusColumn, commodity)
		}
	}
	return revenue
}

// buildDemandPlan converts a solution with surplus rates to the problem's units, and rounds its VM counts up.
func (m *model) buildDemandPlan(solution *relaxation) *Plan {
	c := &candidate{flows: slices.Clone(solution.flows), vms: slices.Clone(solution.vms)}
	rates := make([]float64, len(m.commodities))
	for _, f := range c.flows {
		rates[f.tree.commodity] += f.rate
	}
	for index := range c.flows {
		c.flows[index].rate /= rates[c.flows[index].tree.commodity]
	}
	for index, count := range c.vms {
		c.vms[index] = math.Ceil(count - integralityTolerance)
	}
	for index, commodity := range m.commodities {
		c.rate += rates[index] * float64(sumWireSize(commodity.demands, commodity.mask)) / float64(commodity.totalSize)
	}
	plan := m.buildPlan(c, 0)
	plan.RateFactors = map[uint32]float64{}
	for index, commodity := range m.commodities {
		plan.RateFactors[commodity.mask] = rates[index] / c.rate
	}
	for index := range plan.Routes {
		plan.Routes[index].Rate *= units.Gbps(plan.RateFactors[plan.Routes[index].DestinationMask])
	}
	return plan
}

// scaleDemands returns the problem whose proportional rates are the rates of plan.
func (p *Problem) scaleDemands(plan *Plan) *Problem {
	if plan.RateFactors == nil {
		return p
	}
	scaled := *p
	scaled.Demands = nil
	for _, c := range p.listCommodities() {
		for _, demand := range c.demands {
			scaled.Demands = append(scaled.Demands, demand.scale(plan.RateFactors[c.mask]))
		}
	}
	return &scaled
}

// scale returns d with factor times its loads on links, stores and VMs.
func (d Demand) scale(factor float64) Demand {
	for _, size := range []*units.Bytes{&d.WireSize, &d.StoreSize, &d.HashedSize, &d.ComparedSize} {
		*size = units.Bytes(float64(*size) * factor)
	}
	for _, count := range []*int64{&d.ReadCount, &d.WriteCount, &d.DestinationReadCount} {
		*count = int64(float64(*count) * factor)
	}
	d.CPUSeconds *= factor
	d.Parts = slices.Clone(d.Parts)
	for index, part := range d.Parts {
		d.Parts[index] = part.scale(factor)
	}
	return d
}
