package ideal

import (
	"cmp"
	"math"
	"slices"
)

const (
	// maxSteinerNodeCount ends a search for a tree with a weaker, but valid, bound.
	maxSteinerNodeCount = 200
	// Each round adds the best flowsPerEpoch flows of each epoch, and the best flow of each service.
	flowsPerEpoch = 8
	// scheduleTolerance is the part of the mean rate that further flows may still add.
	scheduleTolerance = 5e-4
	rebuildRoundCount = 4
	maxRoundCount     = 1000
)

// epochPrices are the dual values of one epoch, per wire GB. Any that are not negative prove a bound.
type epochPrices struct {
	// cent is the value of money.
	cent                    float64
	stores, egress, ingress []float64
	links                   map[int]float64
}

func (p *schedule) getDual(kind variableKind, epochIndex, index int) float64 {
	if row, exists := p.variables[variableKey{kind, epochIndex, index}]; exists {
		return max(p.program.ComputeRowPrice(row), 0)
	}
	return 0
}

func (p *schedule) getEpochPrices(epochIndex int) *epochPrices {
	prices := &epochPrices{cent: p.getDual(budgetRow, 0, 0), links: map[int]float64{}}
	getPrice := func(kind variableKind, index int) float64 {
		return p.getDual(kind, epochIndex, index) / max(p.getTimeShare(epochIndex), math.SmallestNonzeroFloat32)
	}
	for index := range p.Stores {
		prices.stores = append(prices.stores, getPrice(storeRow, index))
	}
	// idleValues holds what a VM costs beyond the value of its capacities.
	var idleValues []float64
	for index, region := range p.Regions {
		prices.egress = append(prices.egress, getPrice(egressRow, index))
		prices.ingress = append(prices.ingress, getPrice(ingressRow, index))
		idleValues = append(idleValues, -prices.computeVMValue(index, region))
	}
	for index, link := range p.Links {
		if price := getPrice(linkRow, index); price > 0 {
			prices.links[index] = price
			idleValues[link.Src] -= price * p.getLinkRate(epochIndex, index)
		}
	}
	// Only a region without VMs has such a value. Moving it onto the egress keeps the duals optimal.
	for index, value := range idleValues {
		prices.egress[index] += max(value, 0) * gbpsPerGBPerSecond / float64(p.Regions[index].VMEgress)
	}
	return prices
}

func (p *schedule) computeArcWeights(prices *epochPrices) arcWeights {
	weights := make(arcWeights, len(p.Regions))
	for dst := range weights {
		for src := range weights[dst] {
			weights[dst][src] = math.Inf(1)
		}
	}
	for index, link := range p.Links {
		weights[link.Dst][link.Src] = prices.cent*float64(link.Price)*centsPerUSD +
			prices.egress[link.Src] + prices.ingress[link.Dst] + prices.links[index]
	}
	return weights
}

// computeStoreWeight returns what the reads and writes of a service cost, whatever its tree.
func (p *schedule) computeStoreWeight(serviceIndex int, prices *epochPrices) (weight float64) {
	for _, index := range p.listStoreIndexes(serviceIndex) {
		weight += prices.stores[index]
		if p.Stores[index].UsesVMEgress && index > 0 {
			weight += prices.egress[p.Destinations[index-1]]
		}
	}
	return weight * p.computePayloadShare()
}

// pricedFlow is a flow that delivers a value of gain per GB beyond its weight.
type pricedFlow struct {
	*flow
	gain float64
}

// priceFlows returns the flows that improve the solved program, best first. It also returns the value of all demands
// per wire GB, after lowering that of each until no tree delivers more than its weight in any epoch.
func (p *schedule) priceFlows(nodeCount int) (improving []pricedFlow, provedValue float64) {
	const minGain = 1e-7
	factors := slices.Repeat([]float64{1}, len(p.ListDemands()))
	for epochIndex, e := range p.epochs {
		if e.activeSeconds == 0 {
			continue
		}
		prices := p.getEpochPrices(epochIndex)
		search := steinerSearch{weights: p.computeArcWeights(prices), source: p.Source}
		for serviceIndex, served := range p.services {
			var value float64
			for _, index := range served.partIndexes {
				value += p.getDual(partRow, 0, index)
			}
			storeWeight := p.computeStoreWeight(serviceIndex, prices)
			if value <= storeWeight {
				continue
			}
			search.bestTree, search.bestWeight, search.remainingNodeCount = nil, value-storeWeight, nodeCount
			factor := &factors[p.parts[served.partIndexes[0]].demandIndex]
			*factor = min(*factor, (storeWeight+search.search(served.terminals, 0, e.allowed))/value)
			if gain := value - storeWeight - search.bestWeight; gain > minGain {
				f := &flow{epochIndex: epochIndex, serviceIndex: serviceIndex}
				for _, a := range search.bestTree {
					f.linkIndexes = append(f.linkIndexes, p.linkIndexes[a])
				}
				improving = append(improving, pricedFlow{f, gain})
			}
		}
	}
	for index, part := range p.parts {
		provedValue += factors[part.demandIndex] * part.share * p.getDual(partRow, 0, index)
	}
	slices.SortStableFunc(improving, func(a, b pricedFlow) int { return cmp.Compare(b.gain, a.gain) })
	return improving, provedValue
}

// solve generates flows until the program is optimal. It returns the second result of priceFlows.
func (p *schedule) solve() (provedValue float64, err error) {
	p.rebuildProgram()
	nodeCount := 1
	for round := 1; ; round++ {
		if err := p.solveFlows(); err != nil {
			return 0, err
		}
		improving, provedValue := p.priceFlows(nodeCount)
		if p.estimateGain(improving) <= scheduleTolerance || round >= maxRoundCount {
			if nodeCount == maxSteinerNodeCount {
				return provedValue, nil
			}
			nodeCount = maxSteinerNodeCount
		}
		if round%rebuildRoundCount == 0 {
			p.rebuildProgram()
		}
		epochCounts, isServed := make([]int, len(p.epochs)), make([]bool, len(p.services))
		for _, f := range improving {
			if epochCounts[f.epochIndex] < flowsPerEpoch || !isServed[f.serviceIndex] {
				epochCounts[f.epochIndex]++
				isServed[f.serviceIndex] = true
				p.addFlow(f.flow)
			}
		}
	}
}

// estimateGain returns the relative gain in rate if each demand took the best of improving.
func (p *schedule) estimateGain(improving []pricedFlow) (gain float64) {
	isCounted := map[int]bool{}
	for _, f := range improving {
		if served := p.parts[p.services[f.serviceIndex].partIndexes[0]]; !isCounted[served.demandIndex] {
			isCounted[served.demandIndex] = true
			gain += served.share * f.gain
		}
	}
	return gain
}
