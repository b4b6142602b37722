package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/identity"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// waitForTopology returns the topology of a gateway in "east" that starts after this call.
func (s *scenario) waitForTopology() (topology *wire.Topology) {
	isOld := map[string]bool{}
	for _, g := range s.Provider.ListRunning("east") {
		isOld[g.Launch.GatewayId] = true
	}
	s.RunUntil(func() bool {
		for _, g := range s.Provider.ListRunning("east") {
			if !isOld[g.Launch.GatewayId] && g.Topology != nil {
				topology = g.Topology
			}
		}
		return topology != nil
	})
	return topology
}

func TestRebuiltJobFencesItsLostAndItsRentedDestinationGateways(t *testing.T) {
	s := newQuotaScenario(t, 1, 0)
	s.startJob(2 * time.Second)
	lost := s.Provider.ListRunning("east")[0]
	lost.Terminate()
	s.waitForTopology()
	expectedIDs := []string{lost.Launch.GatewayId, s.Provider.ListRunning("east")[0].Launch.GatewayId}
	for range 2 {
		s.RestoreBackup(map[string][]byte{})
		require.ElementsMatch(t, expectedIDs, s.waitForTopology().FencedGatewayIds)
		expectedIDs = append(expectedIDs, s.Provider.ListRunning("east")[0].Launch.GatewayId)
	}
}

func TestCleanupOfARebuiltJobGetsTheSourceFingerprint(t *testing.T) {
	s := newScenario(t, 100*units.GB, 2)
	s.startJob(2 * time.Second)
	pins := map[uint64]uint64{identity.ComputeKey("source", identity.SourceFingerprintURL): 7}
	s.Provider.ListRunning("source")[0].Counters.StoreIdentities = pins
	s.RunFor(time.Second)
	require.NoError(t, s.Machine.PauseJob(s.id))
	s.requireEnd(paused)
	s.RestoreBackup(map[string][]byte{})
	s.RunUntil(func() bool { return s.CountEvents("recovered") > 0 })
	require.NoError(t, s.Machine.CancelJob(s.id))
	require.Equal(t, pins, s.waitForTopology().StoreIdentities)
}
