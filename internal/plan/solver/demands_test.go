package solver

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
)

// newStarProblem returns a problem without demands in which each destination has its own 1 Gbps link from the source.
func newStarProblem(destinationCount int) *Problem {
	problem := &Problem{Source: "source"}
	for index := range destinationCount {
		problem.Destinations = append(problem.Destinations, fmt.Sprint("d", index))
	}
	problem.Profile = profiletest.Mesh{
		Names:  problem.ListEndpoints(),
		Region: profile.Region{MaxVMs: 1, VMEgress: 10, VMIngress: 10},
		EditLink: func(link *profile.Link) {
			if link.Src == "source" {
				link.RatePerVM = 1
				link.Price = 0.1
			}
		},
	}.BuildProfile()
	return problem
}

func TestDisjointDemandsRunAtOnceOnTheirOwnRoutes(t *testing.T) {
	problem := newStarProblem(MaxExactDestinations)
	for index := range MaxExactDestinations {
		problem.Demands = append(problem.Demands, Demand{DestinationMask: 1 << index, WireSize: 100 * units.GB})
	}
	problem.Demands[0].WireSize = 200 * units.GB
	plan := findFastestPlan(t, problem, units.MaxMoney)
	require.InDelta(t, 1600, plan.TransferTime.Seconds(), 0.01)
	require.InDelta(t, 90, plan.Cost.Total().USD(), 1e-6)
	require.Len(t, plan.Routes, MaxExactDestinations)
	require.Zero(t, plan.Routes[0].MaxRate)
	for index, route := range plan.Routes[1:] {
		require.Equal(t, uint32(2<<index), route.DestinationMask)
		require.InEpsilon(t, 0.5, float64(route.Rate), 1e-4)
		require.InDelta(t, 1, float64(route.MaxRate), 0.01, "a smaller demand may fill its link and finish early")
	}
}

func TestManySmallDemandsShareRoutesAndPayOnlyForTheirDestinations(t *testing.T) {
	problem := newStarProblem(MaxExactDestinations)
	for mask := range problem.getFullMask() {
		problem.Demands = append(problem.Demands, Demand{DestinationMask: mask + 1, WireSize: units.GB})
	}
	problem.Demands[0].WireSize = 73 * units.GB
	plan := findFastestPlan(t, problem, units.MaxMoney)
	require.Len(t, plan.Routes, 2)
	require.InDelta(t, 200*8, plan.TransferTime.Seconds(), 0.01)
	require.InDelta(t, 0.1*(8*128+72), plan.Cost.Total().USD(), 1e-6)
}

func TestStoreRequestRateDoublesUnderLoad(t *testing.T) {
	problem := newRelayProblem(func(regions []profile.Region, _ []profile.Link, _ *profile.Tariff) {
		regions[2].StoreWrite.RequestsPerSecond = 100
		regions[2].StoreDoublingTime = 1000 * time.Second
	})
	require.InDelta(t, 3000+300_000/800, findFastestPlan(t, problem, units.MaxMoney).TransferTime.Seconds(), 0.01)
	problem.StoreLoadTime = 2500 * time.Second
	require.InDelta(t, 500+1000, findFastestPlan(t, problem, units.MaxMoney).TransferTime.Seconds(), 0.01)
}

func TestRequestsAndCPUTimeNeedVMs(t *testing.T) {
	problem := newRelayProblem(func(regions []profile.Region, _ []profile.Link, _ *profile.Tariff) {
		regions[2].MaxVMs = 8
		regions[2].VMRequestsPerSecond = 200
		regions[3].MaxVMs = 2
		regions[3].VMCores = 1
	})
	problem.Demands[0].CPUSeconds = 4000
	plan := findFastestPlan(t, problem, units.MaxMoney)
	require.InDelta(t, 2000, plan.TransferTime.Seconds(), 0.01)
	require.Equal(t, 3, plan.VMs["a"])
	require.Equal(t, "CPU of the VMs in b at its limit of 2 VMs", plan.Bottleneck)
}
