package segments

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func addSegments(q *Queue, count int, objectCount, size int64) {
	for range count {
		demand := &wire.Demand{DestinationMask: 1, Payload: &wire.Volume{Objects: objectCount, Bytes: size}}
		q.AddSegment(&wire.Segment{Index: uint64(len(q.Table.byIndex)), Demands: []*wire.Demand{demand}})
	}
}

func assignAllSegments(q *Queue, minDominantBytes units.Bytes) (indexes []uint64) {
	for !q.IsFinished(AllSentinels) {
		index, _ := q.FindNext(AllSentinels, minDominantBytes)
		q.AssignSegment(index, AllDestinations)
		q.FinishSegment(index, "", 0)
		indexes = append(indexes, index)
	}
	return indexes
}

func TestDenseSegmentsAreSpreadAmongTheOthers(t *testing.T) {
	const count = 200
	for _, objectCounts := range [][]int64{{256, 1}, {1, 256}} {
		q := NewQueue()
		addSegments(q, count, objectCounts[0], 1<<20)
		addSegments(q, count, objectCounts[1], 1<<20)
		indexes := assignAllSegments(q, math.MaxInt64)
		require.Len(t, indexes, 2*count)
		runLength := 0
		for position, index := range indexes[:count] {
			runLength++
			if index/count != indexes[position+1]/count {
				runLength = 0
			}
			require.Less(t, runLength, 3, "consecutive segments of one kind at position %d", position)
		}
	}
}

func TestLargeSegmentIsNotDelayedByDenseOnes(t *testing.T) {
	q := NewQueue()
	addSegments(q, 3, 256, 1<<20)
	addSegments(q, 2, 1, 8<<20)
	require.Equal(t, []uint64{4, 3, 2, 1, 0}, assignAllSegments(q, math.MaxInt64))
}

func TestDominantObjectsGoFirst(t *testing.T) {
	for minDominantBytes, expected := range map[units.Bytes][]uint64{
		1000 / MaxDominantCount: {1, 0, 2, 4, 3, 5, 9, 7, 6, 8},
		math.MaxInt64:           {9, 7, 6, 8, 4, 3, 5, 1, 0, 2},
	} {
		q := NewQueue()
		for _, size := range []int64{600, 380, 10} {
			addSegments(q, 2, 0, size/2)
			q.AddSegment(
				&wire.Segment{Index: uint64(len(q.Table.byIndex)), DependencyCount: 2, Listed: &wire.Volume{Bytes: size}},
			)
		}
		addSegments(q, 1, 1, 10)
		require.Equal(t, expected, assignAllSegments(q, minDominantBytes))
	}
}

func TestDenseSegmentsStaySpreadAfterLargeOnesWentFirst(t *testing.T) {
	q := NewQueue()
	addSegments(q, 200, 256, 1<<20)
	addSegments(q, 200, 1, 1<<20)
	addSegments(q, 4, 1, 100<<20)
	indexes := assignAllSegments(q, math.MaxInt64)
	require.Equal(t, []uint64{403, 402, 401, 400}, indexes[:4])
	// The last large segment has a third of the sparse bytes, so it calls for half of the dense objects.
	require.Contains(t, indexes[:110], uint64(399))
}
