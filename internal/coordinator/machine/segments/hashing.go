package segments

import (
	"math/bits"
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/hopcopy/hopcopy/internal/wire"
)

// A hashOrder holds the assignable segments that mostly hash objects in place. They load no link, so they run beside
// the others. See journal/fleet-hashing.md.
type hashOrder struct {
	dense roaring64.Bitmap
	// sparse is indexed by the bit length of the hashed bytes. One gateway hashes all of an object, so the largest go
	// first.
	sparse [64]roaring64.Bitmap
	count  int
}

// classifyHashing reports whether a task of s for the destinations of mask mostly hashes, and then its kind.
func (s *segment) classifyHashing(mask uint32) (kind Kind, isHashing bool) {
	hashed := s.record.Segment.SumVolumes(mask, (*wire.Demand).GetHashed)
	if isDense(hashed.Objects, hashed.Bytes) {
		kind = Dense
	}
	return kind, hashed.Objects > 0 && hashed.Bytes >= minorDivisor*s.sumPayloadBytes(mask) && s.isIndependent()
}

// selectSet returns the set that s belongs to, or nil if s belongs to a dispatchOrder.
func (o *hashOrder) selectSet(s *segment) *roaring64.Bitmap {
	switch kind, isHashing := s.classifyHashing(s.servedMask); {
	case !isHashing:
		return nil
	case kind == Dense:
		return &o.dense
	}
	return &o.sparse[bits.Len64(uint64(s.record.Segment.SumVolumes(s.servedMask, (*wire.Demand).GetHashed).Bytes))]
}

// addSegment reports whether s belongs to o.
func (o *hashOrder) addSegment(s *segment) bool {
	set := o.selectSet(s)
	if set != nil {
		set.Add(s.record.Segment.Index)
		o.count++
	}
	return set != nil
}

// removeSegment reports whether s, which is ready, belonged to o.
func (o *hashOrder) removeSegment(s *segment) bool {
	set := o.selectSet(s)
	if set != nil {
		set.Remove(s.record.Segment.Index)
		o.count--
	}
	return set != nil
}

// HasHashingSegment reports whether FindHashingSegment finds a segment of some kind.
func (r *Ready) HasHashingSegment() bool { return r.hashing.count > 0 && r.withdrawalCount == 0 }

// FindHashingSegment returns the next segment of kind that mostly hashes. Dense ones are spread like those of
// FindSpreadSegment. Of the sparse ones it returns one of the largest, or with prefersSmall one of the smallest.
func (r *Ready) FindHashingSegment(kind Kind, openIndexes []uint64, prefersSmall bool) (index uint64, isFound bool) {
	order := &r.hashing
	if !r.HasHashingSegment() || kind == Dense && order.dense.IsEmpty() {
		return 0, false
	}
	if kind == Dense {
		return selectLeastLoaded(&order.dense, openIndexes, &r.known, denseStripeBits), true
	}
	for length := range slices.Backward(order.sparse[:]) {
		if set := &order.sparse[length]; !set.IsEmpty() {
			index = set.Maximum()
			isFound = true
		}
		if isFound && !prefersSmall {
			break
		}
	}
	return index, isFound
}

// ClassifyHashing reports whether an open task, which may be nil, mostly hashes, and then its kind.
func (q *Queue) ClassifyHashing(task *wire.SegmentTask) (kind Kind, isHashing bool) {
	if s := q.Table.byIndex[task.GetIndex()]; s != nil && task.GetIsBackground() {
		return s.classifyHashing(task.DestinationMask &^ q.separatedMask)
	}
	return Sparse, false
}
