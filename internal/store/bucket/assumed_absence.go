package bucket

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/hopcopy/hopcopy/internal/store/bucketusage"
)

const (
	initialWriteSlotCount = 1024
	// writesPerAddedSlot makes the slots grow by an eighth per round trip, up to maxRequestCount.
	writesPerAddedSlot = 8
)

// An absenceAssumption decides whether a writer takes a key for new without reading it. A wrong assumption wastes at
// most one write per slot, and is not made again for bucketusage.WritesPerWastedWrite new keys per slot.
type absenceAssumption struct {
	// slots delays the choice of a precondition until the request can be sent.
	slots      *semaphore.Weighted
	writeCount atomic.Int64
	// remainingReadCount is positive while keys are expected to exist, so that a read saves a failed write.
	remainingReadCount atomic.Int64
}

func newAbsenceAssumption() *absenceAssumption {
	a := &absenceAssumption{slots: semaphore.NewWeighted(maxRequestCount)}
	a.slots.TryAcquire(maxRequestCount - initialWriteSlotCount)
	return a
}

func countWriteSlots(writeCount int64) int64 {
	return min(initialWriteSlotCount+writeCount/writesPerAddedSlot, maxRequestCount)
}

func (a *absenceAssumption) acquireSlot(ctx context.Context) error { return a.slots.Acquire(ctx, 1) }

func (a *absenceAssumption) releaseSlot() { a.slots.Release(1) }

func (a *absenceAssumption) isActive() bool { return a.remainingReadCount.Load() <= 0 }

func (a *absenceAssumption) recordWrite() {
	if count := a.writeCount.Add(1); countWriteSlots(count) > countWriteSlots(count-1) {
		a.slots.Release(1)
	}
}

func (a *absenceAssumption) recordAbsentKey() { a.remainingReadCount.Add(-1) }

func (a *absenceAssumption) recordExistingKey() {
	a.remainingReadCount.Store(bucketusage.WritesPerWastedWrite * countWriteSlots(a.writeCount.Load()))
}
