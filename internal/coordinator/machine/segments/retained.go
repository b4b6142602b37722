package segments

import (
	"github.com/hopcopy/hopcopy/internal/plan/solver"
)

// retainedTotals sums, by destination, what interrupted tasks have delivered of the unfinished segments.
// A segment's next task neither sends nor reports those bytes again.
type retainedTotals [solver.MaxDestinations]int64

func (t *retainedTotals) addSegment(s *segment) {
	for index, size := range s.record.RetainedBytes {
		t[index] += size
	}
}

// clearSegment removes the bytes of s at the destinations of mask from the totals and from its record.
func (t *retainedTotals) clearSegment(s *segment, mask uint32) {
	for index, size := range s.record.RetainedBytes {
		if mask&(1<<index) != 0 {
			t[index] -= size
			s.record.RetainedBytes[index] = 0
		}
	}
}

// SumRetainedBytes returns the payload that a destination has from the interrupted tasks of unfinished segments.
func (q *Queue) SumRetainedBytes(destinationIndex int) int64 { return q.retained[destinationIndex] }

// HasRetainedBytes reports whether SumRetainedBytes is positive for any destination.
func (q *Queue) HasRetainedBytes() bool { return q.retained != retainedTotals{} }

// RetainBytes adds maxBytes, or the rest of the payload if that is less, to what a destination has of a segment that
// has just been requeued. It returns the amount that it added.
func (q *Queue) RetainBytes(index uint64, destinationIndex int, maxBytes int64) int64 {
	s := q.Table.byIndex[index]
	if s == nil || maxBytes <= 0 {
		return 0
	}
	for len(s.record.RetainedBytes) <= destinationIndex {
		s.record.RetainedBytes = append(s.record.RetainedBytes, 0)
	}
	size := min(maxBytes, s.sumPayloadBytes(1<<destinationIndex)-s.record.RetainedBytes[destinationIndex])
	s.record.RetainedBytes[destinationIndex] += size
	q.retained[destinationIndex] += size
	return size
}
