package machine_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/test/simulation"
)

func TestPauseWaitsForSlowStopsAndForfeitsNoLease(t *testing.T) {
	s := newCloudScenario(t, looseCap, nil)
	s.Provider.DrawVMTimes = func(region profile.Region, _ int) simulation.VMTimes {
		return simulation.VMTimes{Boot: region.VMBootTime, Stop: 3 * time.Second}
	}
	s.startJob(slowBoot + 5*time.Second) // The second VMs have just started, with leases that cover their boots.
	require.NoError(t, s.Machine.PauseJob(s.id))
	s.RunUntil(func() bool { return s.Jobs[s.id].State == paused })
	require.Empty(t, s.Provider.Running)
	require.InEpsilon(t, s.Provider.ComputeBill(s.id), s.Jobs[s.id].SpentNanodollars, 0.01)
}

func TestSuspensionStopsGatewaysWhoseDrainIsSlow(t *testing.T) {
	s := newScenario(t, mainJobBytes, 2)
	s.Network.SourceQueueBytes = int64(2 * units.GB)
	s.startJob(5 * time.Second)
	for _, src := range s.Profile.Regions {
		for _, dst := range s.Profile.Regions {
			s.Network.LinkFactors[profile.LinkKey{Src: src.Name, Dst: dst.Name}] = 0.01
		}
	}
	s.Machine.SetSuspended(true)
	s.RunFor(6 * time.Second)
	require.NotEmpty(t, s.Provider.Running, "the drain has ended before its timeout")
	s.RunFor(6 * time.Second)
	require.Empty(t, s.Provider.Running)
	require.Zero(t, s.CountEvents("gateway_lost"))
}

func TestPauseWaitsForADestinationThatIsSendingStoreRequests(t *testing.T) {
	for expectedSeconds, requestSeconds := range map[int]int{3: 0, 23: 20, 60: 1000} {
		t.Run(strconv.Itoa(requestSeconds), func(t *testing.T) {
			s := newScenario(t, mainJobBytes, 2)
			s.Network.SourceQueueBytes = int64(2 * units.GB)
			s.startJob(5 * time.Second)
			s.data.IsStalled = true
			require.NoError(t, s.Machine.PauseJob(s.id))
			elapsedSeconds := 0
			for ; len(s.Provider.ListRunning("source")) > 0; elapsedSeconds++ {
				if elapsedSeconds < requestSeconds {
					for _, g := range s.Provider.ListRunning("east") {
						g.Counters.RequestCount++
					}
				}
				s.RunFor(time.Second)
			}
			require.InDelta(t, expectedSeconds, elapsedSeconds, 3)
		})
	}
}
