package source

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/dataplane/overlay"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A delayedNetwork holds all calls until isReleased is closed.
type delayedNetwork struct {
	Network
	isReleased <-chan struct{}
}

func (n delayedNetwork) Call(ctx context.Context, destinationIndex int, affinity uint64, request []byte,
) ([]byte, error) {
	select {
	case <-n.isReleased:
		return n.Network.Call(ctx, destinationIndex, affinity, request)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestLaterTaskIsSentDuringTheInspectionOfALostTask(t *testing.T) {
	f := createFixture(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	isSent, notifySent := context.WithCancel(t.Context())
	f.source.destinations[0].network = delayedNetwork{f, isSent.Done()}
	f.deliver = func(delivery overlay.Delivery) {
		notifySent()
		for index := range f.destinations {
			delivery.OnAcknowledge(index, f.commitChunk(delivery, index))
		}
	}
	lost := f.acceptSegment(0, f.objects.PutObject("a", "lost"))
	lost.task.InspectFirst = true
	later := f.acceptSegment(1, f.objects.PutObject("b", "later"))
	later.reservation.isInBacklog = false // The backlog of a source without a rate would return it.
	lostErr := make(chan error, 1)
	go func() {
		_, err := lost.Run(ctx, ctx)
		lostErr <- err
	}()
	_, err := later.Run(ctx, ctx)
	assert.NoError(t, err)
	require.NoError(t, <-lostErr)
	require.Equal(t, []string{"a", "b"}, f.listVerifiedKeys(0))
}

func TestOnlySlowInspectionsAtTheirTurnLeaveTheBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := New(Config{Assignment: &wire.Assignment{ChunkBytes: testChunkBytes}, RequestReport: func() {}})
		startTask := func(inspectionTime time.Duration) {
			r := source.newReservation(&wire.SegmentTask{PayloadBytes: 1000})
			go func() {
				r.yieldTurnDuring(func() { time.Sleep(inspectionTime) })
				time.Sleep(5 * time.Second)
				r.releaseTickets()
				r.releaseBacklogSlot()
			}()
		}
		measureRemovedAfter := func(duration time.Duration) workload {
			time.Sleep(duration)
			synctest.Wait()
			source.backlog.mutex.Lock()
			defer source.backlog.mutex.Unlock()
			return source.backlog.dispatched
		}
		startTask(queueTimeout / 2)
		for range 2 * maxYieldedTaskCount {
			startTask(time.Minute)
		}
		require.Zero(t, measureRemovedAfter(5*time.Second), "the first task has the turn")
		const expectedCount = 1 + maxYieldedTaskCount
		require.Equal(t, workload{1000 * expectedCount, expectedCount}, measureRemovedAfter(5*time.Second))
		require.Equal(t, source.backlog.accepted, measureRemovedAfter(2*time.Minute), "each task is removed once")
	})
}
