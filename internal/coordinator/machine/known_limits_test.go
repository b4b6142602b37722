package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// Each test of this file passes only while its bug exists.

func TestKnownBug133RelayThatReportsAPlausibleFalseSpendPausesTheJob(t *testing.T) {
	s := newScenario(t, mainJobBytes, 1.2)
	s.startJob(5 * time.Second)
	relay := s.Provider.ListRunning("cheap")[0]
	falseRate := 3 * relay.Region.VMEgress.BytesPerSecond()
	for s.Jobs[s.id].State == running {
		start := s.Now
		s.Step()
		cost := s.Profile.HighestPrice("cheap").ComputeCost(units.Bytes(falseRate * s.Now.Sub(start).Seconds()))
		relay.Counters.Spent += max(min(int64(cost), relay.Counters.Grant.Limit-relay.Counters.Spent), 0)
	}
	s.requireEnd(paused)
}

func TestKnownBug135CancelWithoutAHostLeavesStagedData(t *testing.T) {
	s := newScenario(t, mainJobBytes, 2)
	s.startJob(5 * time.Second)
	require.NoError(t, s.Machine.PauseJob(s.id))
	s.requireEnd(paused)
	s.Machine.HandleCapacity(hostsWithoutEast)
	require.NoError(t, s.Machine.CancelJob(s.id))
	require.Contains(t, s.requireEnd(canceled).Reason, "staged data may remain")
}
