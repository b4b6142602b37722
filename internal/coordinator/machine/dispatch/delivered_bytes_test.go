package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestFinalReportOfAStoppedGatewayDoesNotCountItsDeliveredBytesTwice(t *testing.T) {
	const segmentBytes, abandonedBytes, additionalBytes = 1000, 300, 10
	progress := &wire.ProgressRecord{Pass: NewPassProgress(1)}
	totals := progress.Pass.Destinations[0]
	totals.Needed.Bytes = segmentBytes
	d := New(&wire.JobRecord{}, progress, nil, &policy.Clock{}, nil)
	d.Queue.AddSegment(&wire.Segment{Demands: []*wire.Demand{
		{DestinationMask: 1, Payload: &wire.Volume{Objects: 1, Bytes: segmentBytes}},
	}})
	restoreGateway := func(taskID uint64, deliveredBytes int64) *fleet.Gateway {
		g := &fleet.Gateway{Record: &wire.GatewayRecord{
			Tasks:    []*wire.Task{{Id: taskID, Kind: &wire.Task_Segment{Segment: &wire.SegmentTask{DestinationMask: 1}}}},
			Counters: &wire.Report{OpenDeliveredBytes: []int64{deliveredBytes}},
		}}
		require.NoError(t, d.RestoreTasks(g))
		return g
	}

	stopped := restoreGateway(1, abandonedBytes)
	d.AbandonTasks(stopped)
	require.EqualValues(t, abandonedBytes, d.CountDeliveredBytes(0, totals))

	previous := stopped.Record.Counters
	stopped.Record.Counters = &wire.Report{}
	d.ApplyResults(stopped, []*wire.TaskResult{{TaskId: 1, Outcome: wire.TaskOutcome_TASK_OUTCOME_INTERRUPTED}}, previous)
	require.EqualValues(t, abandonedBytes, d.CountDeliveredBytes(0, totals))

	restoreGateway(2, additionalBytes)
	require.EqualValues(t, abandonedBytes+additionalBytes, d.CountDeliveredBytes(0, totals))
}

func TestOpenTasksOfDisjointSubsetsCountAsDelivered(t *testing.T) {
	progress := &wire.ProgressRecord{Pass: NewPassProgress(4)}
	d := New(&wire.JobRecord{}, progress, nil, &policy.Clock{}, nil)
	counters := &wire.Report{OpenDeliveredBytes: []int64{500, 500, 400, 400}}
	g := &fleet.Gateway{Record: &wire.GatewayRecord{Counters: counters}}
	for index, mask := range []uint32{0b0011, 0b1100} {
		progress.Pass.Destinations[2*index].Needed.Bytes = 1000
		d.Queue.AddSegment(&wire.Segment{Index: uint64(index), Demands: []*wire.Demand{
			{DestinationMask: mask, Payload: &wire.Volume{Objects: 1, Bytes: 1000}},
		}})
		g.Record.Tasks = append(g.Record.Tasks, &wire.Task{Kind: &wire.Task_Segment{
			Segment: &wire.SegmentTask{Index: uint64(index), DemandMask: mask, PayloadBytes: 1000},
		}})
	}
	d.sentBytes[g] = 1200
	require.EqualValues(t, 900, d.sumDeliveredBytes())
}

func TestListedTasksCountForTheirOwnDemandsAfterARestoreAndALoss(t *testing.T) {
	d := New(&wire.JobRecord{}, &wire.ProgressRecord{Pass: NewPassProgress(4)}, nil, &policy.Clock{}, nil)
	counters := &wire.Report{OpenDeliveredBytes: []int64{100, 100, 100, 800}}
	g := &fleet.Gateway{Record: &wire.GatewayRecord{Counters: counters}}
	for index, mask := range []uint32{0b0111, 0b1000} {
		d.Queue.AddSegment(&wire.Segment{Index: uint64(index), Demands: []*wire.Demand{
			{DestinationMask: mask, Payload: &wire.Volume{Objects: 1, Bytes: 1000}},
		}})
		segmentTask := &wire.SegmentTask{Index: uint64(index), DemandMask: mask, PayloadBytes: 1000}
		g.Record.Tasks = append(g.Record.Tasks,
			&wire.Task{Id: uint64(index + 1), Kind: &wire.Task_Segment{Segment: segmentTask}})
	}
	counters.AddOpenTask(1, g.Record.Tasks[0].GetSegment(), []int64{100, 100, 100, 0})
	counters.AddOpenTask(2, g.Record.Tasks[1].GetSegment(), []int64{0, 0, 0, 800})
	requireRemainingBytes := func(demands []*wire.Demand) {
		t.Helper()
		require.InDelta(t, 900, demands[0].Payload.Bytes, 1)
		require.InDelta(t, 200, demands[1].Payload.Bytes, 1)
	}

	require.NoError(t, d.RestoreTasks(g))
	requireRemainingBytes(d.ListUndeliveredDemands(0))
	requireRemainingBytes(d.ListUnsentDemands())

	d.AbandonTasks(g)
	requireRemainingBytes(d.ListUnsentDemands())
}
