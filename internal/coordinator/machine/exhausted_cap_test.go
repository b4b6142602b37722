package machine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

// startOutageUnderSmallCap makes the retries of limit records use up a cap that no durable record has forfeited.
func startOutageUnderSmallCap(t *testing.T) *scenario {
	s := newScenario(t, 10*units.GB, 2)
	s.useBucketWorkStore()
	s.Profile = s.Profile.EditRegions(func(region *profile.Region) { region.StoreWrite.USDPerThousandRequests = 0.5 })
	s.ElectLeader()
	s.Conditions.Step = 4 * stepDuration
	s.Timeout = 100 * time.Hour
	s.spec.MaxCostNanodollars = new(int64(units.Dollar / 10))
	s.Machine.HandleCapacity(hostsWithoutEast)
	s.startJob(time.Second)
	s.IsWorkStoreReadOnly = true
	return s
}

func TestStopAtAnExhaustedCapSurvivesALossOfState(t *testing.T) {
	s := startOutageUnderSmallCap(t)
	for range 200 { // Each command makes the job retry at once.
		require.NoError(t, s.Machine.CancelJob(s.id))
		s.RunFor(2 * time.Second)
		require.True(t, s.Jobs[s.id].State.IsActive(), "the state is %v", s.Jobs[s.id].State)
	}
	s.IsWorkStoreReadOnly = false
	s.RunFor(2 * time.Minute)
	job := s.Jobs[s.id]
	require.True(t, job.IsStopOverdue, s.FormatEvents())
	require.Contains(t, job.Reason, "--max-cost")
	require.NoError(t, s.Machine.ResumeJob(s.id, new(2*job.MaxCostNanodollars)))
	s.requireEnd(canceled)
	s.RestoreBackup(map[string][]byte{})
	s.RunFor(time.Minute)
	s.requireEnd(canceled)
	require.Empty(t, s.Provider.UsedIDs)
}

func TestRetriesDuringAnOutageLeaveTheMoneyThatRecordsTheStop(t *testing.T) {
	s := newScenario(t, 10*units.GB, 1.5)
	s.useBucketWorkStore()
	s.Profile = s.Profile.EditRegions(func(region *profile.Region) {
		if region.Name == "source" {
			region.StoreWrite.USDPerThousandRequests = 5
		}
	})
	s.ElectLeader()
	s.spec.MaxCostNanodollars = new(int64(4 * units.Dollar))
	s.startJob(0)
	s.RunUntil(func() bool { return s.data.SentBytes > 0 })
	s.IsWorkStoreReadOnly, s.data.IsStalled = true, true
	for range 500 { // Each command makes the job retry at once.
		require.NoError(t, s.Machine.ResumeJob(s.id, nil))
		if s.RunFor(time.Second); s.CountEvents("paused") > 0 {
			break
		}
	}
	s.RunFor(10 * time.Minute)
	s.IsWorkStoreReadOnly = false
	s.requireEnd(paused)
	require.Equal(t, paused, s.LimitRecords[s.id].Job.State)
}

func (s *scenario) requireCompleteCancel() {
	s.t.Helper()
	require.NoError(s.t, s.Machine.CancelJob(s.id))
	require.Equal(s.t, "canceled on request", s.requireEnd(canceled).Reason)
	require.EqualValues(s.t, allDestinations, s.data.FinishedMask)
}

func newMinimumBillingScenario(t *testing.T) *scenario {
	s := newScenario(t, 10*units.GB, 0.5)
	s.Profile = s.Profile.EditRegions(func(region *profile.Region) { region.VMMinimumBilling = time.Minute })
	s.useBucketWorkStore()
	return s
}

// exhaustLowestCap repeats injectFault from percent of the copy on, until the job has stopped.
func (s *scenario) exhaustLowestCap(percent int64, injectFault func()) {
	s.spec.MaxCostNanodollars = new(s.runJob(refused).RequiredCostNanodollars)
	s.startJob(0)
	s.RunUntil(func() bool { return s.data.SentBytes > int64(10*units.GB)/100*percent })
	s.data.IsStalled = true
	for s.Jobs[s.id].State.IsActive() {
		injectFault()
		s.RunFor(10 * time.Second)
	}
	s.requireEnd(paused)
}

func TestLostGatewaysUnderTheLowestCapLeaveTheMoneyForACancel(t *testing.T) {
	for _, percent := range []int64{30, 90} {
		t.Run(fmt.Sprint(percent), func(t *testing.T) {
			s := newMinimumBillingScenario(t)
			s.exhaustLowestCap(percent, func() { s.KillAllProcesses(time.Second) })
			s.requireCompleteCancel()
		})
	}
}

func TestKnownBug135LossOfStateForfeitsTheMoneyForACancel(t *testing.T) {
	s := newMinimumBillingScenario(t)
	s.exhaustLowestCap(90, func() { s.RestoreBackup(map[string][]byte{}) })
	require.NoError(t, s.Machine.CancelJob(s.id))
	require.Contains(t, s.requireEnd(canceled).Reason, "staged data may remain")
}

func TestJobOnARentedCoordinatorKeepsTheMoneyForTheCoordinatorOfItsCancel(t *testing.T) {
	const cancelCost = units.Dollar / 2
	s := newMinimumBillingScenario(t)
	s.Rental.Coordinator = buildCoordinatorRental(s.simulator)
	s.Rental.Coordinator.CancelCost = cancelCost
	s.ElectLeader()
	s.spec.MaxCostNanodollars = new(s.runJob(refused).RequiredCostNanodollars)
	s.startJob(0)
	s.RunUntil(func() bool { return s.data.SentBytes > int64(10*units.GB)/100*99 })
	require.NoError(t, s.Machine.PauseJob(s.id))
	s.requireEnd(paused)
	s.RunFor(time.Second)
	s.Rental.Coordinator.Name, s.Rental.Coordinator.Cost = "next", cancelCost
	s.ElectLeader()
	s.requireCompleteCancel()
	require.Greater(t, s.Jobs[s.id].SpentNanodollars, s.Provider.ComputeBill(s.id)+int64(cancelCost))
}
