package overlay

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/dataplane/chunk"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestResultsFromARelayNeitherFailNorAcknowledgeAChunk(t *testing.T) {
	w := newTestNetwork(t, "east")
	blockedCount, unblock := w.blockHandlers("east")
	w.startGateways("source-1", "relay-1", "east-1")
	w.publishRoutes(newRoute(1, 1, "source>relay>east"))
	transfer := w.startTransfer("source-1", 1, 1)
	w.waitUntil("east has the chunk", func() bool { return blockedCount.Load() == 1 })

	sendResult := func(senderID string, outcome wire.ChunkOutcome) {
		w.nodes["relay-1"].messenger.runMessageSend(&wire.OverlayMessage{
			Sender: uint64(computeGatewayKey(senderID)), Target: uint64(computeGatewayKey("source-1")),
			Body: &wire.OverlayMessage_ChunkResults{ChunkResults: &wire.ChunkResults{
				Results: []*wire.ChunkResult{{Outcome: outcome, Reply: []byte("false")}},
			}},
		}, false, false)
	}
	for range maxRejectionCount {
		for _, senderID := range []string{"relay-1", "east-1"} {
			sendResult(senderID, wire.ChunkOutcome_CHUNK_OUTCOME_REJECTED)
			sendResult(senderID, wire.ChunkOutcome_CHUNK_OUTCOME_ACKNOWLEDGED)
		}
	}
	sendResult("relay-1", wire.ChunkOutcome_CHUNK_OUTCOME_UNDELIVERABLE)
	source := w.nodes["source-1"].sender
	w.waitUntil("the source has the last result", func() (hasResult bool) {
		source.withLock(func() { hasResult = source.isIdle() || source.deliveries.entries[0].refusal != nil })
		return hasResult
	})
	require.Empty(t, transfer.results)
	unblock()
	transfer.requireResults(nil)
}

func TestFalseWatermarkDoesNotMakeADestinationDropChunksForever(t *testing.T) {
	w := newTestNetwork(t, "east")
	w.startGateways("source-1", "east-1")
	east := w.nodes["east-1"]
	east.executor.withLock(
		func() { east.origins.ensureOrigin(computeGatewayKey("source-1")).chunks.advanceWatermark(1 << 40) },
	)
	w.publishRoutes(newRoute(1, 1, "source>east"))
	w.startTransfer("source-1", 1, 5).requireResults(nil)
}

func TestCorruptingRelayOnTheOnlyPathIsReportedAndItsReplacementDelivers(t *testing.T) {
	for _, chunkCount := range []int{1, 20} {
		t.Run(fmt.Sprint(chunkCount), func(t *testing.T) {
			w := newTestNetwork(t, "east", "west")
			corruption, endCorruption := context.WithCancel(t.Context())
			w.beforeChunk = func(_ context.Context, gatewayID string) error {
				if gatewayID == "east-1" && corruption.Err() == nil {
					return chunk.ErrInvalid
				}
				return nil
			}
			w.startGateways("source-1", "relay-1", "healthy-1", "east-1", "west-1")
			w.publishRoutes(newRoute(1, 3, "source>relay>east", "source>healthy>west"))
			transfer := w.startTransfer("source-1", 3, chunkCount)
			source := w.nodes["source-1"]
			w.waitUntil("the source reports a relay", func() bool { return len(source.Stats().FaultyRelayIDs) > 0 })
			require.Equal(t, []string{"relay-1"}, source.Stats().FaultyRelayIDs)

			w.killGateway("relay-1")
			endCorruption()
			w.startGateways("relay-2")
			w.publishRoutes(w.routes...)
			transfer.requireResults(nil)
			require.Empty(t, source.Stats().FaultyRelayIDs)
		})
	}
}

func TestCorruptingRelayThatDeniesReceivingChunksIsReported(t *testing.T) {
	w := newTestNetwork(t, "east")
	w.startGateways("source-1", "relay-1")
	relay := w.nodes["relay-1"]
	w.beforeChunk = func(context.Context, string) error {
		relay.executor.withLock(func() {
			for _, record := range relay.origins.ensureOrigin(computeGatewayKey("source-1")).chunks.records {
				record.generation = 0
			}
		})
		return chunk.ErrInvalid
	}
	w.startGateways("east-1")
	w.publishRoutes(newRoute(1, 1, "source>relay>east"))
	transfer := w.startTransfer("source-1", 1, 1)
	source := w.nodes["source-1"]
	w.waitUntil("the source reports a relay or fails the chunk", func() bool {
		return len(source.Stats().FaultyRelayIDs)+len(transfer.results) > 0
	})
	require.Equal(t, []string{"relay-1"}, source.Stats().FaultyRelayIDs)
}

func TestRelaysThatShareOnlySomePathsWithAFaultyOneAreNotFaulty(t *testing.T) {
	const faultyKey = 2
	faults := relayFaults{}
	for chunkIndex := range gatewayKey(100) {
		faults.recordFault([]gatewayKey{faultyKey, chunkIndex % 2})
	}
	for key := range gatewayKey(3) {
		require.Equal(t, key == faultyKey, faults.isFaulty(key))
	}
}
