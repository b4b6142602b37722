package overlay

// A chunk larger than Topology.max_chunk_bytes travels as pieces. Each piece is routed, forwarded and recovered like a
// chunk, and one gateway of each destination joins them. The source keeps the chunk's memory until it is acknowledged,
// because another load would not give the same bytes. See journal/pieces.md.

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// maxPieceCount bounds the pieces of one chunk. Beyond it they exceed max_chunk_bytes.
	maxPieceCount = 1 << 12
	// maxPieceFailureCount is the number of losses of one piece after which its target is replaced, although the
	// topology has it.
	maxPieceFailureCount = 3
	// The chunks whose pieces take turns are lost with either end, so they get 1/openInFlightDivisor of the bytes in
	// flight. See journal/buckets-in-flight.md.
	openInFlightDivisor = 3
)

// A split is one transmission of a chunk in pieces.
type split struct {
	whole   *delivery
	size    units.Bytes
	binding *Binding
	// pieces have consecutive IDs. The first routedCount have had a route to some destination.
	pieces      []*delivery
	routedCount int
	// missingMask holds the destinations that have not answered, and startedMask those that a piece was sent to.
	missingMask, startedMask uint32
	// isRepeated is true after a rejection. The pieces then pass one gateway of each region on one route, so that a
	// second alteration identifies its relays.
	isRepeated bool
	route      *route
	// backlogCounts holds, by destination index, the pieces that were sent and that its target has not reported.
	backlogCounts []int
	// lastPieceSequence is sender.pieceSequence at the last piece, and rank the last result of rankSplit.
	lastPieceSequence, rank int64
}

// A pieceLayout says how a loaded chunk is divided. It has one piece if the chunk is small.
type pieceLayout struct {
	count int
	// crcs is nil unless the CRC of each piece is known.
	crcs []uint32
}

func (l pieceLayout) locatePiece(chunkSize, index int) (start, end int) {
	return index * chunkSize / l.count, (index + 1) * chunkSize / l.count
}

// planPieces needs no mutex. Loads run in parallel, but a route dispatches one chunk at a time, so it also computes
// the CRCs that the transport will need.
func planPieces(loaded *buffer.Buffer, maxChunkBytes int, needsCRC bool) pieceLayout {
	layout := pieceLayout{count: 1}
	if maxChunkBytes > 0 && loaded.Len() > maxChunkBytes+buffer.ChunkFramingBytes {
		// The other half of the framing is left for the header.
		pieceBytes := maxChunkBytes + buffer.ChunkFramingBytes/2
		layout.count = min((loaded.Len()+pieceBytes-1)/pieceBytes, maxPieceCount)
	}
	if needsCRC && layout.count == 1 {
		layout.crcs = []uint32{loaded.ComputeCRC()}
	} else if needsCRC {
		for index := range layout.count {
			start, end := layout.locatePiece(loaded.Len(), index)
			layout.crcs = append(layout.crcs, buffer.UpdateCRC(0, loaded.Bytes()[start:end]))
		}
	}
	return layout
}

// needsSplit reports whether a ready chunk must travel as pieces.
func (s *sender) needsSplit(d *delivery) bool {
	remoteMask := d.unsentMask &^ s.members.view.computeRegionMask(s.members.ownRegion)
	return d.split == nil && remoteMask != 0 && (d.layout.count > 1 || d.Binding != nil)
}

// mayStartSplit limits the chunks of one demand whose pieces take turns. One for each neighbor keeps the traffic to
// every target even, and a target without credit from leaving a link idle. Half of the memory stays for the chunks that
// are loading or being committed.
func (s *sender) mayStartSplit(d *delivery) bool {
	var count int
	var size units.Bytes
	for _, open := range s.splits {
		if open.whole.DemandMask != d.DemandMask || open.pieces[len(open.pieces)-1].unsentMask == 0 {
			continue
		}
		size += open.size
		if open.routedCount < len(open.pieces) {
			count++
		}
	}
	return count < s.neighborCount && hasCapacity(size, d.wireSize, s.memoryLimit/2) &&
		hasCapacity(size, d.wireSize, units.Bytes(s.members.view.topology.GetMaxInFlightBytes()/openInFlightDivisor))
}

// startSplit divides a ready chunk for its unsent destinations, and returns the first piece.
func (s *sender) startSplit(whole *delivery) *delivery {
	created := &split{
		whole: whole, size: whole.wireSize, binding: whole.Binding, missingMask: whole.unsentMask,
		isRepeated: whole.rejectionCount > 0, backlogCounts: make([]int, bits.Len32(whole.unsentMask)),
		lastPieceSequence: s.pieceSequence,
	}
	if created.binding == nil {
		created.binding = &Binding{}
	}
	source := whole.payload
	for index := range whole.layout.count {
		slice := source.buffer.Slice(whole.layout.locatePiece(source.buffer.Len(), index))
		if whole.layout.crcs != nil {
			slice.SetCRC(whole.layout.crcs[index])
		}
		piece := newDelivery(Delivery{Mask: whole.unsentMask, DemandMask: whole.DemandMask, Size: units.Bytes(slice.Len())})
		piece.id = s.deliveries.addEntry(piece)
		piece.split = created
		piece.RemainingBytes = units.Bytes(whole.estimateRemainingWireBytes())
		source.userCount++
		piece.payload = &payload{
			buffer: slice, size: piece.Size, userCount: 1, releaseAccount: func() { s.relay.cache.removeUser(source) },
		}
		created.pieces = append(created.pieces, piece)
	}
	whole.unsentMask = 0
	s.splits = append(s.splits, created)
	return created.pieces[0]
}

// takeNextPiece is called when piece has got a route. It returns the one that may follow now, or nil.
func (c *split) takeNextPiece(piece *delivery) *delivery {
	if c.routedCount == len(c.pieces) || c.pieces[c.routedCount] != piece {
		return nil
	}
	if c.routedCount++; c.routedCount == len(c.pieces) {
		return nil
	}
	return c.pieces[c.routedCount]
}

// isRouteExcluded reports whether the next piece of c must not take r.
func (s *sender) isRouteExcluded(c *split, r *route) bool {
	if pinned := c.route; pinned != nil && pinned != r && pinned.mask&r.mask != 0 && !pinned.window.isImpaired &&
		slices.Contains(s.scheduler.routes, pinned) {
		return true
	}
	return slices.ContainsFunc(r.tree.children,
		func(child *tree) bool { return r.backlog.countsByTarget[c.binding.targets[child.region]] > 0 })
}

// bindTree returns a copy of t with the targets of c, which it selects where they are missing or lost.
func (s *sender) bindTree(c *split, t *tree, now time.Time) *tree {
	if b := c.binding; b.targets == nil {
		b.slot = s.newTargetSelector().selectSlot(s.members.getOwnPeer().GetSlots(), c.missingMask)
		b.bindTime = now
		b.targets = map[string]gatewayKey{}
	}
	bound := &tree{region: t.region, localMask: t.localMask}
	for _, child := range t.children {
		subtree := s.bindTree(c, child, now)
		if child.localMask != 0 || c.isRepeated {
			if !s.isUsableTarget(c.binding.targets[child.region]) {
				s.replaceTarget(c, child.region, now)
			}
			subtree.target = c.binding.targets[child.region]
		}
		bound.children = append(bound.children, subtree)
	}
	return bound
}

// isUsableTarget accepts a draining gateway, which finishes the chunks that it has begun.
func (s *sender) isUsableTarget(key gatewayKey) bool {
	peer := s.members.view.peers[key]
	return peer != nil && !peer.GetSuspected() && !s.relayFaults.isFaulty(key)
}

// replaceTarget selects another target in region. The pieces at the former one are then found to be lost.
func (s *sender) replaceTarget(c *split, region string, now time.Time) {
	b := c.binding
	former := b.targets[region]
	next := s.newTargetSelector().selectTarget(region, b.slot, former)
	if next == 0 || next == former {
		return
	}
	for _, open := range s.splits {
		if open.binding != b {
			continue
		}
		s.clearBacklog(open, s.members.view.computeRegionMask(region))
		for _, piece := range open.pieces {
			if former != 0 {
				piece.failureCount = 0
				s.detector.suspectChunk(piece.id, now)
			}
		}
	}
	b.targets[region] = next
}

// recordPieceFailure counts a transmission of piece that did not reach the destinations in mask. The cause may be a
// target that only its neighbors cannot reach.
func (s *sender) recordPieceFailure(piece *delivery, mask uint32, now time.Time) {
	if piece.failureCount++; piece.failureCount < maxPieceFailureCount {
		return
	}
	v := s.members.view
	for region := range piece.split.binding.targets {
		if v.isRelayRegion(region) || v.computeRegionMask(region)&mask != 0 {
			s.replaceTarget(piece.split, region, now)
		}
	}
}

// recoverPiece prepares the resend of a piece. It returns l without the holders that cannot resend it: those that
// would deliver it to themselves instead of the target.
func (s *sender) recoverPiece(piece *delivery, l loss, now time.Time) loss {
	if l.lostMask != 0 {
		s.recordPieceFailure(piece, l.lostMask, now)
	}
	v := s.members.view
	l.chunkStates = maps.Clone(l.chunkStates)
	for key, state := range l.chunkStates {
		region := s.members.getRegion(key)
		if v.computeRegionMask(region)&(l.lostMask|l.delayedMask) != 0 && piece.split.binding.targets[region] != key {
			state.isRetained = false
			l.chunkStates[key] = state
		}
	}
	return l
}

// endSplits ends the pieces of whole for the destinations in mask. result is their acknowledgement, or nil.
func (s *sender) endSplits(whole *delivery, mask uint32, result *wire.ChunkResult, now time.Time) {
	s.splits = slices.DeleteFunc(s.splits, func(c *split) bool {
		if c.whole != whole {
			return false
		}
		s.clearBacklog(c, mask)
		c.missingMask &^= mask
		isResent := slices.ContainsFunc(c.pieces, func(piece *delivery) bool { return piece.resendDelay > 0 })
		if c.missingMask == 0 && result != nil && !result.GetRetransmitted() && !isResent {
			s.detector.sampleLatency(c.pieces[len(c.pieces)-1].id, now)
		}
		for index, piece := range c.pieces {
			if result != nil {
				// The other pieces have also waited for the last.
				piece.recordLatency(result, index == len(c.pieces)-1 && !isResent, now)
			}
			piece.endAssignments(mask)
			piece.missingMask &^= mask
			s.detector.stopAwaiting(piece.id, mask)
			if c.missingMask == 0 {
				s.relay.cache.removeUser(piece.payload)
				s.forgetDelivery(piece)
			}
		}
		return c.missingMask == 0
	})
}

// handleSplitRejection has the chunk of c loaded and sent again for a destination that did not accept it.
func (s *sender) handleSplitRejection(c *split, result *wire.ChunkResult, now time.Time) {
	whole := c.whole
	mask := uint32(1) << result.GetDestinationIndex()
	if c.isRepeated && result.GetOutcome() == wire.ChunkOutcome_CHUNK_OUTCOME_CORRUPT {
		var carriers []gatewayKey
		for region, key := range c.binding.targets {
			if s.members.view.isRelayRegion(region) && c.route != nil && c.route.tree.prune(mask).hasRegion(region) {
				carriers = append(carriers, key)
			}
		}
		if s.relayFaults.recordFault(carriers) {
			whole.rejectionCount = 0
		}
	}
	s.endSplits(whole, mask, nil, now)
	whole.recordRejection(describeRejection(result))
	s.startTimer(whole.resendBackoff.NextBackOff(), func() {
		if s.deliveries.entries[whole.id] == whole && whole.missingMask&mask != 0 {
			s.returnToPipeline(whole, mask)
			s.advanceDeliveries()
		}
	})
}

// sumUnroutedPieceBytes returns the size of the pieces that have never had a route.
func (s *sender) sumUnroutedPieceBytes() (total units.Bytes) {
	for _, c := range s.splits {
		total += c.size * units.Bytes(len(c.pieces)-c.routedCount) / units.Bytes(len(c.pieces))
	}
	return total
}
