package overlay

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/dataplane/chunk"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const testPieceCount = 8

func newSplittingNetwork(t *testing.T, destinations ...string) *testNetwork {
	w := newTestNetwork(t, destinations...)
	w.pieceBytes = testChunkBytes / testPieceCount
	return w
}

func TestPiecesCrossEachLinkOnceAndMeetAtOneGateway(t *testing.T) {
	const chunkCount = 60
	w := newSplittingNetwork(t, "source", "east", "west")
	w.startGateways("source-1", "east-1", "east-2", "west-1", "west-2", "west-3")
	w.bufferBytes = testChunkBytes // No relay has credit for a whole chunk.
	w.startGateways("relay-1", "relay-2", "relay-3")
	w.publishRoutes(newRoute(1, 0b111, "source>relay>east>west"), newRoute(1, 0b111, "source>east>west"))
	w.startTransfer("source-1", 0b111, chunkCount).requireResults(nil)
	w.waitUntilIdle()
	require.EqualValues(t, 3*chunkCount, w.handledCount.Load())
	require.Equal(t, chunkCount, w.countSentChunks("east", "west"))
	require.Zero(t, w.nodes["source-1"].Stats().ResentBytes)
}

func TestIncompleteChunksDoNotExhaustASmallDestination(t *testing.T) {
	w := newSplittingNetwork(t, "east")
	w.hasDefaultWindows = true
	sourceIDs := []string{"source-1", "source-2", "source-3"}
	w.startGateways(append(sourceIDs, "relay-1", "relay-2")...)
	w.bufferBytes = testChunkBytes
	w.startGateways("east-1")
	w.publishRoutes(newRoute(3, 1, "source>relay>east"))
	var transfers []*testTransfer
	for _, sourceID := range sourceIDs {
		transfers = append(transfers, w.startTransfer(sourceID, 1, 10))
	}
	for _, transfer := range transfers {
		transfer.requireResults(nil)
	}
	w.waitUntilIdle()
}

func TestPiecesForALostTargetAreResentByTheirRelays(t *testing.T) {
	const chunkCount = 20
	for name, removeTarget := range map[string]func(*testNetwork){
		"dead": func(w *testNetwork) { w.killGateway("east-1") },
		"suspected": func(w *testNetwork) {
			w.frozenID.Store(new("east-1"))
			index := slices.IndexFunc(w.peers, func(peer *wire.Peer) bool { return peer.GetId() == "east-1" })
			w.peers[index] = proto.CloneOf(w.peers[index])
			w.peers[index].Suspected = true
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newSplittingNetwork(t, "east")
			blockedCount, _ := w.blockHandlers("east-1")
			w.startGateways("source-1", "relay-1", "relay-2", "east-1")
			w.publishRoutes(newRoute(10, 1, "source>relay>east"))
			transfer := w.startTransfer("source-1", 1, chunkCount)
			w.waitUntil("east-1 has every chunk", func() bool { return blockedCount.Load() == chunkCount })
			removeTarget(w)
			w.startGateways("east-2", "east-3")
			w.publishRoutes(w.routes...)
			transfer.requireResults(nil)
			require.EqualValues(t, chunkCount, transfer.loadCount.Load())
			require.Equal(t, chunkCount, w.countSentChunks("source", "relay"))
		})
	}
}

func TestRelayDeathResendsOnlyItsPieces(t *testing.T) {
	const chunkCount = 1
	w := newSplittingNetwork(t, "east")
	w.startGateways("source-1", "relay-1", "relay-2", "east-1")
	w.stalledPair.Store(&[]string{"relay-1", "east-1"})
	w.publishRoutes(newRoute(10, 1, "source>relay>east"))
	transfer := w.startTransfer("source-1", 1, chunkCount)
	w.waitUntil("the relays have every piece", func() bool { return w.countSentChunks("source", "relay") == chunkCount })
	lostBytes := w.nodes["relay-1"].Stats().ReceivedBytes
	w.killGateway("relay-1")
	w.publishRoutes(w.routes...)
	transfer.requireResults(nil)
	require.EqualValues(t, chunkCount, transfer.loadCount.Load())
	require.LessOrEqual(t, w.nodes["source-1"].Stats().ResentBytes, lostBytes)
}

func TestRejectedPiecesAreLoadedAgainForThatDestinationOnly(t *testing.T) {
	w := newSplittingNetwork(t, "east", "west")
	var hasRejected atomic.Bool
	w.beforeChunk = func(_ context.Context, gatewayID string) error {
		if gatewayID == "east-1" && !hasRejected.Swap(true) {
			return errors.New("rejected")
		}
		return nil
	}
	w.startGateways("source-1", "east-1", "west-1")
	w.publishRoutes(newRoute(10, 0b11, "source>east", "source>west"))
	transfer := w.startTransfer("source-1", 0b11, 1)
	transfer.requireResults(nil)
	w.waitUntilIdle()
	require.EqualValues(t, 2, transfer.loadCount.Load())
	require.Equal(t, 2, w.countSentChunks("source", "east"))
	require.Equal(t, 1, w.countSentChunks("source", "west"))
}

func TestRelayThatAltersPiecesIsToldFromItsSiblings(t *testing.T) {
	w := newSplittingNetwork(t, "east")
	w.startGateways("source-1", "relay-1", "relay-2", "relay-3")
	faulty := w.nodes["relay-2"]
	var mutex sync.Mutex
	var seenBytes int64
	// One chunk is open at a time, so it is corrupt if the faulty relay has received a byte since the last one.
	w.beforeChunk = func(context.Context, string) error {
		mutex.Lock()
		defer mutex.Unlock()
		previous := seenBytes
		if seenBytes = int64(faulty.Stats().ReceivedBytes); seenBytes > previous {
			return chunk.ErrInvalid
		}
		return nil
	}
	w.startGateways("east-1")
	w.publishRoutes(newRoute(10, 1, "source>relay>east"))
	source := w.nodes["source-1"]
	for len(source.Stats().FaultyRelayIDs) == 0 {
		w.startTransfer("source-1", 1, 1).requireResults(nil)
	}
	require.Equal(t, []string{"relay-2"}, source.Stats().FaultyRelayIDs)
}

func TestChunksOfABindingReachOneGateway(t *testing.T) {
	const chunkCount = 20
	w := newSplittingNetwork(t, "east")
	var receivers sync.Map
	w.beforeChunk = func(_ context.Context, gatewayID string) error {
		receivers.Store(gatewayID, true)
		return nil
	}
	w.startGateways("source-1", "relay-1", "relay-2", "east-1", "east-2", "east-3")
	w.publishRoutes(newRoute(10, 1, "source>relay>east"))
	transfer := &testTransfer{network: w, chunkCount: chunkCount, results: make(chan error, chunkCount)}
	binding := &Binding{}
	for index := range chunkCount {
		request := transfer.newDelivery(index, 1)
		request.Binding = binding
		require.NoError(t, w.nodes["source-1"].StartDelivery(t.Context(), request))
	}
	transfer.requireResults(nil)
	receiverCount := 0
	for range receivers.Range {
		receiverCount++
	}
	require.Equal(t, 1, receiverCount)
}

func TestPiecesOfADeadSourceAreFreed(t *testing.T) {
	w := newSplittingNetwork(t, "east")
	w.startGateways("source-1", "east-1")
	w.publishRoutes(newRoute(0.0005, 1, "source>east"))
	transfer := w.startTransfer("source-1", 1, 1)
	w.waitUntil("east has a piece", func() bool { return w.nodes["east-1"].Stats().BufferedBytes >= w.pieceBytes })
	w.killGateway("source-1")
	w.publishRoutes()
	transfer.requireResults(ErrClosed)
	w.waitUntilIdle()
}
