package segments

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
)

// The indexes are divided into 2^bits stripes, each of which is assigned in descending order.
// Large objects need few requests, and with few stripes their directories finish one after another.
const (
	denseStripeBits  = 7
	sparseStripeBits = 3
)

// Kind separates the segments that load a store from those that load the links.
type Kind int

const (
	// Sparse segments have few objects per byte.
	Sparse Kind = iota
	// Dense segments have many.
	Dense
)

// FindSpreadSegment returns an ordinary segment of kind from the part of the key space that openIndexes, which are
// sorted, load least. A bucket limits the requests of each key range, and splits only the ranges that are busy.
// A demandMask other than zero restricts the choice to that demand. See journal/dispatch-order.md.
func (r *Ready) FindSpreadSegment(kind Kind, demandMask uint32, openIndexes []uint64) (index uint64, isFound bool) {
	candidates := &r.ordinary.sparse
	stripeBits := sparseStripeBits
	if kind == Dense {
		candidates = &r.ordinary.dense
		stripeBits = denseStripeBits
	}
	if group := r.ordinary.groups.byMask[demandMask]; demandMask != 0 && group != nil {
		candidates = roaring64.And(candidates, &group.indexes)
	}
	if r.withdrawalCount > 0 || candidates.IsEmpty() {
		return 0, false
	}
	return selectLeastLoaded(candidates, openIndexes, r.indexLimit, stripeBits), true
}

// selectLeastLoaded bisects the indexes below end, toward the half with fewer open segments per candidate.
func selectLeastLoaded(candidates *roaring64.Bitmap, openIndexes []uint64, end uint64, stripeBits int) uint64 {
	countBelow := func(limit uint64) (candidateCount, openCount float64) {
		if limit == 0 {
			return 0, 0
		}
		position, _ := slices.BinarySearch(openIndexes, limit)
		return float64(candidates.Rank(limit - 1)), float64(position)
	}
	computeLoad := func(start, end uint64) float64 {
		candidatesBefore, openBefore := countBelow(start)
		candidateCount, openCount := countBelow(end)
		return (openCount - openBefore + 0.5) / (candidateCount - candidatesBefore) // +Inf without a candidate.
	}
	var start uint64
	for range stripeBits {
		if middle := (start + end) / 2; computeLoad(start, middle) < computeLoad(middle, end) {
			end = middle
		} else {
			start = middle
		}
	}
	index, _ := candidates.Select(candidates.Rank(end-1) - 1) // The stripe has a candidate.
	return index
}
