package bucket

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucketusage"
)

const (
	initialWriteSlotCount = 1024
	// writesPerAddedSlot makes the slots grow by an eighth per round trip, up to store.MaxRequestConcurrency.
	writesPerAddedSlot = 8
	// minReadCount new keys are read after any existing one.
	minReadCount = bucketusage.WritesPerWastedWrite * initialWriteSlotCount
)

// An absenceAssumption decides whether a writer takes a key for new without reading it. A wrong assumption wastes at
// most one write per slot, and is not made again for bucketusage.WritesPerWastedWrite new keys per wasted write.
type absenceAssumption struct {
	// slots bounds the writes in flight.
	slots      *semaphore.Weighted
	writeCount atomic.Int64
	// remainingReadCount is positive while keys are expected to exist, so that a read saves a failed write.
	remainingReadCount atomic.Int64
}

func newAbsenceAssumption() *absenceAssumption {
	a := &absenceAssumption{slots: semaphore.NewWeighted(store.MaxRequestConcurrency)}
	a.slots.TryAcquire(store.MaxRequestConcurrency - initialWriteSlotCount)
	return a
}

func countWriteSlots(writeCount int64) int64 {
	return min(initialWriteSlotCount+writeCount/writesPerAddedSlot, store.MaxRequestConcurrency)
}

// newGate returns the gate of one write that assumes its key to be absent. It refuses only the first attempt, because
// a later one may have to replace the damaged object that an earlier one has stored.
func (a *absenceAssumption) newGate() gate {
	var wasSent atomic.Bool
	return func(ctx context.Context, send func() error) error {
		if err := a.slots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer a.slots.Release(1)
		if !wasSent.Load() && !a.isActive() {
			return fmt.Errorf("%w: other keys have existed", store.ErrChanged)
		}
		wasSent.Store(true)
		err := send()
		if errors.Is(err, store.ErrChanged) {
			a.raiseReadCount(bucketusage.WritesPerWastedWrite)
		}
		return err
	}
}

func (a *absenceAssumption) isActive() bool { return a.remainingReadCount.Load() <= 0 }

func (a *absenceAssumption) recordWrite() {
	if count := a.writeCount.Add(1); countWriteSlots(count) > countWriteSlots(count-1) {
		a.slots.Release(1)
	}
}

func (a *absenceAssumption) recordAbsentKey() { a.remainingReadCount.Add(-1) }

func (a *absenceAssumption) recordExistingKey() { a.raiseReadCount(0) }

// raiseReadCount adds increment to remainingReadCount, which becomes at least minReadCount.
func (a *absenceAssumption) raiseReadCount(increment int64) {
	for {
		count := a.remainingReadCount.Load()
		if a.remainingReadCount.CompareAndSwap(count, max(count+increment, minReadCount)) {
			return
		}
	}
}
