package ideal

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/localcloud/scenario"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

// buildForkScenario returns 1,000 GB for two destinations, with free VMs that boot in 100 s. The source sends 1 GB/s
// at $0.10 to a relay, which sends up to 2 GB/s at $0.01 to each destination.
func buildForkScenario(capUSD float64) *scenario.Scenario {
	s := &scenario.Scenario{SizeGB: 1000, CapUSD: capUSD, Destinations: []int{2, 3}, Horizon: 3600, DriftStep: 300}
	for _, name := range []string{"source", "relay", "first", "second"} {
		s.Regions = append(s.Regions, scenario.Region{Name: name, MaxVMs: 1, VMEgress: 80, VMIngress: 80})
	}
	s.Links = []scenario.Link{
		{Src: 0, Dst: 1, RatePerVM: 8, Price: 0.1, HourlyFactors: []float64{1, 1}},
		{Src: 1, Dst: 2, RatePerVM: 16, Price: 0.01, HourlyFactors: []float64{1, 1}},
		{Src: 1, Dst: 3, RatePerVM: 16, Price: 0.01, HourlyFactors: []float64{1, 1}},
	}
	s.RemoveEvents(100)
	return s
}

func TestScheduleBoundMatchesTheClosedForm(t *testing.T) {
	addOutage := func(s *scenario.Scenario, region int) {
		s.RegionOutages = []scenario.RegionOutage{{Interval: scenario.Interval{Start: 200, End: 600}, Region: region}}
	}
	subsets := []scenario.Demand{{DestinationMask: 3, Share: 0.7}, {DestinationMask: 1, Share: 0.3}}
	for name, test := range map[string]struct {
		capUSD   float64
		edit     func(*scenario.Scenario)
		expected float64
	}{
		"subsets pay only for their destinations": {117.01, func(s *scenario.Scenario) { s.Demands = subsets }, 1100},
		"relay outage": {200, func(s *scenario.Scenario) { addOutage(s, 1) }, 1500},
		"a catch-up from the source gains nothing": {999, func(s *scenario.Scenario) { addOutage(s, 3) }, 1500},
		"another subset fills the outage": {117.01, func(s *scenario.Scenario) {
			s.Demands = subsets
			addOutage(s, 3)
		}, 1200},
		// The first destination takes 0.5 GB/s. The $10 above the cheapest plan send 100 GB of it during the outage.
		"the cap limits the catch-up": {130, func(s *scenario.Scenario) {
			s.Links[1].RatePerVM = 4
			addOutage(s, 3)
		}, 2300},
		"a store limits only its subset": {200, func(s *scenario.Scenario) {
			s.Demands = subsets
			s.Stores = []scenario.Store{{}, {}, {Bandwidth: 4}}
		}, 1500},
	} {
		s := buildForkScenario(test.capUSD)
		test.edit(s)
		seconds, err := ComputeTime(s, 1)
		require.NoError(t, err, name)
		assert.InEpsilon(t, test.expected, seconds, 0.001, name)
	}

	s := buildForkScenario(116)
	s.Demands = subsets
	_, err := ComputeTime(s, 1)
	require.ErrorContains(t, err, "no policy finishes for $116.00")
}

func TestScheduleBoundIsJustBelowTheIdealOfEachInstant(t *testing.T) {
	s, err := GenerateScenario(profile.Builtin(), Options{Seed: 1, SizeGB: 10_000})
	require.NoError(t, err)
	expected, err := ComputeTime(s, CapShare)
	require.NoError(t, err)
	bound, err := ComputeScheduleBound(s, CapShare*s.CapUSD)
	require.NoError(t, err)
	assert.LessOrEqual(t, bound, 1.001*expected)
	assert.Greater(t, bound, 0.97*expected)
}

func TestBranchingFindsTheMinimumSteinerTree(t *testing.T) {
	const regionCount = 14
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := &scenario.Scenario{Regions: make([]scenario.Region, regionCount), Destinations: []int{1, 2, 3, 4, 5, 6}}
		search := steinerSearch{weights: make(arcWeights, regionCount), bestWeight: math.Inf(1), remainingNodeCount: 1e6}
		var weights []float64
		for src := range regionCount {
			for dst := range regionCount {
				// Only the other regions forward cheaply, which makes the problem a set cover.
				weight := float64(1 + random.IntN(3) + 5*random.IntN(2))
				if src >= 1 && src <= len(s.Destinations) || src == 0 && dst <= len(s.Destinations) {
					weight += 10
				}
				search.weights[dst][src] = weight
				s.Links, weights = append(s.Links, scenario.Link{Src: src, Dst: dst}), append(weights, weight)
			}
		}
		expected, _ := newSteinerSolver(s).findMinimumTree(weights)
		require.InDelta(t, expected, search.search(0b1111110, 0, 1<<regionCount-1), 1e-5, "seed %d", seed)
		require.InDelta(t, expected, search.bestWeight, 1e-5, "seed %d", seed)
	}
}
