package overlay

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestRelayDeathResendsFromUpstreamHolder(t *testing.T) {
	const chunkCount = 40
	w := newTestNetwork(t, "east", "west")
	_, unblock := w.blockHandlers("west")
	w.startGateways("source-1", "first-1", "first-2", "second-1", "east-1")
	// Most chunks for west wait in the second relay, because west has little credit.
	w.bufferBytes = 8 * testChunkBytes
	w.startGateways("west-1")
	w.publishRoutes(newRoute(10, 0b11, "source>first>second>west", "first>east"))
	transfer := w.startTransfer("source-1", 0b11, chunkCount)
	w.waitUntil("the second relay has every chunk",
		func() bool { return w.countSentChunks("first", "second") == chunkCount })

	w.killGateway("second-1")
	survivorCount := w.countSentChunks("second", "west")
	w.startGateways("third-1")
	w.publishRoutes(newRoute(10, 0b11, "source>first>third>west", "first>east"))
	unblock()
	transfer.requireResults(nil)
	w.waitUntilIdle()

	require.EqualValues(t, chunkCount, transfer.loadCount.Load())
	require.EqualValues(t, 2*chunkCount, w.handledCount.Load())
	require.Equal(t, chunkCount, w.countSentChunks("source", "first"))
	require.Equal(t, chunkCount, w.countSentChunks("first", "east"))
	resentCount := w.countSentChunks("first", "third")
	require.LessOrEqual(t, resentCount, chunkCount-survivorCount)
	require.Equal(t, resentCount, w.countSentChunks("third", "west"))
	stats := w.nodes["source-1"].Stats()
	require.Equal(t, units.Bytes(resentCount)*testChunkBytes, stats.ResentBytes)
	require.Equal(t, units.Money(resentCount)*units.USDPerGB(2*testLinkPrice).ComputeCost(testChunkBytes),
		stats.ResentCost)
}

func TestDestinationDeathResendsOnlyItsChunks(t *testing.T) {
	const chunkCount = 40
	w := newTestNetwork(t, "east", "west")
	blockedCount, _ := w.blockHandlers("west-1")
	w.startGateways("source-1", "east-1", "west-1")
	w.publishRoutes(newRoute(10, 0b11, "source>east>west"))
	lost := w.startTransfer("source-1", 0b11, chunkCount)
	w.waitUntil("west-1 has every chunk", func() bool {
		return blockedCount.Load() == chunkCount && w.countSentChunks("east", "west") == chunkCount
	})

	// The destination has no gateway for a while.
	w.killGateway("west-1")
	w.publishRoutes(w.routes...)
	w.startTransfer("source-1", 0b01, chunkCount).requireResults(nil)
	w.startGateways("west-2")
	w.publishRoutes(w.routes...)
	lost.requireResults(nil)
	w.waitUntilIdle()

	require.EqualValues(t, chunkCount, lost.loadCount.Load())
	require.Equal(t, 2*chunkCount, w.countSentChunks("source", "east"))
	require.Equal(t, 2*chunkCount, w.countSentChunks("east", "west"))
}

func TestSourceDeathReleasesRetainedChunks(t *testing.T) {
	w := newTestNetwork(t, "east")
	blockedCount, unblock := w.blockHandlers("east")
	w.startGateways("source-1", "relay-1", "east-1")
	w.publishRoutes(newRoute(10, 1, "source>relay>east"))
	transfer := w.startTransfer("source-1", 1, 10)
	w.waitUntil("east has every chunk", func() bool { return blockedCount.Load() == 10 })
	require.False(t, w.nodes["relay-1"].Stats().Idle)
	w.killGateway("source-1")
	w.publishRoutes()
	unblock()
	transfer.requireResults(ErrClosed)
	w.waitUntilIdle()
}

func TestRepeatedAndDroppedAcknowledgementsGiveExactCount(t *testing.T) {
	w := newTestNetwork(t, "east")
	w.startGateways("source-1", "east-1")
	copyCounts := []int{2, 0}
	w.interceptMessages("east", func(message *wire.OverlayMessage) int {
		copyCount := 1
		if message.GetChunkResults() != nil && len(copyCounts) > 0 {
			copyCount = copyCounts[0]
			copyCounts = copyCounts[1:]
		}
		return copyCount
	})
	w.publishRoutes(newRoute(10, 1, "source>east"))
	for range 3 {
		w.startTransfer("source-1", 1, 4).requireResults(nil)
	}
	w.waitUntilIdle()
	require.EqualValues(t, 12, w.handledCount.Load())
	require.Equal(t, 12, w.countSentChunks("source", "east"))
}

func TestSlowChunkIsNotResent(t *testing.T) {
	w := newTestNetwork(t, "east")
	_, unblock := w.blockHandlers("east")
	w.bufferBytes = 8 * testChunkBytes
	w.startGateways("source-1", "relay-1", "east-1")
	var maxReportCount atomic.Int64
	reportCounts := map[uint64]int64{}
	w.interceptMessages("east", func(message *wire.OverlayMessage) int {
		for _, group := range message.GetStatusReport().GetChunkStates() {
			for chunkID := range iterateIDs(group.GetChunkIds()) {
				reportCounts[chunkID]++
				maxReportCount.Store(max(maxReportCount.Load(), reportCounts[chunkID]))
			}
		}
		return 1
	})
	w.publishRoutes(newRoute(10, 1, "source>relay>east"))
	transfer := w.startTransfer("source-1", 1, 20)
	w.waitUntil("a chunk was overdue three times", func() bool { return maxReportCount.Load() >= 3 })
	unblock()
	transfer.requireResults(nil)
	require.Zero(t, w.nodes["source-1"].Stats().ResentBytes)
}

func TestRejectedChunkIsLoadedAgain(t *testing.T) {
	w := newTestNetwork(t, "east")
	var hasRejected atomic.Bool
	w.beforeChunk = func(context.Context, string) error {
		if !hasRejected.Swap(true) {
			return errors.New("authentication failed")
		}
		return nil
	}
	w.startGateways("source-1", "relay-1", "east-1")
	w.publishRoutes(newRoute(10, 1, "source>relay>east"))
	transfer := w.startTransfer("source-1", 1, 10)
	transfer.requireResults(nil)
	w.waitUntilIdle()
	require.EqualValues(t, 11, transfer.loadCount.Load())
	require.Equal(t, testChunkBytes, w.nodes["source-1"].Stats().ResentBytes)
}

func TestTransferSurvivesRepeatedDeathsAndMessageLoss(t *testing.T) {
	const chunkCount, killCount = 1200, 8
	w := newTestNetwork(t, "east", "west")
	w.chunkBytes = 32 * units.KiB
	w.bufferBytes = 2 * units.MiB
	w.startGateways("source-1", "relay-0", "relay-permanent", "east-0", "west-0")
	messageRandom := rand.New(rand.NewPCG(1, 1))
	killRandom := rand.New(rand.NewPCG(2, 2))
	w.interceptMessages("west",
		func(*wire.OverlayMessage) int { return []int{0, 1, 1, 1, 1, 1, 2, 2}[messageRandom.IntN(8)] })
	w.publishRoutes(newRoute(0.05, 0b11, "source>relay>east>west"), newRoute(0.03, 0b11, "source>west>east"),
		newRoute(0.02, 0b11, "source>relay>west", "source>east"))
	transfer := w.startTransfer("source-1", 0b11, chunkCount)
	incarnations := map[string]int{}
	for killIndex := range killCount {
		w.waitUntil("the transfer advances", func() bool { return len(transfer.results) > killIndex*chunkCount/killCount })
		region := []string{"relay", "east", "west"}[killRandom.IntN(3)]
		w.killGateway(fmt.Sprint(region, "-", incarnations[region]))
		w.publishRoutes(w.routes...)
		incarnations[region]++
		w.startGateways(fmt.Sprint(region, "-", incarnations[region]))
		w.publishRoutes(w.routes...)
	}
	transfer.requireResults(nil)
	w.waitUntilIdle()
}

func TestFrozenRelayDoesNotBlockOtherRoutes(t *testing.T) {
	const chunkCount = 600
	w := newTestNetwork(t, "east")
	w.startGateways("source-1", "east-1")
	w.bufferBytes = 16 * testChunkBytes
	w.startGateways("relay-1")
	w.messagePaths = []*wire.RegionPath{{Regions: []string{"source", "relay", "east"}}}
	w.publishRoutes(newRoute(0.6, 1, "source>relay>east"), newRoute(0.4, 1, "source>east"))
	transfer := w.startTransfer("source-1", 1, chunkCount)
	w.waitUntil("the relay carries chunks", func() bool { return w.countSentChunks("relay", "east") >= 20 })

	w.frozenID.Store(new("relay-1"))
	w.waitUntil("all but the relay's window is done", func() bool { return len(transfer.results) >= chunkCount-20 })
	w.killGateway("relay-1")
	w.publishRoutes(w.routes[1])
	transfer.requireResults(nil)
	w.waitUntilIdle()
	require.EqualValues(t, chunkCount, w.handledCount.Load())
	require.LessOrEqual(t, w.nodes["source-1"].Stats().ResentBytes, w.bufferBytes)
}

func TestPersistentRejectionEndsTheDelivery(t *testing.T) {
	w := newTestNetwork(t, "east")
	var rejectionCount atomic.Int64
	w.beforeChunk = func(context.Context, string) error {
		if rejectionCount.Add(1) > 6 {
			return nil
		}
		return errors.New("unknown chunk format")
	}
	w.startGateways("source-1", "east-1")
	w.publishRoutes(newRoute(10, 1, "source>east"))
	w.startTransfer("source-1", 1, 1).requireResults(ErrRejected)
	w.waitUntilIdle()
}

func TestRepeatedCorruptionOnADirectLinkIsRejectedOnlyOnce(t *testing.T) {
	w := newTestNetwork(t, "east")
	w.chunkBytes = 20 * units.KiB
	w.corruptionCount.Store(2)
	var arrivalCount atomic.Int64
	w.beforeChunk = func(context.Context, string) error {
		arrivalCount.Add(1)
		return nil
	}
	w.startGateways("source-1", "east-1")
	w.publishRoutes(newRoute(10, 1, "source>east"))
	transfer := w.startTransfer("source-1", 1, 1)
	transfer.requireResults(nil)
	// The first copy has no CRC and reaches the handler. The transport discards the second.
	require.EqualValues(t, 3, transfer.loadCount.Load())
	require.EqualValues(t, 2, arrivalCount.Load())
}

func TestMessagesAboutAStalledBacklogDoNotGrowWithIt(t *testing.T) {
	const chunkCount, queryCount = 6000, 2
	w := newTestNetwork(t, "east")
	w.chunkBytes = units.KiB
	_, unblock := w.blockHandlers("east")
	w.startGateways("source-1", "first-1", "second-1")
	w.bufferBytes = 64 * units.KiB
	w.startGateways("east-1")
	var forwardBytes, releaseQueryCount atomic.Int64
	w.interceptMessages("first", func(message *wire.OverlayMessage) int {
		if gatewayKey(message.GetSender()) == computeGatewayKey("source-1") {
			forwardBytes.Add(int64(proto.Size(message)))
		} else if message.GetReleaseQuery() != nil {
			releaseQueryCount.Add(1)
		}
		return 1
	})
	w.publishRoutes(newRoute(10, 1, "source>first>second>east"))
	transfer := w.startTransfer("source-1", 1, chunkCount)
	w.waitUntil("the second relay has every chunk",
		func() bool { return w.nodes["second-1"].Stats().BufferedBytes >= chunkCount*w.chunkBytes })
	w.waitUntil("the first relay has asked for releases", func() bool { return releaseQueryCount.Load() >= queryCount })

	w.killGateway("second-1")
	w.bufferBytes = 128 * units.MiB
	w.startGateways("second-2")
	w.publishRoutes(w.routes...)
	unblock()
	transfer.requireResults(nil)
	w.waitUntilIdle()
	require.EqualValues(t, chunkCount, transfer.loadCount.Load())
	require.Less(t, forwardBytes.Load(), int64(2*chunkCount), "bytes of queries, resend orders and release notices")
}

func TestSendToOneDestinationKeepsTheSuspectedLossOfAnother(t *testing.T) {
	w := newTestNetwork(t, "east", "west")
	blockedCount, unblock := w.blockHandlers("west")
	w.startGateways("source-1", "east-1", "west-1")
	w.publishRoutes(newRoute(10, 0b10, "source>west"))
	transfer := w.startTransfer("source-1", 0b11, 1)
	w.waitUntil("west has the chunk", func() bool { return blockedCount.Load() == 1 })

	source := w.nodes["source-1"].sender
	eastRoute := newRoute(10, 0b01, "source>east")
	var isSuspected bool
	source.withLock(func() {
		source.detector.suspectAll(time.Now())
		for _, d := range source.deliveries.entries {
			eastTree := buildTree(source.members.view.topology, eastRoute)
			source.sendChunk(d, eastTree, eastTree, source.newFirstHop(d, &backlog{}), time.Now())
			chunk := source.detector.chunks[d.id]
			isSuspected = chunk.isSuspected && !chunk.overdueTime.After(time.Now())
		}
	})
	require.True(t, isSuspected)
	w.publishRoutes(newRoute(10, 0b10, "source>west"), eastRoute)
	unblock()
	transfer.requireResults(nil)
}

func TestRelayedChunksArriveAfterTheirSourceDied(t *testing.T) {
	const chunkCount = 20
	w := newTestNetwork(t, "east")
	_, unblock := w.blockHandlers("east")
	w.startGateways("source-1", "relay-1")
	w.bufferBytes = 8 * testChunkBytes
	w.startGateways("east-1")
	w.publishRoutes(newRoute(10, 1, "source>relay>east"))
	w.startTransfer("source-1", 1, chunkCount)
	w.waitUntil("the relay has every chunk", func() bool { return w.countSentChunks("source", "relay") == chunkCount })

	w.killGateway("source-1")
	w.publishRoutes(newRoute(10, 1, "source>relay>east"))
	unblock()
	w.waitUntil("east has every chunk", func() bool { return w.handledCount.Load() == chunkCount })
}

func TestHolderThatAReplanDropsResendsOverAResendLink(t *testing.T) {
	const chunkCount = 40
	w := newTestNetwork(t, "west")
	_, unblock := w.blockHandlers("west")
	w.startGateways("source-1", "first-1", "second-1")
	w.bufferBytes = 8 * testChunkBytes // Most chunks wait in the second relay, because west has little credit.
	w.startGateways("west-1")
	w.publishRoutes(newRoute(10, 0b1, "source>first>second>west"))
	transfer := w.startTransfer("source-1", 0b1, chunkCount)
	w.waitUntil("the second relay has every chunk",
		func() bool { return w.countSentChunks("first", "second") == chunkCount })

	w.killGateway("second-1")
	w.startGateways("third-1")
	w.resendLinks = newRoute(0, 0, "first>west").Links
	w.publishRoutes(newRoute(10, 0b1, "source>third>west"))
	unblock()
	transfer.requireResults(nil)
	require.EqualValues(t, chunkCount, transfer.loadCount.Load(), "first-1 retains every chunk")
}
