package ideal

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/hopcopy/hopcopy/internal/localcloud/scenario"
)

// maxPrice, in dollars per GB, exceeds the cost of any tree, and so selects the cheapest of the fastest packings.
const maxPrice = 2.0

// buildNominalProblem returns the cloud as its profile describes it, with a VM in each endpoint region.
func buildNominalProblem(s *scenario.Scenario, price float64) packingProblem {
	problem := packingProblem{
		linkFactors: slices.Repeat([]float64{1}, len(s.Links)), minVMs: make([]float64, len(s.Regions)), price: price,
	}
	for index, region := range s.Regions {
		problem.maxVMs = append(problem.maxVMs, float64(region.MaxVMs))
		if index == s.Source || slices.Contains(s.Destinations, index) {
			problem.minVMs[index] = 1
		}
	}
	return problem
}

// computeCostRange returns the dollar costs of the cheapest and the fastest nominal plans with whole VMs.
func computeCostRange(s *scenario.Scenario) (cheapestCost, fastestCost float64, err error) {
	if needsSchedule(s) {
		return computeScheduleCostRange(s)
	}
	const tolerance, markup = 1e-7, 1e-4
	packer := newTreePacker(s)
	// Dinkelbach's iteration converges to the lowest cost per GB.
	price := maxPrice
	for previous := math.Inf(1); previous-price > tolerance; {
		solution, err := packer.solve(buildNominalProblem(s, price*(1+markup)))
		if err != nil || solution.rate == 0 {
			return 0, 0, cmp.Or(err, errors.New("no route reaches every destination"))
		}
		previous = price
		price = solution.cost / solution.rate
	}
	cheapest, err := packer.solveWithWholeVMs(buildNominalProblem(s, price*(1+markup)))
	if err != nil {
		return 0, 0, err
	}
	fastest, err := packer.solveWithWholeVMs(buildNominalProblem(s, maxPrice))
	return computeWireGB(s) * cheapest.cost / cheapest.rate, computeWireGB(s) * fastest.cost / fastest.rate, err
}

// solveWithWholeVMs rounds the VM counts up, and then each one down where that raises the value.
func (p *treePacker) solveWithWholeVMs(problem packingProblem) (packing, error) {
	const tolerance = 1e-6
	relaxed, err := p.solve(problem)
	if err != nil {
		return packing{}, err
	}
	fleet := make([]float64, len(relaxed.vms))
	for region, count := range relaxed.vms {
		fleet[region] = max(math.Ceil(count-tolerance), 0)
	}
	problem.minVMs = fleet
	problem.maxVMs = fleet
	best, err := p.solve(problem)
	for region := 0; region < len(fleet) && err == nil; region++ {
		if fleet[region] < relaxed.vms[region]+tolerance {
			continue
		}
		fleet[region]--
		var candidate packing
		candidate, err = p.solve(problem)
		if candidate.rate > 0 && candidate.computeValue(problem.price) > best.computeValue(problem.price) {
			best = candidate
		} else {
			fleet[region]++
		}
	}
	return best, err
}

// EstimateDuration returns the seconds of the fastest nominal plan under the cap, without boots or faults.
func EstimateDuration(s *scenario.Scenario) (float64, error) {
	if needsSchedule(s) {
		plan, err := solveNominalSchedule(s, s.CapUSD)
		return plan.seconds, err
	}
	packer := newTreePacker(s)
	wireGB := computeWireGB(s)
	duration := 0.0
	err := searchPrice(s, s.CapUSD/wireGB, func(price float64) (integral, error) {
		solution, err := packer.solve(buildNominalProblem(s, price))
		time := (price*wireGB - s.CapUSD) / solution.computeValue(price)
		duration = max(duration, time)
		return integral{time: time, sentGB: time * solution.rate}, err
	})
	return duration, err
}
