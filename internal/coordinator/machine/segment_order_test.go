package machine

import (
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

func addSegments(q *segmentQueue, count int, objectCount, size int64) {
	for range count {
		demand := &hopcopyv1.Demand{DestinationMask: 1, Payload: &hopcopyv1.Volume{Objects: objectCount, Bytes: size}}
		q.addSegment(&hopcopyv1.Segment{Index: uint64(len(q.byIndex)), Demands: []*hopcopyv1.Demand{demand}})
	}
}

func leaseAllSegments(q *segmentQueue) (indexes []uint64) {
	for s := q.findNext(true); s != nil; s = q.findNext(true) {
		q.leaseSegment(s)
		indexes = append(indexes, s.record.Segment.Index)
	}
	return indexes
}

func TestDenseSegmentsAreSpreadAmongTheOthers(t *testing.T) {
	const count = 200
	for _, objectCounts := range [][]int64{{256, 1}, {1, 256}} {
		q := newSegmentQueue()
		addSegments(q, count, objectCounts[0], 1<<20)
		addSegments(q, count, objectCounts[1], 1<<20)
		indexes := leaseAllSegments(q)
		require.Len(t, indexes, 2*count)
		runLength := 0
		for position, index := range indexes[:count] {
			if runLength++; index/count != indexes[position+1]/count {
				runLength = 0
			}
			require.Less(t, runLength, 3, "consecutive segments of one kind at position %d", position)
		}
	}
}

func TestLargeSegmentIsNotDelayedByDenseOnes(t *testing.T) {
	q := newSegmentQueue()
	addSegments(q, 3, 256, 1<<20)
	addSegments(q, 2, 1, 8<<20)
	require.Equal(t, []uint64{4, 3, 2, 1, 0}, leaseAllSegments(q))
}
