package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
)

func TestNewLeaderRentsOnlyAProbeInAnIsolatedRelayRegion(t *testing.T) {
	const relay = "cheap"
	for name, failoverDelay := range map[string]time.Duration{
		"before the isolation": time.Second, "after the isolation": 3 * slowBoot,
	} {
		t.Run(name, func(t *testing.T) {
			s := newCloudScenario(t, 1.15, nil)
			s.Profile = profiletest.EditLinks(s.Profile, func(link *profile.Link) {
				if link.Src == "spare" || link.Src == "source" && link.Dst == "spare" {
					link.RatePerVM, link.Price = 3, 0.046
				}
			})
			s.ElectLeader()
			s.startSteadyJob()
			require.Greater(t, len(s.Provider.ListRunning(relay)), 2)
			for _, region := range append([]profile.Region{{Name: profile.ControlRegion}}, s.Profile.Regions...) {
				s.Network.LinkFactors[profile.LinkKey{Src: relay, Dst: region.Name}] = 0
			}
			s.Schedule(failoverDelay, func() { s.KillLeader(time.Second) })
			s.RunFor(5 * slowBoot)
			end := s.Now.Add(4 * slowBoot)
			s.RunUntil(func() bool {
				// A probe that has not reported may await its stop beside its replacement.
				s.Check(len(s.Provider.ListRunning(relay)) <= 2, "%s has more VMs than its probes", relay)
				return s.Now.After(end)
			})
			require.Equal(t, 1, s.CountEvents("region_isolated"))
			clear(s.Network.LinkFactors)
			s.Timeout = 15 * slowBoot
			s.RunUntil(func() bool { return s.Network.IsCarrying(profile.LinkKey{Src: "source", Dst: relay}) })
		})
	}
}
