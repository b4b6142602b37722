package overlay

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownBug131SourceResendsIfAReplanDropsTheLinksOfAHolder(t *testing.T) {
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
	w.publishRoutes(newRoute(10, 0b1, "source>third>west"))
	unblock()
	transfer.requireResults(nil)
	require.Greater(t, transfer.loadCount.Load(), int64(chunkCount), "first-1 retains every chunk, and has resent them")
}
