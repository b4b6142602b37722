// Package throttle limits the concurrent requests to a bucket. A bucket has a request limit for each of its key ranges,
// which it does not disclose, so a Throttle learns them from the throttled requests.
// See journal/bucket-throttle-baseline.md and journal/uneven-key-ranges.md.
package throttle

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"
)

const (
	maxRangeCount = 64
	// The side of a split that is throttled less starts with at least minSplitLimit, which grows by splitGrowthShare.
	minSplitLimit    = 8
	splitGrowthShare = 0.3
	// Of two limiters under one limit of the bucket, one may starve. So a boundary is removed after minBoundaryAge if both
	// sides have been throttled within throttledMemory, and only one has a limit below starvedLimit, or starvedShare of
	// the other. So is a boundary between a throttled range and one that has been idle for maxIdleTime.
	minBoundaryAge  = 2 * time.Second
	throttledMemory = 2 * time.Second
	starvedLimit    = 5
	starvedShare    = 0.1
	maxIdleTime     = 5 * time.Second
)

// A Throttle has one limiter for each range of names. It starts with one range.
type Throttle struct {
	mutex sync.Mutex
	// ranges ascend. The first starts at "".
	ranges []*nameRange
}

type nameRange struct {
	start   string
	limiter *limiter
	waiters waiterQueue
	// lastName and lastTime describe the latest request that got a slot.
	lastName string
	lastTime time.Time
	// splitTime is when start became a boundary.
	splitTime time.Time
	evidence  splitEvidence
	// successor has taken over the names and the slots of a range that was merged.
	successor *nameRange
}

// A Slot permits one request.
type Slot struct {
	throttle  *Throttle
	nameRange *nameRange
	names     namePair
	startTime time.Time
}

// New returns a Throttle.
func New() *Throttle {
	return &Throttle{ranges: []*nameRange{{limiter: newLimiter(initialRequestCount, initialGrowthShare)}}}
}

func (t *Throttle) findRange(name string) *nameRange {
	return t.ranges[sort.Search(len(t.ranges), func(i int) bool { return t.ranges[i].start > name })-1]
}

// AcquireSlot waits until the range of name has a free slot. The caller must release it. A retry precedes other
// requests, so that waiting does not use up its timeout.
func (t *Throttle) AcquireSlot(ctx context.Context, name string, isRetry bool) (Slot, error) {
	t.mutex.Lock()
	r := t.findRange(name)
	if r.limiter.hasFreeSlot() { // Then no request waits.
		defer t.mutex.Unlock()
		return t.takeSlot(r, name), nil
	}
	w := &waiter{name: name, isRetry: isRetry, granted: make(chan Slot, 1)}
	r.waiters.push(w)
	t.mutex.Unlock()
	select {
	case slot := <-w.granted:
		return slot, nil
	case <-ctx.Done():
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	w.hasLeft = true
	select {
	case slot := <-w.granted:
		r = slot.findOwner()
		r.limiter.busyCount--
		t.grantSlots(r)
	default:
	}
	return Slot{}, ctx.Err()
}

func (t *Throttle) takeSlot(r *nameRange, name string) Slot {
	slot := Slot{throttle: t, nameRange: r, names: namePair{name, r.lastName}, startTime: time.Now()}
	r.limiter.busyCount++
	r.lastName, r.lastTime = name, slot.startTime
	return slot
}

func (t *Throttle) grantSlots(r *nameRange) {
	for r.limiter.hasFreeSlot() {
		w := r.waiters.pop()
		if w == nil {
			return
		}
		w.granted <- t.takeSlot(r, w.name)
	}
}

func (s Slot) findOwner() *nameRange {
	r := s.nameRange
	for r.successor != nil {
		r = r.successor
	}
	return r
}

// Release records the response. It does nothing for the zero Slot.
func (s Slot) Release(isThrottled bool) {
	t := s.throttle
	if t == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	r := s.findOwner()
	r.limiter.releaseSlot(s.startTime, isThrottled)
	if isThrottled && t.findRange(s.names.throttled) == r {
		if t.findRange(s.names.preceding) == r {
			if split, isFound := r.evidence.addPair(s.names); isFound && len(t.ranges) < maxRangeCount {
				t.splitRange(r, split)
			}
		}
		t.mergeNeighbor(r)
	}
	t.grantSlots(r)
}

// splitRange leaves r the side that is throttled more, and its share of the limit.
func (t *Throttle) splitRange(r *nameRange, split split) {
	now := time.Now()
	limit := max(r.limiter.limit*(1-split.busierShare), minSplitLimit)
	added := &nameRange{start: split.boundary, splitTime: now, limiter: newLimiter(limit, splitGrowthShare), lastTime: now}
	index := slices.Index(t.ranges, r) + 1
	if split.isUpperBusier {
		added.start, r.start = r.start, added.start
		added.splitTime, r.splitTime = r.splitTime, added.splitTime
		index--
	}
	t.ranges = slices.Insert(t.ranges, index, added)
	r.limiter.scaleLimit(split.busierShare)
	r.evidence = splitEvidence{}
	for _, w := range r.waiters.takeAll() {
		t.findRange(w.name).waiters.push(w)
	}
	t.grantSlots(added)
}

// mergeNeighbor removes at most one boundary of r, which has just been throttled.
func (t *Throttle) mergeNeighbor(r *nameRange) {
	index := slices.Index(t.ranges, r)
	for _, otherIndex := range []int{index - 1, index + 1} {
		lowerIndex := min(index, otherIndex)
		if lowerIndex < 0 || lowerIndex+1 == len(t.ranges) ||
			time.Since(t.ranges[lowerIndex+1].splitTime) < minBoundaryAge || !r.mayAbsorb(t.ranges[otherIndex]) {
			continue
		}
		other := t.ranges[otherIndex]
		r.start, r.splitTime = t.ranges[lowerIndex].start, t.ranges[lowerIndex].splitTime
		r.limiter.scaleLimit(1 + min(other.limiter.limit, float64(other.limiter.busyCount))/r.limiter.limit)
		r.limiter.busyCount += other.limiter.busyCount
		for _, w := range other.waiters.takeAll() {
			r.waiters.push(w)
		}
		other.successor = r
		t.ranges = slices.Delete(t.ranges, otherIndex, otherIndex+1)
		return
	}
}

func (r *nameRange) mayAbsorb(other *nameRange) bool {
	isIdle := other.limiter.busyCount == 0 && time.Since(other.lastTime) >= maxIdleTime
	lower, higher := min(r.limiter.limit, other.limiter.limit), max(r.limiter.limit, other.limiter.limit)
	isStarving := lower < max(starvedLimit, higher*starvedShare) && higher >= starvedLimit
	return isIdle || isStarving && time.Since(other.limiter.throttledTime) < throttledMemory
}
