package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRelaysThatReconnectSlowlyToANewLeaderAreKept(t *testing.T) {
	s := newRelayedScenario(t, 0.16)
	s.startJob(10 * time.Second)
	relays := s.Provider.ListRunning("relay")
	s.KillLeader(5 * time.Second)
	for _, relay := range relays {
		relay.PartitionedUntil = s.Now.Add(20 * time.Second)
	}
	relays[0].PartitionedUntil = s.Now.Add(time.Hour)
	s.RunFor(40 * time.Second)
	require.Equal(t, 1, s.CountEvents("gateway_lost"), s.FormatEvents())
	require.NotContains(t, s.Provider.Running, relays[0])
	require.Equal(t, 4*relayedVMCount+1, s.countStartedVMs())
}
