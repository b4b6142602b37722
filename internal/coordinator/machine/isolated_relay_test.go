package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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

func TestOnlyALooseCapRentsADetourAsSoonAsARelayRegionIsSilent(t *testing.T) {
	const relay, detour = "cheap", "spare"
	for name, test := range map[string]struct {
		capFactor float64
		hasDetour bool
	}{"loose": {looseCap, true}, "binding": {1.15, false}} {
		t.Run(name, func(t *testing.T) {
			s := newCloudScenario(t, test.capFactor, func(region *profile.Region) {
				if region.Name != "source" {
					region.MaxVMs = 12
				}
			})
			s.Profile = profiletest.EditLinks(s.Profile, func(link *profile.Link) {
				switch {
				case link.Src == detour || link.Src == "source" && link.Dst == detour:
					link.RatePerVM, link.Price = 3, 0.07
				case link.Src == "source" && link.Dst == "fast":
					link.RatePerVM = 7
				case link.Src == "source" && link.Dst != relay:
					link.RatePerVM = 0.1
				}
			})
			s.ElectLeader()
			s.startSteadyJob()
			require.Greater(t, len(s.Provider.ListRunning(relay)), 1)
			require.Empty(t, s.Provider.ListRunning(detour))
			for _, region := range append([]profile.Region{{Name: profile.ControlRegion}}, s.Profile.Regions...) {
				s.Network.LinkFactors[profile.LinkKey{Src: relay, Dst: region.Name}] = 0
			}
			s.RunFor(10 * time.Second)
			assert.Equal(t, test.hasDetour, len(s.Provider.ListRunning(detour)) > 0)

			// The region returns before its gateways are given up, and the job keeps them.
			clear(s.Network.LinkFactors)
			s.RunFor(6 * time.Minute)
			assert.True(t, s.Network.IsCarrying(profile.LinkKey{Src: "source", Dst: relay}))
			assert.Empty(t, s.Provider.ListRunning(detour))
			assert.Zero(t, s.CountEvents("gateway_lost")+s.CountEvents("region_isolated"))
		})
	}
}
