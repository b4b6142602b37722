package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
)

func TestGrantForfeitedBeforeAMonthsEndAlsoCountsAgainstTheNextBudget(t *testing.T) {
	const size = 100 * units.GB
	monthStart := time.Date(2027, time.February, 1, 0, 0, 0, 0, time.UTC)
	s := newScenario(t, size, 3)
	s.LeaseDuration = time.Minute
	s.MonthlyBudget = computeCap(size, 4)
	s.Now = monthStart.Add(-15 * time.Second)
	s.ElectLeader()
	s.startJob(5 * time.Second)
	for _, g := range s.Provider.Running { // They are lost in January, and spend their grants in February.
		g.IsUnstoppable = true
		g.PartitionedUntil = s.Now.Add(time.Hour)
		g.FrozenUntil = monthStart.Add(time.Second)
	}
	require.NoError(t, s.Machine.PauseJob(s.id))
	s.RunUntil(func() bool { return !s.Now.Before(monthStart) })
	januaryBill := s.Provider.ComputeBill(s.id)
	s.RunFor(2 * time.Minute)
	februaryBill := s.Provider.ComputeBill(s.id) - januaryBill
	require.Greater(t, februaryBill, s.Jobs[s.id].MonthlySpentNanodollars["2027-02"])

	s.RestoreBackup(map[string][]byte{})
	s.RunFor(5 * time.Second)
	s.data, s.spec = s.addDataset(units.GB, 10, s.MonthlyBudget)
	require.LessOrEqual(t, februaryBill+s.runJob(done).MaxCostNanodollars, int64(s.MonthlyBudget))
}

func TestSpendBeforeAnOutageThatSpansAMonthsEndCountsInTheEarlierMonth(t *testing.T) {
	const outage = 10 * time.Minute
	for name, injectOutage := range map[string]func(*scenario){
		"crash": func(s *scenario) { s.KillLeader(outage) },
		"freeze": func(s *scenario) {
			frozen := s.Machine
			s.Machine = nil
			s.Schedule(outage, func() {
				frozen.SetTime(s.Now)
				s.Machine = frozen
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, mainJobBytes, 3)
			s.Now = time.Date(2027, time.January, 31, 23, 55, 0, 0, time.UTC)
			s.ElectLeader()
			s.startJob(30 * time.Second)
			injectOutage(s)
			s.RunFor(outage - time.Second)
			januaryBill := s.Provider.ComputeBill(s.id)
			job := s.requireEnd(done)
			require.GreaterOrEqual(t, job.MonthlySpentNanodollars["2027-01"], januaryBill)
			require.GreaterOrEqual(t, job.MonthlySpentNanodollars["2027-02"], s.Provider.ComputeBill(s.id)-januaryBill)
			require.Equal(t, job.SpentNanodollars, job.MonthlySpentNanodollars["2027-01"]+job.MonthlySpentNanodollars["2027-02"])
		})
	}
}

func TestCoordinatorRentalThatSpansAMonthsEndAlsoCountsAgainstTheNextBudget(t *testing.T) {
	const rentalCost = units.Dollar
	monthStart := time.Date(2027, time.February, 1, 0, 0, 0, 0, time.UTC)
	for endTime, expectedCap := range map[time.Time]units.Money{
		monthStart.Add(-time.Minute): 10 * units.Dollar,
		monthStart.Add(time.Minute):  10*units.Dollar - rentalCost,
	} {
		t.Run(endTime.Month().String(), func(t *testing.T) {
			s := newScenario(t, units.GB, 3)
			s.MonthlyBudget = 10 * units.Dollar
			s.Now = monthStart.Add(-30 * time.Minute)
			s.Rental.Coordinator = funding.CoordinatorRental{
				Name: "coordinator", Cost: rentalCost, StartTime: s.Now,
				PauseTime: endTime.Add(-10 * time.Minute), EndTime: endTime,
				ComputeNextCost: func(units.Money) units.Money { return rentalCost },
			}
			s.ElectLeader()
			s.spec.MaxCostNanodollars = new(int64(s.MonthlyBudget))
			s.runJob(done)
			s.RunFor(5 * time.Second)

			s.Now = monthStart.Add(time.Hour)
			s.Rental.Coordinator = funding.CoordinatorRental{}
			s.RestoreBackup(map[string][]byte{})
			s.RunFor(5 * time.Second)
			s.data, s.spec = s.addDataset(units.GB, 10, s.MonthlyBudget)
			require.EqualValues(t, expectedCap, s.runJob(done).MaxCostNanodollars)
		})
	}
}

func TestForfeitOfALostJobCountsInTheMonthOfItsLimitRecord(t *testing.T) {
	for lossDay, mayHaveSpentInFebruary := range map[int]bool{30: false, 31: true} {
		lossTime := time.Date(2027, time.January, lossDay, 6, 0, 0, 0, time.UTC)
		t.Run(lossTime.Format(time.DateOnly), func(t *testing.T) {
			s := newScenario(t, 100*units.GB, 3)
			s.Now = lossTime
			s.ElectLeader()
			s.startJob(10 * time.Second)
			s.KillAllProcesses(time.Second)
			januaryBill := s.Provider.ComputeBill(s.id)
			s.Now = time.Date(2027, time.February, 3, 6, 0, 0, 0, time.UTC)
			s.RestoreBackup(map[string][]byte{})
			s.RunUntil(func() bool { return s.CountEvents("recovered") > 0 })
			job := s.requireEnd(done)
			januarySpend := job.MonthlySpentNanodollars["2027-01"]
			require.GreaterOrEqual(t, januarySpend, januaryBill)
			require.Equal(t, job.SpentNanodollars, januarySpend+job.MonthlySpentNanodollars["2027-02"])
			require.Equal(t, mayHaveSpentInFebruary, job.MonthlyCarriedNanodollars["2027-02"] > 0)
		})
	}
}
