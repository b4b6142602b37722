package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/plan/profile"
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
