package machine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

var hostsWithoutEast = map[string]int{"source": 1, "west": 1}

// newQuotaScenario has one provider, whose account may run accountLimit VMs.
func newQuotaScenario(t *testing.T, regionLimit, accountLimit int) *scenario {
	t.Parallel()
	s := &scenario{simulator: newSimulator(t, 1, buildProfile(func(region *profile.Region) {
		region.MaxVMs = regionLimit
		region.Provider = "cloud"
		region.ProviderMaxVMs = accountLimit
	}))}
	s.data, s.spec = s.addDataset(mainJobBytes, 200, computeCap(mainJobBytes, 10))
	return s
}

func TestJobWithoutAHostAtAnEndpointPauses(t *testing.T) {
	s := newScenario(t, units.GB, 10)
	s.spec.RetryForSeconds = new(10.0)
	s.Machine.HandleCapacity(hostsWithoutEast)
	s.startJob(25 * time.Second) // The destinations are separated at 9 s, and the wait starts again at 13.5 s.
	require.Equal(t, paused, s.Jobs[s.id].State)
	require.True(t, s.Jobs[s.id].Destinations[1].IsComplete)
	require.Contains(t, s.Jobs[s.id].Reason, "waiting for a VM in east: the provider has none")
}

func TestCancelWithoutAHostEndsAndCleansTheOtherDestination(t *testing.T) {
	s := newScenario(t, mainJobBytes, 2)
	s.startJob(5 * time.Second)
	require.NoError(t, s.Machine.PauseJob(s.id))
	s.requireEnd(paused)
	s.Machine.HandleCapacity(hostsWithoutEast)
	require.NoError(t, s.Machine.CancelJob(s.id))
	s.RunFor(15 * time.Second)
	require.Equal(t, canceled, s.Jobs[s.id].State)
	require.Contains(t, s.Jobs[s.id].Reason, "staged data may remain")
	require.EqualValues(t, 0b10, s.data.FinishedMask)
}

func TestCancelDoesNotWaitForAnOrdinaryJob(t *testing.T) {
	s := newQuotaScenario(t, 1, 0)
	s.startJob(5 * time.Second)
	require.NoError(t, s.Machine.PauseJob(s.id))
	s.requireEnd(paused)
	otherID := s.submitOtherJob(mainJobBytes, func(*hopcopyv1.JobSpec) {})
	s.RunFor(5 * time.Second)
	require.NoError(t, s.Machine.CancelJob(s.id))
	s.requireEnd(canceled)
	require.EqualValues(t, allDestinations, s.data.FinishedMask, "the cleanup releases the destinations")
	require.Equal(t, running, s.Jobs[otherID].State)
	require.Equal(t, done, s.WaitForJob(otherID).State)
}

func TestCancelQueuesBehindAJobThatIsNotPreemptedAndThenReleasesItsDestinations(t *testing.T) {
	for name, editSpec := range map[string]func(*hopcopyv1.JobSpec){
		"floor": func(spec *hopcopyv1.JobSpec) { spec.MinGbps = 1 },
		"tight cap": func(spec *hopcopyv1.JobSpec) {
			spec.MaxCostNanodollars = new(int64(computeCap(mainJobBytes, 1.07)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newQuotaScenario(t, 1, 0)
			s.Profile = s.Profile.EditRegions(func(region *profile.Region) { region.VMMinimumBilling = 10 * time.Minute })
			s.ElectLeader()
			s.startJob(5 * time.Second)
			require.NoError(t, s.Machine.PauseJob(s.id))
			s.requireEnd(paused)
			otherID := s.submitOtherJob(mainJobBytes, editSpec)
			s.RunFor(5 * time.Second)
			require.NoError(t, s.Machine.CancelJob(s.id))
			bill := s.Provider.ComputeBill(s.id)
			s.RunFor(3 * time.Minute)
			require.Contains(t, s.Jobs[s.id].Reason, "other jobs use all 1")
			require.Equal(t, bill, s.Provider.ComputeBill(s.id), "a queued cleanup costs nothing")
			require.Equal(t, done, s.WaitForJob(otherID).State)
			require.Zero(t, s.CountEvents("preempted"))
			require.NotContains(t, s.requireEnd(canceled).Reason, "staged data may remain")
			require.EqualValues(t, allDestinations, s.data.FinishedMask, "a finish task removes the owner record")
		})
	}
}

func TestJobsTakeTheAccountQuotaInTurn(t *testing.T) {
	s := newQuotaScenario(t, 4, 5)
	s.spec.Strategy = "direct"
	s.data.SegmentsPerStep = 0.5
	s.startJob(time.Second)
	require.Len(t, s.Provider.Running, 3)
	otherID := s.submitOtherJob(units.GB, func(spec *hopcopyv1.JobSpec) { spec.RetryForSeconds = new(10.0) })
	s.RunFor(90 * time.Second)
	other := s.Jobs[otherID]
	require.True(t, other.State.IsActive(), "a queued job has no timeout")
	require.Contains(t, other.Reason, "the account at cloud is at its limit of 5 VMs")
	require.Zero(t, s.Provider.ComputeBill(otherID), "the two free VMs would be idle")
	s.requireEnd(done)
	require.Equal(t, done, s.WaitForJob(otherID).State)
}

func TestJobPausesIfTheAccountQuotaIsBelowItsEndpoints(t *testing.T) {
	s := newQuotaScenario(t, 4, 2)
	require.Contains(t, s.runJob(paused).Reason, "the account at cloud is at its limit of 2 VMs")
	require.Empty(t, s.Provider.UsedIDs)
}

func TestSilentGatewayIsReplacedAtTheAccountQuota(t *testing.T) {
	s := newQuotaScenario(t, 4, 3)
	s.startJob(5 * time.Second)
	s.Provider.ListRunning("east")[0].PartitionedUntil = s.Now.Add(time.Hour)
	s.RunFor(7 * time.Second)
	require.Equal(t, 1, s.CountEvents("gateway_lost"))
	s.requireEnd(done)
}

// fillRegions starts two ordinary jobs, each of which holds one of the two VMs of every endpoint for over 3 minutes.
func fillRegions(t *testing.T) (s *scenario, jobIDs []string) {
	s = newQuotaScenario(t, 2, 0)
	for range 2 {
		jobIDs = append(jobIDs, s.submitOtherJob(mainJobBytes, func(*hopcopyv1.JobSpec) {}))
	}
	s.RunFor(10 * time.Second)
	return s, jobIDs
}

func TestQueuedJobWithAFloorIsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		deadlineSeconds, minGbps float64
		maxWait                  time.Duration
	}{
		"short deadline": {deadlineSeconds: 20, maxWait: 21 * time.Second},
		"long deadline":  {deadlineSeconds: 3600, maxWait: 61 * time.Second},
		"floor":          {minGbps: 1, maxWait: 61 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			s, _ := fillRegions(t)
			id := s.submitOtherJob(units.GB, func(spec *hopcopyv1.JobSpec) {
				spec.DeadlineSeconds = test.deadlineSeconds
				spec.MinGbps = test.minGbps
			})
			s.RunFor(test.maxWait)
			require.Equal(t, refused, s.Jobs[id].State)
			require.Contains(t, s.Jobs[id].Reason, "other jobs use all 2")
		})
	}
}

func TestHighPriorityJobTakesTheLastVMsOfAnOrdinaryJob(t *testing.T) {
	s, ordinaryIDs := fillRegions(t)
	id := s.submitOtherJob(units.GB, func(spec *hopcopyv1.JobSpec) { spec.HighPriority = true })
	s.RunFor(20 * time.Second)
	require.Equal(t, done, s.Jobs[id].State)
	require.Equal(t, 1, s.CountEvents("preempted"))
	for _, id := range ordinaryIDs {
		require.Equal(t, done, s.WaitForJob(id).State)
	}
	require.Zero(t, s.Provider.OverLimitCount)
}

func TestHighPriorityJobsPreemptUnderEitherQuota(t *testing.T) {
	for name, limits := range map[string][2]int{"region": {1, 0}, "account": {4, 3}} {
		t.Run(name, func(t *testing.T) {
			s := newQuotaScenario(t, limits[0], limits[1])
			s.startJob(5 * time.Second)
			var urgentIDs []string
			for range 2 {
				urgentIDs = append(urgentIDs,
					s.submitOtherJob(units.GB, func(spec *hopcopyv1.JobSpec) { spec.HighPriority = true }))
			}
			s.RunFor(30 * time.Second)
			for _, id := range urgentIDs {
				require.Equal(t, done, s.Jobs[id].State)
			}
			s.requireEnd(done)
			require.Zero(t, s.Provider.OverLimitCount)
		})
	}
}

func TestNeitherADryRunNorATightCapLeadsToAPreemption(t *testing.T) {
	for name, isDryRun := range map[string]bool{"dry run": true, "tight cap": false} {
		t.Run(name, func(t *testing.T) {
			s := newQuotaScenario(t, 1, 0)
			s.Profile = s.Profile.EditRegions(func(region *profile.Region) { region.VMMinimumBilling = 10 * time.Minute })
			s.ElectLeader()
			if !isDryRun {
				s.spec.MaxCostNanodollars = new(int64(computeCap(mainJobBytes, 1.07)))
			}
			s.startJob(5 * time.Second)
			s.submitOtherJob(units.GB, func(spec *hopcopyv1.JobSpec) {
				spec.HighPriority = true
				spec.DryRun = isDryRun
				spec.Strategy = "direct"
			})
			s.requireEnd(done)
			require.Zero(t, s.CountEvents("preempted"))
		})
	}
}

func TestNoJobIsPreemptedForAHighPriorityJobThatCannotRun(t *testing.T) {
	for name, test := range map[string]struct {
		accountLimit       int
		holderMinGbps      float64
		urgentDestinations []string
	}{
		"a high-priority job holds a region":   {0, 0, []string{"fast"}},
		"a job with a floor holds the account": {4, 0.1, []string{"east", "west"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newQuotaScenario(t, 1, test.accountLimit)
			submitDirectJob := func(size units.Bytes, isHigh bool, minGbps float64, regions ...string) string {
				data, spec := s.AddDataset(regions[0], regions[1:]...)
				data.SegmentsPerStep = 50
				for range 100 {
					data.AddObject(size/100, 1, 1)
				}
				spec.MaxCostNanodollars = new(int64(computeCap(size, 10)))
				spec.Strategy, spec.HighPriority, spec.MinGbps = "direct", isHigh, minGbps
				return s.submitJob(spec)
			}
			holderID := submitDirectJob(100*units.GB, test.holderMinGbps == 0, test.holderMinGbps, "cheap", "fast")
			s.RunFor(3 * time.Second)
			s.id = submitDirectJob(10*units.GB, false, 0, "source", "east")
			s.RunFor(3 * time.Second)
			urgentID := submitDirectJob(units.GB, true, 0, append([]string{"source"}, test.urgentDestinations...)...)
			s.requireEnd(done)
			require.Zero(t, s.CountEvents("preempted"))
			require.Equal(t, running, s.Jobs[holderID].State)
			require.Equal(t, done, s.WaitForJob(urgentID).State)
		})
	}
}

func TestJobThatWaitsToWriteItsMarkersYieldsToAHighPriorityJob(t *testing.T) {
	for name, unavailableMask := range map[string]uint32{"one destination": 0b01, "all destinations": allDestinations} {
		t.Run(name, func(t *testing.T) {
			s := newQuotaScenario(t, 1, 0)
			s.data, s.spec = s.addDataset(units.GB, 10, computeCap(units.GB, 10))
			s.spec.RetryForSeconds = new(600.0)
			s.data.FinishOutageMask = unavailableMask
			s.startJob(10 * time.Second) // It would release its VMs later.
			require.Contains(t, s.Jobs[s.id].Reason, "injected store outage")
			urgentID := s.submitOtherJob(units.GB, func(spec *hopcopyv1.JobSpec) { spec.HighPriority = true })
			s.RunFor(30 * time.Second)
			require.Equal(t, done, s.Jobs[urgentID].State)
			require.Equal(t, 1, s.CountEvents("preempted"))
			s.data.FinishOutageMask = 0
			s.requireEnd(done)
			require.EqualValues(t, allDestinations, s.data.CompletedMask)
			require.EqualValues(t, units.GB, s.data.SentBytes)
		})
	}
}

func TestCancelTakesAVMFromAHighPriorityJob(t *testing.T) {
	for name, test := range map[string]struct{ regionLimit, accountLimit, expectedPreemptionCount int }{
		"last VM":       {1, 0, 1},
		"surplus VM":    {2, 0, 0},
		"account quota": {4, 3, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := newQuotaScenario(t, test.regionLimit, test.accountLimit)
			s.spec.Strategy = "direct"
			s.startJob(5 * time.Second)
			require.NoError(t, s.Machine.PauseJob(s.id))
			s.requireEnd(paused)
			otherID := s.submitOtherJob(50*units.GB, func(spec *hopcopyv1.JobSpec) {
				spec.HighPriority, spec.Strategy = true, "direct"
			})
			s.RunFor(5 * time.Second)
			require.NoError(t, s.Machine.CancelJob(s.id))
			s.requireEnd(canceled)
			require.EqualValues(t, allDestinations, s.data.FinishedMask, "the cleanup releases the destinations")
			require.Equal(t, running, s.Jobs[otherID].State)
			require.Equal(t, done, s.WaitForJob(otherID).State)
			require.Equal(t, test.expectedPreemptionCount, s.CountEvents("preempted"))
			require.Zero(t, s.Provider.OverLimitCount)
		})
	}
}

func TestCancelPreemptsAnOrdinaryJobBeforeAHighPriorityJob(t *testing.T) {
	for name, limits := range map[string][2]int{"region": {2, 0}, "account": {2, 6}} {
		t.Run(name, func(t *testing.T) {
			s := newQuotaScenario(t, limits[0], limits[1])
			s.startJob(5 * time.Second)
			require.NoError(t, s.Machine.PauseJob(s.id))
			s.requireEnd(paused)
			ordinaryID := s.submitOtherJob(mainJobBytes, func(spec *hopcopyv1.JobSpec) { spec.Strategy = "direct" })
			urgentID := s.submitOtherJob(mainJobBytes, func(spec *hopcopyv1.JobSpec) {
				spec.HighPriority, spec.Strategy = true, "direct"
			})
			s.RunFor(10 * time.Second)
			require.NoError(t, s.Machine.CancelJob(s.id))
			s.requireEnd(canceled)
			require.EqualValues(t, allDestinations, s.data.FinishedMask)
			isPreemption := func(event *hopcopyv1.Event) bool { return event.Kind == "preempted" }
			require.True(t, slices.ContainsFunc(s.Jobs[ordinaryID].Events, isPreemption))
			require.False(t, slices.ContainsFunc(s.Jobs[urgentID].Events, isPreemption))
		})
	}
}
