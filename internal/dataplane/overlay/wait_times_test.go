package overlay

import "testing"

func TestSourceReportsItsWaitAtTheInFlightLimit(t *testing.T) {
	w := newTestNetwork(t, "east")
	w.maxInFlightBytes = 2 * testChunkBytes
	_, unblock := w.blockHandlers("east-1")
	w.startGateways("source-1", "east-1")
	w.publishRoutes(newRoute(10, 1, "source>east"))
	transfer := w.startTransfer("source-1", 1, 3)
	w.waitUntil("the source reports the wait", func() bool { return w.nodes["source-1"].Stats().WaitTimes.InFlight > 0 })
	unblock()
	transfer.requireResults(nil)
}
