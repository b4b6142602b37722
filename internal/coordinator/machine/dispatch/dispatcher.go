// Package dispatch assigns a job's tasks to its gateways, and adds their results to the job's progress. It does no I/O.
package dispatch

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/scans"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/segments"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/shards"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// Owner is the job, whose phase depends on the results.
type Owner interface {
	// CompleteTask applies the result of a finished task that is not a segment. Of a listing, it gets the last one.
	CompleteTask(task *wire.Task, result *wire.TaskResult)
	// RecordStateLoss schedules another pass. It calls dropTask, which leaves the task's work to that pass.
	RecordStateLoss(cause string, dropTask func())
	// RecordDifference schedules another pass, which decides on the copies that differ from their source, like that
	// of key.
	RecordDifference(key []byte)
	// RecordArchivedObject follows a segment with an object that could not be read for that reason.
	RecordArchivedObject()
	// FailTask applies a result that only an operator can resolve.
	FailTask(result *wire.TaskResult)
	// IsolateFailure reports whether the job may continue without the destination whose store has failed a task.
	IsolateFailure(result *wire.TaskResult) bool
	AddFailures(failures []*hopcopyv1.ObjectFailure)
	AddEvent(kind, format string, arguments ...any)
}

// Dispatcher holds the tasks and the progress of one job.
type Dispatcher struct {
	Queue *segments.Queue
	// LastProgress is when a gateway last reported a listing batch, a finished task or newly delivered bytes.
	LastProgress time.Time
	// LastDurableProgress omits the bytes of open tasks, which each new holder of a task reports again.
	LastDurableProgress time.Time
	// LastDestinationRequest is when a gateway in a destination's region last reported a store request that is no retry.
	LastDestinationRequest time.Time
	Retry                  Retry
	Scans                  scans.Scheduler

	record   *wire.JobRecord
	progress *wire.ProgressRecord
	fleet    *fleet.Fleet
	clock    *policy.Clock
	owner    Owner
	ramp     ramp
	listing  listingMeter
	// sentBytes estimates, for each source gateway, the payload already sent for tasks that have no result.
	sentBytes map[*fleet.Gateway]units.Bytes
}

// New returns a dispatcher that updates progress in place.
func New(
	record *wire.JobRecord, progress *wire.ProgressRecord, f *fleet.Fleet, clock *policy.Clock, owner Owner,
) *Dispatcher {
	return &Dispatcher{
		Queue: segments.Separate(segments.NewQueue(), record.Separation.GetSeparatedMask()), LastProgress: clock.Now(),
		Scans: scans.Scheduler{Fleet: f}, ramp: ramp{taskLimit: &progress.PacedTaskLimit},
		record: record, progress: progress, fleet: f, clock: clock, owner: owner, sentBytes: map[*fleet.Gateway]units.Bytes{},
	}
}

// RestoreTasks marks the segments of a restored gateway as assigned.
func (d *Dispatcher) RestoreTasks(g *fleet.Gateway) error {
	for _, task := range g.Record.Tasks {
		if segmentTask := task.GetSegment(); segmentTask != nil {
			if d.Queue.Table.LookupSegment(segmentTask.Index) == nil {
				return fmt.Errorf("assigned segment %d is missing", segmentTask.Index)
			}
			d.Queue.AssignSegment(segmentTask.Index, getTaskMask(segmentTask))
			d.sentBytes[g] = estimateOpenDeliveredBytes(g)
		}
	}
	return nil
}

// estimateOpenDeliveredBytes returns the payload that g has sent for its tasks without a result. That is the most that
// any destination has received, unless g lists its tasks.
func estimateOpenDeliveredBytes(g *fleet.Gateway) (size units.Bytes) {
	if len(g.Record.Counters.GetOpenTaskIds()) == 0 {
		return units.Bytes(slices.Max(append([]int64{0}, g.Record.Counters.GetOpenDeliveredBytes()...)))
	}
	for _, task := range g.Record.Tasks {
		size += units.Bytes(g.Record.Counters.FindOpenTaskBytes(task.Id))
	}
	return size
}

// RecordProgress ends the retries of failed tasks.
func (d *Dispatcher) RecordProgress() {
	d.recordOpenProgress()
	d.LastDurableProgress = d.LastProgress
}

func (d *Dispatcher) recordOpenProgress() {
	d.LastProgress = d.clock.Now()
	d.Retry = Retry{}
}

// HasTasks reports whether any gateway holds a task.
func (d *Dispatcher) HasTasks() bool {
	return d.fleet.Contains(func(g *fleet.Gateway) bool { return len(g.Record.Tasks) > 0 })
}

// ListUnsentDemands returns the remaining work without the chunks in flight, which is a lower bound.
// A chunk is in flight from the start of its read, because the store's fees are paid then.
func (d *Dispatcher) ListUnsentDemands() []*wire.Demand {
	return d.Queue.Backlog.ListSubsetDemands(d.sumSentBytes(), d.sumListedBytes())
}

// ListUnpaidDemands is ListUnsentDemands without stagedBytes of payload, and without the requests of open tasks.
// A task reports their fees before its result, also for objects that have no payload.
func (d *Dispatcher) ListUnpaidDemands(stagedBytes units.Bytes) []*wire.Demand {
	openIndexes := d.listOpenIndexes(func(*wire.SegmentTask) bool { return true })
	return d.Queue.ListUnpaidDemands(d.sumSentBytes()+stagedBytes, openIndexes)
}

// ListUndeliveredDemands returns the remaining work with the chunks in flight, less paidBytes of them.
// Without paidBytes, that is an upper bound.
func (d *Dispatcher) ListUndeliveredDemands(paidBytes units.Bytes) []*wire.Demand {
	if bytesByMask := d.sumListedBytes(); len(bytesByMask) > 0 {
		return d.Queue.Backlog.ListSubsetDemands(d.sumDeliveredBytes()+paidBytes, bytesByMask)
	}
	return d.Queue.Backlog.ListMaxDemands(d.sumDeliveredBytes() + paidBytes)
}

// CountFailedBytes returns the most payload that one destination lacks and that this pass no longer sends.
func (d *Dispatcher) CountFailedBytes() (failedBytes units.Bytes) {
	if d.progress.Pass.GetFailedObjects() == 0 {
		return 0
	}
	pending := &wire.Segment{Demands: d.Queue.Backlog.ListAllDemands()}
	for index, totals := range d.progress.Pass.Destinations {
		pendingBytes := pending.SumVolumes(1<<index, (*wire.Demand).GetPayload).Bytes
		failedBytes = max(failedBytes, units.Bytes(totals.Needed.Bytes-totals.DeliveredBytes-pendingBytes))
	}
	return failedBytes
}

func (d *Dispatcher) sumSentBytes() (sentBytes units.Bytes) {
	for g, size := range d.sentBytes {
		sentBytes += size + units.Bytes(g.Record.Counters.GetLoadingBytes())
	}
	return sentBytes
}

// sumDeliveredBytes omits the bytes of open tasks that only some destinations have received, because they must be
// sent again if the others' link is cut.
func (d *Dispatcher) sumDeliveredBytes() (deliveredBytes units.Bytes) {
	servedMask := d.Queue.Backlog.ComputePendingMask() &^ d.record.Separation.GetSeparatedMask()
	for g, size := range d.sentBytes {
		if len(g.Record.Counters.GetOpenTaskIds()) > 0 {
			deliveredBytes += estimateOpenDeliveredBytes(g)
			continue
		}
		if estimate, hasSubsets := estimateSubsetDeliveries(g, servedMask); hasSubsets {
			deliveredBytes += min(size, estimate)
			continue
		}
		for index, totals := range d.progress.Pass.Destinations {
			if totals.Needed.Bytes > 0 && servedMask&(1<<index) != 0 {
				size = min(size, units.Bytes(GetElement(g.Record.Counters.OpenDeliveredBytes, index)))
			}
		}
		deliveredBytes += size
	}
	return deliveredBytes
}

// ApplyCounters adds the increase of a gateway's counters since previous to the job's.
func (d *Dispatcher) ApplyCounters(g *fleet.Gateway, previous *wire.Report) {
	current := g.Record.Counters
	d.progress.PayloadBytes += current.PayloadBytes - previous.PayloadBytes
	d.progress.WireBytes += current.WireBytes - previous.WireBytes
	d.progress.TranscodedBytes += current.TranscodedBytes - previous.TranscodedBytes
	d.progress.ResentBytes += current.ResentBytes - previous.ResentBytes
	d.progress.ResentCost += current.ResentCost - previous.ResentCost
	if current.StoreLatencyMillis != previous.StoreLatencyMillis {
		d.record.StoreLatencyMillis = uint32(d.fleet.FindMaxStoreLatency().Milliseconds()) // The next phase stores it.
	}
	for index, count := range current.NestedRootCounts {
		if count > d.record.NestedRootCounts[uint32(index)] {
			if d.record.NestedRootCounts == nil {
				d.record.NestedRootCounts = map[uint32]int64{}
			}
			d.record.NestedRootCounts[uint32(index)] = count
		}
	}
	// Requests in flight count until they fail, so only a new maximum shows a request that is no retry.
	if count := current.RequestCount - current.FailedRequestCount; count > g.MaxUnfailedRequestCount &&
		d.record.Job.GetSpec().IsDestinationRegion(g.Region) {
		g.MaxUnfailedRequestCount = count
		d.LastDestinationRequest = d.clock.Now()
	}
	if len(g.Record.Tasks) == 0 {
		return
	}
	d.sentBytes[g] += units.Bytes(current.PayloadBytes - previous.PayloadBytes)
	for index, totals := range d.progress.Pass.Destinations {
		hasIncreased := GetElement(current.OpenDeliveredBytes, index) > GetElement(previous.OpenDeliveredBytes, index)
		// A retried segment may first send again what its failed tasks delivered.
		if hasIncreased && (d.Retry.Cause == "" || d.CountDeliveredBytes(index, totals) > totals.MinDeliveredBytes) {
			d.recordOpenProgress()
		}
	}
}

func findTask(g *fleet.Gateway, id uint64) int {
	return slices.IndexFunc(g.Record.Tasks, func(task *wire.Task) bool { return task.Id == id })
}

// markTasksChanged reissues the grant. The gateway echoes its sequence, which reveals a rollback of the change.
func markTasksChanged(g *fleet.Gateway) { g.IssueGrant(units.Money(g.Account.Grant().GetLimit())) }

// applyResult settles a task. A result for a task that g no longer holds is a repeat.
func (d *Dispatcher) applyResult(g *fleet.Gateway, result *wire.TaskResult, previous *wire.Report) {
	g.Stream.SettleTask(result.TaskId)
	taskIndex := findTask(g, result.TaskId)
	if taskIndex < 0 {
		return
	}
	task := g.Record.Tasks[taskIndex]
	g.Record.Tasks = slices.Delete(g.Record.Tasks, taskIndex, taskIndex+1)
	markTasksChanged(g)
	segmentTask := task.GetSegment()
	d.ramp.recordEnd(task.Id, result.Outcome == wire.TaskOutcome_TASK_OUTCOME_DONE, d.clock.Now())
	if result.Outcome != wire.TaskOutcome_TASK_OUTCOME_DONE {
		countInterruptedTask(d.progress.Pass, segmentTask, result)
	}
	isCleanup := task.GetFinish() != nil && !task.GetFinish().Complete
	switch outcome := result.Outcome; {
	case task.GetStoreProbe() != nil: // It is no progress, and its failure is not the job's.
		d.owner.CompleteTask(task, result)
	case task.GetList() != nil && shards.Find(d.progress.Pass.ListingShards, task.Id) == nil: // Its pass has ended.
	case outcome == wire.TaskOutcome_TASK_OUTCOME_DONE && task.GetList() != nil:
		d.completeShard(task, result)
	case outcome == wire.TaskOutcome_TASK_OUTCOME_DONE && segmentTask != nil:
		d.completeSegment(g, segmentTask, result)
	case outcome == wire.TaskOutcome_TASK_OUTCOME_DONE && result.Scan != nil && task.GetFinish() != nil:
		d.applyFinishProgress(task, result.Scan)
	case outcome == wire.TaskOutcome_TASK_OUTCOME_DONE ||
		isCleanup && outcome != wire.TaskOutcome_TASK_OUTCOME_INTERRUPTED:
		d.RecordProgress()
		if finish := task.GetFinish(); finish != nil {
			d.progress.Pass.Destinations[finish.DestinationIndex].Finish = nil
		}
		applyRecount(d.progress.Pass, task.GetFinish(), result)
		raiseRestoredCounts(d.progress.PreviousPass, task.GetFinish(), result)
		d.owner.CompleteTask(task, result)
	case outcome == wire.TaskOutcome_TASK_OUTCOME_RETURNED && segmentTask != nil && len(result.FallbackDemands) > 0:
		applyFallback(d, segmentTask.Index, result)
	case outcome == wire.TaskOutcome_TASK_OUTCOME_RETURNED && segmentTask != nil:
		d.Queue.ReleaseSegment(segmentTask.Index)
	case outcome == wire.TaskOutcome_TASK_OUTCOME_STATE_LOST:
		d.applyStateLoss(segmentTask, result)
		d.limitRepairs(result)
	default:
		d.requeueTask(g, task, previous)
		applyFailure(d, g, task, result)
	}
	if len(g.Record.Tasks) == 0 {
		delete(d.sentBytes, g)
	}
}

func (d *Dispatcher) completeSegment(g *fleet.Gateway, segmentTask *wire.SegmentTask, result *wire.TaskResult) {
	index := segmentTask.Index
	failedCount := d.Queue.Table.CountNewFailures(index, result.FailedObjects-result.RecountedObjects)
	d.progress.Pass.FailedObjects += failedCount
	if d.Queue.Table.LookupSegment(index).GetWithdrawsSentinels() {
		d.progress.Pass.RefusedSentinels += failedCount
	}
	d.RecordProgress()
	d.deductSentBytes(g, index)
	countFinishedSegment(d.progress.Pass, d.Queue.Table.LookupSegment(index), getTaskMask(segmentTask), result)
	d.owner.AddFailures(result.Failures)
	if result.HasArchivedObject {
		d.owner.RecordArchivedObject()
	}
	if len(result.DifferingKey) > 0 {
		d.owner.RecordDifference(result.DifferingKey)
	}
	failure := result.RangeFailure
	if result.FailedObjects > 0 {
		failure = "an object failed"
	}
	d.Queue.FinishSegment(index, failure, result.UnaffectedMask)
}

// limitRepairs lets one pass replace objects that another program has deleted. If that recurs, a person must act.
func (d *Dispatcher) limitRepairs(result *wire.TaskResult) {
	if !result.HasDeletedObjects {
		return
	}
	previousPass := d.record.ObjectLossPass
	d.record.ObjectLossPass = d.record.Pass.Number
	if previousPass != 0 && previousPass != d.record.ObjectLossPass {
		d.owner.FailTask(result)
	}
}

func (d *Dispatcher) applyStateLoss(segmentTask *wire.SegmentTask, result *wire.TaskResult) {
	stagedBytes := d.Queue.Backlog.StagedBytes()
	if segmentTask == nil || !d.Queue.RequeueLostRanges(segmentTask.Index, result.LostRanges) {
		d.owner.RecordStateLoss(cmp.Or(result.Cause, "stored state is missing"), func() {
			switch {
			case segmentTask == nil:
			case d.Queue.Table.LookupSegment(segmentTask.Index).WithdrawsSentinels:
				d.Queue.ReleaseSegment(segmentTask.Index) // Its sentinels are still visible, so no other segment may run.
			default:
				d.Queue.FinishSegment(segmentTask.Index, "", 0)
			}
		})
		return
	}
	for _, lost := range result.LostRanges {
		for index, totals := range d.progress.Pass.Destinations {
			discardDeliveredBytes(totals, lost.SumVolumes(1<<index, (*wire.Demand).GetPayload).Bytes)
		}
	}
	d.owner.AddEvent("parts_lost", "sending %v again: %s", stagedBytes-d.Queue.Backlog.StagedBytes(), result.Cause)
}

// AbandonTasks makes the tasks that g will not finish available again.
func (d *Dispatcher) AbandonTasks(g *fleet.Gateway) {
	if len(g.Record.Tasks) == 0 {
		return
	}
	d.sentBytes[g] = estimateOpenDeliveredBytes(g)
	d.keepDeliveredBytes(g, g.Record.Counters)
	for _, task := range g.Record.Tasks {
		d.ramp.recordEnd(task.Id, false, d.clock.Now())
		countInterruptedTask(d.progress.Pass, task.GetSegment(), nil)
		d.requeueTask(g, task, g.Record.Counters)
	}
	d.retainBytes(g.Record.Tasks, g.Record.Counters.GetOpenDeliveredBytes())
	g.Record.Tasks = nil
	delete(d.sentBytes, g)
}

// requeueTask acts only on a segment, because other tasks are derived from the job's state.
// report is the last one of g in which the task was open.
func (d *Dispatcher) requeueTask(g *fleet.Gateway, task *wire.Task, report *wire.Report) {
	switch segmentTask := task.GetSegment(); {
	case segmentTask == nil:
	case len(report.GetOpenTaskIds()) > 0:
		size := units.Bytes(report.FindOpenTaskBytes(task.Id))
		d.sentBytes[g] -= min(d.sentBytes[g], size)
		d.Queue.RequeueSegment(segmentTask.Index, size)
	default:
		d.Queue.RequeueSegment(segmentTask.Index, d.deductSentBytes(g, segmentTask.Index))
	}
}

// deductSentBytes attributes sent payload to a segment, on the estimate that g sends its segments in order.
func (d *Dispatcher) deductSentBytes(g *fleet.Gateway, index uint64) units.Bytes {
	size := min(d.sentBytes[g], d.Queue.Table.EstimateUndeliveredBytes(index))
	d.sentBytes[g] -= size
	return size
}
