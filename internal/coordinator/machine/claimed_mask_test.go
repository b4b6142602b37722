package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

func TestOnlyAGatewayThatJoinsAfterADeliveryLearnsThatItsDestinationWasClaimed(t *testing.T) {
	s := newScenario(t, 100*units.GB, 2)
	s.startJob(0)
	findGateway := func() bool {
		gateways := s.Provider.ListRunning("east")
		return len(gateways) > 0 && gateways[0].Topology != nil
	}
	s.RunUntil(findGateway)
	require.Zero(t, s.Provider.ListRunning("east")[0].Topology.ClaimedDestinationMask)

	s.RunFor(5 * time.Second)
	for _, g := range s.Provider.ListRunning("east") {
		g.Terminate()
	}
	s.RunUntil(findGateway)
	require.EqualValues(t, 0b11, s.Provider.ListRunning("east")[0].Topology.ClaimedDestinationMask)
}
