package segments

import (
	"maps"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// segmentCounts is indexed by destination.
type segmentCounts [solver.MaxDestinations]int64

func (c *segmentCounts) addSegment(mask uint32, sign int64) {
	for index := range bitmask.IterateIndexes(mask & AllDestinations) {
		c[index] += sign
	}
}

func (c *segmentCounts) computeMask() (mask uint32) {
	for index, count := range c {
		if count > 0 {
			mask |= 1 << index
		}
	}
	return mask
}

// Backlog sums the work that the segments of a Queue hold.
type Backlog struct {
	separatedMask uint32
	// These count the segments that each destination needs, whether or not it is separated.
	all, ordinary, withdrawals segmentCounts
	// deferred holds the demands that only separated destinations have.
	deferred demandTotals
	// Of the other demands, demands is an optimistic estimate and maxDemands an upper bound.
	demands, maxDemands demandTotals
	stagedBytes         units.Bytes
}

// adjustDemands adds (sign 1) or subtracts (sign -1) the undelivered part of s. The upper bound credits
// nothing to an interrupted task, whose progress is known only for its fastest destination.
func (b *Backlog) adjustDemands(s *segment, sign int64) {
	b.adjustCounts(s, sign)
	for _, listed := range wire.RestrictDemands(s.record.Segment.Demands, ^s.record.DoneMask) {
		if listed.DestinationMask&^b.separatedMask == 0 {
			b.deferred.addDemand(listed, sign)
			continue
		}
		b.demands.addDemand(listed.Scale(1-s.record.DeliveredFraction), sign)
		b.maxDemands.addDemand(listed, sign)
	}
}

func (b *Backlog) adjustCounts(s *segment, sign int64) {
	mask := s.computePendingMask()
	b.all.addSegment(mask, sign)
	if !s.followsAll() {
		b.ordinary.addSegment(mask, sign)
	}
	if s.record.Segment.WithdrawsSentinels {
		b.withdrawals.addSegment(mask, sign)
	}
}

// ComputePendingMask returns the destinations that need any segment.
func (b *Backlog) ComputePendingMask() uint32 { return b.all.computeMask() }

// ComputeOrdinaryMask returns the destinations that need more than the sentinels that follow all other segments.
func (b *Backlog) ComputeOrdinaryMask() uint32 { return b.ordinary.computeMask() }

// ListDeferredDemands returns the demands that ListDemands and ListMaxDemands omit.
func (b *Backlog) ListDeferredDemands() []*wire.Demand { return b.deferred.listDemands(0) }

// ListDemands returns an optimistic estimate of what remains after sentBytes of the assigned segments.
func (b *Backlog) ListDemands(sentBytes units.Bytes) []*wire.Demand {
	return b.demands.listDemands(sentBytes)
}

// ListMaxDemands returns an upper bound on what remains after deliveredBytes of the assigned segments.
func (b *Backlog) ListMaxDemands(deliveredBytes units.Bytes) []*wire.Demand {
	return b.maxDemands.listDemands(deliveredBytes)
}

// ListSubsetDemands is ListDemands, but the parts of sentBytes in bytesByMask count for their own demands. The open
// tasks of many subsets hold more bytes than the slack of a tight cap pays for, and the subsets' prices differ.
func (b *Backlog) ListSubsetDemands(sentBytes units.Bytes, bytesByMask map[uint32]units.Bytes) []*wire.Demand {
	totals := b.demands
	totals.exact = maps.Clone(totals.exact)
	return totals.listDemands(sentBytes - totals.subtractWidestFirst(sentBytes, bytesByMask))
}

// StagedBytes returns the size of the finished ranges of objects that are not complete.
func (b *Backlog) StagedBytes() units.Bytes { return b.stagedBytes }

// ListAllDemands returns an upper bound on the demands of all destinations, including the separated ones.
func (b *Backlog) ListAllDemands() []*wire.Demand {
	return append(b.ListMaxDemands(0), b.ListDeferredDemands()...)
}
