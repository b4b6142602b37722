package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
)

func buildCoordinatorRental(s *simulator) funding.CoordinatorRental {
	return funding.CoordinatorRental{
		Name: "coordinator", PauseTime: s.Now.Add(s.Timeout),
		ComputeNextCost: func(units.Money) units.Money { return 0 },
	}
}

func TestSuccessorWithExactStateRefundsTheLeasesOfSilentGateways(t *testing.T) {
	t.Parallel()
	excessByExactness := map[bool]units.Money{}
	for _, isExact := range []bool{false, true} {
		s, jobID := startWithFinalLeases(t, 1000*units.Dollar)
		s.Rental.Coordinator = buildCoordinatorRental(s)
		s.Rental.Coordinator.Takeover = funding.Takeover{Time: s.Now, Message: "a takeover", HasExactState: isExact}
		s.KillAllProcesses(10 * time.Second)
		s.RunFor(time.Minute)
		s.KillLeader(time.Second)
		s.RunUntil(func() bool { return !s.Jobs[jobID].State.IsActive() })
		require.Equal(t, done, s.Jobs[jobID].State, s.FormatEvents())
		require.Equal(t, 1, s.CountEvents("coordinator_lost"))
		excessByExactness[isExact] = units.Money(s.Jobs[jobID].SpentNanodollars - s.Provider.ComputeBill(jobID))
	}
	t.Log(excessByExactness)
	require.GreaterOrEqual(t, excessByExactness[true], units.Money(0))
	require.Less(t, excessByExactness[true], excessByExactness[false])
}

func TestTakeoversInEveryPhaseKeepTheSpendAboveTheBill(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{37 * time.Second, 61 * time.Second} {
		s, jobID := startWithFinalLeases(t, 300*units.Dollar)
		s.Rental.Coordinator = buildCoordinatorRental(s)
		s.Rental.Coordinator.Takeover.HasExactState = true
		for s.Jobs[jobID].State.IsActive() {
			s.KillLeader(8 * time.Second)
			s.RunFor(interval)
		}
		require.Equal(t, done, s.Jobs[jobID].State, s.FormatEvents())
		require.GreaterOrEqual(t, s.Jobs[jobID].SpentNanodollars, s.Provider.ComputeBill(jobID))
		require.InEpsilon(t, s.Provider.ComputeBill(jobID), s.Jobs[jobID].SpentNanodollars, 0.01)
	}
}

func TestJobPaysForAStandbyOnceAndOnlyIfItCanStillFinish(t *testing.T) {
	t.Parallel()
	for cost, expectedCount := range map[units.Money]int{units.Dollar: 1, 150 * units.Dollar: 0} {
		s, jobID := startWithFinalLeases(t, 300*units.Dollar)
		s.Rental.Coordinator = buildCoordinatorRental(s)
		s.Rental.Coordinator.Standby = funding.StandbyCharge{Name: "standby", JobID: jobID, Cost: cost}
		s.Machine.SetCoordinatorRental(s.Rental.Coordinator)
		s.RunFor(10 * time.Second)
		s.KillLeader(time.Second)
		s.RunUntil(func() bool { return !s.Jobs[jobID].State.IsActive() })
		require.Equal(t, done, s.Jobs[jobID].State, s.FormatEvents())
		var paid units.Money
		for _, charge := range s.Jobs[jobID].Bill.Vms {
			if charge.Region == "standby" {
				paid += units.Money(charge.Nanodollars)
			}
		}
		require.Equal(t, units.Money(expectedCount)*cost, paid)
	}
}
