package ideal

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/localcloud/scenario"
	"github.com/hopcopy/hopcopy/internal/plan/solver/lp"
)

// A part is the data of one demand at some of its destinations: one that has an outage, or all the others.
type part struct {
	demandIndex     int
	destinationMask uint32
	share           float64
}

// A service is what one tree delivers: any parts of one demand. The others follow on trees of their own, from the source.
type service struct {
	partIndexes     []int
	destinationMask uint32
	terminals       regionSet
}

// A flow is a tree that runs throughout one epoch.
type flow struct {
	epochIndex, serviceIndex int
	linkIndexes              []int
	column                   lp.Variable
	status                   lp.BasisStatus
}

type variableKind int

const (
	progressColumn variableKind = iota
	vmColumn
	budgetRow
	partRow
	storeRow
	egressRow
	ingressRow
	linkRow
)

// variableKey names a row or a column other than a flow. index is that of a part, a store, a region or a link.
type variableKey struct {
	kind              variableKind
	epochIndex, index int
}

// schedule is the linear program that sends the largest share of every demand within some epochs, at their mean
// capacities, and for that share of a budget. It shares no code with the product's planner above the simplex.
//
// Rates are in wire GB/s. Rows that span epochs hold means over all of them, and money is in cents.
type schedule struct {
	*scenario.Scenario
	epochs   []*epoch
	parts    []part
	services []service
	// budget is in dollars, and may be infinite. costWeight is the objective's price of a cent, in GB.
	budget, costWeight float64
	totalSeconds       float64

	program   lp.Program
	variables map[variableKey]lp.Variable
	flows     []*flow
	// linkIndexes is the inverse of Links.
	linkIndexes map[arc]int
}

func newSchedule(s *scenario.Scenario, epochs []*epoch, budget float64) (*schedule, error) {
	const maxOutageCount = 4
	if len(s.Regions) > maxRegionCount {
		return nil, fmt.Errorf("the scenario has %d regions, expected at most %d", len(s.Regions), maxRegionCount)
	}
	p := &schedule{Scenario: s, epochs: epochs, budget: budget, linkIndexes: map[arc]int{}}
	for index, link := range s.Links {
		p.linkIndexes[arc{link.Src, link.Dst}] = index
	}
	var outageMask uint32
	for _, e := range epochs {
		p.totalSeconds += e.activeSeconds
		for index, region := range s.Destinations {
			if !e.allowed.contains(region) {
				outageMask |= 1 << index
			}
		}
	}
	if count := bits.OnesCount32(outageMask); count > maxOutageCount {
		return nil, fmt.Errorf("%d destinations have an outage, expected at most %d", count, maxOutageCount)
	}
	p.totalSeconds = max(p.totalSeconds, 1)
	for index, demand := range s.ListDemands() {
		p.addDemand(index, demand, outageMask)
	}
	return p, nil
}

func (p *schedule) addDemand(demandIndex int, demand scenario.Demand, outageMask uint32) {
	firstIndex := len(p.parts)
	if mask := demand.DestinationMask &^ outageMask; mask != 0 {
		p.parts = append(p.parts, part{demandIndex, mask, demand.Share})
	}
	for index := range bitmask.IterateIndexes(demand.DestinationMask & outageMask) {
		p.parts = append(p.parts, part{demandIndex, 1 << index, demand.Share})
	}
	for selection := uint32(1); selection < 1<<(len(p.parts)-firstIndex); selection++ {
		var added service
		for offset := range bitmask.IterateIndexes(selection) {
			added.partIndexes = append(added.partIndexes, firstIndex+offset)
			added.destinationMask |= p.parts[firstIndex+offset].destinationMask
		}
		for index := range bitmask.IterateIndexes(added.destinationMask) {
			added.terminals |= 1 << p.Destinations[index]
		}
		p.services = append(p.services, added)
	}
}

func (p *schedule) makeTerm(kind variableKind, epochIndex, index int, coefficient float64) lp.Term {
	return lp.Term{Variable: p.variables[variableKey{kind, epochIndex, index}], Coefficient: coefficient}
}

func (p *schedule) getValue(kind variableKind, epochIndex, index int) float64 {
	if variable, exists := p.variables[variableKey{kind, epochIndex, index}]; exists {
		return p.program.Value(variable)
	}
	return 0
}

// getMeanRate returns the wire rate of the progress column: that at which the epochs would send all demands.
func (p *schedule) getMeanRate() float64 { return p.getValue(progressColumn, 0, 0) }

// rebuildProgram starts again from the basis, which clears rounding errors. It drops idle flows and slack link rows.
func (p *schedule) rebuildProgram() {
	const keptReducedCost = 1e-3
	statuses := map[variableKey]lp.BasisStatus{}
	for key, variable := range p.variables {
		statuses[key] = p.program.BasisStatus(variable)
	}
	flows := slices.DeleteFunc(p.flows, func(f *flow) bool {
		f.status = p.program.BasisStatus(f.column)
		return p.program.ComputeReducedCost(f.column) > keptReducedCost
	})
	p.program.Reset()
	p.flows, p.variables = nil, map[variableKey]lp.Variable{}
	p.addSharedRows()
	for _, f := range flows {
		p.addFlow(f)
	}
	for _, key := range slices.SortedFunc(maps.Keys(statuses), variableKey.compare) {
		if key.kind == linkRow && statuses[key] != lp.Basic {
			p.addLinkRow(key.epochIndex, key.index)
		}
	}
	basis := make([]lp.BasisStatus, len(p.variables)+len(p.flows))
	for key, variable := range p.variables {
		status, exists := statuses[key]
		if !exists && key.kind >= budgetRow {
			status = lp.Basic
		}
		basis[variable] = status
	}
	for _, f := range p.flows {
		basis[f.column] = f.status
	}
	p.program.LoadBasis(basis)
}

func (k variableKey) compare(other variableKey) int {
	return cmp.Or(int(k.kind-other.kind), k.epochIndex-other.epochIndex, k.index-other.index)
}

func (p *schedule) addSharedRows() {
	budgetLimit, budgetPerGB := 0.0, p.budget*centsPerUSD/computeWireGB(p.Scenario)
	if math.IsInf(p.budget, 1) {
		budgetLimit, budgetPerGB = p.budget, 0
	}
	row := p.program.AddRow(math.Inf(-1), budgetLimit)
	p.program.SetCost(row, p.costWeight)
	p.variables[variableKey{kind: budgetRow}] = row
	terms := []lp.Term{{Variable: row, Coefficient: -budgetPerGB}}
	for index, part := range p.parts {
		p.variables[variableKey{partRow, 0, index}] = p.program.AddRow(math.Inf(-1), 0)
		terms = append(terms, p.makeTerm(partRow, 0, index, part.share))
	}
	p.variables[variableKey{kind: progressColumn}] = p.program.AddColumn(-1, 0, math.Inf(1), terms...)
	for epochIndex := range p.epochs {
		for index, store := range p.Stores {
			if store.Bandwidth > 0 {
				p.variables[variableKey{storeRow, epochIndex, index}] = p.program.AddRow(
					math.Inf(-1), float64(store.Bandwidth)/gbpsPerGBPerSecond)
			}
		}
	}
}

func (p *schedule) getTimeShare(epochIndex int) float64 {
	return p.epochs[epochIndex].activeSeconds / p.totalSeconds
}

// makeRegionTerm returns a load on the egress or the ingress of a region, whose VMs and rows it adds on first use.
func (p *schedule) makeRegionTerm(kind variableKind, epochIndex, index int, load float64) lp.Term {
	if _, exists := p.variables[variableKey{vmColumn, epochIndex, index}]; !exists {
		region := p.Regions[index]
		cost := p.makeTerm(budgetRow, 0, 0, computeUSDPerSecond(region)*centsPerUSD*p.getTimeShare(epochIndex))
		vms := p.program.AddColumn(0, 0, p.epochs[epochIndex].meanVMCounts[index], cost)
		p.variables[variableKey{vmColumn, epochIndex, index}] = vms
		p.variables[variableKey{egressRow, epochIndex, index}] = addCapacityRow(&p.program, vms, float64(region.VMEgress))
		p.variables[variableKey{ingressRow, epochIndex, index}] = addCapacityRow(&p.program, vms, float64(region.VMIngress))
	}
	return p.makeTerm(kind, epochIndex, index, load)
}

func (p *schedule) computePayloadShare() float64 { return 1 / (1 + p.WireOverhead) }

// listStoreIndexes returns the source's store, and those that a service writes to, if the stores have limits.
func (p *schedule) listStoreIndexes(serviceIndex int) (indexes []int) {
	for index := range p.Stores {
		if index == 0 || p.services[serviceIndex].destinationMask&(1<<(index-1)) != 0 {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (p *schedule) addFlow(f *flow) {
	timeShare := p.getTimeShare(f.epochIndex)
	var terms []lp.Term
	for _, index := range p.services[f.serviceIndex].partIndexes {
		terms = append(terms, p.makeTerm(partRow, 0, index, -timeShare))
	}
	for _, index := range p.listStoreIndexes(f.serviceIndex) {
		if p.Stores[index].Bandwidth > 0 {
			terms = append(terms, p.makeTerm(storeRow, f.epochIndex, index, p.computePayloadShare()))
		}
		if p.Stores[index].UsesVMEgress && index > 0 {
			terms = append(terms, p.makeRegionTerm(egressRow, f.epochIndex, p.Destinations[index-1], p.computePayloadShare()))
		}
	}
	for _, index := range f.linkIndexes {
		link := &p.Links[index]
		terms = append(terms, p.makeTerm(budgetRow, 0, 0, float64(link.Price)*centsPerUSD*timeShare),
			p.makeRegionTerm(egressRow, f.epochIndex, link.Src, 1), p.makeRegionTerm(ingressRow, f.epochIndex, link.Dst, 1))
		if row, exists := p.variables[variableKey{linkRow, f.epochIndex, index}]; exists {
			terms = append(terms, lp.Term{Variable: row, Coefficient: 1})
		}
	}
	f.column = p.program.AddColumn(0, 0, math.Inf(1), terms...)
	p.flows = append(p.flows, f)
}

// getLinkRate returns the mean rate of a link per VM.
func (p *schedule) getLinkRate(epochIndex, linkIndex int) float64 {
	return float64(p.Links[linkIndex].RatePerVM) * p.epochs[epochIndex].getMeanLinkFactor(linkIndex) / gbpsPerGBPerSecond
}

func (p *schedule) addLinkRow(epochIndex, linkIndex int) {
	src := p.Links[linkIndex].Src
	terms := []lp.Term{p.makeRegionTerm(vmColumn, epochIndex, src, -p.getLinkRate(epochIndex, linkIndex))}
	for _, f := range p.flows {
		if f.epochIndex == epochIndex && slices.Contains(f.linkIndexes, linkIndex) {
			terms = append(terms, lp.Term{Variable: f.column, Coefficient: 1})
		}
	}
	p.variables[variableKey{linkRow, epochIndex, linkIndex}] = p.program.AddRow(math.Inf(-1), 0, terms...)
}

// solveFlows optimizes the present flows. A link gets its row only once a solution exceeds its rate.
func (p *schedule) solveFlows() error {
	const tolerance = 1e-6
	for hasViolation := true; hasViolation; {
		if err := p.program.Solve(); err != nil {
			return fmt.Errorf("schedule %d flows: %w", len(p.flows), err)
		}
		loads := map[variableKey]float64{}
		for _, f := range p.flows {
			if rate := p.program.Value(f.column); rate > 0 {
				for _, index := range f.linkIndexes {
					loads[variableKey{linkRow, f.epochIndex, index}] += rate
				}
			}
		}
		hasViolation = false
		for _, key := range slices.SortedFunc(maps.Keys(loads), variableKey.compare) {
			vmCount := p.getValue(vmColumn, key.epochIndex, p.Links[key.index].Src)
			if _, exists := p.variables[key]; !exists &&
				loads[key] > p.getLinkRate(key.epochIndex, key.index)*vmCount+tolerance {
				p.addLinkRow(key.epochIndex, key.index)
				hasViolation = true
			}
		}
	}
	return nil
}
