package segments

import (
	"cmp"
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

// A withholdingKey names the segments of one depth that leave their directories incomplete at the same destinations.
type withholdingKey struct{ depth, destinationMask uint32 }

// subtreeGate holds back each segment with a subtree_start until the segments of its directories have ended, and
// withholds it at the destinations at which one of them has not succeeded.
type subtreeGate struct {
	// incomplete holds the unfinished segments that a sentinel may wait for, by getDepth.
	incomplete map[uint32]*roaring64.Bitmap
	// withholding holds the segments that have failed, or are withheld themselves.
	withholding map[withholdingKey]*roaring64.Bitmap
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
		g.withholding = map[withholdingKey]*roaring64.Bitmap{}
		g.waiters = map[uint64][]*segment{}
	}
	if g.incomplete[s.getDepth()] == nil {
		g.incomplete[s.getDepth()] = roaring64.New()
	}
	g.incomplete[s.getDepth()].Add(s.record.Segment.Index)
}

// holdSentinel reports whether s must wait, in which case completeSegment returns it later.
func (g *subtreeGate) holdSentinel(s *segment) bool {
	lowestIndex := uint64(math.MaxUint64)
	for depth, incomplete := range g.incomplete {
		if index, isFound := s.findSubtreeIndex(depth, incomplete); isFound {
			lowestIndex = min(lowestIndex, index)
		}
	}
	if lowestIndex == math.MaxUint64 {
		return false
	}
	g.waiters[lowestIndex] = append(g.waiters[lowestIndex], s)
	return true
}

// findWithheldMask returns the destinations at which s must not be published.
func (g *subtreeGate) findWithheldMask(s *segment) (mask uint32) {
	for key, indexes := range g.withholding {
		if _, isFound := s.findSubtreeIndex(key.depth, indexes); isFound {
			mask |= key.destinationMask
		}
	}
	return mask
}

// findSubtreeIndex returns the lowest of indexes, which are segments of depth, that the sentinel s depends on.
func (s *segment) findSubtreeIndex(depth uint32, indexes *roaring64.Bitmap) (index uint64, isFound bool) {
	listed := s.record.Segment
	if listed.SubtreeStart == nil || depth <= s.getDepth() {
		return 0, false
	}
	iterator := indexes.Iterator()
	if iterator.AdvanceIfNeeded(listed.GetSubtreeStart()); !iterator.HasNext() {
		return 0, false
	}
	// A completion segment waits for its own ranges separately, and must run to report their failure.
	return iterator.PeekNext(), iterator.PeekNext() < listed.Index-uint64(listed.DependencyCount)
}

// completeSegment records that s gets no further task at the served destinations, and returns the sentinels that waited
// for it. They may still wait for other segments.
func (g *subtreeGate) completeSegment(s *segment) []*segment {
	index := s.record.Segment.Index
	waiters := g.waiters[index]
	delete(g.waiters, index)
	g.incomplete[s.getDepth()].Remove(index)
	if key := (withholdingKey{s.getDepth(), s.servedMask | s.computeFailedMask()}); key.destinationMask != 0 {
		if g.withholding[key] == nil {
			g.withholding[key] = roaring64.New()
		}
		g.withholding[key].Add(index)
	}
	return waiters
}

func (s *segment) computeFailedMask() uint32 {
	if s.record.RangeFailure == "" {
		return 0
	}
	return cmp.Or(AllDestinations&^s.record.UnaffectedMask, AllDestinations)
}

// followsAll reports whether s waits for all segments of other kinds.
func (s *segment) followsAll() bool {
	return s.record.Segment.PublishLast && s.record.Segment.SubtreeStart == nil
}
