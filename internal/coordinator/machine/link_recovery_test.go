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

func TestTrailingDestinationRecoversAfterItsLinkHealsInTwoSteps(t *testing.T) {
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
	require.Greater(t, s.Jobs[s.id].Destinations[1].ThroughputGbps, 0.9*healthyRate, s.FormatEvents())
	require.Equal(t, 1, s.CountEvents("link_recovered"), s.FormatEvents())
}
