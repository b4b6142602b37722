package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/test/simulation"
)

// computeOvercharge returns the spend beyond the bill of a job on VMs with final leases, in a group, until it stops.
// interrupt runs once the first VMs boot.
func computeOvercharge(t *testing.T, interrupt func(s *simulator, jobID string)) units.Money {
	config := machine.Config{
		Profile: buildProfile(func(region *profile.Region) { region.VMBootTime = 10 * time.Second }),
		Rental:  funding.Rental{IsLeaseFinal: true, ShutdownTime: shutdownTime}, LeaseDuration: 15 * time.Minute,
	}
	conditions := simulation.Conditions{Step: 4 * stepDuration}
	s := &simulator{Simulator: simulation.New(config, conditions, 1, func(err error) { t.Fatal(err) }), t: t}
	s.Provider.DrawVMTimes = func(region profile.Region, _ int) simulation.VMTimes {
		return simulation.VMTimes{Boot: region.VMBootTime, Stop: 20 * time.Second}
	}
	s.useGroup()
	_, spec := s.addDataset(10*units.GB, 10, 100*units.Dollar)
	jobID := s.submitJob(spec)
	s.RunUntil(func() bool { return len(s.Provider.Running) > 0 })
	interrupt(s, jobID)
	s.RunUntil(func() bool { return !s.Jobs[jobID].State.IsActive() })
	overcharge := units.Money(s.Jobs[jobID].SpentNanodollars - s.Provider.ComputeBill(jobID))
	t.Logf("overcharge=%v", overcharge)
	return overcharge
}

func TestLeaderChangeDuringABootChargesNoWholeLease(t *testing.T) {
	require.Less(t, computeOvercharge(t, func(*simulator, string) {}), units.Dollar/100)
	require.Less(t, computeOvercharge(t, func(s *simulator, _ string) {
		s.RunFor(time.Second)
		s.KillLeader(time.Second)
		for _, g := range s.Provider.Running {
			require.True(t, g.IsBooting())
			g.Freeze(time.Hour) // The new leader lacks its join token.
		}
	}), units.Dollar/10)
}

func TestLeaderChangeDuringAVMDeletionChargesNoWholeLease(t *testing.T) {
	startDeletion := func(s *simulator, jobID string) {
		s.RunUntil(func() bool { return s.Jobs[jobID].GetSpentNanodollars() > int64(units.Dollar/5) })
		require.NoError(t, s.Machine.PauseJob(jobID))
		s.RunFor(10 * time.Second)
	}
	require.Less(t, computeOvercharge(t, startDeletion), units.Dollar/100)
	require.Less(t, computeOvercharge(t, func(s *simulator, jobID string) {
		startDeletion(s, jobID)
		s.KillLeader(time.Second)
	}), units.Dollar/10)
}

func TestLeaderChangeAfterARestartOfTheGroupChargesTheLeasesOfSilentGateways(t *testing.T) {
	require.Greater(t, computeOvercharge(t, func(s *simulator, _ string) {
		s.RunFor(time.Second)
		for _, g := range s.Provider.Running {
			g.Freeze(time.Hour)
		}
		s.HasExactRecords = false
		s.RestoreBackup(s.Records)
		s.RunFor(3 * time.Second)
		require.False(t, s.HasExactRecords)
		s.KillLeader(time.Second)
	}), units.Dollar)
}
