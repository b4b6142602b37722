package replan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/coordinator/machine/estimator"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestPriceOfTheRemainingWorkFollowsItsSubsets(t *testing.T) {
	planner := NewPlanner("job", Prices{Planned: 0.42, Cheapest: 0.41})
	planner.target = &Target{demandPrices: &solver.DemandPrices{
		ByMask: map[uint32]solver.DemandPrice{0b01: {Cost: 0.2}, 0b11: {Cost: 0.6}}, Mean: solver.DemandPrice{Cost: 0.4},
	}}
	work := Work{Demands: []*wire.Demand{
		{DestinationMask: 0b01, Payload: &wire.Volume{Bytes: 300}},
		{DestinationMask: 0b11, Payload: &wire.Volume{Bytes: 100}},
	}}
	prices := planner.PriceWork(work)
	require.InDelta(t, 0.32, float64(prices.Planned), 1e-9)
	require.InDelta(t, 0.31, float64(prices.Cheapest), 1e-9)

	work.Demands[1].DestinationMask = 0b10
	require.Equal(t, planner.Prices(), planner.PriceWork(work), "a demand without a price leaves the mean in force")
}

func TestPlanThatPostponesADestinationIsSolvedAgainInTheTail(t *testing.T) {
	for _, postponedMask := range []uint32{0, 0b10} {
		last := Snapshot{Estimates: &estimator.Estimates{}, Timers: policy.Timers{RatePeriod: time.Minute}}
		last.Estimates.Present.OutageCount = 1
		planner := &Planner{plan: &Plan{PostponedMask: postponedMask}, target: &Target{}, lastRates: last}
		require.False(t, planner.areRatesDue(last))

		afterOutage, afterPeriod := last, last
		afterOutage.Estimates = &estimator.Estimates{}
		afterPeriod.Now = last.Now.Add(time.Minute)
		require.Equal(t, postponedMask != 0, planner.areRatesDue(afterOutage))
		require.Equal(t, postponedMask != 0, planner.areRatesDue(afterPeriod))
	}
}
