package segments

import (
	"cmp"

	"github.com/hopcopy/hopcopy/internal/plan/solver"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// AllDestinations is the mask that restricts nothing.
const AllDestinations uint32 = 1<<solver.MaxDestinations - 1

// segment is a segment that some destination still needs, or a failed one that a completion or a sentinel waits for.
type segment struct {
	record *wire.SegmentRecord
	// servedMask holds the pending destinations that are not separated. Without one, s is in no order and no gate.
	servedMask uint32
	// assignedMask holds the destinations of the present task, of which there is at most one.
	assignedMask uint32
	// withheldMask holds the destinations at which a failure withholds these sentinels. It is valid while isReady is set.
	withheldMask uint32
	// isReady is set while s is in Ready.
	isReady bool
	// completion is the segment that waits for this range.
	completion *segment
	// pendingRangeCount is the number of ranges that this completion segment waits for.
	pendingRangeCount int
	failedRanges      []*segment
}

// computePendingMask returns the destinations for which s must still be assigned.
func (s *segment) computePendingMask() (mask uint32) {
	for _, demand := range s.record.Segment.Demands {
		mask |= demand.DestinationMask
	}
	return cmp.Or(mask, AllDestinations) &^ s.record.DoneMask
}

// sumPayloadBytes returns the listed payload that at least one destination of mask lacks.
func (s *segment) sumPayloadBytes(mask uint32) (total int64) {
	for _, demand := range s.record.Segment.Demands {
		total += demand.SelectVolume(mask, (*wire.Demand).GetPayload).GetBytes()
	}
	return total
}

func (s *segment) computePayloadBytes() int64 { return s.sumPayloadBytes(s.servedMask) }

// isIndependent reports whether s needs no other segment at a destination, apart from withdrawals.
func (s *segment) isIndependent() bool {
	listed := s.record.Segment
	return listed.DependencyCount == 0 && !listed.PublishLast && !listed.DeletesObjects && !s.reusesContent()
}
