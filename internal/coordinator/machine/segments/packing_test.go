package segments

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func countDecodedRecords(q *Queue) (count int) {
	for _, s := range q.Table.byIndex {
		if s.decoded != nil {
			count++
		}
	}
	return count
}

func TestLargeQueuePacksItsRecordsAndKeepsTheirChanges(t *testing.T) {
	const count, size = 2 * unpackedCount, 1 << 20
	q := NewQueue()
	addSegments(q, 1, 1, size)
	q.AssignSegment(0, AllDestinations)
	q.RequeueSegment(0, size/4)
	addSegments(q, count-1, 1, size)
	changes := q.Table.TakeChanges()
	require.Len(t, changes, count)
	require.Equal(t, 0.25, changes[0].Record.DeliveredFraction)
	require.Equal(t, unpackedCount, countDecodedRecords(q))

	q = Separate(Separate(q, 1), 0)
	require.Equal(t, unpackedCount, countDecodedRecords(q))
	require.EqualValues(t, 3*size/4, q.Table.EstimateUndeliveredBytes(0))
	require.Len(t, assignAllSegments(q, math.MaxInt64), count)
	require.Empty(t, q.Backlog.ListAllDemands())
}
