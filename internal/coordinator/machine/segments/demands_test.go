package segments

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/wire"
)

func addMaskSegments(q *Queue, mask uint32, count int) {
	for range count {
		demand := &wire.Demand{DestinationMask: mask, Payload: &wire.Volume{Objects: 1, Bytes: 1 << 20}, OverheadBytes: 100}
		q.AddSegment(&wire.Segment{Index: uint64(len(q.Table.byIndex)), Demands: []*wire.Demand{demand}})
	}
}

func TestBacklogOfManyMasksIsBoundedAndExactForEachDestination(t *testing.T) {
	q, random := NewQueue(), rand.New(rand.NewPCG(1, 1))
	var masks []uint32
	for range 3 * maxExactMaskCount {
		masks = append(masks, random.Uint32()|1)
		addMaskSegments(q, masks[len(masks)-1], 1)
	}
	for len(masks) > 0 {
		if len(masks)%512 == 0 {
			pending := &wire.Segment{Demands: q.Backlog.ListAllDemands()}
			require.LessOrEqual(t, len(pending.Demands), maxExactMaskCount+1)
			require.EqualValues(t, len(masks), pending.SumVolumes(AllDestinations, (*wire.Demand).GetPayload).Objects)
			for index := range 32 {
				var expectedCount int64
				for _, mask := range masks {
					expectedCount += int64(mask >> index & 1)
				}
				require.Equal(t, expectedCount, pending.SumVolumes(1<<index, (*wire.Demand).GetPayload).Objects)
			}
		}
		index, _ := q.FindNext(AllSentinels, math.MaxInt64)
		require.EqualValues(t, len(masks)-1, index)
		q.AssignSegment(index, AllDestinations)
		q.FinishSegment(index, "", 0)
		masks = masks[:index]
	}
	require.Empty(t, q.Backlog.ListAllDemands())
}

func TestGatewayWorksOnEachLargeDemandAndOnASampleOfTheSmallOnes(t *testing.T) {
	const largeMask, smallMaskCount = 1 << 31, 500
	q := NewQueue()
	addMaskSegments(q, largeMask, 2000)
	for mask := range uint32(smallMaskCount) {
		addMaskSegments(q, 1+mask, 8)
	}
	var tasks []*wire.Task
	masks := map[uint32]bool{}
	for {
		index, isIdle, _ := q.Ready.FindLaggingSegment(AllSentinels, tasks)
		if !isIdle {
			break
		}
		task, _ := q.AssignSegment(index, AllDestinations)
		tasks = append(tasks, &wire.Task{Kind: &wire.Task_Segment{Segment: task}})
		masks[task.DemandMask] = true
	}
	_, hasMinorSegment := q.Ready.FindMinorSegment(AllSentinels, tasks)
	require.False(t, hasMinorSegment)
	require.Len(t, tasks, 1+sharedTasksPerGateway)
	require.True(t, masks[largeMask])
	require.Greater(t, len(masks), sharedTasksPerGateway*3/4)
}

// requireBackgroundTasks checks the background tasks of each demand mask that one gateway gets from q.
func requireBackgroundTasks(t *testing.T, q *Queue, expected map[uint32]int) {
	var tasks []*wire.Task
	countsByMask := map[uint32]int{}
	for {
		index, isFound := q.Ready.FindMinorSegment(AllSentinels, tasks)
		if !isFound {
			break
		}
		segmentTask, _ := q.AssignSegment(index, AllDestinations)
		segmentTask.IsBackground = true
		tasks = append(tasks, &wire.Task{Kind: &wire.Task_Segment{Segment: segmentTask}})
		countsByMask[segmentTask.DemandMask]++
	}
	require.Equal(t, expected, countsByMask)
	_, isIdle, isFound := q.Ready.FindLaggingSegment(AllSentinels, tasks)
	require.True(t, isFound, "a gateway that asks for more gets a segment")
	require.False(t, isIdle)
}

func TestGatewayKeepsSeveralTasksForEachOfTwoLargeDemands(t *testing.T) {
	q := NewQueue()
	addMaskSegments(q, 0b11, 3000)
	addMaskSegments(q, 0b10, 2000)
	requireBackgroundTasks(t, q, map[uint32]int{0b11: 5, 0b10: 5})
}

func TestGatewayKeepsTwoBackgroundTasksForEachOfManyEqualDemands(t *testing.T) {
	q := NewQueue()
	expected := map[uint32]int{}
	for index := range 6 {
		addMaskSegments(q, 1<<index, 100)
		expected[1<<index] = 2
	}
	requireBackgroundTasks(t, q, expected)
}
