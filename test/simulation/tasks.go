package simulation

import (
	"cmp"
	"math"
	"slices"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/decay"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// ProbedGbps is the result of every link probe.
	ProbedGbps = 1.5

	// The limits of a real source gateway.
	backlogSegmentCount        = 8
	maxUncommittedSegmentCount = 4096
	queueTimeout               = time.Second
	meanTimeConstant           = 5 * time.Second
	segmentCountMargin         = 2

	outcomeStateLost = wire.TaskOutcome_TASK_OUTCOME_STATE_LOST
)

// Task is a task that has no result yet.
type Task struct {
	*wire.Task
	// isBackground and objectsPerSecond repeat those of a segment task, which the loops over all tasks would load.
	isBackground     bool
	objectsPerSecond float64
	missing          missingChunks
	// readyTime is zero until the task starts, and then follows the inspection, if any.
	readyTime time.Time
	// firstFailure is when an outage of a store began to fail the task's requests, or zero.
	firstFailure time.Time

	// listing is nil unless the task is a list task.
	listing *listedShard
	// check is nil unless a finish task has keys to compare.
	check *checkSlice

	segment segment
	// mask holds the destinations that a segment task serves.
	mask      uint32
	sentBytes int64
	// acknowledgedBytes is indexed by destination.
	acknowledgedBytes []int64
	inFlight          []transmission
	// pendingRequests is indexed like Dataset.stores.
	pendingRequests []float64
	hashStreams     []*hashStream
}

// missingChunks caches findMissingBytes until the object's changeCount differs.
type missingChunks struct {
	isValid     bool
	changeCount uint32
	mask        uint32
	size        int64
	// trees are those of routes for mask.
	routes *routeTable
	trees  []*tree
}

// transmission is the payload that a task has sent in one step.
type transmission struct {
	mask                uint32
	size                int64
	acknowledgementTime time.Time
}

func (t *Task) receiveAcknowledgements(now time.Time) {
	for ; len(t.inFlight) > 0 && !t.inFlight[0].acknowledgementTime.After(now); t.inFlight = t.inFlight[1:] {
		for index := range bitmask.IterateIndexes(t.inFlight[0].mask) {
			t.acknowledgedBytes[index] += t.inFlight[0].size
		}
	}
}

// taskTable holds a gateway's tasks, and the results and list batches that the leader has not committed.
type taskTable struct {
	// backlogBytes caches measureBacklog during finishTasks.
	backlogBytes int64
	Tasks        []*Task

	data        *Dataset
	lastTaskID  uint64
	results     []*wire.TaskResult
	batches     []*wire.ListBatch
	batchCount  uint64
	splitLimits map[uint64]uint32
	// acceptedBytes and acceptedCount cover all segment tasks so far.
	acceptedBytes, acceptedCount int64
	sendRate, meanSendRate       decay.Sum
	meanSegmentRate              decay.Sum
	// drainEndBytes is the value of the payload counter at which a drain has emptied the source queue.
	drainEndBytes int64
}

func newTaskTable() taskTable {
	empty := decay.Sum{TimeConstant: meanTimeConstant}
	return taskTable{meanSendRate: empty, meanSegmentRate: empty}
}

func (t *Task) isReady(now time.Time) bool { return !t.readyTime.IsZero() && !now.Before(t.readyTime) }

// findMissingBytes returns the destinations and the size of the task's next chunks.
func (t *Task) findMissingBytes() (mask uint32, size int64) {
	if t.segment.object == nil {
		return 0, 0
	}
	if missing := &t.missing; !missing.isValid || missing.changeCount != t.segment.object.changeCount {
		mask, missing.size = t.segment.findMissingBytes(t.mask)
		if mask != missing.mask {
			missing.mask, missing.routes = mask, nil
		}
		missing.isValid, missing.changeCount = true, t.segment.object.changeCount
	}
	return t.missing.mask, t.missing.size
}

func (g *Gateway) acceptTask(message *wire.Task) {
	if message.Id <= g.lastTaskID {
		return
	}
	g.lastTaskID = message.Id
	g.data = g.s.Datasets[g.Assignment.Spec.Source.Url]
	task := &Task{Task: message}
	if list := message.GetList(); list != nil {
		task.mask, task.listing = g.data.fullMask&^list.UnlistedMask, g.startListing(list)
	}
	task.check = g.startCheck(message.GetFinish())
	if segmentTask := message.GetSegment(); segmentTask != nil {
		task.isBackground, task.objectsPerSecond = segmentTask.IsBackground, segmentTask.ObjectsPerSecond
		task.segment = g.data.getSegment(segmentTask.Index)
		task.mask = cmp.Or(segmentTask.DestinationMask, g.data.fullMask) & task.segment.object.neededMask
		task.acknowledgedBytes = make([]int64, g.data.countDestinations())
		task.pendingRequests = make([]float64, len(g.data.stores))
		if task.segment.object.Placement != Absent {
			g.startHashing(task)
		}
		if !segmentTask.IsBackground {
			g.acceptedBytes += segmentTask.PayloadBytes
			g.acceptedCount++
		}
	}
	g.Tasks = append(g.Tasks, task)
}

func (g *Gateway) startTasks() {
	if g.Mode != wire.GatewayMode_GATEWAY_MODE_RUN {
		return
	}
	g.drainEndBytes = g.Counters.PayloadBytes + g.s.Network.SourceQueueBytes
	for _, task := range g.Tasks {
		if !task.readyTime.IsZero() {
			continue
		}
		task.readyTime = g.s.Now
		if segmentTask := task.GetSegment(); segmentTask.GetInspectFirst() {
			task.readyTime = g.s.Now.Add(g.s.Conditions.InspectionTime)
		} else if segmentTask != nil && task.segment.rangeIndex >= 0 && task.segment.object.Placement == Absent {
			mask, size := task.findMissingBytes()
			g.s.Check(mask == task.mask && size == task.segment.getSize(), "segment %d would be sent again",
				segmentTask.Index)
		}
	}
}

func (g *Gateway) canSend() bool {
	return g.Mode == wire.GatewayMode_GATEWAY_MODE_RUN || g.Counters.PayloadBytes < g.drainEndBytes
}

// deliverPayload applies size sent bytes to the tasks that the destinations of mask need, in order.
func (g *Gateway) deliverPayload(mask uint32, size int64) {
	g.sendRate.AddSample(g.s.Now, float64(size))
	// A paced task asks for so little that the overlay's fair admission grants all of it.
	size = g.deliverToTasks(mask, size, true)
	g.meanSendRate.AddSample(g.s.Now, float64(size))
	g.deliverToTasks(mask, size, false)
}

// deliverToTasks returns the part of size that the paced tasks, or the others, do not take.
func (g *Gateway) deliverToTasks(mask uint32, size int64, arePaced bool) int64 {
	for _, task := range g.Tasks {
		if size == 0 {
			break
		}
		if task.isPaced() != arePaced || task.mask&mask != mask {
			continue
		}
		trees, missingBytes := g.findNextChunks(task)
		if len(trees) == 0 || trees[0].mask != mask {
			continue
		}
		sentBytes := min(size, missingBytes)
		size -= sentBytes
		if sentBytes == missingBytes && !task.isBackground {
			g.meanSegmentRate.AddSample(g.s.Now, 1)
		}
		for index := range bitmask.IterateIndexes(mask) {
			task.segment.object.DeliveredBytes[task.segment.rangeIndex][index] += sentBytes
		}
		task.segment.object.changeCount++
		task.queueRequests(mask, sentBytes)
		task.sentBytes += sentBytes
		task.inFlight = append(task.inFlight, transmission{mask, sentBytes, g.s.Now.Add(g.s.Conditions.InFlightTime)})
		g.data.SentBytes += sentBytes
		g.Counters.PayloadBytes += sentBytes
		g.Counters.WireBytes += int64(float64(sentBytes) * g.computeWireRatio())
		g.Counters.TranscodedBytes += int64(float64(sentBytes) * g.Topology.GetTranscodedShare())
	}
	return size
}

// findNextChunks returns the routes and the size of what task can send now, or no routes.
func (g *Gateway) findNextChunks(task *Task) ([]*tree, int64) {
	mask, size := task.findMissingBytes()
	if size > 0 && task.isPaced() {
		size = min(size, task.computePacedBytes(&g.s.Conditions))
	}
	if size == 0 || g.Topology.IsPostponed(mask) || !task.isReady(g.s.Now) || g.findFailingStores(task) != 0 {
		return nil, 0
	}
	if task.missing.routes != g.view.routeTable {
		task.missing.routes, task.missing.trees = g.view.routeTable, g.view.listTrees(mask)
	}
	return task.missing.trees, size
}

// measureBacklog returns the size and the number of the segments that are not sent yet.
func (g *Gateway) measureBacklog() (size, count int64) {
	for _, task := range g.Tasks {
		if _, missingBytes := task.findMissingBytes(); missingBytes > 0 && !task.isBackground {
			size += missingBytes
			count++
		}
	}
	return size, count
}

// computeSegmentLimits returns Report.segment_bytes_limit and segment_count_limit.
func (g *Gateway) computeSegmentLimits() (sizeLimit, countLimit int64) {
	size, count := g.measureBacklog()
	autonomousCount := g.meanSegmentRate.ComputePerSecond(
		g.s.Now,
	) * float64(
		g.autonomy.GetRequestedSeconds(),
	) * segmentCountMargin
	countLimit = g.acceptedCount - count + backlogSegmentCount + int64(autonomousCount)
	if g.s.Conditions.BacklogTime == 0 {
		return math.MaxInt64 / 2, countLimit
	}
	bytesPerSecond := g.sendRate.ComputePerSecond(g.s.Now)
	if g.view != nil {
		bytesPerSecond = max(bytesPerSecond,
			units.Gbps(g.view.plannedGbps*g.view.computeSourceShare()).BytesPerSecond()/2)
	}
	backlogBytes := int64(bytesPerSecond * g.s.Conditions.BacklogTime.Seconds())
	return g.acceptedBytes - size + max(
		backlogBytes,
		chunkBytes,
	) + g.computeMeanBytes(
		g.autonomy.GetRequestedSeconds(),
	), countLimit
}

func (g *Gateway) computeMeanBytes(seconds uint32) int64 {
	return int64(g.meanSendRate.ComputePerSecond(g.s.Now) * float64(seconds))
}

func (g *Gateway) finishTasks() {
	if len(g.Tasks) == 0 {
		return
	}
	g.backlogBytes, _ = g.measureBacklog()
	for index := 0; index < len(g.Tasks); {
		g.Tasks[index].receiveAcknowledgements(g.s.Now)
		result := g.advanceTask(g.Tasks[index])
		if result == nil {
			index++
			continue
		}
		result.TaskId = g.Tasks[index].Id
		g.results = append(g.results, result)
		g.Tasks = slices.Delete(g.Tasks, index, index+1)
		g.backlogBytes, _ = g.measureBacklog()
		g.hasUnreportedChange = true
	}
	needsSegment := func(sizeLimit, countLimit int64) bool {
		return g.acceptedBytes < sizeLimit && g.acceptedCount < countLimit
	}
	if needsSegment(g.computeSegmentLimits()) &&
		!needsSegment(g.Counters.SegmentBytesLimit, g.Counters.SegmentCountLimit) {
		g.hasUnreportedChange = true
	}
}

// isExcess reports whether the gateway returns task, of which it has sent nothing, to the leader.
func (g *Gateway) isExcess(task *Task) bool {
	_, size := task.findMissingBytes()
	if size == 0 || task.sentBytes > 0 || task.isBackground || g.s.Now.Sub(task.readyTime) < queueTimeout {
		return false
	}
	retainedBytes := g.sendRate.ComputePerSecond(g.s.Now) * (g.s.Conditions.BacklogTime + queueTimeout).Seconds()
	if g.s.Conditions.BacklogTime == 0 && g.autonomy == nil {
		return true
	}
	return g.backlogBytes-size >= max(int64(retainedBytes), chunkBytes)+g.computeMeanBytes(g.autonomy.GetRetainedSeconds())
}

func (g *Gateway) isRevoked(task *Task) bool {
	return task.Id <= g.Topology.GetLastRevokedTaskId() && task.mask&g.Topology.GetRevokedMask() != 0
}

// isFenced reports whether the destination gateways that task can call have all revoked its fencing token.
// Parts need no token, so a range is never fenced.
func (g *Gateway) isFenced(task *Task) (isFenced bool) {
	if !task.segment.isFinal() {
		return false
	}
	token := wire.FencingToken{Pass: task.Pass, GatewayId: g.Launch.GatewayId}
	for index := range bitmask.IterateIndexes(task.mask) {
		for _, receiver := range g.view.listReceivers()[g.view.DestinationRegions[index]] {
			if !receiver.isActive {
				continue
			}
			if receiver.Topology.GetEpoch() <= g.Topology.GetEpoch() || token.IsValidIn(receiver.Topology) {
				return false
			}
			isFenced = true
		}
	}
	return isFenced
}

// advanceTask returns the task's result, or nil while it runs.
func (g *Gateway) advanceTask(task *Task) *wire.TaskResult {
	failingMask := g.findFailingStores(task)
	if failingMask != 0 && g.Mode == wire.GatewayMode_GATEWAY_MODE_RUN && !g.isRevoked(task) {
		return g.retryRequests(task, failingMask)
	}
	task.firstFailure = time.Time{}
	switch {
	case task.GetStoreProbe() != nil && failingMask == 0:
		return &wire.TaskResult{}
	case task.GetDeleteRestoredCopies() != nil:
		g.data.AreRestoredCopiesDeleted = true
		return &wire.TaskResult{}
	case task.check != nil:
		return g.advanceCheck(task)
	case task.GetFinish() != nil:
		if g.s.Now.Before(g.data.FinishHungUntil) || !g.payForRequests(g.data.FinishCost) {
			return nil
		}
		if g.data.CompletedMask == 0 {
			g.data.completionPass = task.Pass.GetStartUnixNanos()
		}
		return g.data.finishDestination(task.GetFinish())
	case !g.canSend() || g.isRevoked(task):
		return &wire.TaskResult{Outcome: wire.TaskOutcome_TASK_OUTCOME_INTERRUPTED}
	case g.isExcess(task):
		g.data.ReturnedSegmentCount++
		return &wire.TaskResult{Outcome: wire.TaskOutcome_TASK_OUTCOME_RETURNED}
	case !g.view.canCall(cmp.Or(task.mask, g.data.fullMask)):
		return nil
	case task.GetList() != nil:
		return g.advanceListing(task)
	case task.GetProbe() != nil:
		return &wire.TaskResult{Measurement: &hopcopyv1.LinkMeasurement{GbpsPerVm: ProbedGbps}}
	case task.mask&g.data.FailingMask != 0:
		return &wire.TaskResult{
			Outcome: g.data.FailingOutcome, Cause: "injected store fault", FailedDestinationMask: g.data.FailingMask,
		}
	case g.data.SegmentOutcome != wire.TaskOutcome_TASK_OUTCOME_DONE:
		if !task.segment.isFinal() && g.data.SegmentOutcome == outcomeStateLost {
			task.segment.object.lostRangePass = task.Pass.GetNumber()
		}
		return &wire.TaskResult{Outcome: g.data.SegmentOutcome, Cause: "injected store fault"}
	}
	_, missingBytes := task.findMissingBytes()
	isAcknowledged := missingBytes == 0 && task.countPendingRequests() == 0 && len(task.inFlight) == 0 &&
		len(task.hashStreams) == 0
	if task.isReady(g.s.Now) && (isAcknowledged || task.segment.object.IsUnreadable) && !g.isFenced(task) {
		return g.data.completeSegment(g.s, task)
	}
	return nil
}

func (g *Gateway) isChecking() bool {
	return slices.ContainsFunc(g.Tasks, func(task *Task) bool { return task.check != nil })
}

// payForRequests spends cost and returns true, or reports the gateway as blocked if its balance is below cost.
func (g *Gateway) payForRequests(cost units.Money) bool {
	if cost > 0 && g.computeBalance() < int64(cost) {
		g.hasUnreportedChange = g.hasUnreportedChange || g.Counters.Blocked == 0
		g.Counters.Blocked = int64(cost)
		return false
	}
	g.Counters.Spent += int64(cost)
	return true
}

// boundFramingBytes returns about what a real listing reports. The true framing is part of ComputeHeaderOverhead.
func (g *Gateway) boundFramingBytes(payload *wire.Volume) int64 {
	const (
		keyBytes    = 100
		chunkBound  = keyBytes + manifest.ObjectHeaderBytes + manifest.ChunkFramingBytes
		objectBound = 2*keyBytes + manifest.ObjectHeaderBytes + manifest.AcknowledgementBytes + manifest.ReceiptBytes
	)
	if g.s.Conditions.ComputeHeaderOverhead == 0 {
		return 0
	}
	return payload.Bytes/g.Assignment.ChunkBytes*chunkBound + payload.Objects*objectBound
}

func (g *Gateway) addTaskProgress(report *wire.Report) {
	if len(g.Tasks) == 0 {
		return
	}
	report.OpenDeliveredBytes = make([]int64, g.data.countDestinations())
	if g.data.ListedKeysPerSecond > 0 {
		report.ListTaskLimit = listTaskLimit
	}
	hasSubsets := slices.ContainsFunc(g.Tasks, func(task *Task) bool {
		return task.GetSegment().ServesSubset(g.data.countDestinations())
	})
	for _, task := range g.Tasks {
		if task.sentBytes > 0 {
			if hasSubsets {
				report.AddOpenTask(task.Id, task.GetSegment(), task.acknowledgedBytes)
			}
			for index, size := range task.acknowledgedBytes {
				report.OpenDeliveredBytes[index] += size
			}
		}
		for _, sent := range task.inFlight {
			report.RoutedBytes += int64(float64(sent.size) * g.computeWireRatio())
		}
		if salt := task.GetList().GetSampleSalt(); salt != 0 && g.data.ReportsSamples {
			report.Samples = g.data.listSamples(salt)
		}
	}
	backlogBytes, _ := g.measureBacklog()
	queuedBytes := min(backlogBytes, g.s.Network.SourceQueueBytes)
	report.PayloadBytes += queuedBytes
	report.WireBytes += queuedBytes
}
