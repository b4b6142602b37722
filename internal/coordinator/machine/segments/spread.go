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
	return selectLeastLoaded(candidates, openIndexes, &r.known, stripeBits), true
}

// HasDenseSegment reports whether an ordinary dense segment is yet to be assigned.
func (r *Ready) HasDenseSegment() bool { return !r.ordinary.dense.IsEmpty() }

// selectLeastLoaded bisects the known indexes, toward the half with fewer open segments per candidate.
func selectLeastLoaded(
	candidates *roaring64.Bitmap,
	openIndexes []uint64,
	known *roaring64.Bitmap,
	stripeBits int,
) uint64 {
	// A bound counts the segments before one of known.
	type bound struct{ knownCount, candidateCount, openCount uint64 }
	findBound := func(knownCount uint64) bound {
		if knownCount == 0 {
			return bound{}
		}
		last, _ := known.Select(knownCount - 1) // The rank is in range.
		openCount, _ := slices.BinarySearch(openIndexes, last+1)
		return bound{knownCount, candidates.Rank(last), uint64(openCount)}
	}
	computeLoad := func(start, end bound) float64 { // It is +Inf without a candidate.
		return (float64(end.openCount-start.openCount) + 0.5) / float64(end.candidateCount-start.candidateCount)
	}
	start, end := bound{}, findBound(known.GetCardinality())
	for range stripeBits {
		if middle := findBound(
			(start.knownCount + end.knownCount) / 2,
		); computeLoad(
			start,
			middle,
		) < computeLoad(
			middle,
			end,
		) {
			end = middle
		} else {
			start = middle
		}
	}
	index, _ := candidates.Select(end.candidateCount - 1) // The stripe has a candidate.
	return index
}
