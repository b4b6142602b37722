package ideal

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/hopcopy/hopcopy/internal/localcloud/scenario"
)

// The bound for subsets and outages is Lagrangian too, with a price for each part of each demand, for money, and for
// each capacity in each epoch. No tree delivers more value than the money and the capacities that it uses. So the value
// of all demands less the budget is at most the integral of what the capacities are worth beyond the VMs' prices.
// A schedule supplies good prices, and the integral then runs over the real events of each second.
// Any prices give a true bound. Worse ones only make the ideal faster, and so never flatter a controller.
// See journal/ideal-for-subsets.md.

const (
	// The program has at most maxEpochCount epochs, and maxEpochLoad epochs times destinations.
	maxEpochCount = 48
	maxEpochLoad  = 240
	// The coarse schedules end when their duration is within durationTolerance of the bound.
	durationTolerance = 0.01
	maxCoarseCount    = 20
)

// ComputeScheduleBound returns a lower bound on the seconds in which trees from the source deliver all demands for
// budget dollars. The destinations that have an outage may get their data on trees of their own, before or after it.
func ComputeScheduleBound(s *scenario.Scenario, budget float64) (float64, error) {
	nominal, err := solveNominalSchedule(s, budget)
	if err != nil {
		return 0, err
	}
	t := newTimeline(s)
	var bound float64
	duration := min(nominal.seconds, s.Horizon)
	for range maxCoarseCount {
		proved, err := t.proveBound(budget, duration, 1)
		if bound = max(bound, proved); err != nil || bound >= s.Horizon {
			return 0, errors.Join(err, fmt.Errorf("no policy finishes for $%.2f within horizon_s=%v", budget, s.Horizon))
		}
		if math.Abs(bound-duration) <= durationTolerance*duration && bound > 0 && !t.isOutageBoundary(bound) {
			break
		}
		duration = min(bound*(1+durationTolerance/2)+1, s.Horizon)
	}
	proved, err := t.proveBound(budget, duration, min(maxEpochCount, maxEpochLoad/len(s.Destinations)))
	return max(bound, proved), err
}

func (t *timeline) isOutageBoundary(time float64) bool {
	return slices.ContainsFunc(t.listOutageBoundaries(), func(boundary int) bool { return float64(boundary) == time })
}

// proveBound returns the bound that the prices of a schedule of about epochCount epochs until duration prove.
func (t *timeline) proveBound(budget, duration float64, epochCount int) (float64, error) {
	end := int(math.Ceil(duration))
	p, err := newSchedule(t.Scenario, t.listEpochs(end, (end+epochCount-1)/epochCount), budget)
	if err != nil {
		return 0, err
	}
	provedValue, err := p.solve()
	if err != nil {
		return 0, err
	}
	remainingValue := provedValue*computeWireGB(t.Scenario) - p.getDual(budgetRow, 0, 0)*budget*centsPerUSD
	// The prices of the last epoch hold until the outages change.
	boundaries := t.listOutageBoundaries()
	nextIndex, _ := slices.BinarySearch(boundaries, end)
	limit := min(boundaries[nextIndex], 2*end)
	if p.epochs[len(p.epochs)-1].activeSeconds == 0 {
		limit = end // No tree was checked against its prices.
	}
	for index, e := range append(p.epochs, t.newEpoch(end, limit)) {
		for second, value := range e.listValues(p.getEpochPrices(min(index, len(p.epochs)-1))) {
			if value >= remainingValue {
				return float64(e.start+second) + max(remainingValue, 0)/max(value, math.SmallestNonzeroFloat64), nil
			}
			remainingValue -= value
		}
	}
	return float64(limit), nil
}

// computeVMValue returns what the egress and the ingress of one VM are worth per second, beyond its price.
func (prices *epochPrices) computeVMValue(index int, region scenario.Region) float64 {
	capacityValue := prices.egress[index]*float64(region.VMEgress) + prices.ingress[index]*float64(region.VMIngress)
	return capacityValue/gbpsPerGBPerSecond - prices.cent*computeUSDPerSecond(region)*centsPerUSD
}

// listValues returns, for each second, the most that any fleet is worth beyond its price.
func (e *epoch) listValues(prices *epochPrices) []float64 {
	t := e.timeline
	var storeValue float64
	for index, store := range t.Stores {
		storeValue += prices.stores[index] * float64(store.Bandwidth) / gbpsPerGBPerSecond
	}
	values := slices.Repeat([]float64{storeValue}, e.end-e.start)
	for index, region := range t.Regions {
		vmValues := slices.Repeat([]float64{prices.computeVMValue(index, region)}, len(values))
		for _, linkIndex := range slices.Sorted(maps.Keys(prices.links)) {
			if link := &t.Links[linkIndex]; link.Src == index {
				for second, factor := range e.listLinkFactors(linkIndex) {
					vmValues[second] += prices.links[linkIndex] * factor * float64(link.RatePerVM) / gbpsPerGBPerSecond
				}
			}
		}
		for second, value := range vmValues {
			values[second] += max(value, 0) * float64(e.vmCounts[index][second])
		}
	}
	for second := range values {
		if !e.isActive(second) {
			values[second] = 0
		}
	}
	return values
}

// nominalPlan is a schedule for the cloud as its profile describes it, with fractional VMs.
type nominalPlan struct {
	seconds float64
	vms     []float64
}

// solveNominalSchedule returns the fastest plan for budget dollars.
func solveNominalSchedule(s *scenario.Scenario, budget float64) (nominalPlan, error) {
	p, err := solveNominalProgram(s, budget, 0)
	if err != nil {
		return nominalPlan{}, err
	}
	plan := nominalPlan{seconds: computeWireGB(s) / p.getMeanRate()}
	for region := range s.Regions {
		plan.vms = append(plan.vms, p.getValue(vmColumn, 0, region))
	}
	return plan, nil
}

var errNoNominalPlan = errors.New("no policy finishes")

func solveNominalProgram(s *scenario.Scenario, budget, costWeight float64) (*schedule, error) {
	const minRate = 1e-9
	p, err := newSchedule(s, []*epoch{newNominalEpoch(s, 1)}, budget)
	if err != nil {
		return nil, err
	}
	p.costWeight = costWeight
	if _, err = p.solve(); err == nil && p.getMeanRate() < minRate {
		err = fmt.Errorf("%w for $%.2f", errNoNominalPlan, budget)
	}
	return p, err
}

// computeScheduleCostRange is computeCostRange with fractional VMs.
func computeScheduleCostRange(s *scenario.Scenario) (cheapestCost, fastestCost float64, err error) {
	// At a price of speedMarkup times a tree's highest cost, the most profitable plan is the cheapest of the fastest.
	const speedMarkup, tolerance = 10, 1e-3
	price := speedMarkup * maxPrice * centsPerUSD
	// Dinkelbach's iteration lowers the price until no plan has a profit.
	for {
		p, err := solveNominalProgram(s, math.Inf(1), 1/price)
		if errors.Is(err, errNoNominalPlan) && fastestCost > 0 {
			return cheapestCost, fastestCost, nil
		} else if err != nil {
			return 0, 0, err
		}
		centsPerGB := p.getValue(budgetRow, 0, 0) / p.getMeanRate()
		cheapestCost = centsPerGB / centsPerUSD * computeWireGB(s)
		fastestCost = max(fastestCost, cheapestCost)
		price = min(price, centsPerGB) * (1 - tolerance)
	}
}
