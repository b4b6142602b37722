package solver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

// newSubsetProblem returns four equal demands with a link of 1 Gbps each, and their prices at $0.12 for the mean GB.
func newSubsetProblem(t *testing.T) (*Problem, *DemandPrices) {
	problem := newStarProblem(4)
	for index := range problem.Destinations {
		problem.Demands = append(problem.Demands,
			Demand{DestinationMask: 1 << index, WireSize: 100 * units.GB, StoreSize: 100 * units.GB})
	}
	problem.InitialRoutes = findFastestPlan(t, problem, units.MaxMoney).Routes
	s, err := NewSolver(problem)
	require.NoError(t, err)
	prices, err := s.ComputeDemandPrices(0.12)
	require.NoError(t, err)
	return problem, prices
}

func findRatesByMask(t *testing.T, problem *Problem, prices *DemandPrices, minDuration time.Duration,
) map[uint32]float64 {
	s, err := NewSolver(problem)
	require.NoError(t, err)
	plan, err := s.FindDemandRates(prices, SurplusTerms{RentShare: 0.8, MinDuration: minDuration})
	require.NoError(t, err)
	rates := map[uint32]float64{}
	for _, route := range plan.Routes {
		rates[route.DestinationMask] += float64(route.Rate)
	}
	return rates
}

func setEqualPrices(prices *DemandPrices) {
	for mask := range prices.ByMask {
		prices.ByMask[mask] = prices.Mean
	}
}

func TestDemandValuesCoverTheirCostsAndAverageToThePrice(t *testing.T) {
	_, prices := newSubsetProblem(t)
	var meanValue float64
	for _, price := range prices.ByMask {
		require.InDelta(t, 0.1, float64(price.Cost), 1e-9)
		require.GreaterOrEqual(t, price.Value, price.Cost-1e-9)
		meanValue += float64(price.Value) / 4
	}
	require.InDelta(t, 0.12, meanValue, 1e-9)
}

func TestDemandsThatAvoidASlowLinkKeepTheirRates(t *testing.T) {
	problem, prices := newSubsetProblem(t)
	setEqualPrices(prices)
	problem.LinkRates = map[profile.LinkKey]units.Gbps{{Src: "source", Dst: "d0"}: 0.1}
	expected := map[uint32]float64{1: 0.1, 2: 1, 4: 1, 8: 1}
	require.InDeltaMapValues(t, expected, findRatesByMask(t, problem, prices, time.Second), 1e-6)

	expected = map[uint32]float64{1: 0.1, 2: 0.5, 4: 0.5, 8: 0.5}
	require.InDeltaMapValues(t, expected, findRatesByMask(t, problem, prices, 2000*time.Second), 1e-6,
		"MinDuration limits each surplus to 0.4 Gbps")

	problem.StoreRates = map[int]units.Gbps{2: 0.3}
	expected = map[uint32]float64{1: 0.1, 2: 0.3, 4: 1, 8: 1}
	require.InDeltaMapValues(t, expected, findRatesByMask(t, problem, prices, time.Second), 1e-6,
		"the store of the second destination limits only its own demand")
}

func TestDemandDoesNotRunAheadOnARouteAboveItsValue(t *testing.T) {
	problem, prices := newSubsetProblem(t)
	setEqualPrices(prices)
	prices.ByMask[2] = DemandPrice{Cost: 0.09, Value: 0.095}
	problem.LinkRates = map[profile.LinkKey]units.Gbps{{Src: "source", Dst: "d0"}: 0.1}
	expected := map[uint32]float64{1: 0.1, 2: 0.1, 4: 1, 8: 1}
	require.InDeltaMapValues(t, expected, findRatesByMask(t, problem, prices, time.Second), 1e-6)
}

func TestSmallDemandsOfManyDestinationsHaveTheirOwnRoutesIfAllFit(t *testing.T) {
	problem := newStarProblem(MaxExactDestinations + 1)
	for index := range problem.Destinations {
		problem.Demands = append(problem.Demands, Demand{DestinationMask: 1 << index, WireSize: units.GB})
	}
	problem.Demands[0].WireSize = units.TB
	require.Len(t, problem.listDedicatedMasks(), len(problem.Demands))
}
