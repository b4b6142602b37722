package segments

import (
	"slices"

	"github.com/hopcopy/hopcopy/internal/wire"
)

// originGate holds back a segment that reuses content until its origins are sent, and a segment that deletes
// objects until the content that the destinations had before the job has been reused.
type originGate struct {
	// waiters is keyed by the index of the segment that each waits for.
	waiters map[uint64][]*segment
	// earlyCount is the number of unfinished segments that precede deletions.
	earlyCount int
	deleters   []*segment
}

func (s *segment) reusesContent() bool {
	return s.record.MaySendReused ||
		slices.ContainsFunc(s.record.Segment.Demands, func(demand *wire.Demand) bool { return demand.Reused != nil })
}

func (g *originGate) adjustCount(s *segment, sign int) {
	if s.reusesContent() && len(s.record.Segment.OriginIndexes) == 0 {
		g.earlyCount += sign
	}
}

// holdSegment reports whether s must wait, in which case releaseWaiters returns it later.
func (g *originGate) holdSegment(s *segment, byIndex map[uint64]*segment) bool {
	for _, index := range s.record.Segment.OriginIndexes {
		if origin := byIndex[index]; origin != nil && origin.servedMask != 0 {
			if g.waiters == nil {
				g.waiters = map[uint64][]*segment{}
			}
			g.waiters[index] = append(g.waiters[index], s)
			return true
		}
	}
	return false
}

// holdDeleter is holdSegment for a segment that is about to be assigned, when all later segments are known.
func (g *originGate) holdDeleter(s *segment) bool {
	mustWait := s.record.Segment.DeletesObjects && g.earlyCount > 0
	if mustWait {
		g.deleters = append(g.deleters, s)
	}
	return mustWait
}

// releaseWaiters returns the segments that waited for index, which has ended. They may still wait for others.
func (g *originGate) releaseWaiters(index uint64) []*segment {
	waiters := g.waiters[index]
	delete(g.waiters, index)
	if g.earlyCount == 0 {
		waiters = append(waiters, g.deleters...)
		g.deleters = nil
	}
	return waiters
}

// RequeueForSending returns an assigned segment that could not reuse all of its content, with its new demands.
func (q *Queue) RequeueForSending(index uint64, demands []*wire.Demand) {
	s := q.Table.byIndex[index]
	q.Backlog.adjustDemands(s, -1)
	s.record.Segment.Demands = append(wire.RestrictDemands(s.record.Segment.Demands, ^s.assignedMask), demands...)
	s.record.MaySendReused = true
	s.record.DeliveredFraction = 0
	q.Backlog.adjustDemands(s, 1)
	q.Table.markChanged(index)
	q.ReleaseSegment(index)
}
