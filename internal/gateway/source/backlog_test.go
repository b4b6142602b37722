package source

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestStalledSourceReturnsOnlyExcessSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &Source{backlog: newBacklog(testChunkBytes, func() {})}
		source.backlog.setPlannedRate(1)
		acceptSegment := func() *reservation {
			return source.newReservation(&wire.SegmentTask{PayloadBytes: testChunkBytes})
		}
		requestsSegment := func() bool { return !source.backlog.accepted.reachesLimit(source.backlog.publishLimit()) }
		stalled := acceptSegment()
		require.False(t, stalled.waitForDispatch(t.Context()))
		require.True(t, requestsSegment())
		for range 2 { // The second segment must not inherit the turn of the first.
			queued := acceptSegment()
			require.True(t, queued.waitForDispatch(t.Context()))
			queued.releaseTickets()
			queued.releaseBacklogSlot()
			require.False(t, requestsSegment())
		}
		stalled.releaseTickets()
		stalled.releaseBacklogSlot()
		require.True(t, requestsSegment())
		require.Equal(t, source.backlog.accepted, source.backlog.dispatched)
		require.False(t, acceptSegment().waitForDispatch(t.Context()))
	})
}

func TestBacklogHoldsItsAutonomyAndReturnsWhatOutlastsTheJob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond = 10 * units.MB
		b := newBacklog(units.KB, func() {})
		for range 600 {
			time.Sleep(time.Second / 10)
			b.recordAccepted(workload{bytesPerSecond / 10, 1})
			b.recordDispatched(workload{bytesPerSecond / 10, 1})
		}
		b.setAutonomy(wire.NewAutonomy(wire.MaxAutonomy, time.Hour))
		require.InEpsilon(t, 60, float64(b.publishLimit().bytes-b.dispatched.bytes)/float64(bytesPerSecond), 0.05)
		b.recordAccepted(workload{60 * bytesPerSecond, 60})
		require.False(t, b.removeExcessSegment(bytesPerSecond))
		b.setAutonomy(wire.NewAutonomy(wire.MaxAutonomy, 30*time.Second))
		returnedCount := 0
		for b.removeExcessSegment(bytesPerSecond) {
			returnedCount++
		}
		require.InDelta(t, 30, returnedCount, 2)
	})
}
