package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

func TestCancelCleansUpWhileAnotherJobReservesTheRestOfTheMonthlyBudget(t *testing.T) {
	for name, test := range map[string]struct{ isPaused, reservesQuote, isNextMonth bool }{
		"paused":                  {isPaused: true},
		"paused in another month": {isPaused: true, isNextMonth: true},
		"paused watch job":        {isPaused: true, reservesQuote: true},
		"active watch job":        {reservesQuote: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 100*units.GB, 2)
			s.MonthlyBudget = computeCap(1000*units.GB, 2)
			s.Profile = s.Profile.EditRegions(func(region *profile.Region) { region.VMMinimumBilling = time.Minute })
			s.useBucketWorkStore()
			s.spec.ReservesQuote = test.reservesQuote
			s.startJob(5 * time.Second)
			if test.isPaused {
				require.NoError(t, s.Machine.PauseJob(s.id))
				s.requireEnd(paused)
				s.RunFor(time.Second)
			}
			if test.isNextMonth {
				s.Now = s.Now.AddDate(0, 1, 0)
			}
			s.ElectLeader()
			s.submitOtherJob(
				500*units.GB,
				func(spec *hopcopyv1.JobSpec) { spec.MaxCostNanodollars = new(int64(s.MonthlyBudget)) },
			)
			s.RunFor(time.Second)
			require.Zero(t, s.Machine.ComputeAvailableBudget())
			require.NoError(t, s.Machine.CancelJob(s.id))
			require.Equal(t, "canceled on request", s.requireEnd(canceled).Reason)
			require.EqualValues(t, allDestinations, s.data.FinishedMask)
		})
	}
}

func TestLowestAcceptedCapPaysForACancelAfterALatePause(t *testing.T) {
	const size = 10 * units.GB
	s := newScenario(t, size, 0.5)
	s.Profile = s.Profile.EditRegions(func(region *profile.Region) { region.VMMinimumBilling = time.Minute })
	s.useBucketWorkStore()
	s.spec.MaxCostNanodollars = new(s.runJob(refused).RequiredCostNanodollars)
	s.startJob(0)
	s.RunUntil(func() bool { return s.data.SentBytes > int64(size)/100*99 })
	require.NoError(t, s.Machine.PauseJob(s.id))
	s.requireEnd(paused)
	require.NoError(t, s.Machine.CancelJob(s.id))
	require.Equal(t, "canceled on request", s.requireEnd(canceled).Reason)
}

func TestCancelInARegionWithoutAHostSaysHowToRemoveItsStagedData(t *testing.T) {
	s := newScenario(t, mainJobBytes, 2)
	s.startJob(5 * time.Second)
	require.NoError(t, s.Machine.PauseJob(s.id))
	s.requireEnd(paused)
	s.Machine.HandleCapacity(hostsWithoutEast)
	require.NoError(t, s.Machine.CancelJob(s.id))
	job := s.requireEnd(canceled)
	require.Contains(t, job.Reason, "staged data may remain")
	require.Contains(t, job.NextStep, "next job to the same destinations removes the staged data")
}
