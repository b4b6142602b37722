package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

func TestCancelReleasesTheDestinationsOfAJobThatPausedInItsFirstListing(t *testing.T) {
	s := newScenario(t, 10*units.GB, 10)
	s.data.SegmentsPerStep = 0.05
	s.startJob(5 * time.Second)
	require.NoError(t, s.Machine.PauseJob(s.id))
	require.Nil(t, s.requireEnd(paused).AdmittedPlan)
	require.NoError(t, s.Machine.CancelJob(s.id))
	s.requireEnd(canceled)
	require.EqualValues(t, allDestinations, s.data.FinishedMask)
}

func TestJobWhoseListingExhaustsItsCapReleasesTheDestinations(t *testing.T) {
	const maxCost, writePrice = units.Dollar, units.Dollar / 100
	s := newScenario(t, 10*units.GB, 10)
	s.Profile = s.Profile.EditRegions(func(region *profile.Region) { region.StoreWrite.USDPerThousandRequests = 10 })
	s.ElectLeader()
	s.spec.MaxCostNanodollars = new(int64(maxCost))
	s.data.SegmentsPerStep = 0.05
	s.data.ListingStepCost, s.data.FinishCost = writePrice, 8*writePrice
	job := s.runJob(refused)
	require.Contains(t, job.Reason, "does not cover listing the source")
	require.EqualValues(t, allDestinations, s.data.FinishedMask)
}

func TestCancelOfAJobThatNeverHadAVMRentsNone(t *testing.T) {
	s := newScenario(t, units.GB, 10)
	s.Machine.HandleCapacity(hostsWithoutEast)
	s.startJob(5 * time.Second)
	require.NoError(t, s.Machine.CancelJob(s.id))
	require.NotContains(t, s.requireEnd(canceled).Reason, "staged data")
	require.Empty(t, s.Provider.UsedIDs)
}

func TestStatusOfAJobWithoutGatewaysIsRefreshed(t *testing.T) {
	s := newQuotaScenario(t, 1, 0)
	s.Machine.HandleCapacity(map[string]int{"source": 1, "west": 1, "cheap": 1})
	s.submitDirectJob(100*units.GB, "source", "cheap")
	s.startJob(8 * time.Second) // At 9 s, east is separated, and the job queues for its other regions.
	require.Contains(t, s.Jobs[s.id].Reason, "east: the provider has none")
	s.Machine.HandleCapacity(map[string]int{"source": 1, "west": 1, "cheap": 1, "east": 1})
	s.RunFor(20 * time.Second)
	require.Contains(t, s.Jobs[s.id].Reason, "source: other jobs use all 1")
	require.Greater(t, s.Jobs[s.id].ElapsedSeconds, 15.0)
}

func TestDeadlineGetsTheAccountQuotaOfAnOrdinaryJobButNotOfAHighPriorityJob(t *testing.T) {
	for name, expected := range map[string]hopcopyv1.JobState{"ordinary": done, "high priority": refused} {
		t.Run(name, func(t *testing.T) {
			s := newQuotaScenario(t, 4, 8)
			data, spec := s.AddDataset("cheap", "spare")
			for range 100 {
				data.AddObject(mainJobBytes/25, 1, 1)
			}
			spec.MaxCostNanodollars = new(int64(computeCap(mainJobBytes*4, 10)))
			spec.Strategy, spec.HighPriority = "direct", expected == refused
			s.submitJob(spec)
			s.RunFor(10 * time.Second)
			require.Len(t, s.Provider.Running, 5)
			s.data, s.spec = s.addDataset(170*units.GB, 200, computeCap(170*units.GB, 10))
			s.spec.DeadlineSeconds = 100
			require.Less(t, s.runJob(expected).ElapsedSeconds, s.spec.DeadlineSeconds)
			require.Zero(t, s.Provider.OverLimitCount)
		})
	}
}

func TestRunningGatewaysFollowAChangeOfTheCompression(t *testing.T) {
	s := newScenario(t, mainJobBytes, 10)
	s.spec.DisableCompression = true
	s.startJob(5 * time.Second)
	spec := proto.CloneOf[*hopcopyv1.JobSpec](s.spec)
	spec.DisableCompression = false
	require.Equal(t, s.id, s.submitJob(spec))
	s.RunFor(15 * time.Second)
	require.NotEmpty(t, s.Provider.ListRunning("source"))
	for _, g := range s.Provider.ListRunning("source") {
		require.False(t, g.Assignment.GetSpec().GetDisableCompression())
	}
	s.requireEnd(done)
}

func TestPauseForfeitsTheAllowancesOfBootingVMs(t *testing.T) {
	s := newCloudScenario(t, looseCap, nil)
	s.startJob(slowBoot / 2)
	require.NoError(t, s.Machine.PauseJob(s.id))
	require.Positive(t, s.requireEnd(paused).GetBill().GetForfeitedNanodollars())
}

func TestJobBehindACutLeavesOtherJobsTheirShare(t *testing.T) {
	s := newScenario(t, mainJobBytes, 10)
	// Free VMs are not released for their cost.
	s.Profile = s.Profile.EditRegions(func(region *profile.Region) { region.VMPrice = 0 })
	s.ElectLeader()
	s.data, s.spec = s.AddDataset("source", "west")
	s.data.SegmentsPerStep = 50
	for range 200 {
		s.data.AddObject(units.GB, 1, 1)
	}
	s.spec.MaxCostNanodollars = new(int64(computeCap(200*units.GB, 10)))
	s.spec.Strategy = "direct"
	s.spec.RetryForSeconds = new(3600.0)
	s.startJob(5 * time.Second)
	require.Len(t, s.Provider.ListRunning("source"), 4)
	// The sockets of a cut link first look slow.
	for _, factor := range []float64{0.001, 0} {
		s.scaleLinksToWest(factor)
		s.RunFor(5 * time.Second)
	}
	s.RunFor(10 * time.Second)
	require.Len(t, s.Provider.ListRunning("source"), 4)
	otherID := s.submitDirectJob(units.GB, "source", "cheap")
	s.RunFor(30 * time.Second)
	require.Equal(t, done, s.Jobs[otherID].State)
}
