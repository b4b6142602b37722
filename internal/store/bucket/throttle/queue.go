package throttle

import (
	"math/rand/v2"
	"slices"
)

// A waiter is a request without a slot. The mutex of its Throttle guards it.
type waiter struct {
	name    string
	isRetry bool
	granted chan Slot
	// hasLeft means that the request has been canceled or has its slot.
	hasLeft bool
}

// A waiterQueue alternately serves its oldest waiter and a random one. Callers queue batches of adjacent names, which
// would otherwise load one key range at a time. Retries count as the oldest.
type waiterQueue struct {
	retries, others []*waiter
	servesRandom    bool
	// random has a fixed seed, so a test in virtual time is repeatable.
	random rand.PCG
}

func (q *waiterQueue) push(w *waiter) {
	if w.isRetry {
		q.retries = append(q.retries, w)
	} else {
		q.others = append(q.others, w)
	}
}

func dropDeparted(waiters []*waiter) []*waiter {
	for len(waiters) > 0 && waiters[0].hasLeft {
		waiters[0] = nil
		waiters = waiters[1:]
	}
	return waiters
}

// pop returns nil if no request waits.
func (q *waiterQueue) pop() (w *waiter) {
	q.retries, q.others = dropDeparted(q.retries), dropDeparted(q.others)
	switch {
	case q.servesRandom && len(q.others) > 0:
		index := int(q.random.Uint64() % uint64(len(q.others)))
		for q.others[index].hasLeft { // The first has not left.
			index = (index + 1) % len(q.others)
		}
		w = q.others[index]
	case len(q.retries) > 0:
		w = q.retries[0]
	case len(q.others) > 0:
		w = q.others[0]
	default:
		return nil
	}
	q.servesRandom, w.hasLeft = !q.servesRandom, true
	return w
}

// takeAll empties the queue. Some of the result may have left.
func (q *waiterQueue) takeAll() []*waiter {
	waiters := slices.Concat(q.retries, q.others)
	q.retries, q.others = nil, nil
	return waiters
}
