package segments

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// Ready holds the segments of a Queue that can be assigned, and selects among them.
type Ready struct {
	separatedMask uint32
	// These hold the segments by kind, in order of precedence. withdrawals is indexed by sentinel depth.
	withdrawals                               []*withdrawalLevel
	subtreeSentinels, ordinary, lastSentinels dispatchOrder
	hashing                                   hashOrder
	// known holds every index that the queue has held. Indexes are sparse, so distances are those of their ranks.
	known roaring64.Bitmap
	// These count unfinished segments, ready or not. ordinaryCount covers all that precede lastSentinels.
	ordinaryCount, withdrawalCount int
}

// A withdrawalLevel holds the withdrawals of one depth. They wait for those of lower depths, because nothing may be
// removed below a sentinel that the store refuses to remove.
type withdrawalLevel struct {
	order           dispatchOrder
	unfinishedCount int
}

func (r *Ready) getWithdrawalLevel(s *segment) *withdrawalLevel {
	depth := int(s.record.Segment.SentinelDepth)
	for len(r.withdrawals) <= depth {
		r.withdrawals = append(r.withdrawals, &withdrawalLevel{})
	}
	return r.withdrawals[depth]
}

func (r *Ready) adjustCounts(s *segment, sign int) {
	if !s.followsAll() {
		r.ordinaryCount += sign
	}
	if s.record.Segment.WithdrawsSentinels {
		r.withdrawalCount += sign
		r.getWithdrawalLevel(s).unfinishedCount += sign
	}
}

// AwaitsWithdrawal reports whether an unfinished withdrawal of sentinels holds back all other segments.
func (r *Ready) AwaitsWithdrawal() bool { return r.withdrawalCount > 0 }

func (r *Ready) getOrder(s *segment) *dispatchOrder {
	switch {
	case s.record.Segment.WithdrawsSentinels:
		return &r.getWithdrawalLevel(s).order
	case s.followsAll():
		return &r.lastSentinels
	case s.record.Segment.PublishLast:
		return &r.subtreeSentinels
	}
	return &r.ordinary
}

func (r *Ready) getCurrentOrder(limit SentinelLimit) *dispatchOrder {
	switch {
	case r.AwaitsWithdrawal():
		depth := slices.IndexFunc(r.withdrawals, func(level *withdrawalLevel) bool { return level.unfinishedCount > 0 })
		return &r.withdrawals[depth].order
	case limit >= SubtreeSentinels && len(r.subtreeSentinels.listHeads()) > 0:
		return &r.subtreeSentinels
	case limit == AllSentinels && r.ordinaryCount == 0:
		return &r.lastSentinels
	}
	return &r.ordinary
}

func (r *Ready) addSegment(s *segment) {
	if !r.hashing.addSegment(s) {
		r.getOrder(s).addSegment(s)
	}
	s.isReady = true
}

func (r *Ready) removeSegment(s *segment) {
	if s.isReady && !r.hashing.removeSegment(s) {
		r.getOrder(s).removeSegment(s)
	}
	s.isReady = false
}

func (r *Ready) isEmpty(limit SentinelLimit) bool {
	return !r.HasHashingSegment() && len(r.getCurrentOrder(limit).listHeads()) == 0
}

// FindLowestNextIndex returns the lowest index among the next count segments that could be assigned.
func (r *Ready) FindLowestNextIndex(count uint64, minDominantBytes units.Bytes) (index uint64, isFound bool) {
	_, hasDominantObject := r.ordinary.findDominantIndex(int64(minDominantBytes))
	if hasDominantObject || r.ordinary.groups.listConcurrent() != nil || r.hashing.count > 0 {
		return 0, true // The next tasks are not in index order.
	}
	heads := r.ordinary.listHeads()
	if r.ordinaryCount == 0 {
		heads = r.lastSentinels.listHeads()
	}
	if len(heads) == 0 {
		return 0, false
	}
	rank := r.known.Rank(slices.Min(heads)) - 1
	if rank < count {
		return 0, true
	}
	index, _ = r.known.Select(rank - count) // The rank is in range.
	return index, true
}

// HasUnassignedPayload reports whether an ordinary segment with payload is ready.
func (r *Ready) HasUnassignedPayload() bool { return r.ordinary.sumPayloadBytes() > 0 }
