package overlay

// This file holds the sender's reactions to what other gateways say about its chunks.

import (
	"fmt"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/wire"
)

func (s *sender) handleChunkResults(results *wire.ChunkResults) {
	now := time.Now()
	mayOpenWindow := false
	for _, result := range results.GetResults() {
		d := s.deliveries.entries[result.GetChunkId()]
		if d == nil || d.missingMask == 0 {
			continue
		}
		destinationMask := d.missingMask & d.getWhole().missingMask & (1 << result.GetDestinationIndex())
		switch outcome := result.GetOutcome(); {
		case outcome == wire.ChunkOutcome_CHUNK_OUTCOME_SEND_FAILED:
			s.detector.suspectChunk(d.id, now)
		case outcome == wire.ChunkOutcome_CHUNK_OUTCOME_UNDELIVERABLE:
			// Any relay can say so, so it counts only if the chunk is then found lost.
			d.refusal = result.GetReply()
			s.detector.suspectChunk(d.id, now)
		case destinationMask == 0:
		case outcome == wire.ChunkOutcome_CHUNK_OUTCOME_RECEIVED:
			if d.split != nil {
				s.addBacklog(d.split, destinationMask, -piecesPerReport)
			}
		case outcome == wire.ChunkOutcome_CHUNK_OUTCOME_ACKNOWLEDGED:
			whole := d.getWhole()
			whole.recordAcknowledgement(result, now)
			s.detector.stopAwaiting(whole.id, destinationMask)
			if whole.missingMask == 0 && whole.resendDelay == 0 && !result.GetRetransmitted() {
				s.detector.sampleLatency(whole.id, now)
			}
			s.endSplits(whole, destinationMask, result, now)
			mayOpenWindow = len(s.splits) > 0
		case d.split != nil:
			s.handleSplitRejection(d.split, result, now)
		default:
			d.wasCorrupt = d.wasCorrupt || outcome == wire.ChunkOutcome_CHUNK_OUTCOME_CORRUPT
			s.detector.suspectChunk(d.id, now)
			d.recordRejection(describeRejection(result))
		}
	}
	if mayOpenWindow {
		s.advanceDeliveries()
	}
}

// handleDelayNotice sends less on the routes of the waiting chunks, and queries those that could avoid a slow link.
func (s *sender) handleDelayNotice(from gatewayKey, notice *wire.DelayNotice) {
	now := time.Now()
	isSlow := notice.GetSlowRegion() != ""
	var detourMask uint32
	if isSlow {
		s.resender.recordSlowLink(from, notice.GetSlowRegion(), now)
		detourMask = s.resender.findDetourMask(from, 1<<len(s.members.view.topology.GetDestinationRegions())-1, now)
	}
	for chunkID := range iterateIDs(notice.GetChunkIds()) {
		d := s.deliveries.entries[chunkID]
		if d == nil {
			continue
		}
		for _, a := range d.assignments {
			switch {
			case !a.route.tree.hasRegion(s.members.getRegion(from)):
			case isSlow:
				a.route.window.recordSlowLink(now)
			default:
				a.route.window.recordLongQueue(a.sendTime, now)
			}
		}
		if d.missingMask&detourMask != 0 {
			s.detector.suspectChunk(chunkID, now)
		}
	}
}

func (s *sender) handleStatusReport(from gatewayKey, report *wire.StatusReport) {
	for _, region := range report.GetSlowRegions() {
		s.resender.recordSlowLink(from, region, time.Now())
	}
	s.detector.handleStatusReport(from, report)
	s.resender.flushOrders()
}

// recoverChunk makes the cheapest holders of a chunk send it to the destinations of l.
func (s *sender) recoverChunk(l loss, now time.Time) {
	d := s.deliveries.entries[l.chunkID]
	if d.refusal != nil && l.lostMask != 0 && d.missingMask != 0 {
		d.getWhole().recordRejection(fmt.Errorf("%w: %.200q", ErrUndeliverable, d.refusal))
		d.refusal = nil
	}
	if d.wasCorrupt && l.lostMask != 0 {
		s.attributeCorruption(d, l)
	}
	// The departure of the relay starts another query.
	if d.missingMask == 0 || slices.ContainsFunc(d.carriers, s.isFaultyPeer) {
		return
	}
	if d.split != nil {
		l = s.recoverPiece(d, l, now)
	}
	resends := s.resender.planRecovery(l, d.rejectionCount > 0, now)
	var resentMask uint32
	for _, planned := range resends {
		if s.startResend(d, planned, l.chunkStates[planned.holder], now) {
			resentMask |= planned.tree.computeMask()
		}
	}
	for key, state := range l.chunkStates {
		// A ResendOrder implies the cancellation, which by itself could evict the chunk.
		hasOrder := key != s.members.ownKey &&
			slices.ContainsFunc(resends, func(r resend) bool { return r.holder == key })
		if state.delayedMask&resentMask != 0 && !hasOrder {
			s.resender.queueCancelOrder(key, state.generation, d.id, resentMask|d.Mask&^d.missingMask)
		}
	}
	s.advanceDeliveries()
}

// attributeCorruption counts a corrupt transmission against its relays. If one of them is faulty, the delivery
// does not fail because of it.
func (s *sender) attributeCorruption(d *delivery, l loss) {
	d.carriers = l.listCarriers(s.members.view, d.lastChunkStates)
	d.lastChunkStates = l.chunkStates
	// A gateway that has left does not say whether it carried the chunk.
	hasAllCarriers := l.sendTime.After(s.members.lastDepartureTime)
	if hasAllCarriers && s.relayFaults.recordFault(d.carriers) {
		d.rejectionCount = 1
	}
	d.wasCorrupt = false
}

func (s *sender) isFaultyPeer(key gatewayKey) bool {
	return s.relayFaults.isFaulty(key) && s.members.view.peers[key] != nil
}

// startResend reports false if the resend must wait for a reload that serves other destinations.
func (s *sender) startResend(d *delivery, planned resend, holderState chunkState, now time.Time) bool {
	t := planned.tree
	mask := planned.tree.computeMask()
	isOwn := planned.holder == s.members.ownKey
	if isOwn && d.payload == nil && d.unsentMask != 0 {
		d.hasDeferredResend = true
		return false
	}
	d.resendDelay = d.resendBackoff.NextBackOff()
	d.endAssignments(mask)
	s.resender.reserveLinks(t, d.wireSize, now)
	// A chunk that only changes queues at its holder repeats no byte.
	isRepeated := mask&^holderState.delayedMask != 0 || holderState.isPartlySent
	switch {
	case !isOwn:
		s.resender.queueResendOrder(planned.holder, holderState.generation, s.trackTransmission(d, t, nil, now))
		if isRepeated {
			s.resender.countResend(t, d.wireSize)
		}
	case d.payload != nil:
		// The chunk is still loaded, because another destination waits for a route.
		s.relay.distributeChunk(s.trackTransmission(d, t, nil, now), d.payload, s.newResendHop(d, t, isRepeated))
	default:
		d.resendTree = t
		d.isRepeated = isRepeated
		s.returnToPipeline(d, mask)
	}
	return true
}

// newResendHop counts a repeated chunk as resent when it leaves the source.
func (s *sender) newResendHop(d *delivery, t *tree, isRepeated bool) *firstHop {
	hop := s.newFirstHop(d, &s.resendBacklog)
	hop.onDispatch = func() {
		if isRepeated {
			isRepeated = false
			s.resender.countResend(t, d.wireSize)
		}
		s.advanceDeliveries()
	}
	return hop
}
