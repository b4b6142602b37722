package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// publishSlots gives the job's gateways slots, in the order in which they were started.
func (j *testJob) publishSlots(slots ...wire.SlotMask) {
	for _, g := range j.gateways {
		topology := g.buildTopology(j.gateways, "ab")
		for index, peer := range topology.Peers {
			peer.UncoveredSlots = uint64(^slots[index])
		}
		g.Update(topology)
	}
}

func (g *testGateway) hasSession(peerID string) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.peers.byID[peerID].isConnected()
}

func (g *testGateway) sendToTarget(targetID string) error {
	payload := buffer.Get(testChunkBytes)
	defer payload.Release()
	return g.SendChunk(g.job.t.Context(), "b",
		Chunk{Header: encodeChecksum(payload.Bytes()), Payload: payload, TargetID: targetID}, nil)
}

func TestSessionsFollowTheNeighbors(t *testing.T) {
	runSimulation(t, func(t *testing.T, job *testJob) {
		sender, first, second := job.startGateway("a1"), job.startGateway("b1"), job.startGateway("b2")
		first.handleChunks(first.consumeChunk)
		second.handleChunks(second.consumeChunk)
		job.publishSlots(0b01, 0b01, 0b10)
		require.Empty(t, sender.sendChunks("b", 1, 20))
		first.waitUntilConsumed(20)
		require.Zero(t, job.network.ensurePath("a1", "b2").dialCount.Load())

		job.publishSlots(0b10, 0b01, 0b10)
		require.Empty(t, sender.sendChunks("b", 1, 20))
		second.waitUntilConsumed(20)
		time.Sleep(2 * sessionIdleTimeout)
		require.False(t, sender.hasSession("b1"))
		require.True(t, sender.hasSession("b2"))
		first.requirePoolEmpty()

		require.NoError(t, sender.sendToTarget("b1"))
		first.waitUntilConsumed(21)
	})
}

func TestChunkThatWaitsForItsTargetDelaysNoOther(t *testing.T) {
	runSimulation(t, func(t *testing.T, job *testJob) {
		sender := job.startGateway("a1")
		job.startGateway("b1", withBufferBytes(2*testChunkBytes))
		other := job.startGateway("b2")
		other.handleChunks(other.consumeChunk)
		job.publishTopology("ab")
		for range 8 {
			go func() { _ = sender.sendToTarget("b1") }()
		}
		time.Sleep(time.Second)
		require.NoError(t, sender.sendToTarget("b2"))
		other.waitUntilConsumed(1)
	})
}
