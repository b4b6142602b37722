package bucket

import (
	"context"
	"sync"
)

// maxRequestCount bounds the concurrent requests of one store.
const maxRequestCount = 256

// A throttle limits concurrent requests. The limit halves when the bucket throttles a request,
// and grows by one for each limit's worth of other responses.
type throttle struct {
	freeSlots chan struct{}

	mutex sync.Mutex
	limit float64
	// slotCount counts the free and the acquired slots. It follows limit as slots are released.
	slotCount int
	// epoch counts the decreases. Requests that started before a decrease do not cause another one.
	epoch int
}

func newThrottle() *throttle {
	t := &throttle{freeSlots: make(chan struct{}, maxRequestCount), limit: maxRequestCount}
	t.addSlots()
	return t
}

func (t *throttle) addSlots() {
	for ; t.slotCount < int(t.limit); t.slotCount++ {
		t.freeSlots <- struct{}{}
	}
}

func (t *throttle) acquireSlot(ctx context.Context) (release func(isThrottled bool), err error) {
	select {
	case <-t.freeSlots:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	startEpoch := t.epoch
	return func(isThrottled bool) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if !isThrottled {
			t.limit = min(t.limit+1/t.limit, maxRequestCount)
		} else if startEpoch == t.epoch {
			t.limit = max(t.limit/2, 1)
			t.epoch++
		}
		t.slotCount--
		t.addSlots()
	}, nil
}
