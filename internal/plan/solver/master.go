package solver

import (
	"cmp"
	"math"
	"slices"

	"github.com/hopcopy/hopcopy/internal/plan/solver/lp"
)

// subproblem is a node of the branch-and-bound tree: bounds on the rate, on VM counts and on volume tiers.
type subproblem struct {
	rate     interval
	totalVMs interval
	vms      []interval
	tiers    []tierRange
	// billingRate, if not zero, replaces rate.upper as the rate at which billing increments are counted.
	billingRate float64
	// poolLines, if not nil, replaces the secants of tiers as the cost of each pool.
	poolLines []tierLine
}

// listRegions returns the regions that may have a VM.
func (n *subproblem) listRegions() (regions []int) {
	for region, bounds := range n.vms {
		if bounds.upper > 0 {
			regions = append(regions, region)
		}
	}
	return regions
}

type interval struct{ lower, upper float64 }

// element names a row or a column of the master independently of its lp.Variable, which changes with each rebuild.
type element struct {
	kind elementKind
	// index is that of a commodity, a region or a link, according to kind.
	index int32
}

type elementKind uint8

const (
	liveVMColumn = elementKind(liveVM)
	newVMColumn  = elementKind(newVM)
	rateColumn   = elementKind(iota)
	idleVMColumn
	surplusColumn
	treeColumn
	spendRow
	totalVMRow
	providerRow
	vmLoadRow
	storeRow
	commodityRow
	egressRow
	totalEgressRow
	egressQuotaRow
	ingressRow
	linkRateRow
	linkCapacityRow
	elementKindCount
)

const (
	absent lp.Variable = -1
	// spareTreeCount is the number of nonbasic trees that a rebuild keeps.
	spareTreeCount = 30
)

// warmStart is the part of a solved master that a related subproblem starts from.
type warmStart struct {
	// trees begins with basicTreeCount basic trees.
	trees          []*tree
	basicTreeCount int
	// statuses lists the nonbasic rows, and the other columns that are not at their lower bound.
	statuses []elementStatus
	rate     float64
}

type elementStatus struct {
	element
	status lp.BasisStatus
}

// master is the linear relaxation of a subproblem, restricted to the generated trees and the rows that they touch.
//
// Its spend row is cost times rate, which is linear except for the product of VM counts and their spend rates.
// That product is underestimated by an expression that is exact at the lower bound of either factor.
type master struct {
	model   *model
	program lp.Program
	node    *subproblem
	// demands is nil if all commodities have the same rate.
	demands *demandGoal
	// variables[kind][index] is the inverse of elements.
	variables   [elementKindCount][]lp.Variable
	elements    []element
	trees       []*tree
	treeColumns []lp.Variable
	// The spend rate is the spend row's activity + spendOffset + costOffset * rate.
	spendOffset, costOffset float64
	// poolSlopes holds each pool's cost per unit of load in this subproblem.
	poolSlopes []float64
	terms      []lp.Term
}

func newMaster(m *model, demands *demandGoal) *master {
	result := &master{model: m, demands: demands, poolSlopes: make([]float64, len(m.pools))}
	for kind := range elementKindCount {
		length := max(len(m.regions), len(m.commodities), len(m.providerLimits), 1+len(m.destinations))
		if kind >= linkRateRow {
			length = len(m.links)
		}
		result.variables[kind] = slices.Repeat([]lp.Variable{absent}, length)
	}
	return result
}

func (m *master) registerElement(kind elementKind, index int, variable lp.Variable) {
	m.variables[kind][index] = variable
	m.elements = append(m.elements, element{kind, int32(index)})
}

func (m *master) makeTerm(kind elementKind, index int, coefficient float64) lp.Term {
	return lp.Term{Variable: m.variables[kind][index], Coefficient: coefficient}
}

// getValue returns the value of an element, which is zero when the element is absent.
func (m *master) getValue(kind elementKind, index int) float64 {
	if variable := m.variables[kind][index]; variable != absent {
		return m.program.Value(variable)
	}
	return 0
}

// rebuildProgram replaces the program with the relaxation of node. A finite maxCost constrains the spend row.
func (m *master) rebuildProgram(node *subproblem, start *warmStart, maxCost float64) {
	for _, e := range m.elements {
		m.variables[e.kind][e.index] = absent
	}
	m.program.Reset()
	m.node = node
	m.elements = m.elements[:0]
	m.trees = m.trees[:0]
	m.treeColumns = m.treeColumns[:0]

	spendSlope, idleSpendRate := m.linearizeVMCosts(min(max(start.rate, node.rate.lower), node.rate.upper))
	for index, pool := range m.model.pools {
		secant := pool.computeSecant(node.tiers[index])
		if node.poolLines != nil {
			secant = node.poolLines[index]
		}
		m.poolSlopes[index] = secant.slope
		spendSlope += secant.intercept
	}
	spendLimit := math.Inf(1)
	m.costOffset = 0
	if !math.IsInf(maxCost, 1) {
		m.costOffset = maxCost
		spendLimit = -m.spendOffset
	}
	m.registerElement(spendRow, 0, m.program.AddRow(math.Inf(-1), spendLimit))
	m.registerElement(totalVMRow, 0, m.program.AddRow(node.totalVMs.lower, node.totalVMs.upper))
	m.registerElement(rateColumn, 0,
		m.program.AddColumn(0, node.rate.lower, node.rate.upper, m.makeTerm(spendRow, 0, spendSlope-m.costOffset)))
	// The idle column stands for VMs in regions that the program does not hold yet.
	m.registerElement(idleVMColumn, 0,
		m.program.AddColumn(0, 0, math.Inf(1), m.makeTerm(spendRow, 0, idleSpendRate), m.makeTerm(totalVMRow, 0, 1)))
	for commodity := range m.model.commodities {
		m.registerElement(commodityRow, commodity, m.program.AddRow(0, 0, m.makeTerm(rateColumn, 0, -1)))
	}
	for region, bounds := range node.vms {
		if bounds.lower > 0 {
			m.ensureVMColumns(region)
		}
	}
	m.addLocationRows()
	if m.demands != nil {
		m.addSurplusColumns(m.demands)
	}
	for _, t := range start.trees {
		if !slices.ContainsFunc(t.edges, func(e edge) bool { return node.vms[e.dst].upper == 0 }) {
			m.addTree(t)
		}
	}
	m.loadBasis(start)
}

// addLocationRows adds the limits of the VMs that read or write a store.
func (m *master) addLocationRows() {
	for index := range m.model.regions {
		region := &m.model.regions[index]
		if region.vmsPerRate > 0 {
			m.addVMRow(vmLoadRow, index, index, m.makeTerm(rateColumn, 0, region.vmsPerRate))
		}
		if region.totalEgress > 0 {
			m.addVMRow(totalEgressRow, index, index, m.makeTerm(rateColumn, 0, region.writeLoad/region.totalEgress))
		}
	}
}

func (m *master) getVMCost(region int, class vmClass) vmCost {
	return m.model.regions[region].costs[class].applyIncrement(cmp.Or(m.node.billingRate, m.node.rate.upper))
}

// linearizeVMCosts replaces the spend rate of the mandatory VMs by its tangent at referenceRate, and sets spendOffset.
// It returns the tangent's slope and the lowest spend rate of any optional VM.
func (m *master) linearizeVMCosts(referenceRate float64) (spendSlope, lowestSpendRate float64) {
	m.spendOffset = 0
	lowestSpendRate = m.getVMSpendRate(m.model.source, newVM)
	for index, bounds := range m.node.vms {
		region := &m.model.regions[index]
		for class := range vmClassCount {
			count := region.splitCount(class, bounds.lower)
			if count > 0 {
				value, slope := m.getVMCost(index, class).computeSpendRate(referenceRate)
				spendSlope += count * slope
				m.spendOffset += count * (value - slope*referenceRate - m.getVMSpendRate(index, class))
			}
			if region.splitCount(class, bounds.upper) > count {
				lowestSpendRate = min(lowestSpendRate, m.getVMSpendRate(index, class))
			}
		}
	}
	return spendSlope, lowestSpendRate
}

// getVMSpendRate returns a VM column's coefficient in the spend row.
func (m *master) getVMSpendRate(region int, class vmClass) float64 {
	value, _ := m.getVMCost(region, class).computeSpendRate(m.node.rate.lower)
	return value
}

func (m *master) ensureVMColumns(index int) {
	region := &m.model.regions[index]
	bounds := m.node.vms[index]
	for class := range vmClassCount {
		if upper := region.splitCount(class, bounds.upper); upper > 0 && m.variables[class][index] == absent {
			terms := []lp.Term{m.makeTerm(spendRow, 0, m.getVMSpendRate(index, class)), m.makeTerm(totalVMRow, 0, 1)}
			if region.provider > 0 {
				m.ensureRow(providerRow, region.provider, m.model.providerLimits[region.provider])
				terms = append(terms, m.makeTerm(providerRow, region.provider, 1))
			}
			column := m.program.AddColumn(0, region.splitCount(class, bounds.lower), upper, terms...)
			m.registerElement(elementKind(class), index, column)
		}
	}
}

func (m *master) ensureRow(kind elementKind, index int, limit float64) {
	if m.variables[kind][index] == absent {
		m.registerElement(kind, index, m.program.AddRow(math.Inf(-1), limit))
	}
}

// addVMRow adds the constraint that a load, measured in VMs, is at most the VM count of region.
func (m *master) addVMRow(kind elementKind, index, region int, loads ...lp.Term) {
	m.ensureVMColumns(region)
	terms := append(make([]lp.Term, 0, 1+vmClassCount), loads...)
	for class := range vmClassCount {
		if m.variables[class][region] != absent {
			terms = append(terms, m.makeTerm(elementKind(class), region, -1))
		}
	}
	m.registerElement(kind, index, m.program.AddRow(math.Inf(-1), 0, terms...))
}

func (m *master) addTree(t *tree) {
	cost := t.cost
	for _, e := range t.edges {
		cost += e.load * m.poolSlopes[m.model.links[m.model.getLinkIndex(e.src, e.dst)].pool]
	}
	m.terms = append(m.terms[:0], m.makeTerm(spendRow, 0, cost), m.makeTerm(commodityRow, t.commodity, 1))
	addVMLoad := func(kind elementKind, index, region int, load float64) {
		if m.variables[kind][index] == absent {
			m.addVMRow(kind, index, region)
		}
		m.terms = append(m.terms, m.makeTerm(kind, index, load))
	}
	for _, e := range t.edges {
		index := m.model.getLinkIndex(e.src, e.dst)
		link := &m.model.links[index]
		egress := m.model.regions[e.src].egress
		addVMLoad(egressRow, e.src, e.src, e.load/egress)
		addVMLoad(ingressRow, e.dst, e.dst, e.load/m.model.regions[e.dst].ingress)
		if totalEgress := m.model.regions[e.src].totalEgress; totalEgress > 0 {
			addVMLoad(totalEgressRow, e.src, e.src, e.load/totalEgress)
		}
		if quota := m.model.regions[e.src].egressQuota; !math.IsInf(quota, 1) {
			m.ensureRow(egressQuotaRow, e.src, 1)
			m.terms = append(m.terms, m.makeTerm(egressQuotaRow, e.src, e.load/quota))
		}
		if link.ratePerVM < egress {
			addVMLoad(linkRateRow, index, e.src, e.load/link.ratePerVM)
		}
		if !math.IsInf(link.capacity, 1) {
			m.ensureRow(linkCapacityRow, index, 1)
			m.terms = append(m.terms, m.makeTerm(linkCapacityRow, index, e.load/link.capacity))
		}
	}
	column := m.program.AddColumn(0, 0, math.Inf(1), m.terms...)
	m.registerElement(treeColumn, 0, column)
	m.trees = append(m.trees, t)
	m.treeColumns = append(m.treeColumns, column)
}

// getInitialStatus returns the status that an element has in a new program.
func (e element) getInitialStatus() lp.BasisStatus {
	if e.kind >= spendRow {
		return lp.Basic
	}
	return lp.AtLowerBound
}

func (m *master) loadBasis(start *warmStart) {
	statuses := make([]lp.BasisStatus, len(m.elements))
	for variable, e := range m.elements {
		statuses[variable] = e.getInitialStatus()
	}
	for _, saved := range start.statuses {
		if variable := m.variables[saved.kind][saved.index]; variable != absent {
			statuses[variable] = saved.status
		}
	}
	for index, t := range m.trees {
		if slices.Contains(start.trees[:start.basicTreeCount], t) {
			statuses[m.treeColumns[index]] = lp.Basic
		}
	}
	m.program.LoadBasis(statuses)
}

// saveWarmStart returns the basis of the solved program and the nonbasic trees of lowest reduced cost.
func (m *master) saveWarmStart() *warmStart {
	start := &warmStart{rate: m.getValue(rateColumn, 0)}
	var nonbasic []int
	for index, column := range m.treeColumns {
		if m.program.BasisStatus(column) == lp.Basic {
			start.trees = append(start.trees, m.trees[index])
		} else {
			nonbasic = append(nonbasic, index)
		}
	}
	start.basicTreeCount = len(start.trees)
	slices.SortFunc(nonbasic, func(a, b int) int {
		return cmp.Or(
			cmp.Compare(m.program.ComputeReducedCost(m.treeColumns[a]), m.program.ComputeReducedCost(m.treeColumns[b])), b-a,
		)
	})
	for _, index := range nonbasic[:min(len(nonbasic), spareTreeCount)] {
		start.trees = append(start.trees, m.trees[index])
	}
	for variable, e := range m.elements {
		if status := m.program.BasisStatus(lp.Variable(variable)); e.kind != treeColumn &&
			status != e.getInitialStatus() {
			start.statuses = append(start.statuses, elementStatus{e, status})
		}
	}
	return start
}

// getCost returns the relaxed cost of the current solution, without the model's fixed cost.
func (m *master) getCost() float64 {
	return (m.getValue(spendRow, 0)+m.spendOffset)/m.getValue(rateColumn, 0) + m.costOffset
}
