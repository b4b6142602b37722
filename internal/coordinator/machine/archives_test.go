package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/test/simulation"
)

// newArchivedScenario has a fifth of about size online. The rest returns after 4 to 47 hours.
func newArchivedScenario(t *testing.T, size units.Bytes, maxCost *int64) *scenario {
	s := &scenario{simulator: newSimulator(t, 1, buildProfile(nil))}
	s.data, s.spec = s.AddDataset("source", "east", "west")
	s.Timeout = 100 * time.Hour
	for index := range 100 {
		object := s.data.AddObject(size/700*units.Bytes(1+index%13), int64(1+index%3*400), 1)
		switch index % 5 {
		case 1, 2:
			object.Archive = &simulation.Archive{
				Tier:            store.ArchiveFlexible,
				RestoreDuration: time.Duration(4+index%8) * time.Hour,
			}
		case 3, 4:
			object.Archive = &simulation.Archive{
				Tier:            store.ArchiveDeep,
				RestoreDuration: time.Duration(18+index%30) * time.Hour,
			}
		}
	}
	s.spec.MaxCostNanodollars, s.spec.RetryForSeconds = maxCost, new(60.0)
	s.spec.Selection = &hopcopyv1.Selection{RestoreTier: hopcopyv1.RestoreTier_RESTORE_TIER_BULK}
	return s
}

// runRestores calls injectFault at each step, and takes long steps while the job waits without a VM.
func (s *scenario) runRestores(injectFault func()) *hopcopyv1.Job {
	s.startJob(stepDuration)
	s.RunUntil(func() bool {
		injectFault()
		job := s.Jobs[s.id]
		s.Conditions.Step = stepDuration
		isSettled := len(s.Provider.Running) == 0 && job.CommittedNanodollars == job.SpentNanodollars && s.Machine != nil
		if next := job.GetWait().GetNextProbeTime(); next != nil && isSettled {
			s.Conditions.Step = min(max(next.AsTime().Sub(s.Now)/2, stepDuration), time.Minute)
			require.Zero(s.t, s.data.CompletedMask)
		}
		return !job.State.IsActive()
	})
	return s.requireEnd(done)
}

func TestRestoreFinishesWithinItsQuoteAtAnyAcceptedCap(t *testing.T) {
	t.Parallel()
	const size = 100 * units.GB
	refusal := newArchivedScenario(t, size, new(int64(units.RoundUpUSD(1)))).runJob(refused)
	require.Less(t, refusal.SpentNanodollars, int64(units.RoundUpUSD(0.1)), "no fee precedes the admission")
	for name, maxCost := range map[string]*int64{
		"least cap": &refusal.RequiredCostNanodollars, "derived cap": nil,
		"cap that faster routes could exhaust": new(refusal.RequiredCostNanodollars * 5 / 4),
	} {
		t.Run(name, func(t *testing.T) {
			s := newArchivedScenario(t, size, maxCost)
			var halfwayBytes int64
			job := s.runRestores(func() {
				if s.Jobs[s.id].GetElapsedSeconds() < 13*3600 {
					halfwayBytes = s.data.SentBytes
				}
			})
			require.Equal(t, job.BytesTotal, s.data.SentBytes)
			require.Zero(t, s.CountEvents("relisting")+s.CountEvents("gateway_lost"))
			require.InEpsilon(t, 0.6*float64(job.BytesTotal), halfwayBytes, 0.1, "all but the deep archive")
			require.LessOrEqual(t, int32(job.Pass), 1+job.RestorePlan.CheckCount)
			require.Less(t, job.ElapsedSeconds, job.AdmittedPlan.DurationSeconds+600)
		})
	}
}

func TestRestoreSurvivesALeaderKillInEachPass(t *testing.T) {
	t.Parallel()
	s := newArchivedScenario(t, 20*units.GB, new(int64(units.RoundUpUSD(50))))
	var killedPass uint32
	job := s.runRestores(func() {
		job := s.Jobs[s.id]
		if isWaiting := job.GetWait() != nil; job.Pass > killedPass && isWaiting == (job.Pass%2 == 0) && s.Machine != nil {
			killedPass = job.Pass
			s.KillAllProcesses(time.Second)
		}
	})
	require.True(t, s.data.IsVerified())
	require.Greater(t, killedPass, uint32(10))
	require.Less(t, job.ElapsedSeconds, job.AdmittedPlan.DurationSeconds+600)
}

func TestRestoredCopiesOutlastALongPlan(t *testing.T) {
	t.Parallel()
	s := newArchivedScenario(t, 4000*units.TB, nil)
	s.spec.DryRun = true
	job := s.runJob(done)
	plan := job.RestorePlan
	transferDays := (job.AdmittedPlan.DurationSeconds - plan.WaitSeconds) / (24 * 3600)
	require.Greater(t, transferDays, 5.0)
	require.InDelta(t, 2*transferDays+1, plan.Days, 1)
	storageUSD := 0.023 / 30 * float64(plan.Days) * units.Bytes(plan.Bytes).Gigabytes()
	require.Greater(t, units.Money(plan.FeeNanodollars).USD(), storageUSD)
}

func TestRestoreQuoteHasTheCoordinatorsOfItsWait(t *testing.T) {
	t.Parallel()
	var requiredCosts []units.Money
	for _, waitPrice := range []units.USDPerHour{0, 0.5} {
		s := newArchivedScenario(t, 10*units.GB, new(int64(units.Dollar)))
		s.Rental.Coordinator = buildCoordinatorRental(s.simulator)
		s.Rental.Coordinator.WaitPrice = waitPrice
		s.ElectLeader()
		requiredCosts = append(requiredCosts, units.Money(s.runJob(refused).RequiredCostNanodollars))
	}
	require.InEpsilon(t, 48*0.5, (requiredCosts[1] - requiredCosts[0]).USD(), 0.03)
}
