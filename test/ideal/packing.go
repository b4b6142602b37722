package ideal

import (
	"fmt"
	"math"
	"slices"

	"github.com/hopcopy/hopcopy/internal/localcloud/scenario"
	"github.com/hopcopy/hopcopy/internal/plan/solver/lp"
)

// The linear program counts GB/s and cents, which keeps VM prices far above the solver's tolerances.
const (
	gbpsPerGBPerSecond = 8
	centsPerUSD        = 100
	// priceTolerance is the least gain, in cents per GB, for which a tree is added.
	priceTolerance = 1e-6
)

// packingProblem is the state of the cloud at one instant. Its solution packs multicast trees and fractional VMs
// so as to maximize price * rate - cost. It shares no code with the product's planner above the simplex.
type packingProblem struct {
	// linkFactors is indexed like Scenario.Links, and the VM bounds like Scenario.Regions.
	linkFactors    []float64
	minVMs, maxVMs []float64
	// price is the value of a wire GB that reaches every destination, in dollars.
	price float64
}

// packing is the solution of a packingProblem.
type packing struct {
	// rate is in wire GB per second, and cost in dollars per second.
	rate, cost float64
	vms        []float64
	// relevantLinks holds the links with a load or a dual value. No other link's rate affects the optimum.
	relevantLinks []int
}

func (p packing) computeValue(price float64) float64 { return price*p.rate - p.cost }

// treePacker solves packing problems by column generation.
type treePacker struct {
	scenario *scenario.Scenario
	steiner  *steinerSolver
	// trees holds the link indexes of each tree column. Those that were competitive start the next solve.
	trees [][]int

	problem     packingProblem
	program     lp.Program
	treeColumns []lp.Variable
	// Regions and links get their rows when a tree first uses them.
	regions    []*regionVariables
	linkRows   map[int]lp.Variable
	storeTerms []lp.Term
}

type regionVariables struct{ vms, egress, ingress lp.Variable }

func newTreePacker(s *scenario.Scenario) *treePacker {
	return &treePacker{scenario: s, steiner: newSteinerSolver(s)}
}

func (p *treePacker) solve(problem packingProblem) (packing, error) {
	p.problem = problem
	p.program.Reset()
	p.treeColumns = p.treeColumns[:0]
	p.regions = make([]*regionVariables, len(p.scenario.Regions))
	p.linkRows = map[int]lp.Variable{}
	p.storeTerms = p.addStoreRows()
	for region, count := range problem.minVMs {
		if count > 0 {
			p.getRegion(region)
		}
	}
	for _, tree := range p.trees {
		p.addTree(tree)
	}
	for {
		if err := p.program.Solve(); err != nil {
			return packing{}, fmt.Errorf("pack trees at $%v per GB: %w", problem.price, err)
		}
		weight, tree := p.steiner.findMinimumTree(p.computeWeights())
		isKnown := slices.ContainsFunc(p.trees, func(other []int) bool { return slices.Equal(tree, other) })
		if isKnown || weight >= problem.price*centsPerUSD-priceTolerance {
			return p.extractPacking(), nil
		}
		p.trees = append(p.trees, tree)
		p.addTree(tree)
	}
}

func computeUSDPerSecond(r scenario.Region) float64 { return float64(r.VMPrice) / secondsPerHour }

func addCapacityRow(program *lp.Program, vms lp.Variable, gbpsPerVM float64) lp.Variable {
	return program.AddRow(math.Inf(-1), 0, lp.Term{Variable: vms, Coefficient: -gbpsPerVM / gbpsPerGBPerSecond})
}

func (p *treePacker) getRegion(index int) *regionVariables {
	if p.regions[index] == nil {
		region := p.scenario.Regions[index]
		vms := p.program.AddColumn(computeUSDPerSecond(region)*centsPerUSD, p.problem.minVMs[index],
			p.problem.maxVMs[index])
		p.regions[index] = &regionVariables{
			vms:     vms,
			egress:  addCapacityRow(&p.program, vms, float64(region.VMEgress)),
			ingress: addCapacityRow(&p.program, vms, float64(region.VMIngress)),
		}
	}
	return p.regions[index]
}

func (p *treePacker) addTree(tree []int) {
	terms := slices.Clone(p.storeTerms)
	for _, index := range tree {
		link := &p.scenario.Links[index]
		src := p.getRegion(link.Src)
		dst := p.getRegion(link.Dst)
		if _, exists := p.linkRows[index]; !exists {
			p.linkRows[index] = addCapacityRow(&p.program, src.vms, float64(link.RatePerVM)*p.problem.linkFactors[index])
		}
		for _, row := range []lp.Variable{src.egress, dst.ingress, p.linkRows[index]} {
			terms = append(terms, lp.Term{Variable: row, Coefficient: 1})
		}
	}
	cost := (p.computeTreePrice(tree) - p.problem.price) * centsPerUSD
	p.treeColumns = append(p.treeColumns, p.program.AddColumn(cost, 0, math.Inf(1), terms...))
}

func (p *treePacker) computeTreePrice(tree []int) (price float64) {
	for _, index := range tree {
		price += float64(p.scenario.Links[index].Price)
	}
	return price
}

// computeWeights returns each link's price plus the dual values of the capacities that it uses.
func (p *treePacker) computeWeights() []float64 {
	getDual := func(row lp.Variable) float64 { return max(p.program.ComputeRowPrice(row), 0) }
	egressDuals := make([]float64, len(p.regions))
	ingressDuals := make([]float64, len(p.regions))
	for index, variables := range p.regions {
		switch region := p.scenario.Regions[index]; {
		case p.problem.maxVMs[index] == 0:
			egressDuals[index] = math.Inf(1)
			ingressDuals[index] = math.Inf(1)
		case variables == nil: // This dual value is feasible for the missing VM column.
			egress := float64(region.VMEgress) / gbpsPerGBPerSecond
			egressDuals[index] = computeUSDPerSecond(region) * centsPerUSD / egress
		default:
			egressDuals[index] = getDual(variables.egress)
			ingressDuals[index] = getDual(variables.ingress)
		}
	}
	weights := make([]float64, len(p.scenario.Links))
	for index := range weights {
		link := &p.scenario.Links[index]
		weights[index] = float64(link.Price)*centsPerUSD + egressDuals[link.Src] + ingressDuals[link.Dst]
	}
	for index, row := range p.linkRows {
		weights[index] += getDual(row)
	}
	return weights
}

func (p *treePacker) extractPacking() packing {
	// keptReducedCost is in cents per GB.
	const keptReducedCost = 0.01
	result := packing{vms: make([]float64, len(p.regions))}
	for index, variables := range p.regions {
		if variables != nil {
			result.vms[index] = p.program.Value(variables.vms)
			result.cost += result.vms[index] * computeUSDPerSecond(p.scenario.Regions[index])
		}
	}
	var keptTrees [][]int
	for index, tree := range p.trees {
		if rate := p.program.Value(p.treeColumns[index]); rate > priceTolerance {
			result.rate += rate
			result.cost += rate * p.computeTreePrice(tree)
			result.relevantLinks = append(result.relevantLinks, tree...)
		}
		if p.program.ComputeReducedCost(p.treeColumns[index]) < keptReducedCost {
			keptTrees = append(keptTrees, tree)
		}
	}
	p.trees = keptTrees
	for index, row := range p.linkRows {
		if p.program.ComputeRowPrice(row) > 0 {
			result.relevantLinks = append(result.relevantLinks, index)
		}
	}
	return result
}
