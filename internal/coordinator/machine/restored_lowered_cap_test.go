package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// A resume undoes the lowering, so the job may have spent the cap that the user gave it.
func TestRestoredWorkStoreForfeitsTheCapThatTheMonthlyBudgetHadLowered(t *testing.T) {
	for name, isPaused := range map[string]bool{"paused": true, "active": false} {
		t.Run(name, func(t *testing.T) {
			const size = 100 * units.GB
			s := newScenario(t, size, 4)
			s.MonthlyBudget = computeCap(size, 2)
			s.ElectLeader()
			s.startJob(5 * time.Second)
			require.Equal(t, 1, s.CountEvents("cap_lowered"))
			if isPaused {
				require.NoError(t, s.Machine.PauseJob(s.id))
				s.requireEnd(paused)
			}
			for _, region := range s.Profile.Regions {
				for _, g := range s.Provider.ListRunning(region.Name) {
					g.Terminate()
				}
			}
			s.RestoreWorkStore(s.LimitRecords)
			s.ElectLeader()
			s.RunFor(time.Minute)
			require.GreaterOrEqual(t, s.requireEnd(paused).SpentNanodollars, s.spec.GetMaxCostNanodollars())
		})
	}
}

func TestGatewaysThatConfirmARestoredWorkStoreKeepTheLoweredCap(t *testing.T) {
	const size = 100 * units.GB
	s := newScenario(t, size, 4)
	s.MonthlyBudget = computeCap(size, 2)
	s.ElectLeader()
	s.startJob(5 * time.Second)
	s.RestoreWorkStore(s.LimitRecords)
	s.ElectLeader()
	require.LessOrEqual(t, s.requireEnd(done).MaxCostNanodollars, int64(s.MonthlyBudget))
}
