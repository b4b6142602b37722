package machine_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

func TestNewLeaderPublishesATopologyForAJobWithoutAPlan(t *testing.T) {
	s := newScenario(t, 10*units.GB, 5)
	s.data.SegmentsPerStep = 0.2
	s.startJob(2 * time.Second)
	source := s.Provider.ListRunning("source")[0]
	epoch := source.Topology.GetEpoch()
	require.Positive(t, epoch)
	s.KillLeader(time.Second)
	s.RunFor(3 * time.Second)
	require.Zero(t, s.CountEvents("planned"), "the listing has ended")
	require.Greater(t, source.Topology.GetEpoch(), epoch)
	s.requireEnd(done)
}

func TestRequiredCostIncludesADestinationThatWasNotListed(t *testing.T) {
	s := newSeparationScenario(t, bindingCap)
	s.scaleLinksToWest(0)
	s.startJob(5 * time.Minute)
	require.Contains(t, s.FormatEvents(), "all destinations wait for one that could not be listed")
	require.NoError(t, s.Machine.PauseJob(s.id))
	requiredCost := s.requireEnd(paused).RequiredCostNanodollars
	clear(s.Network.LinkFactors)
	require.NoError(t, s.Machine.ResumeJob(s.id, &requiredCost))
	s.requireEnd(done)
}

func TestSourceThatWakesAfterTheMarkersIsNoLongerAPeer(t *testing.T) {
	s := newScenario(t, 2*units.GB, 20)
	s.data, s.spec = s.addDataset(2*units.GB, 2, computeCap(2*units.GB, 20))
	s.LeaseDuration = time.Minute
	s.ElectLeader()
	s.startJob(0)
	s.RunUntil(func() bool { return units.Bytes(s.data.SentBytes) > units.GB })
	source := s.Provider.ListRunning("source")[0]
	source.IsUnstoppable = true
	source.Freeze(time.Hour)
	s.RunUntil(func() bool { return s.data.CompletedMask != 0 })
	require.Contains(t, s.Provider.Running, source)
	require.NotEmpty(t, source.Tasks)
	source.FrozenUntil = s.Now // The simulator fails if one of those tasks publishes after the markers.
	s.RunFor(5 * time.Second)
	s.requireEnd(done)
}

func TestCancelIsReportedAtAnExhaustedCap(t *testing.T) {
	s := newScenario(t, 100*units.GB, 2)
	s.useBucketWorkStore()
	s.startJob(3 * time.Second)
	require.NoError(t, s.Machine.PauseJob(s.id))
	s.requireEnd(paused)
	require.NoError(t, s.Machine.ResumeJob(s.id, new(s.Jobs[s.id].CommittedNanodollars)))
	s.requireEnd(paused)
	s.RunUntil(func() bool { return s.Commands[s.id].RecordedCount == s.Commands[s.id].Count })
	s.RestoreBackup(map[string][]byte{})
	s.RunFor(2 * time.Second)
	require.InEpsilon(t, s.Jobs[s.id].MaxCostNanodollars, s.Jobs[s.id].SpentNanodollars, 0.0001)
	require.NoError(t, s.Machine.CancelJob(s.id))
	s.requireEnd(canceled)
}

func TestRollbackForfeitsNoMoreThanTheNewestLimitRecord(t *testing.T) {
	s := newCloudScenario(t, looseCap, nil)
	s.startSteadyJob()
	// The new leader stores what it withholds up to the present limit record, until the gateways have confirmed its
	// records.
	s.KillLeader(0)
	s.PartitionedUntil = s.Now.Add(time.Second)
	s.RunFor(500 * time.Millisecond)
	backup := maps.Clone(s.Records)
	olderAmount := s.LimitRecords[s.id].Amount
	s.RunFor(2 * time.Second)
	require.NoError(t, s.Machine.PauseJob(s.id))
	loweredCap := s.requireEnd(paused).CommittedNanodollars
	require.NoError(t, s.Machine.ResumeJob(s.id, &loweredCap))
	s.requireEnd(paused)
	newestAmount := s.LimitRecords[s.id].Amount
	require.Less(t, newestAmount, olderAmount)
	s.RestoreBackup(backup)
	s.RunFor(10 * time.Second)
	require.Equal(t, newestAmount, s.requireEnd(paused).SpentNanodollars)
}

func TestLeaderChangeNearTheEndOfAJobAtItsStatedCapLosesNoGateway(t *testing.T) {
	const size = 10 * units.GB
	for _, sentPercent := range []units.Bytes{60, 90, 97} {
		t.Run(fmt.Sprint(int(sentPercent)), func(t *testing.T) {
			s := newScenario(t, size, 0.5)
			s.spec.MaxCostNanodollars = new(s.runJob(refused).RequiredCostNanodollars)
			s.startJob(0)
			s.RunUntil(func() bool { return units.Bytes(s.data.SentBytes) >= size*sentPercent/100 })
			s.KillLeader(3 * time.Second)
			s.requireEnd(done)
			require.Zero(t, s.CountEvents("gateway_lost"))
		})
	}
}
