package segments

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/wire"
)

// buildSampleQueue returns two samples, each of a segment and its sentinel, a withdrawal and the root's sentinel.
func buildSampleQueue() *Queue {
	q := NewQueue()
	for index, listed := range []*wire.Segment{
		{}, {PublishLast: true, SubtreeStart: new(uint64(0))}, {}, {PublishLast: true, SubtreeStart: new(uint64(2))},
		{WithdrawsSentinels: true}, {PublishLast: true},
	} {
		listed.Index = uint64(index)
		q.AddSegment(listed)
	}
	return q
}

func TestSentinelWaitsOnlyForItsSubtree(t *testing.T) {
	require.Equal(t, []uint64{4, 2, 3, 0, 1, 5}, assignAllSegments(buildSampleQueue(), math.MaxInt64))
}

func TestNoSegmentIsAssignedDuringAWithdrawal(t *testing.T) {
	q := buildSampleQueue()
	q.AssignSegment(4, AllDestinations)
	_, isFound := q.FindNext(AllSentinels, math.MaxInt64)
	require.False(t, isFound)
}

func TestFailureWithholdsItsSentinelsAfterARestore(t *testing.T) {
	q := buildSampleQueue()
	q.AssignSegment(2, AllDestinations)
	q.FinishSegment(2, "an object failed", 0)
	restored := NewQueue()
	for _, change := range q.Table.TakeChanges() {
		restored.RestoreSegment(change.Record)
	}
	require.Equal(t, []uint64{4, 0, 1}, assignAllSegments(q, math.MaxInt64))
	require.Equal(t, []uint64{4, 0, 1}, assignAllSegments(restored, math.MaxInt64))
}

func TestSentinelWaitsForDeeperSentinelsButNotForItsNeighbors(t *testing.T) {
	for firstDepth, expectsSegment := range map[uint32]bool{1: true, 2: false} {
		q := NewQueue()
		q.AddSegment(&wire.Segment{Index: 1, PublishLast: true, SubtreeStart: new(uint64(0)), SentinelDepth: firstDepth})
		q.AddSegment(&wire.Segment{Index: 2, PublishLast: true, SubtreeStart: new(uint64(0)), SentinelDepth: 1})
		q.AssignSegment(1, AllDestinations)
		_, isFound := q.FindNext(AllSentinels, math.MaxInt64)
		require.Equal(t, expectsSegment, isFound)
	}
}

func TestCompletionOfASentinelWaitsForItsSubtreeAndReportsItsFailedRange(t *testing.T) {
	q := NewQueue()
	q.AddSegment(&wire.Segment{Index: 0})
	q.AddSegment(&wire.Segment{Index: 1})
	q.AddSegment(&wire.Segment{Index: 2, PublishLast: true, SubtreeStart: new(uint64(0)), DependencyCount: 1})
	q.AssignSegment(1, AllDestinations)
	q.FinishSegment(1, "the range failed", 0)
	require.Equal(t, []uint64{0, 2}, assignAllSegments(q, math.MaxInt64))
}

func TestFailureWithholdsASentinelThatStillWaitsForItsRanges(t *testing.T) {
	q := NewQueue()
	q.AddSegment(&wire.Segment{Index: 0})
	q.AddSegment(&wire.Segment{Index: 1})
	q.AddSegment(&wire.Segment{Index: 2, PublishLast: true, SubtreeStart: new(uint64(0)), DependencyCount: 1})
	q.AssignSegment(0, AllDestinations)
	q.FinishSegment(0, "an object failed", 0)
	restored := NewQueue()
	for _, change := range q.Table.TakeChanges() {
		if change.Record != nil {
			restored.RestoreSegment(proto.CloneOf(change.Record))
		}
	}
	require.Equal(t, []uint64{1}, assignAllSegments(restored, math.MaxInt64))
	require.Equal(t, []uint64{1}, assignAllSegments(Separate(Separate(q, 0b10), 0), math.MaxInt64))
}

func TestFailureWithholdsSentinelsOnlyAtItsDestinations(t *testing.T) {
	for _, childMask := range []uint32{0b01, 0b11} {
		q := NewQueue()
		for index, mask := range []uint32{0b11, childMask, 0b11} {
			listed := &wire.Segment{Index: uint64(index), Demands: []*wire.Demand{{DestinationMask: mask}}}
			if index > 0 {
				listed.PublishLast, listed.SubtreeStart, listed.SentinelDepth = true, new(uint64(0)), uint32(3-index)
			}
			q.AddSegment(listed)
		}
		q.AssignSegment(0, AllDestinations)
		q.FinishSegment(0, "an object failed", 0b10)
		publishedMasks := make([]uint32, 3)
		for !q.IsFinished(SubtreeSentinels) {
			index, _ := q.FindNext(SubtreeSentinels, math.MaxInt64)
			task, _ := q.AssignSegment(index, ^q.FindWithheldMask(index))
			publishedMasks[index] |= task.DestinationMask
			q.FinishSegment(index, "", 0)
			q = Separate(Separate(q, 0b100), 0) // This restores the queue from its records.
		}
		require.Equal(t, []uint32{0, childMask & 0b10, 0b10}, publishedMasks)
	}
}

func TestWithdrawalWaitsForThoseOfLowerDepths(t *testing.T) {
	q := NewQueue()
	for index, depth := range []uint32{3, 1, 3} {
		q.AddSegment(&wire.Segment{Index: uint64(index), WithdrawsSentinels: true, SentinelDepth: depth})
	}
	index, _ := q.FindNext(AllSentinels, math.MaxInt64)
	require.EqualValues(t, 1, index)
	q.AssignSegment(index, AllDestinations)
	_, isFound := q.FindNext(AllSentinels, math.MaxInt64)
	require.False(t, isFound)
	require.False(t, q.IsFinished(AllSentinels))
	q.FinishSegment(index, "", 0)
	require.Equal(t, []uint64{2, 0}, assignAllSegments(q, math.MaxInt64))
}

func TestCompletionGetsTheFirstCauseAtEachDestination(t *testing.T) {
	q := NewQueue()
	causes := []string{"rejected", "rejected again", "changed"}
	failedMasks := []uint32{0b001, 0b001, 0b011}
	for index := range causes {
		q.AddSegment(&wire.Segment{Index: uint64(index)})
	}
	q.AddSegment(&wire.Segment{Index: 3, DependencyCount: 3})
	for index, cause := range causes {
		q.AssignSegment(uint64(index), AllDestinations)
		q.FinishSegment(uint64(index), cause, ^failedMasks[index])
	}
	task, _ := q.AssignSegment(3, AllDestinations)
	require.Equal(t, "rejected; and changed", task.DependencyFailure)
	require.Equal(t, AllDestinations&^0b011, task.DependencyUnaffectedMask)
}
