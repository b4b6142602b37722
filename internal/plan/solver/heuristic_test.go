package solver

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	_ "github.com/hopcopy/hopcopy/internal/base/rapidseed"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
)

// testWorkLimit keeps a heuristic search to a tenth of a second.
const testWorkLimit = 5e7

// buildSeededNetwork returns the built-in profile without its later regions, because each region changes the problem
// that a seed draws. The tolerances hold at testWorkLimit only for most problems; see journal/many-destinations.md.
func buildSeededNetwork() *profile.Profile {
	return profile.Builtin().
		FilterRegions(func(region profile.Region) bool { return region.Name != "azure:indiasouthcentral" })
}

// newBuiltinProblem returns a job of 100 TB between random regions of network. Each of several demands has a random
// set of destinations.
func newBuiltinProblem(network *profile.Profile, seed uint64, destinationCount, demandCount int) *Problem {
	random := rand.New(rand.NewPCG(seed, 0))
	problem := &Problem{Profile: network, WorkLimit: testWorkLimit, VMLimits: map[string]int{}}
	for _, index := range random.Perm(len(network.Regions)) {
		switch region := network.Regions[index]; {
		case region.IsRelayOnly:
			problem.VMLimits[region.Name] = 0
		case problem.Source == "":
			problem.Source = region.Name
		case len(problem.Destinations) < destinationCount:
			problem.Destinations = append(problem.Destinations, region.Name)
		}
	}
	for mask := problem.getFullMask(); len(problem.Demands) < demandCount; {
		problem.Demands = append(problem.Demands,
			Demand{DestinationMask: mask, WireSize: 100 * units.TB / units.Bytes(demandCount)})
		mask = max(1, random.Uint32()&problem.getFullMask())
	}
	return problem
}

func TestHeuristicTreesAndDualAscentEncloseTheShortestTree(t *testing.T) {
	network := profiletest.BuildFlatBuiltin()
	rapid.Check(t, func(t *rapid.T) {
		seed := rapid.Uint64().Draw(t, "seed")
		problem := newBuiltinProblem(network, seed, rapid.IntRange(1, 6).Draw(t, "destinationCount"),
			rapid.SampledFrom([]int{1, 3, 200}).Draw(t, "demandCount"))
		m, err := newModel(problem)
		require.NoError(t, err)
		steiner, random := newSteinerSolver(m), rand.New(rand.NewPCG(seed, 1))
		for index, link := range m.links {
			if steiner.prices[index] = math.Pow(random.Float64(), 3); link.ratePerVM == 0 || random.IntN(4) == 0 {
				steiner.prices[index] = math.Inf(1)
			}
		}
		regions := random.Perm(len(m.regions))
		for commodity, c := range m.commodities {
			shortest, exactBound := steiner.findTree(commodity, regions, maxConflictDepth)
			require.LessOrEqual(t, steiner.computeLengthBound(commodity, regions), steiner.measureTree(shortest)+1e-9)
			for _, found := range newHeuristicPricer(steiner).findTrees(commodity, regions, nil, true) {
				require.GreaterOrEqual(t, steiner.measureTree(found), exactBound-1e-9)
				reached := []int{m.source}
				for _, e := range found.edges {
					require.Contains(t, reached, e.src)
					require.NotContains(t, reached, e.dst)
					reached = append(reached, e.dst)
				}
				require.Subset(t, reached, m.listTerminals(c.mask))
			}
		}
	})
}

// Further destinations in the regions of the first ones change no optimum, but select the heuristic search.
func TestHeuristicPlansAreNearTheExactOnesAndStateAValidBound(t *testing.T) {
	network := buildSeededNetwork()
	for seed := range uint64(6) {
		exact := newBuiltinProblem(network, seed, 4, 1+2*int(seed%2))
		heuristic := *exact
		heuristic.Destinations = slices.Repeat(exact.Destinations, 8)
		heuristic.Demands = slices.Clone(exact.Demands)
		for index := range heuristic.Demands {
			heuristic.Demands[index].DestinationMask *= 0x11111111
		}
		cheapest, err := newTestSolver(t, exact).FindCheapest(0)
		require.NoError(t, err)
		plan, err := newTestSolver(t, &heuristic).FindCheapest(0)
		require.NoError(t, err)
		require.LessOrEqual(t, plan.Cost.Ceiling, cheapest.Cost.Ceiling.Scale(1.02), "seed %d", seed)
		require.LessOrEqual(t, plan.Cost.Ceiling.Scale(1-plan.OptimalityGap), AddCostMargin(cheapest.Cost.Ceiling))

		maxCeiling := cheapest.Cost.Ceiling.Scale(1.1)
		fastest := findFastestPlan(t, exact, maxCeiling)
		plan = findFastestPlan(t, &heuristic, maxCeiling)
		require.GreaterOrEqual(t, plan.Rate, 0.98*fastest.Rate, "seed %d", seed)
		require.GreaterOrEqual(t, float64(plan.Rate)/(1-plan.OptimalityGap), float64(fastest.Rate)*(1-1e-6))
	}
}

func TestReplanFromInitialRoutesKeepsTheRateWithLittleWork(t *testing.T) {
	problem := newBuiltinProblem(buildSeededNetwork(), 1, 24, 5)
	cheapest, err := newTestSolver(t, problem).FindCheapest(0)
	require.NoError(t, err)
	maxCeiling := cheapest.Cost.Ceiling.Scale(1.03)
	plan := findFastestPlan(t, problem, maxCeiling)
	require.Equal(t, plan, findFastestPlan(t, problem, maxCeiling), "the search is deterministic")

	problem.InitialRoutes, problem.WorkLimit = plan.Routes, 1
	require.GreaterOrEqual(t, findFastestPlan(t, problem, maxCeiling).Rate, 0.99*plan.Rate)
}

// newHubProblem returns a problem without demands. The source's egress costs $0.1 per GB, and the hub's $0.01.
func newHubProblem() *Problem {
	problem := newStarProblem(MaxDestinations)
	problem.Profile = profiletest.Mesh{
		Names:  append(problem.ListEndpoints(), "hub"),
		Region: profile.Region{MaxVMs: 1, VMEgress: 10, VMIngress: 10},
		EditLink: func(link *profile.Link) {
			link.RatePerVM, link.Price = 10, 0.1
			if link.Src == "hub" {
				link.Price = 0.01
			}
		},
	}.BuildProfile()
	return problem
}

func TestSourceEgressIsPaidOnceAndEachDestinationOnlyForItsSubset(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	exact, merged := newHubProblem(), newHubProblem()
	merged.Demands = []Demand{{DestinationMask: math.MaxUint32, Parts: make([]Demand, MaxDestinations)}}
	var deliveredSize units.Bytes
	for range 500 {
		mask := random.Uint32()&random.Uint32() | 1<<31 | 1
		exact.Demands = append(exact.Demands, Demand{DestinationMask: mask, WireSize: units.GB})
		merged.Demands[0].WireSize += units.GB
		for index := range MaxDestinations {
			part := &merged.Demands[0].Parts[index]
			part.DestinationMask = 1 << index
			part.WireSize += units.GB * units.Bytes(mask>>index&1)
			deliveredSize += units.GB * units.Bytes(mask>>index&1)
		}
	}
	for _, problem := range []*Problem{exact, merged} {
		plan, err := newTestSolver(t, problem).FindCheapest(0)
		require.NoError(t, err)
		require.InEpsilon(t, 0.1*500+0.01*deliveredSize.Gigabytes(), plan.Cost.Total().USD(), 1e-9)
	}
}

func TestThirtyThreeDestinationsAreRefused(t *testing.T) {
	_, err := NewSolver(newStarProblem(MaxDestinations + 1))
	require.EqualError(t, err, "the job has 33 destinations, expected 1 to 32")
}
