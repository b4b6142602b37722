package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

// startFirstListing returns a job whose listing has claimed the destinations. Each of its three VMs has cost $0.025.
func startFirstListing(t *testing.T, maxCost units.Money) *scenario {
	t.Parallel()
	s := &scenario{simulator: newSimulator(t, 1, buildProfile(func(region *profile.Region) {
		region.MaxVMs = 1
		region.VMMinimumBilling = time.Minute
	}))}
	s.data, s.spec = s.addDataset(100*units.MB, 20, maxCost)
	s.data.SegmentsPerStep = 0.02
	s.startJob(time.Second)
	return s
}

func pauseInFirstListing(t *testing.T, maxCost units.Money) *scenario {
	s := startFirstListing(t, maxCost)
	require.NoError(t, s.Machine.PauseJob(s.id))
	require.Nil(t, s.requireEnd(paused).AdmittedPlan)
	return s
}

func TestCancelBeforeAdmissionWaitsForASlowRelease(t *testing.T) {
	s := startFirstListing(t, units.Dollar)
	s.data.FinishHungUntil = s.Now.Add(20 * time.Second)
	require.NoError(t, s.Machine.CancelJob(s.id))
	require.NotContains(t, s.requireEnd(canceled).Reason, "staged data may remain")
	require.EqualValues(t, allDestinations, s.data.FinishedMask)
	require.Equal(t, 3, s.countStartedVMs())
}

func TestCancelBeforeAdmissionWarnsIfItsReleaseNeverEnds(t *testing.T) {
	s := startFirstListing(t, units.Dollar)
	s.data.FinishHungUntil = s.Now.Add(time.Hour)
	require.NoError(t, s.Machine.CancelJob(s.id))
	require.Contains(t, s.requireEnd(canceled).Reason, "staged data may remain")
}

func TestCancelBeforeAdmissionWarnsIfItsCapCoversNoVM(t *testing.T) {
	s := pauseInFirstListing(t, units.Dollar/10)
	require.NoError(t, s.Machine.CancelJob(s.id))
	require.Contains(t, s.requireEnd(canceled).Reason, "staged data may remain")
}

func TestCancelBeforeAdmissionReleasesTheDestinationsAfterAStateLoss(t *testing.T) {
	s := pauseInFirstListing(t, units.Dollar)
	s.RestoreBackup(map[string][]byte{})
	s.RunUntil(func() bool { return s.CountEvents("recovered") > 0 })
	require.NoError(t, s.Machine.CancelJob(s.id))
	s.requireEnd(canceled)
	require.EqualValues(t, allDestinations, s.data.FinishedMask)
}

func TestResumedListingPausesAgainIfItsCapCoversNoVM(t *testing.T) {
	s := pauseInFirstListing(t, units.Dollar/10)
	require.NoError(t, s.Machine.ResumeJob(s.id, nil))
	job := s.requireEnd(paused)
	require.Contains(t, job.Reason, "does not cover listing the source")
	require.NoError(t, s.Machine.ResumeJob(s.id, &job.RequiredCostNanodollars))
	s.requireEnd(done)
}

func TestListingPausesAfterAStateLossIfItsCapCoversNoVM(t *testing.T) {
	t.Run("paused", func(t *testing.T) {
		s := pauseInFirstListing(t, units.Dollar/10)
		s.RestoreBackup(map[string][]byte{})
		s.RunUntil(func() bool { return s.CountEvents("recovered") > 0 })
		require.NoError(t, s.Machine.ResumeJob(s.id, nil))
		require.Contains(t, s.requireEnd(paused).Reason, "does not cover listing the source")
	})
	t.Run("active", func(t *testing.T) {
		s := startFirstListing(t, units.Dollar/10)
		s.RestoreBackup(map[string][]byte{})
		s.RunUntil(func() bool { return s.CountEvents("recovered") > 0 })
		require.Contains(t, s.requireEnd(paused).Reason, "does not cover listing the source")
	})
}

// A sample claims its destination, and only a job that has had a task rents gateways to release its claims.
func TestDestinationIsSampledOnlyOnceTheListingIsAssigned(t *testing.T) {
	for _, slowRegion := range []string{"source", "west"} {
		t.Run(slowRegion, func(t *testing.T) {
			t.Parallel()
			s := &scenario{simulator: newSimulator(t, 1, buildProfile(func(region *profile.Region) {
				if region.Name == slowRegion {
					region.VMBootTime = 8 * time.Second
				}
			}))}
			s.data, s.spec = s.addDataset(100*units.MB, 20, units.Dollar)
			s.data.SegmentsPerStep = 0.02
			s.startJob(2 * time.Second)
			east := s.Provider.ListRunning("east")[0]
			require.Zero(t, east.Topology.SampleSalt)
			s.RunFor(7 * time.Second)
			require.NotZero(t, east.Topology.SampleSalt)
			s.requireEnd(done)
		})
	}
}

func TestRefusalReleasesADestinationWithoutAGateway(t *testing.T) {
	s := newScenario(t, 10*units.GB, 0.9)
	s.startJob(0)
	s.RunUntil(func() bool { return s.Jobs[s.id].GetObjectsTotal() == int64(len(s.data.Objects)) })
	gateways := s.Provider.ListRunning("east")
	require.Len(t, gateways, 1)
	gateways[0].Terminate()
	require.NotContains(t, s.requireEnd(refused).Reason, "staged data may remain")
	require.EqualValues(t, allDestinations, s.data.FinishedMask)
}
