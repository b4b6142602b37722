package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

func TestJobThatWaitsForAPausedOnePausesOnARentedCoordinator(t *testing.T) {
	s := newScenario(t, 10*units.GB, 2)
	first := s.submitRangeJob("a/")
	require.NoError(t, s.Machine.PauseJob(first))
	require.Equal(t, paused, s.WaitForJob(first).State)
	s.RunFor(time.Second)
	s.Rental.Coordinator = buildCoordinatorRental(s.simulator)
	s.Rental.Coordinator.Cost = units.Dollar / 10
	s.ElectLeader()

	s.startJob(time.Second)
	job := s.Jobs[s.id]
	require.Equal(t, paused, job.State)
	require.Contains(t, job.Reason, first)
	require.EqualValues(t, s.Rental.Coordinator.Cost, job.SpentNanodollars)

	require.NoError(t, s.Machine.ResumeJob(first, nil))
	require.NoError(t, s.Machine.ResumeJob(s.id, nil))
	s.requireEnd(done)
}

func TestJobWaitsForAPausedOneWhileAnotherNeedsTheRentedCoordinator(t *testing.T) {
	s := newScenario(t, 10*units.GB, 2)
	s.Rental.Coordinator = buildCoordinatorRental(s.simulator)
	s.ElectLeader()
	first, disjoint := s.submitRangeJob("a/"), s.submitRangeJob("b/")
	require.NoError(t, s.Machine.PauseJob(first))
	s.id = s.submitRangeJob("a/lane/")
	s.RunFor(time.Second)
	s.requireWait(s.id, first)
	require.Equal(t, done, s.WaitForJob(disjoint).State)
	s.RunFor(time.Minute)
	require.Equal(t, paused, s.Jobs[s.id].State)
}

func TestReplacementCoordinatorIsChargedToTheJobThatItNames(t *testing.T) {
	s := newScenario(t, 100*units.GB, 1.3)
	s.startJob(time.Second)
	cost := units.Money(s.spec.GetMaxCostNanodollars()) / 2
	_, spec := s.addDataset(100*units.GB, 10, 10*cost)
	payerID := s.submitJob(spec)
	s.RunFor(time.Second)
	s.Rental.Coordinator = buildCoordinatorRental(s.simulator)
	s.Rental.Coordinator.Cost, s.Rental.Coordinator.PayerID = cost, payerID
	s.KillLeader(time.Second)
	s.requireEnd(done)
	require.Greater(t, s.WaitForJob(payerID).SpentNanodollars, s.Provider.ComputeBill(payerID)+int64(cost)-1)
}
