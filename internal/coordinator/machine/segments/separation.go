package segments

import (
	"maps"
	"slices"
)

// Separate returns a queue that orders only the work of the destinations outside separatedMask, and keeps the rest for
// a later call. It visits all segments, and q must not be used afterwards.
func Separate(q *Queue, separatedMask uint32) *Queue {
	if separatedMask == q.separatedMask {
		return q
	}
	rebuilt := newQueue(separatedMask)
	rebuilt.Table.dirty = q.Table.dirty
	indexes := slices.Sorted(maps.Keys(q.Table.byIndex))
	for _, index := range indexes {
		rebuilt.RestoreSegment(q.Table.byIndex[index].record)
	}
	for _, index := range indexes {
		if mask := q.Table.byIndex[index].assignedMask; mask != 0 {
			rebuilt.AssignSegment(index, mask)
		}
	}
	return rebuilt
}

// SelectTrailing returns the destinations of trailingMask that may join the next task of a ready segment.
func (q *Queue) SelectTrailing(index uint64, trailingMask uint32) uint32 {
	if s := q.Table.byIndex[index]; trailingMask != 0 && s.isIndependent() {
		return trailingMask & s.computePendingMask() &^ q.Backlog.withdrawals.computeMask()
	}
	return 0
}

// FindLastSentinel returns a ready segment that follows all others, and that a destination of mask needs.
func (q *Queue) FindLastSentinel(mask uint32) (index uint64, isFound bool) {
	if mask&q.Backlog.ComputePendingMask() == 0 {
		return 0, false
	}
	for _, index := range append(q.Ready.lastSentinels.sparse.ToArray(), q.Ready.lastSentinels.dense.ToArray()...) {
		if q.Table.byIndex[index].servedMask&mask != 0 {
			return index, true
		}
	}
	return 0, false
}
