package overlay

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestMulticastCrossesEachLinkOnce(t *testing.T) {
	w := newTestNetwork(t, "east", "west", "west", "source")
	w.startGateways("source-1", "source-2", "relay-1", "relay-2", "east-1", "east-2", "west-1")
	w.messagePaths = []*wire.RegionPath{
		{Regions: []string{"source", "relay", "east"}},
		{Regions: []string{"source", "relay", "east", "west"}},
	}
	w.publishRoutes(newRoute(10, 0b1111, "source>relay>east>west"))
	full := w.startTransfer("source-1", 0b1111, 100)
	pruned := w.startTransfer("source-2", 0b0001, 50)
	full.requireResults(nil)
	pruned.requireResults(nil)
	w.waitUntilIdle()

	require.EqualValues(t, 450, w.handledCount.Load())
	require.EqualValues(t, 100, full.loadCount.Load())
	require.Equal(t, 150, w.countSentChunks("source", "relay"))
	require.Equal(t, 150, w.countSentChunks("relay", "east"))
	require.Equal(t, 100, w.countSentChunks("east", "west"))

	// All connections are established now, so a second transfer pays for no handshake.
	startBytes := w.wireBytes.Load()
	w.startTransfer("source-1", 0b0011, 200).requireResults(nil)
	w.waitUntilIdle()
	overheadBytes := (w.wireBytes.Load()-startBytes)/(3*200) - int64(testChunkBytes)
	t.Logf("overhead: %d bytes per chunk and hop", overheadBytes)
	require.Less(t, overheadBytes, int64(testChunkBytes/100))
}

func TestUnicastRoutesCoverTheMask(t *testing.T) {
	w := newTestNetwork(t, "east", "west", "source")
	w.startGateways("source-1", "east-1", "west-1")
	w.publishRoutes(newRoute(10, 0b001, "source>east"), newRoute(10, 0b100))
	transfer := w.startTransfer("source-1", 0b111, 20)
	w.waitUntil("the routed destinations have all chunks", func() bool { return w.handledCount.Load() == 40 })
	require.Empty(t, transfer.results)

	w.publishRoutes(append(w.routes, newRoute(10, 0b010, "source>east>west"))...)
	transfer.requireResults(nil)
	w.waitUntilIdle()
	require.EqualValues(t, 20, transfer.loadCount.Load())
	require.Equal(t, 40, w.countSentChunks("source", "east"))
}

func TestChunkThatOneDestinationHoldsKeepsTheRoutesOfItsDemand(t *testing.T) {
	const chunkCount = 10
	w := newTestNetwork(t, "east", "west")
	w.startGateways("source-1", "relay-1", "east-1", "west-1")
	w.publishRoutes(newRoute(10, 0b11, "source>relay>east", "relay>west"), newRoute(1e-9, 0b10, "source>west"))
	transfer := &testTransfer{network: w, chunkCount: chunkCount, results: make(chan error, chunkCount)}
	for index := range chunkCount {
		request := transfer.newDelivery(index, 0b10)
		request.DemandMask = 0b11
		require.NoError(t, w.nodes["source-1"].StartDelivery(t.Context(), request))
	}
	transfer.requireResults(nil)
	w.waitUntilIdle()
	require.Equal(t, chunkCount, w.countSentChunks("relay", "west"))
	require.Zero(t, w.countSentChunks("relay", "east"))
}

func TestChunksOfABlockedDemandLeaveLoadCapacityForAnother(t *testing.T) {
	const chunkCount = 2 * maxBaseLoadAheadCount
	w := newTestNetwork(t, "east", "west")
	w.startGateways("source-1", "east-1", "west-1")
	w.publishRoutes(newRoute(10, 0b01, "source>east"))
	transfer := &testTransfer{network: w, chunkCount: chunkCount, results: make(chan error, chunkCount)}
	for index := range maxBaseLoadAheadCount {
		require.NoError(t, w.nodes["source-1"].StartDelivery(t.Context(), transfer.newDelivery(index, 0b10)))
	}
	go func() {
		for index := maxBaseLoadAheadCount; index < chunkCount; index++ {
			_ = w.nodes["source-1"].StartDelivery(t.Context(), transfer.newDelivery(index, 0b01)) // handledCount shows an error.
		}
	}()
	w.waitUntil("east has its chunks", func() bool { return w.handledCount.Load() == maxBaseLoadAheadCount })
	w.publishRoutes(append(w.routes, newRoute(10, 0b10, "source>west"))...)
	transfer.requireResults(nil)
	w.waitUntilIdle()
}

func TestPostponedChunkWaitsWithoutBlockingAnotherDemand(t *testing.T) {
	w := newTestNetwork(t, "east", "west")
	w.startGateways("source-1", "east-1", "west-1")
	w.postponedMask = 0b10
	w.publishRoutes(newRoute(10, 0b01, "source>east"))
	transfer := &testTransfer{network: w, chunkCount: 2, results: make(chan error, 2)}
	source := w.nodes["source-1"]
	go func() { _ = source.StartDelivery(t.Context(), transfer.newDelivery(0, 0b11)) }() // requireResults shows an error.
	w.waitUntil("the postponed chunk is queued", func() (isQueued bool) {
		source.sender.withLock(func() { isQueued = len(source.sender.admissionQueue) == 1 })
		return isQueued
	})
	require.NoError(t, source.StartDelivery(t.Context(), transfer.newDelivery(1, 0b01)))
	w.waitUntil("east has the other chunk", func() bool { return len(transfer.results) == 1 })
	require.Equal(t, 1, w.countSentChunks("source", "east"))

	w.postponedMask = 0
	w.publishRoutes(newRoute(10, 0b11, "source>east>west"))
	transfer.requireResults(nil)
	w.waitUntilIdle()
	require.Equal(t, 2, w.countSentChunks("source", "east"))
}

func TestReplansResendNothing(t *testing.T) {
	w := newTestNetwork(t, "east", "west")
	w.startGateways("source-1", "relay-1", "east-1", "west-1")
	routes := []*hopcopyv1.Route{
		newRoute(0.2, 0b11, "source>east>west"),
		newRoute(0.2, 0b11, "source>west>east"),
		newRoute(0.2, 0b11, "source>relay>east", "relay>west"),
	}
	transfer := w.startTransfer("source-1", 0b11, 200)
	planIndex := 0
	w.waitUntil("the transfer ends", func() bool {
		planIndex++
		w.publishRoutes(routes[planIndex%3], routes[(planIndex+1)%3])
		return len(transfer.results) == 200
	})
	transfer.requireResults(nil)
	w.waitUntilIdle()
	require.EqualValues(t, 400, w.handledCount.Load())
	require.Zero(t, w.nodes["source-1"].Stats().ResentBytes)
}

func TestSlowOutputKeepsRelayWithinBuffer(t *testing.T) {
	w := newTestNetwork(t, "east")
	w.chunkBytes = 2 * units.MiB
	w.bufferBytes = 32 * units.MiB
	var mutex sync.Mutex
	peakBytes := map[string]units.Bytes{}
	// The destination takes a chunk every 4 ms, a tenth of the planned rate.
	w.beforeChunk = func(context.Context, string) error {
		mutex.Lock()
		defer mutex.Unlock()
		time.Sleep(4 * time.Millisecond)
		for gatewayID, node := range w.nodes {
			peakBytes[gatewayID] = max(peakBytes[gatewayID], node.Stats().BufferedBytes)
		}
		return nil
	}
	w.startGateways("source-1", "relay-1", "east-1")
	w.publishRoutes(newRoute(42, 1, "source>relay>east"))
	w.startTransfer("source-1", 1, int(units.GiB/w.chunkBytes)).requireResults(nil)
	w.waitUntilIdle()
	for gatewayID := range w.nodes {
		require.Positive(t, peakBytes[gatewayID], gatewayID)
		require.LessOrEqual(t, peakBytes[gatewayID], w.bufferBytes, gatewayID)
	}
	require.Zero(t, w.nodes["source-1"].Stats().ResentBytes)
}

func TestInFlightLimitBlocksUntilClose(t *testing.T) {
	w := newTestNetwork(t, "east")
	w.chunkBytes = 8 * units.MiB
	w.blockHandlers("east")
	w.startGateways("source-1", "east-1")
	w.publishRoutes(newRoute(10, 1, "source>east"))
	transfer := w.startTransfer("source-1", 1, 8)
	w.waitUntil("64 MiB are in flight", func() bool { return transfer.loadCount.Load() == 8 })

	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	source := w.nodes["source-1"]
	require.ErrorIs(t, source.StartDelivery(ctx, transfer.newDelivery(8, 1)), context.DeadlineExceeded)
	source.Close()
	require.ErrorIs(t, source.StartDelivery(t.Context(), transfer.newDelivery(8, 1)), ErrClosed)
	transfer.requireResults(ErrClosed)
	require.True(t, source.Stats().Idle)
}

func TestLoadErrorEndsDelivery(t *testing.T) {
	w := newTestNetwork(t, "source")
	w.startGateways("source-1")
	w.publishRoutes(newRoute(1, 1))
	loadError := errors.New("read failed")
	result := make(chan error)
	require.NoError(t, w.nodes["source-1"].StartDelivery(t.Context(), Delivery{
		Mask: 1, Size: testChunkBytes,
		Load:   func(context.Context) (*buffer.Buffer, error) { return nil, loadError },
		OnDone: func(err error) { result <- err },
	}))
	require.ErrorIs(t, <-result, loadError)
	w.waitUntilIdle()
}

func TestOversizedChunkIsUndeliverable(t *testing.T) {
	w := newTestNetwork(t, "east")
	w.startGateways("source-1", "relay-1")
	w.bufferBytes = testChunkBytes
	w.startGateways("east-1")
	w.publishRoutes(newRoute(1, 1, "source>relay>east"))
	w.startTransfer("source-1", 1, 3).requireResults(ErrUndeliverable)
	w.waitUntilIdle()
}

func TestCrossingRoutesFinishWhenPoolsHoldFewerChunksThanLanes(t *testing.T) {
	w := newTestNetwork(t, "east", "west")
	w.bufferBytes = 9 * w.chunkBytes // A receive pool of four chunks.
	sourceIDs := []string{"source-1", "source-2", "source-3", "source-4"}
	w.startGateways(append(sourceIDs, "north-1", "south-1", "east-1", "west-1")...)
	var routes []*hopcopyv1.Route
	for _, middle := range []string{">", ">north>", ">south>", ">north>south>"} {
		routes = append(routes, newRoute(10, 0b11, "source>east"+middle+"west"),
			newRoute(10, 0b11, "source>west"+middle+"east"))
	}
	w.publishRoutes(routes...)
	for _, sourceID := range sourceIDs {
		defer w.startTransfer(sourceID, 0b11, 40).requireResults(nil)
	}
}

func TestCrossingRoutesFinishWhenTheyAreTallerThanThePools(t *testing.T) {
	for name, middle := range map[string]string{"one link": ">", "three links": ">north>south>"} {
		t.Run(name, func(t *testing.T) {
			w := newTestNetwork(t, "east", "west")
			w.bufferBytes = 3 * w.chunkBytes // A receive pool of one chunk.
			sourceIDs := []string{"source-1", "source-2"}
			w.startGateways(append(sourceIDs, "north-1", "south-1", "east-1", "west-1")...)
			w.publishRoutes(newRoute(10, 0b11, "source>east"+middle+"west"), newRoute(10, 0b11, "source>west"+middle+"east"))
			for _, sourceID := range sourceIDs {
				defer w.startTransfer(sourceID, 0b11, 40).requireResults(nil)
			}
		})
	}
}
