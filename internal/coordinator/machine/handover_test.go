package machine_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/storage"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/test/simulation"
)

// newHandoverScenario has one VM per region, which boots slowly and is billed for two minutes at least.
func newHandoverScenario(t *testing.T, seed uint64) *scenario {
	t.Parallel()
	s := &scenario{simulator: newSimulator(t, seed, buildProfile(func(region *profile.Region) {
		region.MaxVMs, region.VMBootTime, region.VMMinimumBilling = 1, slowBoot, 2*time.Minute
	}))}
	s.Conditions = simulation.NewRealisticConditions("source")
	s.PassesVMs = true
	s.ElectLeader()
	return s
}

func (s *scenario) submitSmallJobs(count int) (ids []string) {
	for range count {
		ids = append(ids, s.submitOtherJob(units.GB, func(spec *hopcopyv1.JobSpec) {
			spec.Strategy, spec.MaxCostNanodollars = "direct", new(int64(20*units.Dollar))
		}))
	}
	return ids
}

func (s *scenario) waitForAllVMs() { s.RunUntil(func() bool { return len(s.Provider.Running) == 0 }) }

func TestQueuedJobsTakeOverRunningVMsAndShareTheirCost(t *testing.T) {
	const jobCount = 10
	s := newHandoverScenario(t, 1)
	start := s.Now
	var spent, billed, vmCost units.Money
	ids := s.submitSmallJobs(jobCount)
	for _, id := range ids {
		require.Equal(t, done, s.WaitForJob(id).State)
	}
	s.waitForAllVMs()
	require.Equal(t, 3*(jobCount-1), s.Provider.HandoverCount)
	require.Less(t, s.Now.Sub(start), slowBoot+jobCount*12*time.Second)
	for _, id := range ids {
		invoice := s.Provider.ComputeInvoice(id)
		spent += units.Money(s.Jobs[id].SpentNanodollars)
		billed += invoice.Total()
		vmCost += invoice.VMs + invoice.IdleVMs
	}
	rentalCost := 3 * s.Profile.Regions[0].ComputeVMCost(s.Now.Sub(start))
	require.InEpsilon(t, float64(rentalCost), float64(vmCost), 0.03, "the jobs pay for three VMs once")
	require.InEpsilon(t, float64(billed), float64(spent), 0.01)
}

func (s *scenario) useFinalLeases() {
	s.LeaseDuration = 2 * time.Minute
	s.Rental = funding.Rental{IsLeaseFinal: true, ShutdownTime: time.Minute}
	s.ElectLeader()
}

func TestVMWithAFinalLeaseServesJobsUntilShortlyBeforeItsEnd(t *testing.T) {
	const jobCount = 20
	s := newHandoverScenario(t, 1)
	s.useFinalLeases()
	for _, id := range s.submitSmallJobs(jobCount) {
		require.Equal(t, done, s.WaitForJob(id).State)
	}
	require.Equal(t, 3*(jobCount-2), s.Provider.HandoverCount, s.FormatEvents())
	require.Zero(t, s.CountEvents("lease_ending")+s.CountEvents("gateway_lost"), s.FormatEvents())
}

func TestVMStopsAtOnceWithoutAQueuedJob(t *testing.T) {
	countSeconds := func(passesVMs bool) float64 {
		s := &scenario{simulator: newSimulator(t, 1, buildProfile(nil))}
		s.PassesVMs = passesVMs
		s.ElectLeader()
		job := s.WaitForJob(s.submitSmallJobs(1)[0])
		require.Empty(t, s.Provider.Running)
		return job.ElapsedSeconds
	}
	require.InDelta(t, countSeconds(false), countSeconds(true), 0.2)
}

func TestOfferedVMStopsIfTheQueuedJobWaitsForAnotherRegion(t *testing.T) {
	s := newHandoverScenario(t, 1)
	s.submitDirectJob(30*units.GB, "cheap", "west")
	firstID := s.submitDirectJob(units.GB, "source", "east")
	queuedID := s.submitDirectJob(units.GB, "source", "west")
	require.Less(t, s.WaitForJob(firstID).ElapsedSeconds, slowBoot.Seconds()+20)
	s.RunFor(2 * time.Second)
	require.Empty(t, s.Provider.ListRunning("source"))
	require.Equal(t, done, s.WaitForJob(queuedID).State)
	require.Zero(t, s.Provider.OverLimitCount)
}

func TestJobRentsAVMIfTheOfferedOneHasDied(t *testing.T) {
	s := newHandoverScenario(t, 1)
	ids := s.submitSmallJobs(2)
	s.RunFor(slowBoot)
	source := s.Provider.ListRunning("source")[0]
	s.RunUntil(func() bool { return source.Counters.Final })
	source.Terminate()
	require.Less(t, s.WaitForJob(ids[1]).ElapsedSeconds, 2*slowBoot.Seconds()+30, s.FormatEvents())
	require.Equal(t, done, s.Jobs[ids[1]].State)
	require.Equal(t, 2, s.Provider.HandoverCount)
}

func TestNewLeaderKeepsAVMThatAnotherJobHasJustTakenOver(t *testing.T) {
	s := newHandoverScenario(t, 1)
	ids := s.submitSmallJobs(2)
	s.RunUntil(func() bool { return s.Provider.HandoverCount > 0 })
	takenOver := s.Provider.Running[len(s.Provider.Running)-1]
	s.KillLeader(0)
	for _, id := range ids {
		require.Equal(t, done, s.WaitForJob(id).State)
	}
	require.True(t, takenOver.Counters.Final, s.FormatEvents())
	require.Zero(t, s.CountEvents("stop_unconfirmed"), s.FormatEvents())
	s.waitForAllVMs()
}

// The simulator compares each job's invoice with its cap and its spend at every step.
func TestHandoversKeepEveryCapUnderFaults(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newHandoverScenario(t, seed)
			s.Provider.LostReplyRate = 0.05
			if seed%2 == 1 {
				s.useFinalLeases()
			}
			ids := s.submitSmallJobs(12)
			backup := maps.Clone(s.Records)
			for range 6 {
				// Each fault strikes within two seconds of a final report.
				s.RunUntil(func() bool { return s.hasFinalReport() || !s.hasActiveJob() })
				s.RunFor(s.DrawDuration(2 * time.Second))
				switch choice := s.Random.IntN(5); {
				case choice == 0:
					s.KillLeader(s.DrawDuration(3 * time.Second))
				case choice == 1 && len(s.Provider.Running) > 0:
					s.Provider.Running[s.Random.IntN(len(s.Provider.Running))].Terminate()
				case choice == 2:
					s.RestoreBackup(maps.Clone(backup))
				case choice == 3 && s.Machine != nil:
					_ = s.Machine.CancelJob(ids[s.Random.IntN(len(ids))]) // It may have ended.
				default:
					backup = maps.Clone(s.Records)
				}
				s.RunFor(6 * time.Second)
			}
			for _, id := range ids {
				require.Contains(t, []hopcopyv1.JobState{done, canceled}, s.WaitForJob(id).State, s.FormatEvents())
			}
			s.waitForAllVMs()
			require.Positive(t, s.Provider.HandoverCount)
		})
	}
}

func (s *scenario) hasFinalReport() bool {
	for _, g := range s.Provider.Running {
		if g.Counters.Final {
			return true
		}
	}
	return false
}

func (s *scenario) hasActiveJob() bool {
	for _, job := range s.Jobs {
		if job.State.IsActive() {
			return true
		}
	}
	return false
}

func TestVMStopsIfTheJobThatAcceptedItIsCanceledBeforeItsLaunch(t *testing.T) {
	s := newHandoverScenario(t, 1)
	ids := s.submitSmallJobs(3)
	s.RunUntil(func() bool { return s.Jobs[ids[0]].Destinations[0].ObjectsVerified > 0 })
	countGateways := func() (count int) {
		for key := range s.Records {
			if strings.HasPrefix(key, storage.FormatGatewayKey(ids[1], "")) {
				count++
			}
		}
		return count
	}
	s.RunUntil(func() bool { return countGateways() > 0 })
	require.Zero(t, s.Provider.HandoverCount)
	require.NoError(t, s.Machine.CancelJob(ids[1]))
	require.Equal(t, done, s.WaitForJob(ids[2]).State)
	require.Zero(t, s.Provider.OverLimitCount, s.FormatEvents())
}
