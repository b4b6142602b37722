package overlay

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/wire"
)

const testRingSize = 4

// startRing starts testRingSize gateways in each of source, relay and east. Gateway i covers the slots i and i+1, so
// it is a neighbor of all but gateway i+2. Messages pass through the relays too.
func startRing(t *testing.T) *testNetwork {
	network := newTestNetwork(t, "east")
	network.messagePaths = []*wire.RegionPath{{Regions: []string{"source", "relay", "east"}}}
	for _, region := range []string{"source", "relay", "east"} {
		for index := range testRingSize {
			gatewayID := fmt.Sprintf("%s-%d", region, index)
			network.startGateways(gatewayID)
			network.setSlots(gatewayID, 1<<index|1<<((index+1)%testRingSize))
		}
	}
	return network
}

func TestChunksAndCallsReachOnlyNeighbors(t *testing.T) {
	network := startRing(t)
	network.handleCall = func(_ context.Context, gatewayID string, _ []byte) ([]byte, error) {
		return []byte(gatewayID), nil
	}
	network.beforeChunk = func(_ context.Context, gatewayID string) error {
		assert.NotEqual(t, "east-2", gatewayID, "it is a neighbor of two of the relays, but does not know source-0")
		return nil
	}
	network.publishRoutes(newRoute(4, 1, "source>relay>east"))
	network.startTransfer("source-0", 1, 100).requireResults(nil)
	for affinity := range uint64(20) {
		reply, err := network.nodes["source-0"].Call(t.Context(), 0, affinity, nil)
		require.NoError(t, err)
		require.NotEqual(t, "east-2", string(reply))
	}
	network.waitUntilIdle()
	require.Equal(t, 100, network.countSentChunks("relay", "east"))
	for key := range network.dialedPairs.Range {
		pair := key.([2]string)
		distance := int(pair[0][len(pair[0])-1]) - int(pair[1][len(pair[1])-1])
		require.NotContains(t, []int{-2, 2}, distance, "%s dialed %s", pair[0], pair[1])
	}
}

func TestHopToASurvivorIsNotRepeatedAfterItsSlotsChange(t *testing.T) {
	const chunkCount = 40
	network := startRing(t)
	blockedCount, unblock := network.blockHandlers("east")
	route := newRoute(4, 1, "source>relay>east")
	network.publishRoutes(route)
	transfer := network.startTransfer("source-0", 1, chunkCount)
	network.waitUntil("all chunks are at destinations", func() bool { return blockedCount.Load() == chunkCount })

	// Every holder of the chunks leaves the source's slots, and the gateways that have them die.
	for _, gatewayID := range []string{"east-0", "east-1", "east-3"} {
		network.killGateway(gatewayID)
	}
	network.setSlots("east-2", 0b1111)
	network.setSlots("relay-2", 0b1111)
	for _, gatewayID := range []string{"relay-0", "relay-1", "relay-3"} {
		network.setSlots(gatewayID, 0b1100)
	}
	unblock()
	network.publishRoutes(route)
	transfer.requireResults(nil)
	require.Equal(t, chunkCount, network.countSentChunks("source", "relay"))
	require.EqualValues(t, chunkCount, transfer.loadCount.Load())
}
