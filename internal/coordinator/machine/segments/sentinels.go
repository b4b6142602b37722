package segments

import (
	"math"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
)

// SentinelLimit says which segments with publish_last may be assigned.
type SentinelLimit int

const (
	// NoSentinels applies to a pass that cannot end the job.
	NoSentinels SentinelLimit = iota
	// SubtreeSentinels admits those whose own directories are done.
	SubtreeSentinels
	// AllSentinels also admits those that wait for all other segments.
	AllSentinels
)

// subtreeGate holds back each segment with a subtree_start until the segments of its directories have succeeded.
type subtreeGate struct {
	// incomplete holds the unfinished and the failed segments that a sentinel may wait for, by getDepth.
	incomplete map[uint32]*roaring64.Bitmap
	// waiters is keyed by the lowest incomplete index of each sentinel's range, which is assigned last.
	waiters map[uint64][]*segment
	// hasSentinel keeps failed segments in the table, from which the gate is rebuilt. A sentinel that still waits for
	// its own ranges is not in waiters.
	hasSentinel bool
}

// getDepth ranks ordinary segments below all sentinels. A sentinel waits only for deeper segments:
// those of adjacent directories share segments, and would otherwise form one chain.
func (s *segment) getDepth() uint32 {
	if s.followsAll() {
		return 0
	}
	if s.record.Segment.PublishLast {
		return s.record.Segment.SentinelDepth
	}
	return math.MaxUint32
}

func (g *subtreeGate) addSegment(s *segment) {
	if g.incomplete == nil {
		g.incomplete = map[uint32]*roaring64.Bitmap{}
		g.waiters = map[uint64][]*segment{}
	}
	if g.incomplete[s.getDepth()] == nil {
		g.incomplete[s.getDepth()] = roaring64.New()
	}
	g.incomplete[s.getDepth()].Add(s.record.Segment.Index)
}

// holdSentinel reports whether s must wait, in which case completeSegment returns it later.
func (g *subtreeGate) holdSentinel(s *segment) bool {
	listed := s.record.Segment
	if listed.SubtreeStart == nil {
		return false
	}
	// A completion segment waits for its own ranges separately, and must run to report their failure.
	endIndex := listed.Index - uint64(listed.DependencyCount)
	lowestIndex := endIndex
	for depth, incomplete := range g.incomplete {
		indexes := incomplete.Iterator()
		indexes.AdvanceIfNeeded(listed.GetSubtreeStart())
		if depth > s.getDepth() && indexes.HasNext() {
			lowestIndex = min(lowestIndex, indexes.PeekNext())
		}
	}
	if lowestIndex < endIndex {
		g.waiters[lowestIndex] = append(g.waiters[lowestIndex], s)
	}
	return lowestIndex < endIndex
}

// completeSegment returns the sentinels that waited for s. They may still wait for other segments.
func (g *subtreeGate) completeSegment(s *segment) []*segment {
	index := s.record.Segment.Index
	waiters := g.waiters[index]
	delete(g.waiters, index)
	g.incomplete[s.getDepth()].Remove(index)
	return waiters
}

// followsAll reports whether s waits for all segments of other kinds.
func (s *segment) followsAll() bool {
	return s.record.Segment.PublishLast && s.record.Segment.SubtreeStart == nil
}
