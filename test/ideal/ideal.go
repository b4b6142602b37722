// Package ideal computes what a planner that knows a whole scenario achieves, and generates scenarios whose caps bind.
package ideal

import (
	"errors"
	"fmt"
	"math"

	"github.com/hopcopy/hopcopy/internal/localcloud/scenario"
)

// CapShare is the part of the cap that the ideal may spend. The rest is for resends, forfeits and idle VMs.
const CapShare = 0.998

const secondsPerHour = 3600

func computeWireGB(s *scenario.Scenario) float64 { return s.SizeGB * (1 + s.WireOverhead) }

// needsSchedule reports whether one price per GB cannot describe s, or its instants are too slow to solve one by one.
func needsSchedule(s *scenario.Scenario) bool {
	const maxPackedDestinationCount = 3
	return len(s.Demands) > 0 || len(s.RegionOutages) > 0 || len(s.Destinations) > maxPackedDestinationCount
}

// Both bounds below are Lagrangian. A policy that sends W GB for C dollars by time T has an integral of
// price * rate - cost over [0, T] of price * W - C, and a packing bounds that integrand at each instant.
// Every price therefore proves a bound, and the best one is that at which the packings send exactly W.

// integral sums the optimal packings from time zero.
type integral struct{ time, sentGB, value float64 }

// integratePackings stops when the value reaches maxValue or the time reaches maxTime.
func (t *timeline) integratePackings(packer *treePacker, price, maxValue, maxTime float64) (integral, error) {
	var sum integral
	for sum.time < maxTime {
		problem := t.buildProblem(sum.time, price)
		solution, err := packer.solve(problem)
		if err != nil {
			return sum, err
		}
		end := min(t.findNextChange(sum.time, problem, solution), maxTime)
		value := solution.computeValue(price)
		if sum.value+value*(end-sum.time) >= maxValue {
			end = sum.time + (maxValue-sum.value)/value
			maxTime = end
		}
		sum.sentGB += solution.rate * (end - sum.time)
		sum.value += value * (end - sum.time)
		sum.time = end
	}
	return sum, nil
}

// searchPrice bisects the price above basePrice at which the integral that evaluate returns sends the job's size.
func searchPrice(s *scenario.Scenario, basePrice float64, evaluate func(price float64) (integral, error)) error {
	const bisectionCount, unlimitedMarkup = 12, 1000
	sum, err := evaluate(basePrice * (1 + unlimitedMarkup))
	if sum.sentGB <= computeWireGB(s) {
		return err // The price of time is unbounded.
	}
	low := 1e-4
	high := 4.0
	for count := 0; count < bisectionCount && err == nil; count++ {
		markup := math.Sqrt(low * high)
		sum, err = evaluate(basePrice * (1 + markup))
		if sum.sentGB > computeWireGB(s) {
			high = markup
		} else {
			low = markup
		}
	}
	return err
}

// ComputeTime returns the seconds that a planner which knows the whole scenario needs with capShare of the cap.
// It lists in no time, loses no bytes and rents fractional VMs.
func ComputeTime(s *scenario.Scenario, capShare float64) (float64, error) {
	budget := s.CapUSD * capShare
	if needsSchedule(s) {
		seconds, err := ComputeScheduleBound(s, budget)
		return max(seconds, computeRequestTime(s)), err
	}
	timeline := newTimeline(s)
	packer := newTreePacker(s)
	wireGB := computeWireGB(s)
	idealTime := 0.0
	err := searchPrice(s, budget/wireGB, func(price float64) (integral, error) {
		sum, err := timeline.integratePackings(packer, price, price*wireGB-budget, s.Horizon)
		idealTime = max(idealTime, sum.time)
		if idealTime >= s.Horizon {
			err = fmt.Errorf("no policy finishes for $%.2f within horizon_s=%v", budget, s.Horizon)
		}
		return sum, err
	})
	return max(idealTime, computeRequestTime(s)), err
}

// ComputeLeastCap returns the lowest cap, in dollars, with CapShare of which the ideal finishes by deadline.
func ComputeLeastCap(s *scenario.Scenario, deadline float64) (float64, error) {
	if needsSchedule(s) {
		return 0, errors.New("the least cap is not defined for subsets, region outages or many destinations")
	}
	timeline := newTimeline(s)
	packer := newTreePacker(s)
	prices := make([]float64, len(s.Links))
	for index, link := range s.Links {
		prices[index] = float64(link.Price)
	}
	lowestPrice, _ := packer.steiner.findMinimumTree(prices)
	leastCost := 0.0
	err := searchPrice(s, lowestPrice, func(price float64) (integral, error) {
		sum, err := timeline.integratePackings(packer, price, math.Inf(1), deadline)
		leastCost = max(leastCost, price*computeWireGB(s)-sum.value)
		return sum, err
	})
	return leastCost / CapShare, err
}

// ComputeFirstBootTime returns the seconds from submit until the first slot of region has a working VM.
func ComputeFirstBootTime(s *scenario.Scenario, region int) float64 {
	if intervals := listBootIntervals(s)[scenario.Slot{Region: region}]; len(intervals) > 0 {
		return intervals[0].End
	}
	return 0
}
