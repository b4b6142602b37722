package solver

import (
	"cmp"
	"math"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

const integralityTolerance = 1e-7

// candidate is a plan in model terms: a mix of trees, the VMs that it needs and the highest rate that they allow.
type candidate struct {
	// The rates of each commodity's flows add up to 1.
	flows      []flow
	vms        []float64
	rate, cost float64
}

// networkLoad holds the rates of links and regions per unit of a plan's rate.
type networkLoad struct {
	links           map[int]float64
	egress, ingress []float64
}

func (m *model) computeLoad(flows []flow) networkLoad {
	load := networkLoad{
		links:   map[int]float64{},
		egress:  make([]float64, len(m.regions)),
		ingress: make([]float64, len(m.regions)),
	}
	for _, f := range flows {
		for _, e := range f.tree.edges {
			load.links[m.getLinkIndex(e.src, e.dst)] += f.rate * e.load
			load.egress[e.src] += f.rate * e.load
			load.ingress[e.dst] += f.rate * e.load
		}
	}
	return load
}

// roundUp returns the candidate with the route mix of solution and the fewest VMs that sustain its rate.
func (m *model) roundUp(solution *relaxation) *candidate {
	result := &candidate{flows: slices.Clone(solution.flows), vms: make([]float64, len(m.regions)), rate: m.maxRate}
	totals := make([]float64, len(m.commodities))
	for _, f := range result.flows {
		totals[f.tree.commodity] += f.rate
	}
	for index := range result.flows {
		f := &result.flows[index]
		f.rate /= totals[f.tree.commodity]
		result.cost += f.rate * f.tree.cost
	}
	for index, poolLoad := range m.sumPoolLoads(result.flows, 1) {
		result.cost += m.pools[index].computeCost(poolLoad)
	}
	load := m.computeLoad(result.flows)
	solutionRate := slices.Min(totals)
	for index, rate := range load.links {
		result.rate = min(result.rate, m.links[index].capacity/rate)
	}
	for index, demand := range m.computeVMsPerRate(load) {
		region := &m.regions[index]
		result.vms[index] = float64(region.minCount)
		result.rate = min(result.rate, region.egressQuota/load.egress[index])
		if demand > 0 {
			count := max(1, result.vms[index], math.Ceil(demand*solutionRate-integralityTolerance))
			result.vms[index] = min(count, float64(region.vmLimit))
			result.rate = min(result.rate, result.vms[index]/demand)
		}
	}
	result.cost += m.computeVMCost(result.vms, result.rate)
	return result
}

// computeVMsPerRate returns the VMs that each region needs for load, per unit of a plan's rate.
func (m *model) computeVMsPerRate(load networkLoad) []float64 {
	vmsPerRate := make([]float64, len(m.regions))
	for index := range m.regions {
		region := &m.regions[index]
		vmsPerRate[index] = max(region.vmsPerRate,
			region.countSendingVMs(load.egress[index]), load.ingress[index]/region.ingress)
	}
	for index, rate := range load.links {
		src := index % len(m.regions)
		vmsPerRate[src] = max(vmsPerRate[src], rate/m.links[index].ratePerVM)
	}
	return vmsPerRate
}

// countSendingVMs returns the VMs per unit of rate that send egressLoad beside the region's store writes.
func (r *modelRegion) countSendingVMs(egressLoad float64) float64 {
	if r.totalEgress > 0 {
		return max(egressLoad/r.egress, (egressLoad+r.writeLoad)/r.totalEgress)
	}
	return egressLoad / r.egress
}

// trimToProviderLimits returns vms without the least used VMs of each provider that exceeds its quota.
func (m *model) trimToProviderLimits(vms, usedVMs []float64) []float64 {
	vms = slices.Clone(vms)
	for provider, limit := range m.providerLimits {
		for {
			total := 0.0
			leastUsed := -1
			for index, count := range vms {
				if region := &m.regions[index]; region.provider == provider {
					total += count
					if count > float64(region.minCount) &&
						(leastUsed < 0 || count-usedVMs[index] > vms[leastUsed]-usedVMs[leastUsed]) {
						leastUsed = index
					}
				}
			}
			if total <= limit {
				break
			}
			vms[leastUsed]--
		}
	}
	return vms
}

// computeVMCost returns the exact cost of possibly fractional VM counts at rate.
func (m *model) computeVMCost(vms []float64, rate float64) float64 {
	total := 0.0
	for index, count := range vms {
		if count == 0 {
			continue
		}
		for class := range vmClassCount {
			spendRate, _ := m.regions[index].costs[class].applyIncrement(rate).computeSpendRate(rate)
			total += m.regions[index].splitCount(class, count) * spendRate
		}
	}
	return total / rate
}

// buildPlan converts c to the problem's units. It raises a rate that rounding errors left below minRate.
func (m *model) buildPlan(c *candidate, minRate units.Gbps) *Plan {
	const significantDigits = 10
	rate := c.rate * float64(m.rateUnit)
	precision := math.Pow10(significantDigits - int(math.Ceil(math.Log10(rate))))
	plan := &Plan{Rate: max(minRate, units.Gbps(math.Round(rate*precision)/precision)), VMs: map[string]int{}}
	plan.TransferTime = units.ConvertSeconds(m.problem.getGigabits() / float64(plan.Rate))
	for index, count := range c.vms {
		if count > 0 {
			plan.VMs[m.regions[index].Name] = int(count)
		}
	}
	for _, f := range c.flows {
		mask := m.commodities[f.tree.commodity].mask
		loadFactor := m.commodities[f.tree.commodity].getLoadFactor(mask)
		route := Route{DestinationMask: mask, Share: f.rate, Rate: plan.Rate * units.Gbps(f.rate*loadFactor)}
		for _, e := range f.tree.edges {
			route.Links = append(route.Links, m.getLinkKey(e.src, e.dst))
		}
		plan.Routes = append(plan.Routes, route)
	}
	slices.SortStableFunc(plan.Routes, func(a, b Route) int {
		return cmp.Or(cmp.Compare(a.DestinationMask, b.DestinationMask), cmp.Compare(b.Share, a.Share))
	})
	plan.Cost = m.problem.ComputeCost(plan)
	return plan
}
