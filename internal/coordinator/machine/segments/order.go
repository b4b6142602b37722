package segments

import (
	"cmp"
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// A dense segment has so many objects per byte that a store, and not a link, may limit its rate.
	minDenseObjectCount = 64
	maxDenseMeanBytes   = 128 * units.KiB
	// A segment with mixedObjectCount objects is dense even if a few large ones raise its mean size.
	mixedObjectCount = 2048
	// denseLead is how much faster than the other segments the dense ones advance, so that none is left for the end.
	denseLead = 1.5
	// A segment with more than 1/balanceDivisor of the unassigned bytes goes first, or its gateway would finish last.
	balanceDivisor = 32
	// MaxDominantCount bounds the objects that are sent first. A bucket may take as long to complete an upload as to
	// receive it, and their completions then overlap the other transfers. See journal/bucket-stores.md.
	MaxDominantCount = 16
)

// A dispatchOrder holds the assignable segments. Segments grow with their index, so the highest index goes first.
// Dense segments are spread among the others, so that stores and links work at the same time.
// See journal/segment-size.md.
type dispatchOrder struct {
	dense, sparse                             roaring64.Bitmap
	denseObjectCount, denseBytes, sparseBytes int64
	// dueObjectCount is the number of dense objects that the sparse bytes assigned so far call for.
	dueObjectCount float64
	// largestCompletions is in descending order of object size. Its segments may be waiting for their ranges, or finished.
	largestCompletions []*segment
	groups             demandGroups
}

// trackLargeObject keeps completion in largestCompletions if its object is among the largest.
func (o *dispatchOrder) trackLargeObject(completion *segment) {
	index, _ := slices.BinarySearchFunc(o.largestCompletions, completion, func(a, b *segment) int {
		return cmp.Compare(b.record.Segment.Listed.GetBytes(), a.record.Segment.Listed.GetBytes())
	})
	largest := slices.Insert(o.largestCompletions, index, completion)
	o.largestCompletions = largest[:min(len(largest), MaxDominantCount)]
}

// findDominantIndex returns a range or the completion of the largest dominant object that has one in o.
func (o *dispatchOrder) findDominantIndex(minDominantBytes int64) (index uint64, isFound bool) {
	for _, completion := range o.largestCompletions {
		listed := completion.record.Segment
		if listed.Listed.GetBytes() < minDominantBytes {
			break
		}
		if index, err := o.sparse.Select(o.sparse.Rank(listed.Index) - 1); err == nil &&
			listed.Index-index <= uint64(listed.DependencyCount) {
			return index, true
		}
	}
	return 0, false
}

// countDenseObjects returns the number of objects to send, or zero if s is not dense.
func (s *segment) countDenseObjects() (count int64) {
	for _, demand := range s.record.Segment.Demands {
		count += demand.SelectVolume(s.servedMask, (*wire.Demand).GetPayload).GetObjects()
	}
	if !isDense(count, s.computePayloadBytes()) {
		return 0
	}
	return count
}

func isDense(objectCount, totalBytes int64) bool {
	return objectCount >= mixedObjectCount ||
		objectCount >= minDenseObjectCount && totalBytes <= objectCount*int64(maxDenseMeanBytes)
}

// adjustTotals adds (sign 1) or subtracts (sign -1) the work of s, and returns the set that s belongs to.
func (o *dispatchOrder) adjustTotals(s *segment, sign int64) *roaring64.Bitmap {
	if count := s.countDenseObjects(); count > 0 {
		o.denseObjectCount += sign * count
		o.denseBytes += sign * s.computePayloadBytes()
		return &o.dense
	}
	o.sparseBytes += sign * s.computePayloadBytes()
	return &o.sparse
}

func (o *dispatchOrder) addSegment(s *segment) {
	o.adjustTotals(s, 1).Add(s.record.Segment.Index)
	o.groups.adjustSegment(s, 1)
}

func (o *dispatchOrder) removeSegment(s *segment) {
	if count := s.countDenseObjects(); count > 0 {
		o.dueObjectCount -= float64(count)
	} else {
		// Segments that went ahead of due dense ones leave no debt, whose repayment would idle the links.
		o.dueObjectCount = min(o.dueObjectCount, 0)
		o.dueObjectCount += denseLead * float64(o.denseObjectCount) * float64(s.computePayloadBytes()) /
			float64(max(o.sparseBytes, 1))
	}
	o.adjustTotals(s, -1).Remove(s.record.Segment.Index)
	o.groups.adjustSegment(s, -1)
}

func (o *dispatchOrder) sumPayloadBytes() int64 { return o.denseBytes + o.sparseBytes }

// listHeads returns the highest index of each kind that has a segment.
func (o *dispatchOrder) listHeads() (indexes []uint64) {
	for _, set := range []*roaring64.Bitmap{&o.dense, &o.sparse} {
		if !set.IsEmpty() {
			indexes = append(indexes, set.Maximum())
		}
	}
	return indexes
}

// findNext returns the segment of byIndex to assign next.
func (o *dispatchOrder) findNext(byIndex map[uint64]*segment, minDominantBytes int64) (index uint64, isFound bool) {
	if index, isFound := o.findDominantIndex(minDominantBytes); isFound {
		return index, true
	}
	heads := o.listHeads()
	if len(heads) == 0 {
		return 0, false
	}
	switch highest := slices.Max(heads); {
	case byIndex[highest].computePayloadBytes() > o.sumPayloadBytes()/balanceDivisor:
		return highest, true
	case o.dueObjectCount >= 0:
		return heads[0], true
	default:
		return heads[len(heads)-1], true
	}
}
