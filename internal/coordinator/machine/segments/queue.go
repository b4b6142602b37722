// Package segments orders the unfinished segments of a listing pass, and sums the work that they hold.
package segments

import (
	"cmp"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// maxDeliveredFraction keeps an unfinished segment's destination masks in the demand, so that they keep routes.
	maxDeliveredFraction = 0.99
	// maxPartLossCount bounds how often one pass pays for the lost parts of an object.
	maxPartLossCount = 3
)

// Queue moves the unfinished segments of a pass from waiting to ready, assigned and finished.
// No operation visits all of them.
type Queue struct {
	Table   Table
	Backlog Backlog
	Ready   Ready
	// MaxPayloadBytes is the payload of the largest segment that has been added.
	MaxPayloadBytes units.Bytes

	// Ready and the gates hold only the work of the destinations outside separatedMask.
	separatedMask uint32
	subtrees      subtreeGate
	origins       originGate
	assignedCount int
	retained      retainedTotals
}

// NewQueue returns an empty queue that serves all destinations.
func NewQueue() *Queue { return newQueue(0) }

func newQueue(separatedMask uint32) *Queue {
	return &Queue{
		Table:         Table{byIndex: map[uint64]*segment{}, dirty: map[uint64]struct{}{}},
		Backlog:       Backlog{separatedMask: separatedMask},
		Ready:         Ready{separatedMask: separatedMask},
		separatedMask: separatedMask,
	}
}

// AddSegment adds a newly listed segment.
func (q *Queue) AddSegment(listed *wire.Segment) {
	stored := &wire.Segment{
		Index: listed.Index, Digest: listed.Digest, Demands: listed.Demands,
		DependencyCount: listed.DependencyCount, PublishLast: listed.PublishLast, LostRange: listed.LostRange,
		SubtreeStart: listed.SubtreeStart, SentinelDepth: listed.SentinelDepth, WithdrawsSentinels: listed.WithdrawsSentinels,
		OriginIndexes: listed.OriginIndexes, DeletesObjects: listed.DeletesObjects,
	}
	if listed.DependencyCount > 0 {
		stored.Listed = listed.Listed
	}
	q.RestoreSegment(&wire.SegmentRecord{Segment: stored, InspectFirst: listed.LostRange != nil})
	q.Table.markChanged(listed.Index)
}

// RestoreSegment adds a stored segment. It must follow those that it waits for, as in index order.
func (q *Queue) RestoreSegment(record *wire.SegmentRecord) {
	s := &segment{record: record}
	index := record.Segment.Index
	q.Table.byIndex[index] = s
	q.retained.addSegment(s)
	q.Ready.known.Add(index)
	if record.RangeFailure != "" && record.DoneMask == 0 {
		record.DoneMask = AllDestinations // Format version 1 has no masks.
	}
	s.servedMask = s.computePendingMask() &^ q.separatedMask
	q.Backlog.adjustDemands(s, 1)
	q.MaxPayloadBytes = max(q.MaxPayloadBytes, units.Bytes(s.sumPayloadBytes(AllDestinations)))
	q.subtrees.hasSentinel = q.subtrees.hasSentinel || record.Segment.SubtreeStart != nil
	if s.servedMask != 0 || record.RangeFailure != "" {
		q.subtrees.addSegment(s)
	}
	if s.servedMask == 0 {
		if record.RangeFailure != "" {
			q.subtrees.completeSegment(s) // No sentinel precedes it, so none waits for it.
		}
		return
	}
	for rangeIndex := index - min(index, uint64(record.Segment.DependencyCount)); rangeIndex < index; rangeIndex++ {
		switch dependency := q.Table.byIndex[rangeIndex]; {
		case dependency == nil:
		case dependency.servedMask != 0:
			q.addDependency(s, dependency)
		case dependency.record.RangeFailure != "":
			s.failedRanges = append(s.failedRanges, dependency)
		}
	}
	if record.Segment.DependencyCount > 0 {
		q.Ready.ordinary.trackLargeObject(s)
	}
	q.Backlog.stagedBytes += units.Bytes(record.Segment.Listed.GetBytes())
	q.origins.adjustCount(s, 1)
	q.Ready.adjustCounts(s, 1)
	q.enqueueIfReady(s)
}

// addDependency makes completion wait for an unfinished range.
func (q *Queue) addDependency(completion, pendingRange *segment) {
	pendingRange.completion = completion
	completion.pendingRangeCount++
	q.Backlog.stagedBytes -= units.Bytes(pendingRange.sumPayloadBytes(AllDestinations))
}

func (q *Queue) enqueueIfReady(s *segment) {
	if s.servedMask == 0 || s.assignedMask != 0 || s.isReady {
		return
	}
	if s.pendingRangeCount > 0 || q.subtrees.holdSentinel(s) {
		return
	}
	s.withheldMask = q.subtrees.findWithheldMask(s)
	if s.servedMask&^s.withheldMask == 0 {
		for _, waiter := range q.subtrees.completeSegment(s) {
			q.enqueueIfReady(waiter)
		}
	} else if !q.origins.holdSegment(s, q.Table.byIndex) {
		q.Ready.addSegment(s)
	}
}

// FindWithheldMask returns the destinations that a ready segment must not be assigned for, because it holds sentinels
// whose directories have a failure there.
func (q *Queue) FindWithheldMask(index uint64) uint32 { return q.Table.byIndex[index].withheldMask }

// FindNext returns the segment to assign next. Objects of at least minDominantBytes go first.
func (q *Queue) FindNext(limit SentinelLimit, minDominantBytes units.Bytes) (index uint64, isFound bool) {
	for {
		index, isFound = q.Ready.getCurrentOrder(limit).findNext(q.Table.byIndex, int64(minDominantBytes))
		if !isFound || !q.HoldDeleter(index) {
			return index, isFound
		}
	}
}

// HoldDeleter reports whether a ready segment would delete content that is yet to be reused, and then makes it wait.
func (q *Queue) HoldDeleter(index uint64) bool {
	s := q.Table.byIndex[index]
	mustWait := q.origins.holdDeleter(s)
	if mustWait {
		q.Ready.removeSegment(s)
	}
	return mustWait
}

// IsFinished reports whether no segment is assigned or can be.
func (q *Queue) IsFinished(limit SentinelLimit) bool {
	return q.assignedCount == 0 && q.Ready.isEmpty(limit)
}

// AssignSegment takes a segment for its pending destinations in mask. It returns the task, and the payload of
// the ready segments of its kind.
func (q *Queue) AssignSegment(index uint64, mask uint32) (task *wire.SegmentTask, followingBytes units.Bytes) {
	s := q.Table.byIndex[index]
	q.Ready.removeSegment(s)
	s.assignedMask = mask & s.computePendingMask()
	q.assignedCount++
	listed := s.record.Segment
	task = &wire.SegmentTask{
		Index: index, Digest: listed.Digest, PayloadBytes: s.sumPayloadBytes(s.assignedMask),
		DestinationMask: s.assignedMask, InspectFirst: s.record.InspectFirst,
		DependencyCount: listed.DependencyCount, LostRange: listed.LostRange,
		DemandMask:    s.findMainMask()&mask | s.assignedMask&q.separatedMask,
		ReusesContent: s.reusesContent(), MaySendReused: s.record.MaySendReused,
	}
	if len(s.failedRanges) > 0 {
		var causes []string
		task.DependencyUnaffectedMask = AllDestinations
		for _, failed := range s.failedRanges {
			if failedMask := failed.computeFailedMask(); task.DependencyUnaffectedMask&failedMask != 0 {
				task.DependencyUnaffectedMask &^= failedMask
				causes = append(causes, strings.Split(failed.record.RangeFailure, manifest.CauseSeparator)...)
			}
		}
		task.DependencyFailure = manifest.JoinCauses(causes)
	}
	return task, units.Bytes(q.Ready.getOrder(s).sumPayloadBytes())
}

// RequeueSegment returns an assigned segment, of which about deliveredBytes more have arrived.
func (q *Queue) RequeueSegment(index uint64, deliveredBytes units.Bytes) {
	s := q.Table.byIndex[index]
	q.Backlog.adjustDemands(s, -1)
	if total := s.computePayloadBytes(); total > 0 {
		fraction := s.record.DeliveredFraction + float64(deliveredBytes)/float64(total)
		s.record.DeliveredFraction = min(fraction, maxDeliveredFraction)
	}
	s.record.InspectFirst = true
	q.Backlog.adjustDemands(s, 1)
	q.Table.markChanged(index)
	q.ReleaseSegment(index)
}

// ReleaseSegment ends a task, and leaves the segment's record unchanged.
func (q *Queue) ReleaseSegment(index uint64) {
	q.assignedCount--
	q.Table.byIndex[index].assignedMask = 0
	q.enqueueIfReady(q.Table.byIndex[index])
}

// FinishSegment ends a segment at the destinations of its task. A failure is kept for the completion segment,
// and withholds sentinels at the destinations outside unaffectedMask.
func (q *Queue) FinishSegment(index uint64, failure string, unaffectedMask uint32) {
	s := q.Table.byIndex[index]
	if failure != "" {
		s.record.UnaffectedMask = unaffectedMask &^ s.computeFailedMask()
	}
	q.Backlog.adjustDemands(s, -1)
	s.record.DoneMask |= s.assignedMask
	s.record.RangeFailure = cmp.Or(s.record.RangeFailure, failure)
	s.record.DeliveredFraction = 0
	q.retained.clearSegment(s, s.assignedMask)
	q.Backlog.adjustDemands(s, 1)
	q.Table.markChanged(index)
	wasServed := s.servedMask != 0
	s.servedMask &= s.computePendingMask()
	q.ReleaseSegment(index)
	isAwaited := s.completion != nil || q.subtrees.hasSentinel || q.separatedMask != 0
	if s.computePendingMask() == 0 && (s.record.RangeFailure == "" || !isAwaited) {
		delete(q.Table.byIndex, index)
	}
	if wasServed && s.servedMask == 0 {
		q.releaseDependents(s)
	}
}

// releaseDependents applies the end of s at all served destinations to the segments that wait for it.
func (q *Queue) releaseDependents(s *segment) {
	q.origins.adjustCount(s, -1)
	q.Ready.adjustCounts(s, -1)
	for _, failed := range s.failedRanges {
		if s.computePendingMask()|failed.computePendingMask() == 0 {
			delete(q.Table.byIndex, failed.record.Segment.Index)
			q.Table.markChanged(failed.record.Segment.Index)
		}
	}
	waiters := q.origins.releaseWaiters(s.record.Segment.Index)
	for _, waiter := range append(waiters, q.subtrees.completeSegment(s)...) {
		q.enqueueIfReady(waiter)
	}
	if s.completion == nil {
		q.Backlog.stagedBytes -= units.Bytes(s.record.Segment.Listed.GetBytes())
		return
	}
	q.Backlog.stagedBytes += units.Bytes(s.sumPayloadBytes(AllDestinations))
	if s.record.RangeFailure != "" {
		s.completion.failedRanges = append(s.completion.failedRanges, s)
	}
	s.completion.pendingRangeCount--
	q.enqueueIfReady(s.completion)
}

// RequeueLostRanges adds the ranges in which an assigned completion segment found staged parts lost, and makes it
// wait for them. It reports false, and changes nothing, if the object must be left to another pass.
func (q *Queue) RequeueLostRanges(index uint64, lostRanges []*wire.Segment) bool {
	completion := q.Table.byIndex[index]
	hasInvalidIndex := slices.ContainsFunc(lostRanges, func(lost *wire.Segment) bool {
		return index-lost.Index > uint64(completion.record.Segment.DependencyCount) || q.Table.byIndex[lost.Index] != nil
	})
	if len(lostRanges) == 0 || hasInvalidIndex || completion.record.PartLossCount == maxPartLossCount {
		return false
	}
	for _, lost := range lostRanges {
		q.AddSegment(lost)
		q.addDependency(completion, q.Table.byIndex[lost.Index])
	}
	completion.record.PartLossCount++
	q.RequeueSegment(index, 0)
	return true
}
