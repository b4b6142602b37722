package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// This test passes only while its bug exists. January 30 is the control case.
func TestKnownBug400ForfeitOfAMonthsLastDayCountsInTheMonthInWhichTheJobContinues(t *testing.T) {
	for lossDay, expectsUndercount := range map[int]bool{30: false, 31: true} {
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
			require.Equal(t, job.SpentNanodollars, januarySpend+job.MonthlySpentNanodollars["2027-02"])
			require.Equal(t, expectsUndercount, januarySpend < januaryBill,
				"January's spend is %d, and its bill is %d", januarySpend, januaryBill)
		})
	}
}
