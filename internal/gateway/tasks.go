package gateway

import (
	"context"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
	"golang.org/x/sync/semaphore"

	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/meter"
	"github.com/hopcopy/hopcopy/internal/gateway/source"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// maxUncommittedSegmentCount bounds how far a listing runs ahead of the leader.
	maxUncommittedSegmentCount = 4096
	// maxUncommittedBatchBytes is half of the largest report that a coordinator accepts.
	maxUncommittedBatchBytes = 8 << 20
	segmentSlotBytes         = maxUncommittedBatchBytes / maxUncommittedSegmentCount
)

// A taskTable holds the running tasks, and the results and list batches that the leader has not committed.
type taskTable struct {
	requestReport, requestUrgentReport func()
	segmentSlots                       *semaphore.Weighted
	meter                              *meter.Meter

	mutex      sync.Mutex
	claimedIDs roaring64.Bitmap
	// running is keyed by task ID. The value is nil unless the task is a segment task.
	running map[uint64]*source.Transfer
	results []*wire.TaskResult
	batches []queuedBatch
	// batchCount includes the committed batches.
	batchCount  uint64
	splitLimits map[uint64]uint32
}

// A queuedBatch holds its segment slots and the money for its report until it is committed.
type queuedBatch struct {
	*wire.ListBatch
	slotCount    int64
	releaseMoney func()
}

func newTaskTable(spend *meter.Meter, requestReport, requestUrgentReport func()) *taskTable {
	return &taskTable{
		meter:               spend,
		requestReport:       requestReport,
		requestUrgentReport: requestUrgentReport,
		segmentSlots:        semaphore.NewWeighted(maxUncommittedSegmentCount),
		running:             map[uint64]*source.Transfer{},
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

// addBatch queues a list batch. It blocks while too many are uncommitted, and until the grant pays for its report.
func (t *taskTable) addBatch(ctx context.Context, taskID uint64, batch *wire.ListBatch) error {
	slotCount := countSegmentSlots(batch)
	// Nothing waits for segments before the listing ends, so heartbeats carry them unless they accumulate.
	if !t.segmentSlots.TryAcquire(slotCount) {
		t.requestReport()
		if err := t.segmentSlots.Acquire(ctx, slotCount); err != nil {
			return err
		}
	}
	releaseMoney, err := t.meter.ReserveForControl(ctx, units.Bytes(proto.Size(batch)))
	if err != nil {
		t.segmentSlots.Release(slotCount)
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.batchCount++
	batch.TaskId, batch.Sequence = taskID, t.batchCount
	t.batches = append(t.batches, queuedBatch{batch, slotCount, releaseMoney})
	if batch.Split != nil {
		t.requestReport()
	}
	return nil
}

func (t *taskTable) getSplitLimit(taskID uint64) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return int(t.splitLimits[taskID])
}

// countSegmentSlots also weighs the encoded size of batch, so that all uncommitted batches fit one report.
func countSegmentSlots(batch *wire.ListBatch) int64 {
	sizeSlotCount := proto.Size(batch)/segmentSlotBytes + 1
	return int64(min(max(len(batch.GetSegments()), sizeSlotCount), maxUncommittedSegmentCount))
}

func (t *taskTable) recordResult(taskID uint64, result *wire.TaskResult) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	result.TaskId = taskID
	delete(t.running, taskID)
	t.results = append(t.results, result)
	if len(t.running) == 0 {
		t.requestUrgentReport()
	} else {
		t.requestReport()
	}
}

// applyDirective discards the results and batches that the leader has committed, and stores the split limits.
func (t *taskTable) applyDirective(directive *wire.Directive) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.splitLimits = directive.GetSplitLimits()
	t.results = slices.DeleteFunc(t.results, func(result *wire.TaskResult) bool {
		return slices.Contains(directive.GetSettledTaskIds(), result.GetTaskId())
	})
	t.batches = slices.DeleteFunc(t.batches, func(batch queuedBatch) bool {
		isCommitted := batch.GetSequence() <= directive.GetCommittedBatchSequence() ||
			slices.Contains(directive.GetSettledTaskIds(), batch.GetTaskId())
		if isCommitted {
			t.segmentSlots.Release(batch.slotCount)
			batch.releaseMoney()
		}
		return isCommitted
	})
}

// fillReport takes one snapshot, so a listing's result never precedes its batches and no byte is reported twice.
func (t *taskTable) fillReport(report *wire.Report) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	report.Results = slices.Clone(t.results)
	for _, batch := range t.batches {
		report.ListBatches = append(report.ListBatches, batch.ListBatch)
	}
	report.Idle = len(t.running) == 0
	hasSubsets := false
	for _, transfer := range t.running {
		if transfer != nil {
			report.OpenDeliveredBytes = transfer.AddDeliveredBytes(report.OpenDeliveredBytes)
			hasSubsets = hasSubsets || transfer.GetTask().ServesSubset(len(report.OpenDeliveredBytes))
		}
	}
	for id, transfer := range t.running {
		if transfer != nil && hasSubsets {
			report.AddOpenTask(id, transfer.GetTask(), transfer.AddDeliveredBytes(nil))
		}
	}
}
