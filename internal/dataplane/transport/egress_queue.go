package transport

import (
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/pacing"
)

// An egressQueue assigns the fragments of a node's transfers to connections, as fast as the pacers of the VM and of
// each link allow. The oldest transfer goes first, so that a chunk occupies memory at both ends for the shortest time.
type egressQueue struct {
	pacer pacing.Pacer
	// transfers have unassigned fragments. Messages precede chunks.
	transfers []*transfer
	// timer fires when a pacer next allows a fragment.
	timer *time.Timer
	// isWaiting is true while a fragment waits only for the VM's pacer. waitingFraction is its moving average.
	isWaiting       bool
	waitingFraction float64
}

// addTransfer counts the wait in the lane toward the age of a smoothed link's chunk. With equal shares, the session that
// most pieces are bound to would keep a queue while the others are idle. See journal/large-fleet.md.
func (q *egressQueue) addTransfer(t *transfer) {
	index := slices.IndexFunc(q.transfers, func(other *transfer) bool {
		return !other.isMessage && (t.isMessage || t.session.peer.link.isSmoothed() && t.sequence < other.sequence)
	})
	if index < 0 {
		index = len(q.transfers)
	}
	q.transfers = slices.Insert(q.transfers, index, t)
	t.session.assigningCount++
}

// removeTransfer assigns no further fragment of t. It reports whether any was left.
func (q *egressQueue) removeTransfer(t *transfer) bool {
	index := slices.Index(q.transfers, t)
	if index < 0 {
		return false
	}
	q.transfers = slices.Delete(q.transfers, index, index+1)
	t.session.assigningCount--
	t.session.peer.link.isWaitingForPacer = false
	return true
}

// assignFragments assigns all that can be written now. It reports whether a link may have room for another chunk.
func (q *egressQueue) assignFragments() (hasCapacity bool) {
	now := time.Now()
	var minDelay time.Duration
	q.isWaiting = false
	for _, t := range q.transfers {
		t.session.peer.link.isWaitingForPacer = false
	}
	for index := 0; index < len(q.transfers); {
		t := q.transfers[index]
		isAssigned, delay := q.assignFragment(t, now)
		switch {
		case !isAssigned:
			index++
			hasCapacity = hasCapacity || delay == 0 || t.session.peer.link.isSmoothed()
			if delay > 0 && (minDelay == 0 || delay < minDelay) {
				minDelay = delay
			}
		case t.assignedCount == t.countFragments():
			hasCapacity = true
			q.removeTransfer(t)
		}
	}
	if minDelay > 0 {
		q.timer.Reset(minDelay)
	}
	return hasCapacity
}

// assignFragment assigns the next fragment of t, or returns the delay that pacing imposes on it, if that is the limit.
func (q *egressQueue) assignFragment(t *transfer, now time.Time) (isAssigned bool, delay time.Duration) {
	l := t.session.peer.link
	w := t.session.selectWriter(t.getStride())
	if w == nil {
		return false, 0
	}
	if delay := max(l.smoothing.ComputeDelay(now), t.session.limitSchedule.ComputeDelay(now)); delay > 0 {
		return false, delay
	}
	if linkDelay, vmDelay := l.pacer.ComputeDelay(now), q.pacer.ComputeDelay(now); linkDelay > 0 || vmDelay > 0 {
		l.isWaitingForPacer = true
		q.isWaiting = q.isWaiting || linkDelay == 0
		return false, max(linkDelay, vmDelay)
	}
	size := units.Bytes(w.assignFragment(t))
	t.session.lastAssignTime = now
	l.assignedBytes += size
	l.pacer.RecordWrite(size, now)
	q.pacer.RecordWrite(size, now)
	if l.isSmoothed() && !t.isMessage {
		l.recordSmoothedWrite(t.session, size, now)
	}
	return true, 0
}

// sampleWaiting is called at every tick.
func (q *egressQueue) sampleWaiting() {
	q.waitingFraction *= 1 - saturationSmoothing
	if q.isWaiting {
		q.waitingFraction += saturationSmoothing
	}
}

func (q *egressQueue) isSaturated() bool { return q.waitingFraction > saturationOnFraction }
