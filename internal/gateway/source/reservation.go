package source

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// maxYieldedTaskCount bounds the work that a gateway holds outside its backlog, if all its inspections are slow.
const maxYieldedTaskCount = 16

// A reservation is one task's share of the source's ticket queues, backlog and entry slots.
type reservation struct {
	backlog                *backlog
	entrySlots, yieldSlots *semaphore.Weighted
	// A background task takes no entry slots, and is not in the backlog. It lasts long enough to block all others.
	isBackground bool
	payloadBytes units.Bytes

	slotTicket, dispatchTicket ticket
	// undispatchedBytes is the part of the task's payload that is not dispatched. A retry makes it negative.
	undispatchedBytes atomic.Int64
	// isInBacklog is cleared if the backlog removes the task as excess, or the task yields its turn.
	isInBacklog                   bool
	entrySlotCount                int64
	ticketRelease, backlogRelease sync.Once
}

func (s *Source) newReservation(task *wire.SegmentTask) *reservation {
	r := &reservation{
		backlog:        s.backlog,
		entrySlots:     s.entrySlots,
		yieldSlots:     s.yieldSlots,
		isBackground:   task.GetIsBackground(),
		payloadBytes:   units.Bytes(task.GetPayloadBytes()),
		slotTicket:     s.reservationOrder.takeTicket(),
		dispatchTicket: ticket{release: func() {}},
		isInBacklog:    !task.GetIsBackground(),
	}
	// A completion must not wait for the chunks of earlier tasks, nor a later task for copies inside a destination.
	if task.GetDependencyCount() == 0 && !task.GetReusesContent() && task.GetObjectsPerSecond() <= 0 {
		order, _ := s.dispatchOrders.LoadOrStore(task.GetDemandMask(), &ticketQueue{})
		r.dispatchTicket = order.(*ticketQueue).takeTicket()
	}
	r.undispatchedBytes.Store(task.GetPayloadBytes())
	if r.isInBacklog {
		r.backlog.recordAccepted(workload{r.payloadBytes, 1})
	}
	return r
}

// acquireEntrySlots takes the slots of the largest segment.
// Slots are acquired in task order, so a transfer never holds slots that an earlier one waits for.
func (r *reservation) acquireEntrySlots(ctx context.Context) error {
	if err := r.slotTicket.waitForPredecessor(ctx); err != nil {
		return err
	}
	if !r.isBackground {
		if err := r.entrySlots.Acquire(ctx, maxSegmentEntryCount); err != nil {
			return err
		}
		r.entrySlotCount = maxSegmentEntryCount
	}
	r.slotTicket.release()
	return nil
}

// reduceEntrySlots releases all but maxCount slots.
func (r *reservation) reduceEntrySlots(maxCount int64) {
	keptCount := min(r.entrySlotCount, maxCount)
	r.entrySlots.Release(r.entrySlotCount - keptCount)
	r.entrySlotCount = keptCount
}

// yieldTurnDuring calls inspect. If that lasts beyond queueTimeout and the task's dispatch turn, the links would idle.
// The task then leaves the dispatch order and the backlog, and later dispatches beside the task whose turn it is.
// It takes no new ticket, because a later task may wait for its entry slots. See journal/inspection-after-a-loss.md.
func (r *reservation) yieldTurnDuring(inspect func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var yielding sync.WaitGroup
	defer yielding.Wait()
	defer cancel()
	yielding.Go(func() {
		if concurrent.Sleep(ctx, queueTimeout) != nil || r.dispatchTicket.waitForPredecessor(ctx) != nil ||
			r.yieldSlots.Acquire(ctx, 1) != nil {
			return
		}
		defer r.yieldSlots.Release(1)
		r.dispatchTicket.release()
		if r.isInBacklog {
			r.isInBacklog = false
			work := workload{bytes: r.countUndispatchedBytes()}
			r.backlogRelease.Do(func() { work.segmentCount = 1 })
			r.backlog.removeWork(work)
		}
		<-ctx.Done()
	})
	inspect()
}

// waitForDispatch blocks until the task may start its first chunk, ctx ends, or the backlog removes
// the segment as excess. It reports whether the segment must be returned to the leader.
func (r *reservation) waitForDispatch(ctx context.Context) (isReturned bool) {
	for !isReturned {
		waitCtx, cancelWait := context.WithTimeout(ctx, queueTimeout)
		err := r.dispatchTicket.waitForPredecessor(waitCtx)
		cancelWait()
		if err == nil || ctx.Err() != nil {
			return false
		}
		isReturned = r.isInBacklog && r.backlog.removeExcessSegment(r.payloadBytes)
	}
	r.isInBacklog = false
	r.dispatchTicket.releaseInOrder()
	return true
}

func (r *reservation) countUndispatchedBytes() units.Bytes {
	return units.Bytes(max(r.undispatchedBytes.Load(), 0))
}

// recordDispatched removes the content of one chunk from the backlog. It is safe for concurrent use.
func (r *reservation) recordDispatched(size units.Bytes) {
	previousBytes := units.Bytes(r.undispatchedBytes.Add(-int64(size))) + size
	r.removeFromBacklog(workload{bytes: min(size, max(previousBytes, 0))})
}

// releaseTickets removes the rest of the payload from the backlog, and lets the next task dispatch. It is idempotent.
func (r *reservation) releaseTickets() {
	r.ticketRelease.Do(func() {
		r.slotTicket.release()
		r.dispatchTicket.release()
		if r.isInBacklog {
			r.backlog.recordDispatched(workload{bytes: units.Bytes(max(r.undispatchedBytes.Swap(0), 0))})
		}
	})
}

// releaseBacklogSlot removes the task from the backlog's segment count. It is idempotent.
func (r *reservation) releaseBacklogSlot() {
	r.backlogRelease.Do(func() { r.removeFromBacklog(workload{segmentCount: 1}) })
}

func (r *reservation) removeFromBacklog(work workload) {
	if r.isInBacklog {
		r.backlog.recordDispatched(work)
	}
}
