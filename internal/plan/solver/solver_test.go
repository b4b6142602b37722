package solver

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
)

// newRelayProblem returns 1000 GB from "source" to "a" and "b". Direct links are slow and cost $0.09 per GB each;
// the fast way through "relay" adds $0.02 per GB once. VMs are free.
func newRelayProblem(edit func(regions []profile.Region, links []profile.Link, tariff *profile.Tariff)) *Problem {
	var regions []profile.Region
	for _, name := range []string{"source", "relay", "a", "b"} {
		regions = append(regions, profile.Region{Name: name, MaxVMs: 1, VMEgress: 10, VMIngress: 16})
	}
	newLink := func(src, dst string, rate units.Gbps, price units.USDPerGB) profile.Link {
		return profile.Link{LinkKey: profile.LinkKey{Src: src, Dst: dst}, RatePerVM: rate, Price: price}
	}
	links := []profile.Link{
		newLink("source", "a", 1, 0.09), newLink("source", "b", 1, 0.09),
		newLink("source", "relay", 10, 0.02), newLink("relay", "a", 6, 0.09), newLink("relay", "b", 6, 0.09),
	}
	var tariff profile.Tariff
	if edit != nil {
		edit(regions, links, &tariff)
	}
	return &Problem{
		Profile:      profile.New(regions, links, tariff),
		Source:       "source",
		Destinations: []string{"a", "b"},
		Demands: []Demand{
			{DestinationMask: 3, WireSize: units.TB, StoreSize: units.TB, ReadCount: 1e6, WriteCount: 1e6},
		},
	}
}

func findFastestPlan(t *testing.T, problem *Problem, maxCost units.Money) *Plan {
	t.Helper()
	solver, err := NewSolver(problem)
	require.NoError(t, err)
	plan, err := solver.FindFastest(maxCost, unlimitedRate)
	require.NoError(t, err)
	return plan
}

func TestPlanNamesItsBottleneck(t *testing.T) {
	for bottleneck, test := range map[string]struct {
		edit         func([]profile.Region, []profile.Link, *profile.Tariff)
		maxDollars   units.Money
		expectedRate float64
	}{
		"the cost cap":                          {nil, 190, 2},
		"egress of relay at its limit of 1 VMs": {nil, 999, 6},
		"ingress of a at its limit of 1 VMs": {
			func(r []profile.Region, _ []profile.Link, _ *profile.Tariff) { r[2].VMIngress = 5 }, 999, 5,
		},
		"capacity of link source -> relay": {
			func(_ []profile.Region, l []profile.Link, _ *profile.Tariff) { l[2].Capacity = 2 }, 999, 3,
		},
		"store bandwidth in source": {func(r []profile.Region, _ []profile.Link, _ *profile.Tariff) {
			r[0].StoreRead.Bandwidth = 4
		}, 999, 4},
		"store request rate in b": {func(r []profile.Region, _ []profile.Link, _ *profile.Tariff) {
			r[3].StoreWrite.RequestsPerSecond = 10
		}, 999, 0.08},
	} {
		plan := findFastestPlan(t, newRelayProblem(test.edit), test.maxDollars*units.Dollar)
		require.InEpsilon(t, test.expectedRate, float64(plan.Rate), 1e-4, bottleneck)
		require.Equal(t, bottleneck, plan.Bottleneck)
	}
}

func TestStoreFeesCountAgainstCap(t *testing.T) {
	plan := findFastestPlan(t, newRelayProblem(func(regions []profile.Region, _ []profile.Link, _ *profile.Tariff) {
		regions[0].StoreRead.USDPerThousandRequests = 0.001
		regions[2].StoreWrite.USDPerThousandRequests = 0.005
		regions[3].InRegionPrice = 0.01
	}), 206*units.Dollar)
	require.Equal(t, (1+5+10)*units.Dollar, plan.Cost.Store)
	require.InEpsilon(t, 2, float64(plan.Rate), 1e-4)
}

func TestCapCountsTheVolumeDiscountThatTheJobReaches(t *testing.T) {
	solver, err := NewSolver(newRelayProblem(func(_ []profile.Region, links []profile.Link, tariff *profile.Tariff) {
		tariff.Schedules = map[string][]profile.Tier{"internet": {{Price: 0.09}, {From: units.TB, Price: 0.01}}}
		links[3].TierSchedule = "internet"
		links[4].TierSchedule = "internet"
	}))
	require.NoError(t, err)
	discounted, err := solver.FindFastest(121*units.Dollar, unlimitedRate)
	require.NoError(t, err)
	require.Greater(t, discounted.Rate, units.Gbps(5))
	cheapest, err := solver.FindCheapest(0)
	require.NoError(t, err)
	require.InDelta(t, 20+90+10, cheapest.Cost.Total().USD(), 1e-6)
	require.InDelta(t, 20+90+10, cheapest.Cost.Ceiling.USD(), 1e-6)
}

func TestDestinationThatLacksNothingStaysConnectedAtNoEgressCost(t *testing.T) {
	problem := newRelayProblem(nil)
	problem.Demands[0].DestinationMask = 1
	plan := findFastestPlan(t, problem, 100*units.Dollar)
	require.InEpsilon(t, 2, float64(plan.Rate), 0.01)
	require.Equal(t, 1, plan.VMs["b"])
}

func TestPlansAreDeterministicAndHaveNoNegligibleRoute(t *testing.T) {
	network := profiletest.BuildFlatBuiltin()
	for index := range 12 {
		problem := &Problem{
			Profile: network, Source: network.Regions[index].Name, TimeLimit: time.Hour,
			Destinations: []string{network.Regions[index+14].Name, network.Regions[39-index].Name},
			Demands:      []Demand{{DestinationMask: 3, WireSize: 100 * units.TB}},
		}
		plan := findFastestPlan(t, problem, units.MaxMoney)
		require.Equal(t, plan, findFastestPlan(t, problem, units.MaxMoney))
		require.Equal(t, units.Gbps(80), plan.Rate)
		for _, route := range plan.Routes {
			require.Greater(t, route.Share, 1e-5)
		}
	}
}

func TestExpiredTimeLimitStillReturnsValidPlanWithValidGap(t *testing.T) {
	problem := &Problem{Profile: profiletest.BuildFlatBuiltin(), Source: "aws:us-east-1", TimeLimit: time.Nanosecond}
	for index := range MaxExactDestinations {
		problem.Destinations = append(problem.Destinations, problem.Profile.Regions[4+5*index].Name)
	}
	problem.Demands = []Demand{{DestinationMask: problem.getFullMask(), WireSize: 100 * units.TB}}
	plan := findFastestPlan(t, problem, units.MaxMoney)
	require.NoError(t, Validate(problem, plan))
	require.InDelta(t, 1-float64(plan.Rate)/80, plan.OptimalityGap, 1e-6)
}

func TestValidateRejectsInvalidPlans(t *testing.T) {
	valid := findFastestPlan(t, newRelayProblem(nil), units.MaxMoney)
	relayLink := profile.LinkKey{Src: "relay", Dst: "a"}
	for cause, corrupt := range map[string]func(*Problem, *Plan){
		"has no VM":      func(_ *Problem, plan *Plan) { delete(plan.VMs, "relay") },
		"its limit is 0": func(problem *Problem, _ *Plan) { problem.VMLimits = map[string]int{"relay": 0} },
		"cannot carry": func(problem *Problem, _ *Plan) {
			problem.LinkRates = map[profile.LinkKey]units.Gbps{relayLink: 1}
		},
		"is not available": func(problem *Problem, _ *Plan) {
			problem.LinkRates = map[profile.LinkKey]units.Gbps{relayLink: 0}
		},
		"does not allow":     func(problem *Problem, _ *Plan) { problem.Strategy = Unicast },
		"is not reached":     func(_ *Problem, plan *Plan) { plan.Routes[0].Links = plan.Routes[0].Links[:1] },
		"does not extend":    func(_ *Problem, plan *Plan) { plan.Routes[0].Links = []profile.LinkKey{relayLink} },
		"add up to":          func(_ *Problem, plan *Plan) { plan.Routes = plan.Routes[1:] },
		"transfer time":      func(_ *Problem, plan *Plan) { plan.Rate *= 2 },
		"cost is":            func(_ *Problem, plan *Plan) { plan.Cost.Ceiling-- },
		"relay cannot send ": func(problem *Problem, _ *Plan) { problem.Profile.Regions[1].VMEgress = 9 },
	} {
		problem := newRelayProblem(nil)
		plan := *valid
		plan.VMs = maps.Clone(plan.VMs)
		plan.Routes = slices.Clone(plan.Routes)
		corrupt(problem, &plan)
		require.ErrorContains(t, Validate(problem, &plan), cause)
	}
}
