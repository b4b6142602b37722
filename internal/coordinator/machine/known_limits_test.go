package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each test of this file passes only while its bug exists.

func TestKnownBug135CancelWithoutAHostLeavesStagedData(t *testing.T) {
	s := newScenario(t, mainJobBytes, 2)
	s.startJob(5 * time.Second)
	require.NoError(t, s.Machine.PauseJob(s.id))
	s.requireEnd(paused)
	s.Machine.HandleCapacity(hostsWithoutEast)
	require.NoError(t, s.Machine.CancelJob(s.id))
	require.Contains(t, s.requireEnd(canceled).Reason, "staged data may remain")
}
