package overlay

import (
	"time"

	"github.com/hopcopy/hopcopy/internal/dataplane/transport"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A chunkState is the state of a chunk at one gateway; see ChunkState.
type chunkState struct {
	pendingMask, delayedMask, acknowledgedMask uint32
	isRetained, isPartlySent                   bool
	generation                                 uint32
}

func decodeChunkState(encoded *wire.ChunkState) chunkState {
	return chunkState{
		pendingMask: encoded.GetPendingMask(), delayedMask: encoded.GetDelayedMask(),
		acknowledgedMask: encoded.GetAcknowledgedMask(), generation: encoded.GetGeneration(),
		isRetained: encoded.GetRetained(), isPartlySent: encoded.GetPartlySent(),
	}
}

func (h chunkState) encode(chunkIDs *idSet) *wire.ChunkState {
	return &wire.ChunkState{
		ChunkIds:         encodeIDs(chunkIDs),
		PendingMask:      h.pendingMask,
		DelayedMask:      h.delayedMask,
		AcknowledgedMask: h.acknowledgedMask,
		Generation:       h.generation,
		Retained:         h.isRetained,
		PartlySent:       h.isPartlySent,
	}
}

func (r *chunkRecord) buildChunkState(now time.Time) chunkState {
	state := chunkState{
		pendingMask:      r.handlingMask,
		acknowledgedMask: r.acknowledgedMask,
		isRetained:       r.retained != nil,
		generation:       r.generation,
	}
	for _, b := range r.branches {
		if b.hop.isDelayed(b, now) {
			state.delayedMask |= b.mask
			state.isPartlySent = state.isPartlySent || !b.isQueued
		} else {
			state.pendingMask |= b.mask
		}
	}
	return state
}

// handleStatusQuery reports what this gateway has of the queried chunks.
func (r *relay) handleStatusQuery(from gatewayKey, query *wire.StatusQuery) {
	now := time.Now()
	o := r.origins.ensureOrigin(from)
	groups := idGroups[chunkState]{}
	for missingMask, chunkIDs := range query.GetChunkIds() {
		for chunkID := range iterateIDs(chunkIDs) {
			// A faulty relay may have passed on a false watermark, which would make this gateway drop open chunks.
			o.chunks.watermark = min(o.chunks.watermark, chunkID)
			var state chunkState
			if record := o.chunks.records[chunkID]; record != nil {
				state = record.buildChunkState(now)
				r.repeatAcknowledgements(o, record, missingMask)
			}
			groups.addID(state, chunkID)
		}
	}
	report := &wire.StatusReport{Sequence: query.GetSequence()}
	for state, chunkIDs := range groups {
		report.ChunkStates = append(report.ChunkStates, state.encode(chunkIDs))
	}
	for region, hop := range r.nextHops {
		if hop.link.Health != transport.Flowing || hop.link.Unreachable {
			report.SlowRegions = append(report.SlowRegions, region)
		}
	}
	r.messenger.sendMessage(from, &wire.OverlayMessage{Body: &wire.OverlayMessage_StatusReport{StatusReport: report}})
}

func (r *relay) handleResendOrder(from gatewayKey, order *wire.ResendOrder) {
	h, err := decodeHeader(order.GetHeader(), from)
	if err != nil || h.origin != from {
		return
	}
	for h.chunkID = range iterateIDs(order.GetChunkIds()) {
		r.resendRetainedChunk(h, order.GetGeneration())
	}
}

// resendRetainedChunk distributes a retained chunk again, or reports that it was evicted.
func (r *relay) resendRetainedChunk(h header, generation uint32) {
	o := r.origins.ensureOrigin(h.origin)
	record := o.chunks.records[h.chunkID]
	if record == nil || record.generation != generation {
		return
	}
	p := record.retained
	if p == nil {
		r.reportSendFailure(o, h.chunkID)
		return
	}
	p.hasFailedBranch = false
	record.supersedeBranches(h.tree.computeMask())
	r.distributeChunk(h, p, nil)
	r.cache.updatePayload(p)
}

// handleCancelOrder ends the delayed branches of chunks that take another path.
func (r *relay) handleCancelOrder(from gatewayKey, order *wire.CancelOrder) {
	records := r.origins.ensureOrigin(from).chunks.records
	for chunkID := range iterateIDs(order.GetChunkIds()) {
		if record := records[chunkID]; record != nil && record.generation == order.GetGeneration() {
			record.supersedeBranches(order.GetDestinationMask())
		}
	}
}

func (r *relay) reportSendFailure(o *origin, chunkID uint64) {
	r.origins.queueResult(o, &wire.ChunkResult{ChunkId: chunkID, Outcome: wire.ChunkOutcome_CHUNK_OUTCOME_SEND_FAILED})
}
