package dispatch

import (
	"cmp"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/segments"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// trailingTasksPerGateway tasks keep the routes of slow destinations busy from one segment to the next.
const trailingTasksPerGateway = 3

// SegmentTerms says which segments may be assigned, and how.
type SegmentTerms struct {
	Sentinels segments.SentinelLimit
	// Objects of at least MinDominantBytes are sent before all others.
	MinDominantBytes units.Bytes
	// Tasks announce the end of the job once less than TailBytes is not assigned.
	TailBytes units.Bytes
	// RangeLimit is the result of FindRangeLimit.
	RangeLimit float64
	// SpreadsDense is the result of SpreadsSegments.
	SpreadsDense bool
	// SourceIngress is that of one source gateway.
	SourceIngress units.Gbps
	// CheckedMask holds the destinations that may get the last sentinels before the others.
	CheckedMask uint32
	// TrailingMask holds the separated destinations that join tasks. If IsThrottled, they join only a few at a time.
	TrailingMask uint32
	IsThrottled  bool
}

// segmentAssigner is one round of segment assignments.
type segmentAssigner struct {
	*Dispatcher
	SegmentTerms
}

// AssignSegments assigns segments to the source gateways that ask for them. It reports whether none is left to assign.
func AssignSegments(d *Dispatcher, terms SegmentTerms) (isExhausted bool) {
	a := segmentAssigner{d, terms}
	for mayAssign(d) {
		if a.assignLastSentinel() || a.assignHashingSegment(segments.Sparse) || a.assignHashingSegment(segments.Dense) {
			continue
		}
		index, isFound := d.Queue.FindNext(terms.Sentinels, terms.MinDominantBytes)
		if !isFound {
			return !d.Queue.Ready.HasHashingSegment()
		}
		if !a.assignPacedSegment() && !a.assignRequestedSegment(index) && !a.assignMinorSegment() {
			return false
		}
	}
	return true
}

// assignRequestedSegment serves a gateway that asks for a segment, or else one with too few for slow destinations.
func (a segmentAssigner) assignRequestedSegment(index uint64) (isAssigned bool) {
	if g := a.chooseGateway(a.needsSegment); g != nil {
		index, isAssigned = a.balanceChoice(g, index)
		if isAssigned && !a.Queue.HoldDeleter(index) {
			a.assignSegment(g, index, a.selectMask(index, !a.IsThrottled), false)
		}
		return isAssigned
	}
	if !a.IsThrottled {
		return false
	}
	g := a.chooseGateway(func(record *wire.GatewayRecord) bool {
		isTrailing := func(task *wire.SegmentTask) bool { return task.GetIsBackground() && !isPaced(task) }
		return countTasks(record, isTrailing) < trailingTasksPerGateway
	})
	if g == nil {
		return false
	}
	index, isAssigned = a.balanceChoice(g, index)
	isAssigned = isAssigned && a.Queue.SelectTrailing(index, a.TrailingMask) != 0
	if isAssigned {
		a.assignSegment(g, index, a.selectMask(index, true), true)
	}
	return isAssigned
}

// balanceChoice returns the segment at index, or one that balances the demands of g and the key ranges.
func (a segmentAssigner) balanceChoice(g *fleet.Gateway, index uint64) (_ uint64, isFound bool) {
	var demandMask uint32
	if lagging, _, isFound := a.Queue.Ready.FindLaggingSegment(a.Sentinels, g.Record.Tasks); isFound {
		index = lagging
		demandMask = a.Queue.Table.FindDemandMask(index)
	}
	if listed := a.Queue.Table.LookupSegment(index); listed.PublishLast || listed.WithdrawsSentinels {
		return index, true
	}
	if a.RangeLimit > 0 {
		openIndexes := a.listOpenIndexes(func(task *wire.SegmentTask) bool { return !isPaced(task) })
		if index, isFound = a.Queue.Ready.FindSpreadSegment(segments.Sparse, demandMask, openIndexes); isFound {
			return index, true
		}
		return a.Queue.Ready.FindSpreadSegment(segments.Sparse, 0, openIndexes)
	}
	if a.SpreadsDense && a.Queue.Table.CountDenseObjects(index) > 0 {
		openIndexes := a.listOpenIndexes(func(*wire.SegmentTask) bool { return true })
		if spread, isFound := a.Queue.Ready.FindSpreadSegment(segments.Dense, demandMask, openIndexes); isFound {
			return spread, true
		}
	}
	return index, true
}

func (a segmentAssigner) selectMask(index uint64, includesTrailing bool) uint32 {
	mask := ^a.record.Separation.GetSeparatedMask()
	if includesTrailing {
		mask |= a.Queue.SelectTrailing(index, a.TrailingMask)
	}
	return mask
}

func (a segmentAssigner) assignMinorSegment() (isAssigned bool) {
	g := a.chooseGateway(func(record *wire.GatewayRecord) bool {
		_, isFound := a.Queue.Ready.FindMinorSegment(a.Sentinels, record.Tasks)
		return isFound
	})
	if g == nil {
		return false
	}
	if index, _ := a.Queue.Ready.FindMinorSegment(a.Sentinels, g.Record.Tasks); !a.Queue.HoldDeleter(index) {
		a.assignSegment(g, index, a.selectMask(index, !a.IsThrottled), true)
	}
	return true
}

func (a segmentAssigner) assignLastSentinel() (isAssigned bool) {
	index, isFound := a.Queue.FindLastSentinel(a.CheckedMask)
	if !isFound {
		return false
	}
	g := a.chooseGateway(func(*wire.GatewayRecord) bool { return true })
	if g != nil {
		a.assignSegment(g, index, a.selectMask(index, false)&a.CheckedMask, false)
	}
	return g != nil
}

func (a segmentAssigner) needsSegment(record *wire.GatewayRecord) bool {
	// The first segment is not asked for, which saves a round trip at the start.
	if record.AssignedSegmentCount == 0 || record.AssignedSegmentBytes < record.Counters.SegmentBytesLimit &&
		record.AssignedSegmentCount < record.Counters.SegmentCountLimit {
		return true
	}
	_, hasIdleRoutes, _ := a.Queue.Ready.FindLaggingSegment(a.Sentinels, record.Tasks)
	return hasIdleRoutes
}

// assignPacedSegment assigns a dense segment if the ramp allows another.
func (a segmentAssigner) assignPacedSegment() (isAssigned bool) {
	if a.RangeLimit == 0 {
		return false
	}
	openIndexes := a.listOpenIndexes(isPaced)
	if len(openIndexes) >= a.ramp.getTaskLimit() {
		return false
	}
	index, isFound := a.Queue.Ready.FindSpreadSegment(segments.Dense, 0, openIndexes)
	g := a.chooseGateway(func(record *wire.GatewayRecord) bool {
		return countTasks(record, isPaced) < maxPacedTasksPerGateway
	})
	if !isFound || g == nil {
		return false
	}
	if !a.Queue.HoldDeleter(index) {
		task := a.assignSegment(g, index, a.selectMask(index, true), true)
		task.GetSegment().ObjectsPerSecond = a.RangeLimit / tasksPerKeyRange
		a.ramp.recordTask(task, a.Queue.Table.CountDenseObjects(index), a.clock.Now())
	}
	return true
}

func (a segmentAssigner) assignSegment(g *fleet.Gateway, index uint64, mask uint32, isBackground bool) *wire.Task {
	segmentTask, followingBytes := a.Queue.AssignSegment(index, mask&^a.Queue.FindWithheldMask(index))
	if !segmentTask.InspectFirst && index >= a.record.InspectFromIndex {
		segmentTask.InspectFirst, segmentTask.LostCommitsUnixNanos = true, a.record.LostCommitsUnixNanos
	}
	segmentTask.IsBackground = isBackground
	if followingBytes < a.TailBytes {
		sourceCount := a.fleet.CountByRegion((*fleet.Gateway).IsServing)[g.Region]
		segmentTask.FollowingBytes = new(int64(followingBytes) / int64(sourceCount))
	}
	if !isBackground {
		g.Record.AssignedSegmentBytes += segmentTask.PayloadBytes
		g.Record.AssignedSegmentCount++
	}
	task := &wire.Task{Kind: &wire.Task_Segment{Segment: segmentTask}}
	addTask(a.Dispatcher, g, task)
	return task
}

// chooseGateway returns the source gateway with the fewest tasks among those that accept another, or nil.
func (a segmentAssigner) chooseGateway(acceptsTask func(*wire.GatewayRecord) bool) (best *fleet.Gateway) {
	for _, g := range a.fleet.Gateways() {
		isEligible := g.Region == a.record.Job.Spec.Source.Region && g.IsActive() && g.IsResponsive() &&
			len(g.Record.Tasks) < maxTasksPerGateway
		if isEligible && (best == nil || len(g.Record.Tasks) < len(best.Record.Tasks)) && acceptsTask(g.Record) {
			best = g
		}
	}
	return best
}

// listOpenIndexes returns the indexes of the segments whose open tasks isListed accepts, in order.
func (d *Dispatcher) listOpenIndexes(isListed func(*wire.SegmentTask) bool) (indexes []uint64) {
	for _, g := range d.fleet.Gateways() {
		for _, task := range g.Record.Tasks {
			if segmentTask := task.GetSegment(); segmentTask != nil && isListed(segmentTask) {
				indexes = append(indexes, segmentTask.Index)
			}
		}
	}
	slices.Sort(indexes)
	return indexes
}

func isPaced(segmentTask *wire.SegmentTask) bool { return segmentTask.GetObjectsPerSecond() > 0 }

func countTasks(record *wire.GatewayRecord, isCounted func(*wire.SegmentTask) bool) (count int) {
	for _, task := range record.Tasks {
		if isCounted(task.GetSegment()) {
			count++
		}
	}
	return count
}

// getTaskMask also reads the tasks of format version 1, which have no mask.
func getTaskMask(segmentTask *wire.SegmentTask) uint32 {
	return cmp.Or(segmentTask.DestinationMask, segments.AllDestinations)
}

// HasTrailingTask reports whether a task that is not revoked serves a trailing destination.
func HasTrailingTask(d *Dispatcher) bool {
	separation := d.record.Separation
	return d.fleet.Contains(func(g *fleet.Gateway) bool {
		return slices.ContainsFunc(g.Record.Tasks, func(task *wire.Task) bool {
			return task.Id > separation.GetLastRevokedTaskId() &&
				task.GetSegment().GetDestinationMask()&separation.GetTrailingMask() != 0
		})
	})
}
