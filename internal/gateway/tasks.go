package gateway

import (
	"context"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
	"golang.org/x/sync/semaphore"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/gateway/source"
)

// maxUncommittedBatchCount bounds how far a listing runs ahead of the leader, and so the size of a report.
const maxUncommittedBatchCount = 512

// A taskTable holds the running tasks, and the results and list batches that the leader has not committed.
type taskTable struct {
	requestReport func()
	batchSlots    *semaphore.Weighted

	mutex      sync.Mutex
	claimedIDs roaring64.Bitmap
	// running is keyed by task ID. The value is nil unless the task is a segment task.
	running map[uint64]*source.Transfer
	results []*hopcopyv1.TaskResult
	batches []*hopcopyv1.ListBatch
}

func newTaskTable(requestReport func()) *taskTable {
	return &taskTable{
		requestReport: requestReport,
		batchSlots:    semaphore.NewWeighted(maxUncommittedBatchCount),
		running:       map[uint64]*source.Transfer{},
	}
}

// claimID reports whether the gateway sees taskID for the first time.
func (t *taskTable) claimID(taskID uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.claimedIDs.CheckedAdd(taskID)
}

func (t *taskTable) addTask(taskID uint64, transfer *source.Transfer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.running[taskID] = transfer
}

// addBatch queues a list batch. It blocks while too many are uncommitted.
func (t *taskTable) addBatch(ctx context.Context, taskID uint64, batch *hopcopyv1.ListBatch) error {
	if err := t.batchSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	batch.TaskId = taskID
	t.batches = append(t.batches, batch)
	// Nothing waits for a batch before the listing ends, so heartbeats carry batches unless they accumulate.
	if len(t.batches) >= maxUncommittedBatchCount/4 {
		t.requestReport()
	}
	return nil
}

func (t *taskTable) recordResult(taskID uint64, result *hopcopyv1.TaskResult) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	result.TaskId = taskID
	delete(t.running, taskID)
	t.results = append(t.results, result)
	t.requestReport()
}

// applyCommits discards the results and batches that the leader has committed.
func (t *taskTable) applyCommits(settledIDs []uint64, committedSegmentCount uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.results = slices.DeleteFunc(t.results, func(result *hopcopyv1.TaskResult) bool {
		return slices.Contains(settledIDs, result.GetTaskId())
	})
	previousCount := len(t.batches)
	t.batches = slices.DeleteFunc(t.batches, func(batch *hopcopyv1.ListBatch) bool {
		return batch.GetCheckpoint().GetSegmentCount() <= committedSegmentCount || slices.Contains(settledIDs, batch.GetTaskId())
	})
	t.batchSlots.Release(int64(previousCount - len(t.batches)))
}

// fillReport takes one snapshot, so a listing's result never precedes its batches and no byte is reported twice.
func (t *taskTable) fillReport(report *hopcopyv1.Report) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	report.Results, report.ListBatches = slices.Clone(t.results), slices.Clone(t.batches)
	report.Idle = len(t.running) == 0
	for _, transfer := range t.running {
		if transfer != nil {
			report.OpenDeliveredBytes = transfer.AddDeliveredBytes(report.OpenDeliveredBytes)
		}
	}
}
