package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func buildCountedResult(counts ...*hopcopyv1.ObjectCounts) *wire.TaskResult {
	return &wire.TaskResult{Counts: counts}
}

func TestLaterTaskOfASegmentReplacesTheCountsOfAnInterruptedOne(t *testing.T) {
	pass := NewPassProgress(2)
	listed := &hopcopyv1.ObjectCounts{Pending: 5, RemovedAtSource: 2}
	segment := &wire.Segment{Index: 3, Counts: []*hopcopyv1.ObjectCounts{listed, listed}}
	countListedSegment(pass, segment)
	first, second := pass.Destinations[0], pass.Destinations[1]
	task := &wire.SegmentTask{Index: 3}

	countInterruptedTask(pass, task, buildCountedResult(&hopcopyv1.ObjectCounts{Copied: 2, Deleted: 2}))
	countInterruptedTask(pass, task, nil)
	require.EqualValues(t, 2, first.InterruptedCounts[3].Copied)
	countInterruptedTask(pass, task, buildCountedResult(&hopcopyv1.ObjectCounts{Copied: 1, Adopted: 2}))
	require.EqualValues(t, 3, first.InterruptedCounts[3].CountVerified())
	require.EqualValues(t, 2, first.InterruptedCounts[3].Deleted)

	countFinishedSegment(
		pass,
		segment,
		0b01,
		buildCountedResult(&hopcopyv1.ObjectCounts{Copied: 4, Failed: 1, Deleted: 2}),
	)
	require.Empty(t, first.InterruptedCounts)
	require.EqualValues(t, 4, first.Counts.Copied)
	require.Zero(t, first.Counts.Pending)
	require.Zero(t, first.Counts.RemovedAtSource)

	cleanup := &wire.FinishTask{DestinationIndex: 1, InterruptedSegmentIndexes: []uint64{3}}
	applyRecount(pass, cleanup, buildCountedResult())
	require.Contains(t, second.InterruptedCounts, uint64(3))
	applyRecount(pass, cleanup, buildCountedResult(&hopcopyv1.ObjectCounts{Copied: 3}))
	require.Empty(t, second.InterruptedCounts)
	require.EqualValues(t, 2, second.Counts.Pending)
}

func TestReturnedTaskLeavesCountsOnlyWhereItHasReceipts(t *testing.T) {
	pass := NewPassProgress(3)
	countInterruptedTask(pass, &wire.SegmentTask{Index: 3}, &wire.TaskResult{
		Outcome: wire.TaskOutcome_TASK_OUTCOME_RETURNED,
		Counts:  []*hopcopyv1.ObjectCounts{{Reused: 1}, {Deleted: 1}, {}},
	})
	require.Len(t, pass.Destinations[0].InterruptedCounts, 1)
	require.Len(t, pass.Destinations[1].InterruptedCounts, 1)
	require.Empty(t, pass.Destinations[2].InterruptedCounts)
}

func TestCleanupRaisesRestoredCountsWithinTheListing(t *testing.T) {
	restored := NewPassProgress(1)
	totals := restored.Destinations[0]
	totals.Counts = &hopcopyv1.ObjectCounts{Copied: 2, Pending: 3}
	cleanup := &wire.FinishTask{RecountedPass: 1}
	for _, step := range []struct{ receiptCount, expectedCopied int64 }{{1, 2}, {6, 2}, {4, 4}, {4, 4}} {
		raiseRestoredCounts(restored, cleanup, buildCountedResult(&hopcopyv1.ObjectCounts{Copied: step.receiptCount}))
		require.Equal(t, step.expectedCopied, totals.Counts.Copied)
		require.Equal(t, 5-step.expectedCopied, totals.Counts.Pending)
	}
}
