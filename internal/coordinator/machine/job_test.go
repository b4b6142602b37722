package machine_test

import (
	"fmt"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/provision"
	"github.com/hopcopy/hopcopy/internal/wire"
	"github.com/hopcopy/hopcopy/test/simulation"
)

const (
	running  = hopcopyv1.JobState_JOB_STATE_RUNNING
	paused   = hopcopyv1.JobState_JOB_STATE_PAUSED
	done     = hopcopyv1.JobState_JOB_STATE_DONE
	failed   = hopcopyv1.JobState_JOB_STATE_FAILED
	refused  = hopcopyv1.JobState_JOB_STATE_REFUSED
	canceled = hopcopyv1.JobState_JOB_STATE_CANCELED

	// mainJobBytes takes about a minute on the fastest plan.
	mainJobBytes = 280 * units.GB
)

// computeCap returns factor times the cost of the cheapest plan: three links at $0.04 and four VMs at 3 Gbps.
func computeCap(size units.Bytes, factor float64) units.Money {
	return units.RoundUpUSD(factor * size.Gigabytes() * (3*0.04 + 4*1.5*8/3/3600))
}

// scenario is a simulator with one job.
type scenario struct {
	*simulator
	data *simulation.Dataset
	spec *hopcopyv1.JobSpec
	id   string
}

func newScenario(t *testing.T, size units.Bytes, capFactor float64) *scenario {
	t.Parallel()
	s := &scenario{simulator: newSimulator(t, 1, buildProfile(nil))}
	s.data, s.spec = s.addDataset(size, 200, computeCap(size, capFactor))
	return s
}

// startJob submits the job and runs it for duration.
func (s *scenario) startJob(duration time.Duration) {
	s.id = s.submitJob(s.spec)
	s.RunFor(duration)
}

func (s *scenario) requireEnd(expected hopcopyv1.JobState) *hopcopyv1.Job {
	s.t.Helper()
	job := s.WaitForJob(s.id)
	s.Check(job.State == expected, "the job is %v, expected %v", job.State, expected)
	s.t.Logf("%v after %.2f s (planned %.2f s): spent %v, billed %v, cap %v\n%s",
		job.State, job.ElapsedSeconds, job.AdmittedPlan.GetDurationSeconds(),
		units.Money(job.SpentNanodollars), units.Money(s.Provider.ComputeBill(s.id)), units.Money(job.MaxCostNanodollars),
		s.FormatEvents())
	return job
}

func (s *scenario) runJob(expected hopcopyv1.JobState) *hopcopyv1.Job {
	s.t.Helper()
	s.startJob(0)
	return s.requireEnd(expected)
}

func TestJobRunsAtThePlannedRateAndCost(t *testing.T) {
	for name, capFactor := range map[string]float64{"binding cap": 1.2, "loose cap": 10} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, mainJobBytes, capFactor)
			s.data, s.spec = s.addDataset(mainJobBytes, 2000, computeCap(mainJobBytes, capFactor))
			job := s.runJob(done)
			assert.Less(t, job.ElapsedSeconds, job.AdmittedPlan.DurationSeconds+2, "virtual seconds")
			assert.InEpsilon(t, s.Provider.ComputeBill(s.id), job.SpentNanodollars, 0.0005)
			assert.Equal(t, job.BytesTotal, s.data.SentBytes)
			assert.Empty(t, s.Provider.Running)
			assert.LessOrEqual(t, len(s.Records), 4, "segments and gateways are compacted away")
		})
	}
}

func TestSmallJobFinishesWithFivePercentSlack(t *testing.T) {
	for _, scale := range []float64{0.1, 0.5} {
		t.Run(fmt.Sprint(scale), func(t *testing.T) {
			s := newScenario(t, 2*units.GB, 1.05)
			s.Profile = s.Profile.Scale(scale)
			s.Network.RetransmissionRate = 0.03
			s.ElectLeader()
			s.runJob(done)
		})
	}
}

func TestRelayGetsNoLocationsAndNoKey(t *testing.T) {
	s := newScenario(t, mainJobBytes, 2)
	s.startJob(2 * time.Second)
	relay := s.Provider.ListRunning("cheap")[0].Assignment
	assert.Nil(t, relay.Spec)
	assert.Empty(t, relay.JobKey)
	assert.Len(t, s.Provider.ListRunning("east")[0].Assignment.JobKey, 32)
}

func TestRepeatedCopySendsNoPayload(t *testing.T) {
	s := newScenario(t, 10*units.GB, 2)
	first := s.runJob(done)
	second := s.runJob(done)
	assert.NotEqual(t, first.Id, second.Id)
	assert.Equal(t, first.BytesTotal, s.data.SentBytes)
	assert.Less(t, second.SpentNanodollars, first.SpentNanodollars/100)
}

func TestLowCapIsRefusedWithACapThatIsAccepted(t *testing.T) {
	s := newScenario(t, 10*units.GB, 0.9)
	job := s.runJob(refused)
	assert.Zero(t, s.data.SentBytes)
	s.spec.MaxCostNanodollars = &job.RequiredCostNanodollars
	s.runJob(done)
}

func TestCapBelowTheListingCostIsRefusedWithoutSpend(t *testing.T) {
	s := newScenario(t, 10*units.GB, 0)
	s.startJob(0)
	job := s.Jobs[s.id]
	assert.Equal(t, refused, job.State)
	assert.Positive(t, job.RequiredCostNanodollars)
	assert.Zero(t, job.SpentNanodollars)
}

func TestFloorAloneGetsACap(t *testing.T) {
	s := newScenario(t, 100*units.GB, 0)
	s.spec.MaxCostNanodollars = nil
	s.spec.MinGbps = 20
	job := s.runJob(done)
	assert.InEpsilon(t, job.AdmittedPlan.CostNanodollars, job.MaxCostNanodollars, 0.1)
	assert.LessOrEqual(t, job.ElapsedSeconds, 40.0, "virtual seconds")
	assert.Empty(t, job.Reason)
}

func TestInfeasibleFloorIsRefused(t *testing.T) {
	s := newScenario(t, 100*units.GB, 10)
	s.spec.MinGbps = 100
	assert.InDelta(t, 40, s.runJob(refused).MaxThroughputGbps, 0.5)
}

func TestDryRunQuotesWithoutCopying(t *testing.T) {
	s := newScenario(t, 10*units.GB, 2)
	s.spec.DryRun = true
	assert.NotEmpty(t, s.runJob(done).Plan.Routes)
	assert.Zero(t, s.data.SentBytes)
	assert.Zero(t, s.data.FinishedMask)
}

func TestAttachKeepsRegionRestrictionsUnlessItStatesOthers(t *testing.T) {
	s := newScenario(t, 10*units.GB, 2)
	s.spec.DenyRegions = []string{"relay*"}
	id := s.submitJob(s.spec)
	s.spec.DenyRegions = nil
	require.Equal(t, id, s.submitJob(s.spec))
	assert.Equal(t, []string{"relay*"}, s.Jobs[id].Spec.DenyRegions)

	s.spec.AllowRegions = []string{"?*"}
	require.Equal(t, id, s.submitJob(s.spec))
	assert.Equal(t, []string{"relay*"}, s.Jobs[id].Spec.DenyRegions)

	s.spec.AllowRegions = nil
	s.spec.DenyRegions = []string{"other"}
	require.Equal(t, id, s.submitJob(s.spec))
	assert.Equal(t, []string{"?*"}, s.Jobs[id].Spec.AllowRegions)

	s.spec.AllowRegions = []string{"*"}
	s.spec.DenyRegions = nil
	require.Equal(t, id, s.submitJob(s.spec))
	assert.Empty(t, s.Jobs[id].Spec.DenyRegions)
}

func TestAttachKeepsCountryRestrictionsUntilTheyAreLifted(t *testing.T) {
	s := newScenario(t, 10*units.GB, 2)
	s.Profile = s.Profile.EditRegions(func(region *profile.Region) { region.Country = "DE" })
	s.spec.AllowCountries, s.spec.DenyCountries = []string{"EU"}, []string{"FR"}
	id := s.submitJob(s.spec)
	s.spec.AllowCountries, s.spec.DenyCountries, s.spec.AllowRegions = nil, nil, []string{"*"}
	require.Equal(t, id, s.submitJob(s.spec))
	assert.Equal(t, []string{"EU"}, s.Jobs[id].Spec.AllowCountries)
	assert.Equal(t, []string{"FR"}, s.Jobs[id].Spec.DenyCountries)

	s.spec.AllowCountries = []string{"*"}
	require.Equal(t, id, s.submitJob(s.spec))
	assert.Empty(t, s.Jobs[id].Spec.DenyCountries)
}

func TestSubmitIsIdempotentAndExclusive(t *testing.T) {
	s := newScenario(t, 10*units.GB, 2)
	var err error
	s.id, err = s.Machine.SubmitJob(s.spec, "request-1")
	require.NoError(t, err)
	requireConflict := func(url string) {
		conflicting := proto.CloneOf(s.spec)
		conflicting.Destinations = []*hopcopyv1.Location{{Region: "east", Url: url}}
		_, err := s.Machine.SubmitJob(conflicting, "")
		require.ErrorIs(t, err, machine.ErrConflict, url)
	}
	ownedURL := s.spec.Destinations[0].Url
	requireConflict(ownedURL + "/nested") // A subdirectory is delegated only after the listing.
	s.RunFor(time.Second)

	other := proto.CloneOf(s.spec)
	slices.Reverse(other.Destinations)
	*other.MaxCostNanodollars *= 2
	assert.Equal(t, s.id, s.submitJob(other))
	assert.Equal(t, other.GetMaxCostNanodollars(), s.Jobs[s.id].MaxCostNanodollars)
	assert.Equal(t, "east", s.Jobs[s.id].Destinations[0].Region)
	require.ErrorIs(t, s.Machine.ResumeJob(s.id, new(int64(1))), machine.ErrConflict)

	requireConflict(ownedURL)
	requireConflict(path.Dir(ownedURL))

	s.requireEnd(done)
	id, err := s.Machine.SubmitJob(s.spec, "request-1")
	require.NoError(t, err)
	assert.Equal(t, s.id, id)
	require.ErrorIs(t, s.Machine.PauseJob(s.id), machine.ErrConflict)
	require.ErrorIs(t, s.Machine.PauseJob("missing"), machine.ErrNotFound)
}

func TestListingMayOutlastManyLeases(t *testing.T) {
	s := newScenario(t, 10*units.GB, 2)
	s.data.SegmentsPerStep = 0.1
	assert.Greater(t, s.runJob(done).ElapsedSeconds, 5*8.0)
	assert.Zero(t, s.CountEvents("gateway_lost"))
}

func TestPausedJobCostsNothingAndResumes(t *testing.T) {
	s := newScenario(t, 50*units.GB, 1.1)
	s.startJob(5 * time.Second)
	require.NoError(t, s.Machine.PauseJob(s.id))
	job := s.requireEnd(paused)
	assert.Empty(t, s.Provider.Running)
	for range 3 {
		s.RunFor(time.Second)
		s.KillAllProcesses(time.Second)
		assert.Equal(t, job.SpentNanodollars, s.requireEnd(paused).SpentNanodollars)
	}
	assert.Equal(t, s.id, s.submitJob(s.spec))
	assert.Equal(t, s.requireEnd(done).BytesTotal, s.data.SentBytes)
}

func TestSuspendedJobKeepsItsStateAndForfeitsNothing(t *testing.T) {
	s := newScenario(t, 50*units.GB, 2)
	s.startJob(3 * time.Second)
	s.Machine.SetSuspended(true)
	s.RunFor(time.Second)
	assert.Empty(t, s.Provider.Running)
	assert.Equal(t, running, s.Jobs[s.id].State)
	s.KillLeader(time.Minute)
	assert.InEpsilon(t, s.requireEnd(done).SpentNanodollars, s.Provider.ComputeBill(s.id), 0.001)
}

func TestFailedObjectsFailTheJobAfterAllOthers(t *testing.T) {
	s := newScenario(t, 10*units.GB, 2)
	s.data.Objects[3].IsUnreadable = true
	s.data.Objects[195].IsUnreadable = true
	s.data.Objects[199].IsSentinel = true
	job := s.runJob(failed)
	assert.Equal(t, `2 of 200 objects failed; the first is "bad\xff": permission denied`, job.Reason)
	assert.EqualValues(t, 197, job.Destinations[1].ObjectsVerified)
	assert.EqualValues(t, allDestinations, s.data.FinishedMask)
	assert.Zero(t, s.data.CompletedMask)
}

func TestFailedJobReportsAFinalCheckWithoutAGateway(t *testing.T) {
	s := newScenario(t, 20*units.GB, 3)
	for _, object := range s.data.Objects {
		object.VerifiedMask = 0b01
	}
	s.data.Objects[195].IsUnreadable = true
	s.startJob(0)
	s.RunUntil(func() bool { return s.data.Objects[0].VerifiedMask == allDestinations })
	region := s.spec.Destinations[0].Region
	s.Provider.StartErrors[region] = provision.ErrNoCapacity
	s.killGateways(s.id, region)
	assert.Contains(t, s.requireEnd(failed).Reason,
		"1 of 200 objects failed, and the final check of a destination found no gateway in time; ")
}

func TestJobWithAFailedObjectRepairsALostOne(t *testing.T) {
	for name, unchangedMask := range map[string]uint32{"both need all": 0, "first is unchanged": 0b01} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 20*units.GB, 3)
			for _, object := range s.data.Objects {
				object.VerifiedMask = unchangedMask
			}
			s.data.Objects[195].IsUnreadable = true
			s.startJob(0)
			lost := s.data.Objects[199]
			s.RunUntil(func() bool { return lost.VerifiedMask == allDestinations })
			lost.VerifiedMask = 0b10
			assert.EqualValues(t, 2, s.requireEnd(failed).Pass)
			assert.EqualValues(t, allDestinations, lost.VerifiedMask)
		})
	}
}

func TestSentinelIsPublishedLast(t *testing.T) {
	s := newScenario(t, 10*units.GB, 2)
	s.data.Objects[199].IsSentinel = true
	s.runJob(done)
}

func TestSentinelWaitsForTheRepairOfALostObject(t *testing.T) {
	s := newScenario(t, 20*units.GB, 2)
	s.data.Objects[100].IsSentinel = true
	s.startJob(0)
	s.RunUntil(func() bool { return s.data.Objects[199].VerifiedMask == allDestinations })
	s.data.Objects[199].VerifiedMask = 0
	assert.EqualValues(t, 2, s.requireEnd(done).Pass)
}

func TestNoObjectIsSentAfterAWithdrawalIsLost(t *testing.T) {
	s := newScenario(t, 20*units.GB, 2)
	withdrawal := s.data.Objects[100]
	withdrawal.IsWithdrawal = true
	withdrawal.IsSegmentLost = true
	s.startJob(0)
	s.RunUntil(func() bool { return withdrawal.VerifiedMask == allDestinations })
	assert.LessOrEqual(t, s.data.SentBytes, 2*withdrawal.Size)
	assert.EqualValues(t, 2, s.requireEnd(done).Pass)
}

func TestLostReceiptStartsAnotherPass(t *testing.T) {
	s := newScenario(t, 20*units.GB, 2)
	s.startJob(0)
	s.RunUntil(func() bool { return s.data.Objects[199].VerifiedMask == allDestinations })
	s.data.Objects[199].VerifiedMask = 0
	job := s.requireEnd(done)
	assert.EqualValues(t, 2, job.Pass)
	assert.Equal(t, job.BytesTotal, s.data.SentBytes)
}

func TestStoreFaultsEndTheJobWithTheirCause(t *testing.T) {
	for outcome, expected := range map[wire.TaskOutcome]hopcopyv1.JobState{
		wire.TaskOutcome_TASK_OUTCOME_STORE_UNAVAILABLE: paused,
		wire.TaskOutcome_TASK_OUTCOME_INTERRUPTED:       paused,
		wire.TaskOutcome_TASK_OUTCOME_STATE_LOST:        failed,
		wire.TaskOutcome_TASK_OUTCOME_FATAL:             failed,
	} {
		t.Run(outcome.String(), func(t *testing.T) {
			s := newScenario(t, mainJobBytes, 3)
			s.spec.RetryForSeconds = new(60.0)
			s.data.SegmentOutcome = outcome
			assert.Contains(t, s.runJob(expected).Reason, "injected store fault")
		})
	}
}

func TestBuffersHoldTheLargestChunk(t *testing.T) {
	s := newScenario(t, mainJobBytes, 2)
	s.data.MaxChunkBytes = int64(512 * units.MiB)
	s.startJob(3 * time.Second)
	require.NotEmpty(t, s.Provider.Running)
	for _, g := range s.Provider.Running {
		assert.GreaterOrEqual(t, g.Assignment.BufferBytes, 4*s.data.MaxChunkBytes)
	}
}

func TestConcurrentJobsShareRegionLimits(t *testing.T) {
	s := newScenario(t, 50*units.GB, 10)
	s.startJob(2 * time.Second)
	_, spec := s.addDataset(20*units.GB, 50, computeCap(20*units.GB, 10))
	secondID := s.submitJob(spec)
	s.RunFor(time.Second)
	assert.Contains(t, s.Jobs[secondID].Reason, "waiting for a VM in ")
	assert.Zero(t, s.Jobs[secondID].SpentNanodollars)
	s.requireEnd(done)
	s.id = secondID
	s.requireEnd(done)
	assert.Zero(t, s.Provider.OverLimitCount)
}

func TestFinishedJobIsCollectedAfterTheRetentionPeriod(t *testing.T) {
	s := newScenario(t, units.GB, 2)
	s.runJob(done)
	s.Now = s.Now.Add(29 * 24 * time.Hour)
	s.RunFor(time.Second)
	require.Contains(t, s.Jobs, s.id)
	s.Now = s.Now.Add(24 * time.Hour)
	s.RunFor(time.Second)
	require.True(t, s.Jobs[s.id].IsArchived)
	s.Now = s.Now.AddDate(1, 0, 1)
	s.ElectLeader()
	s.RunFor(time.Second)
	require.NotEmpty(t, s.Jobs[s.id].GetBill().GetLinks(), "the bill after 13 months")
	s.Now = s.Now.AddDate(0, 0, 2)
	s.RunFor(time.Second)
	s.ElectLeader()
	assert.Empty(t, s.Jobs)
	assert.Empty(t, s.LimitRecords)
}
