package machine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
)

// requireNoGatewayIn checks that the region's gateways stop at once, and that none starts until the job is inactive.
func (s *scenario) requireNoGatewayIn(region string) {
	s.RunFor(time.Second)
	s.RunUntil(func() bool {
		require.Empty(s.t, s.Provider.ListRunning(region))
		return !s.Jobs[s.id].State.IsActive()
	})
}

func (s *scenario) restartWithDeniedRegion(region string) {
	var err error
	s.Profile, err = quote.RestrictRegions(s.Profile, &hopcopyv1.JobSpec{DenyRegions: []string{region}})
	require.NoError(s.t, err)
	s.ElectLeader()
}

func TestJobLeavesAForbiddenRelayAlthoughItHasNoOtherRoute(t *testing.T) {
	for name, restrict := range map[string]func(*scenario){
		"deny":        func(s *scenario) { s.spec.DenyRegions = []string{"cheap", "fast", "spare"} },
		"allow":       func(s *scenario) { s.spec.AllowRegions = []string{"source"} },
		"direct":      func(s *scenario) { s.spec.Strategy = "direct" },
		"coordinator": func(s *scenario) { s.restartWithDeniedRegion("cheap") },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, mainJobBytes, 10)
			s.spec.RetryForSeconds = new(60.0)
			s.spec.AllowRegions = []string{"cheap"}
			for _, region := range []string{"east", "west"} {
				s.Network.LinkFactors[profile.LinkKey{Src: "source", Dst: region}] = 0
			}
			s.startJob(20 * time.Second)
			require.NotEmpty(t, s.Provider.ListRunning("cheap"))
			require.Equal(t, running, s.Jobs[s.id].State)
			restrict(s)
			s.submitJob(s.spec)
			s.requireNoGatewayIn("cheap")
			s.requireEnd(paused)
		})
	}
}

func TestJobContinuesWithoutADeniedRelay(t *testing.T) {
	s := newCloudScenario(t, looseCap, nil)
	s.startSteadyJob()
	require.NotEmpty(t, s.Provider.ListRunning("fast"))
	s.spec.DenyRegions = []string{"fast"}
	s.submitJob(s.spec)
	s.requireNoGatewayIn("fast")
	s.requireEnd(done)
}

func TestJobPausesWhenTheCoordinatorDeniesAnEndpoint(t *testing.T) {
	s := newScenario(t, mainJobBytes, 2)
	s.startJob(5 * time.Second)
	s.restartWithDeniedRegion("east")
	s.requireNoGatewayIn("east")
	require.Contains(t, s.requireEnd(paused).Reason, "no longer allows VMs in region east")
}

func TestJobWhoseEndpointTheCoordinatorDeniesNamesTheRestriction(t *testing.T) {
	t.Parallel()
	network, err := quote.RestrictRegions(buildProfile(nil), &hopcopyv1.JobSpec{DenyRegions: []string{"east"}})
	require.NoError(t, err)
	s := &scenario{simulator: newSimulator(t, 1, network)}
	s.data, s.spec = s.addDataset(units.GB, 20, units.Dollar)
	require.Contains(t, s.runJob(paused).Reason, "in east: the coordinator allows none")
}

func TestJobPausesWhenTheProfileLosesAllLinksFromItsSource(t *testing.T) {
	s := newScenario(t, mainJobBytes, 3)
	s.startJob(20 * time.Second)
	original := s.Profile
	links := slices.DeleteFunc(slices.Clone(original.Links), func(link profile.Link) bool { return link.Src == "source" })
	s.Profile = profile.New(original.Regions, links, original.Tariff)
	s.ElectLeader()
	require.Contains(t, s.requireEnd(paused).Reason, "no multicast route")
	require.Contains(t, s.FormatEvents(), "the coordinator's profile no longer has the link source -> ")
	s.submitJob(s.spec)
	require.Equal(t, paused, s.WaitForJob(s.id).State)

	// A resume plans without the links that are still missing.
	restoredLink, _ := original.LookupLink("source", "cheap")
	s.Profile = profile.New(original.Regions, append(links, restoredLink), original.Tariff)
	s.ElectLeader()
	s.submitJob(s.spec)
	s.requireEnd(done)
}

// restartWithOnlyExpensiveLinks leaves the source one link, which no cheap route uses.
func (s *scenario) restartWithOnlyExpensiveLinks() {
	links := slices.DeleteFunc(slices.Clone(s.Profile.Links), func(link profile.Link) bool {
		return link.Src == "source" && link.Dst != "spare"
	})
	s.Profile = profile.New(s.Profile.Regions, links, s.Profile.Tariff)
	s.ElectLeader()
}

func TestRequiredCostSufficesAfterALinkOfThePlanHasLeftTheProfile(t *testing.T) {
	s := newScenario(t, mainJobBytes, 1.3)
	s.startJob(20 * time.Second)
	s.restartWithOnlyExpensiveLinks()
	requiredCost := s.requireEnd(paused).RequiredCostNanodollars
	require.NoError(t, s.Machine.ResumeJob(s.id, &requiredCost))
	s.requireEnd(done)
}

func TestJobContinuesOnTheRemainingLinksIfItsCapAllows(t *testing.T) {
	s := newScenario(t, mainJobBytes, 3)
	s.startJob(20 * time.Second)
	s.restartWithOnlyExpensiveLinks()
	s.requireEnd(done)
}

func TestJobContinuesWhenItsRelayRegionLeavesTheProfile(t *testing.T) {
	s := newScenario(t, mainJobBytes, 10)
	s.spec.AllowRegions = []string{"cheap"}
	s.startJob(20 * time.Second)
	require.NotEmpty(t, s.Provider.ListRunning("cheap"))
	original := s.Profile
	regions := slices.DeleteFunc(slices.Clone(original.Regions), func(r profile.Region) bool { return r.Name == "cheap" })
	links := slices.DeleteFunc(slices.Clone(original.Links), func(link profile.Link) bool {
		return link.Src == "cheap" || link.Dst == "cheap"
	})
	s.Profile = profile.New(regions, links, original.Tariff)
	s.ElectLeader()
	s.requireEnd(done)
}
