package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
)

func TestStragglerIsReplacedOnce(t *testing.T) {
	s := newScenario(t, mainJobBytes, 10)
	s.startJob(5 * time.Second)
	relays := s.Provider.ListRunning("fast")
	relays[0].SpeedFactor = 0.1
	s.RunFor(8 * time.Second)
	assert.NotContains(t, s.Provider.ListRunning("fast"), relays[0])
	assert.Len(t, s.Provider.ListRunning("fast"), len(relays))
	s.requireEnd(done)
	assert.Equal(t, 1, s.CountEvents("gateway_slow"))
}

func TestSlowRelayRegionIsNotTriedLinkByLink(t *testing.T) {
	s := newScenario(t, mainJobBytes, 10)
	s.startJob(5 * time.Second)
	for _, region := range s.Profile.Regions {
		s.Network.LinkFactors[profile.LinkKey{Src: "fast", Dst: region.Name}] = 0.1
	}
	s.RunFor(6 * time.Second)
	slowLinkCount := s.CountEvents("link_slow")
	require.Positive(t, slowLinkCount)
	s.RunFor(12 * time.Second)
	assert.Equal(t, slowLinkCount, s.CountEvents("link_slow"))
}

func TestResumedJobDoesNotUseALinkThatIsStillCut(t *testing.T) {
	s := pauseAtCap(t)
	cutCount := s.CountEvents("link_unreachable")
	require.NoError(t, s.Machine.ResumeJob(s.id, &s.Jobs[s.id].RequiredCostNanodollars))
	s.requireEnd(done)
	assert.Equal(t, cutCount, s.CountEvents("link_unreachable"))
}

func TestResumedJobUsesAHealedLinkUnderTheSameCap(t *testing.T) {
	s := pauseAtCap(t)
	clear(s.Network.LinkFactors)
	require.NoError(t, s.Machine.ResumeJob(s.id, nil))
	s.requireEnd(done)
}

func TestSlowLinksKeepTheirConnections(t *testing.T) {
	s := newScenario(t, mainJobBytes, 10)
	s.startJob(5 * time.Second)
	countConnections := func() (count int32) {
		for _, link := range s.Provider.ListRunning("source")[0].Topology.Links {
			count = max(count, link.ConnectionCount)
		}
		return count
	}
	initialCount := countConnections()
	for _, region := range s.Profile.Regions {
		s.Network.LinkFactors[profile.LinkKey{Src: "source", Dst: region.Name}] = 0.02
	}
	s.RunFor(60 * time.Second)
	require.Positive(t, s.CountEvents("link_slow"))
	assert.GreaterOrEqual(t, countConnections(), initialCount)
}

func TestReturnedSegmentsAreAssignedAgainWithoutInspection(t *testing.T) {
	s := newScenario(t, mainJobBytes, 10)
	s.startJob(5 * time.Second)
	s.Network.HostRate = 0.01
	s.data.ReturnedSegmentCount = 0
	s.RunFor(5 * time.Second)
	require.Positive(t, s.data.ReturnedSegmentCount)
	for _, source := range s.Provider.ListRunning("source") {
		for _, task := range source.Tasks {
			assert.False(t, task.GetSegment().GetInspectFirst())
		}
	}
	s.Network.HostRate = 0
	s.requireEnd(done)
}

func TestSlowdownBehindSlowSourceVMsNamesThoseVMs(t *testing.T) {
	s := newCloudScenario(t, looseCap, nil)
	s.startSteadyJob()
	require.Zero(t, s.CountEvents("link_slow"))
	for _, g := range s.Provider.ListRunning("source") {
		g.Region.VMEgress /= 10
	}
	s.RunFor(30 * time.Second)
	require.Positive(t, s.CountEvents("link_slow"))
	for _, event := range s.Events {
		if event.Kind == "link_slow" {
			require.Contains(t, event.Message, "its senders in source")
		}
	}
}

func TestGatewayWithATwentiethOfItsCPUIsReplaced(t *testing.T) {
	for _, region := range []string{"source", "relay", "east"} {
		t.Run(region, func(t *testing.T) {
			s := newRelayedScenario(t, 0.16)
			s.startJob(10 * time.Second)
			slow := s.Provider.ListRunning(region)[0]
			slow.SpeedFactor, slow.LacksCPU = 0.05, true
			for range 4 { // Its reports are late too.
				slow.BusyUntil = s.Now.Add(1700 * time.Millisecond)
				s.RunFor(2200 * time.Millisecond)
			}
			assert.Equal(t, 1, s.CountEvents("gateway_slow"))
			s.requireRateAfter(5*time.Second, relayedRate)
			assert.NotContains(t, s.Provider.Running, slow)
		})
	}
}

func TestIsolatedRelayRegionIsLeftWithinTwoBootsAndUsedOnceItReturns(t *testing.T) {
	const relay = "cheap"
	cutLinks := func(s *scenario) {
		for _, region := range s.Profile.Regions {
			s.Network.LinkFactors[profile.LinkKey{Src: relay, Dst: region.Name}] = 0
		}
	}
	cutAll := func(s *scenario) {
		cutLinks(s)
		for _, g := range s.Provider.ListRunning(relay) {
			g.PartitionedUntil = s.Now.Add(time.Second)
		}
	}
	for name, applyFault := range map[string]func(*scenario){"data links": cutLinks, "all traffic": cutAll} {
		t.Run(name, func(t *testing.T) {
			s := newCloudScenario(t, 1.15, nil)
			s.Profile = profiletest.EditLinks(s.Profile, func(link *profile.Link) {
				if link.Src == "spare" || link.Src == "source" && link.Dst == "spare" {
					link.RatePerVM, link.Price = 3, 0.046
				}
			})
			s.ElectLeader()
			s.startSteadyJob()
			require.Greater(t, len(s.Provider.ListRunning(relay)), 1)
			start := s.Now
			runFaultUntil := func(elapsed time.Duration) {
				s.RunUntil(func() bool { applyFault(s); return s.Now.Sub(start) >= elapsed })
			}
			runFaultUntil(2 * slowBoot)
			s.Check(len(s.Provider.ListRunning(relay)) <= 1, "%s still has VMs", relay)
			s.Check(s.Jobs[s.id].Plan.Vms[relay] == 0, "the plan is %v", s.Jobs[s.id].Plan)
			s.Check(s.Jobs[s.id].Plan.ThroughputGbps > 5, "the plan is %v", s.Jobs[s.id].Plan)
			runFaultUntil(6 * slowBoot)
			s.Check(s.Jobs[s.id].Reason == "" && s.Jobs[s.id].Plan.Vms[relay] == 0, "the job is %v", s.Jobs[s.id])
			clear(s.Network.LinkFactors)
			s.Timeout = 15 * slowBoot
			s.RunUntil(func() bool { return s.Network.IsCarrying(profile.LinkKey{Src: "source", Dst: relay}) })
		})
	}
}
