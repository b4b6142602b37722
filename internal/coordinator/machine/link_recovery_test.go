package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

func TestRecoveryOfALinkIsReportedOnceAcrossRestartsOfTheCoordinator(t *testing.T) {
	s := newCloudScenario(t, looseCap, nil)
	s.spec.Strategy = "direct"
	s.startSteadyJob()
	link := profile.LinkKey{Src: "source", Dst: "east"}
	s.Network.LinkFactors[link] = 0.1
	s.RunFor(5 * time.Minute) // The slowdown becomes the stored estimate, so the next leader finds none.
	require.Positive(t, s.CountEvents("link_slow"))
	s.KillLeader(time.Second)
	s.RunFor(20 * time.Second)
	require.Zero(t, s.CountEvents("link_recovered"))

	delete(s.Network.LinkFactors, link)
	s.RunFor(30 * time.Second)
	require.Equal(t, 1, s.CountEvents("link_recovered"))
	s.KillLeader(time.Second)
	s.RunFor(20 * time.Second)
	require.Equal(t, 1, s.CountEvents("link_recovered"))
}

// This is an expected failure: it passes only while the bug in journal/bug-464-healed-link-not-probed.md exists.
// A fix must replace the assertions after the heal by those after the resume.
func TestKnownBug464TrailingDestinationStaysSlowAfterItsLinkHealsInTwoSteps(t *testing.T) {
	s := newCloudScenario(t, 2*looseCap, func(region *profile.Region) { region.VMEgress = 2 })
	s.spec.Strategy = "direct"
	healthyRate := float64(s.startSteadyJob()) / 2 // The source sends a copy to each destination.
	s.RunFor(time.Minute)
	link := profile.LinkKey{Src: "source", Dst: "west"}
	s.Network.LinkFactors[link] = 0.1
	s.RunFor(3 * time.Minute)
	require.Equal(t, 1, s.CountEvents("separated"))
	s.Network.LinkFactors[link] = 0.3
	s.RunFor(8 * time.Minute)

	delete(s.Network.LinkFactors, link)
	s.RunFor(3 * time.Minute)
	require.Less(t, s.Jobs[s.id].Destinations[1].ThroughputGbps, 0.8*healthyRate, "bug 464 no longer occurs")
	require.Zero(t, s.CountEvents("link_recovered"), "bug 464 no longer occurs")

	require.NoError(t, s.Machine.PauseJob(s.id))
	s.RunUntil(func() bool { return !s.Jobs[s.id].State.IsActive() })
	require.NoError(t, s.Machine.ResumeJob(s.id, nil))
	s.RunFor(4 * slowBoot)
	require.Greater(t, s.Jobs[s.id].Destinations[1].ThroughputGbps, 0.9*healthyRate)
}
