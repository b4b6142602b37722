package overlay

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/chunk"
	"github.com/hopcopy/hopcopy/internal/dataplane/transport"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A relay passes chunks to their next regions and to the local destinations, and retains them for resending.
// It makes no routing decision: it follows headers and the orders of a chunk's source.
type relay struct {
	*executor
	members   *membership
	messenger *messenger
	origins   *originTable
	transport *transport.Node
	logger    *slog.Logger

	handleChunk ChunkHandler

	cache     payloadCache
	assembler assembler
	// elasticBytes is the size of the queued branches that hold no credit.
	elasticBytes units.Bytes
	// nextHops is keyed by region.
	nextHops                  map[string]*nextHop
	branchCount, handlerCount int
}

// A chunkRecord is what a gateway knows about one unsettled chunk.
type chunkRecord struct {
	// generation counts the calls of distributeChunk.
	generation   uint32
	branches     []*branch
	handlingMask uint32
	// acknowledgements are kept so that a lost one is repeated without the payload.
	acknowledgements []*wire.ChunkResult
	acknowledgedMask uint32
	retained         *payload
	// heldPieces has one element for each local destination whose chunk is incomplete.
	heldPieces []*heldPiece
}

// A branch is the transmission of one chunk to one next region.
type branch struct {
	origin  *origin
	chunkID uint64
	hop     *nextHop
	// mask holds the destinations at and below the next region.
	mask      uint32
	slots     wire.SlotMask
	target    gatewayKey
	startTime time.Time
	cancel    context.CancelFunc
	payload   *payload
	// isQueued is true until the transport has dispatched the chunk.
	isQueued bool
	// isElastic is true if the branch waits without holding the credit of its payload.
	isElastic bool
	// isSuperseded is true if the branch was canceled because nobody needs it.
	isSuperseded bool
	firstHop     *firstHop
}

// A firstHop is the source's interest in the branches that leave it.
type firstHop struct {
	backlog *backlog
	// laneGroup is as in header.
	laneGroup uint16
	// mayOmitCRC allows a hop to a leaf without a CRC. HandleChunk then rejects a corrupt copy, and the resend costs
	// the same.
	mayOmitCRC bool
	onDispatch func()
	// onEnd receives the destinations of a branch that ended without leaving the source, or zero.
	onEnd func(unsentMask uint32)
}

func newRelay(config Config, origins *originTable, cacheBytes units.Bytes) *relay {
	r := &relay{
		executor:    origins.members.executor,
		members:     origins.members,
		messenger:   origins.messenger,
		origins:     origins,
		logger:      config.Logger,
		handleChunk: config.HandleChunk,
		cache:       payloadCache{capacity: cacheBytes},
		assembler:   assembler{assemblies: map[assemblyKey]assembly{}},
		nextHops:    map[string]*nextHop{},
	}
	origins.onSettle = r.discardChunk
	origins.onOrphan = r.orphanChunk
	return r
}

func (r *relay) isIdle() bool {
	return r.branchCount == 0 && r.handlerCount == 0 && r.assembler.isIdle()
}

// waitsForHandlers reports whether more chunks wait for a local destination than for a next hop.
func (r *relay) waitsForHandlers() bool {
	return r.handlerCount+len(r.assembler.waitingPieces) > r.branchCount
}

func (r *relay) receiveChunk(received *transport.Received) {
	p := &payload{
		buffer:         received.Payload,
		size:           units.Bytes(received.Payload.Len()),
		releaseAccount: received.ReleaseCredit,
		reportFinished: received.ReportFinished,
		isCacheable:    true,
		userCount:      1,
	}
	h, err := decodeHeader(received.Header, computeGatewayKey(received.FromID))
	if err != nil {
		r.logger.Warn("chunk dropped", "error", err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	defer r.cache.removeUser(p)
	if err != nil || r.isClosed() {
		return
	}
	if o := r.origins.ensureOrigin(h.origin); o.chunks.advanceWatermark(h.watermark) {
		o.recordRelease()
	}
	r.distributeChunk(h, p, nil)
}

// distributeChunk starts a branch for each child of h.tree and a handler for each local
// destination. The caller must be a user of p, or call updatePayload afterwards.
func (r *relay) distributeChunk(h header, p *payload, first *firstHop) {
	if !h.isValid() {
		return
	}
	o := r.origins.ensureOrigin(h.origin)
	record := o.chunks.ensureRecord(h.chunkID)
	if record == nil {
		return
	}
	record.generation++
	if p.isCacheable && len(h.tree.children) > 0 && record.retained != p {
		r.cache.dropRetention(record)
		record.retained = p
		p.record = record
	}
	for _, child := range h.tree.children {
		childHeader := h
		childHeader.tree = child
		r.startBranch(record, childHeader, &branch{
			origin: o, chunkID: h.chunkID, hop: r.ensureNextHop(child.region), mask: child.computeMask(),
			slots: h.slots, target: child.target, startTime: time.Now(), payload: p, isQueued: true, firstHop: first,
		})
	}
	r.repeatAcknowledgements(o, record, h.tree.localMask)
	for index := range bitmask.IterateIndexes(h.tree.localMask &^ record.handlingMask &^ record.acknowledgedMask) {
		if h.pieceCount > 0 {
			r.receivePiece(&heldPiece{assemblyKey{h.origin, h.pieceRange, index}, h.chunkID, o, record, p})
		} else {
			r.startChunkHandler(o, record, p, &wire.ChunkResult{ChunkId: h.chunkID, DestinationIndex: uint32(index)})
		}
	}
}

func (r *relay) startBranch(record *chunkRecord, h header, b *branch) {
	ctx, cancel := context.WithCancel(r.ctx)
	b.cancel = cancel
	b.payload.userCount++
	// A piece that waits for its target would otherwise keep its lane from the pieces for all other targets.
	b.isElastic = b.target != 0 && b.payload.isCacheable && r.elasticBytes+b.payload.size <= r.cache.capacity/2
	if b.isElastic {
		r.elasticBytes += b.payload.size
	} else {
		b.payload.holdCount++
	}
	if b.firstHop != nil {
		b.firstHop.backlog.addBranch(b.target, b.startTime)
	}
	record.branches = append(record.branches, b)
	b.hop.branches[b] = struct{}{}
	r.branchCount++
	r.workers.Go(func() {
		defer cancel()
		err := r.runBranch(ctx, h, b)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		record.branches = removeElement(record.branches, b)
		r.endBranch(b, err)
	})
}

func (r *relay) runBranch(ctx context.Context, h header, b *branch) error {
	outgoing := transport.Chunk{
		Lane:     h.computeLane(),
		Header:   h.encode(r.members.ownKey),
		Payload:  b.payload.buffer,
		OmitsCRC: b.firstHop != nil && b.firstHop.mayOmitCRC && len(h.tree.children) == 0,

		ExcludedSlots: ^h.slots,
	}
	if b.target != 0 {
		v := r.members.waitForPeer(ctx, b.target)
		if v == nil {
			return transport.ErrUnreachable
		}
		outgoing.TargetID = v.peers[b.target].GetId()
	}
	return r.transport.SendChunk(ctx, h.tree.region, outgoing, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.dequeueBranch(b)
		if b.firstHop != nil {
			b.firstHop.onDispatch()
		}
	})
}

func (r *relay) endBranch(b *branch, err error) {
	var unsentMask uint32
	switch {
	case err == nil || b.isSuperseded:
	case errors.Is(err, transport.ErrTooLarge):
		r.origins.queueResult(b.origin, &wire.ChunkResult{
			ChunkId: b.chunkID, Outcome: wire.ChunkOutcome_CHUNK_OUTCOME_UNDELIVERABLE, Reply: []byte(err.Error()),
		})
	case b.isQueued && b.firstHop != nil:
		unsentMask = b.mask
	default:
		b.payload.hasFailedBranch = true
		r.reportSendFailure(b.origin, b.chunkID)
	}
	r.dequeueBranch(b)
	delete(b.hop.branches, b)
	r.branchCount--
	r.cache.removeUser(b.payload)
	if b.firstHop != nil {
		b.firstHop.onEnd(unsentMask)
	}
}

// dequeueBranch records that b no longer waits for credit. It is idempotent.
func (r *relay) dequeueBranch(b *branch) {
	if !b.isQueued {
		return
	}
	b.isQueued = false
	if b.firstHop != nil {
		b.firstHop.backlog.removeBranch(b.target)
	}
	if b.isElastic {
		r.elasticBytes -= b.payload.size
	} else {
		b.payload.holdCount--
	}
	r.cache.updatePayload(b.payload)
}

func (r *relay) startChunkHandler(o *origin, record *chunkRecord, p *payload, result *wire.ChunkResult) {
	record.handlingMask |= 1 << result.GetDestinationIndex()
	p.userCount++
	p.holdCount++
	r.handlerCount++
	r.workers.Go(func() {
		r.runChunkHandler(o, []*chunkRecord{record}, [][]byte{p.buffer.Bytes()}, result)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		p.holdCount--
		r.handlerCount--
		r.cache.removeUser(p)
	})
}

// runChunkHandler runs HandleChunk, and completes and sends result. records are those of the chunk or of its pieces.
func (r *relay) runChunkHandler(o *origin, records []*chunkRecord, pieces [][]byte, result *wire.ChunkResult) {
	reply, err := runHandler(r.members, r.handleChunk, o.key, int(result.GetDestinationIndex()), pieces)
	if err != nil && !r.isClosed() {
		r.logger.Warn("chunk rejected", "destination_index", result.GetDestinationIndex(), "error", err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	destinationMask := uint32(1) << result.GetDestinationIndex()
	for _, record := range records {
		record.handlingMask &^= destinationMask
		if err == nil {
			record.acknowledgedMask |= destinationMask
		}
	}
	if err == nil {
		result.Reply = reply
		records[0].acknowledgements = append(records[0].acknowledgements, &wire.ChunkResult{
			ChunkId:          result.GetChunkId(),
			DestinationIndex: result.GetDestinationIndex(),
			Reply:            reply,
			Retransmitted:    true,
		})
	} else {
		result.Outcome = wire.ChunkOutcome_CHUNK_OUTCOME_REJECTED
		result.Reply = []byte(err.Error())
	}
	if errors.Is(err, chunk.ErrInvalid) {
		result.Outcome = wire.ChunkOutcome_CHUNK_OUTCOME_CORRUPT
	}
	r.origins.queueResult(o, result)
}

func (r *relay) repeatAcknowledgements(o *origin, record *chunkRecord, mask uint32) {
	for _, result := range record.acknowledgements {
		if mask&(1<<result.GetDestinationIndex()) != 0 {
			r.origins.queueResult(o, result)
		}
	}
}

// discardChunk frees the resources of a settled chunk.
func (r *relay) discardChunk(record *chunkRecord) {
	for _, b := range record.branches {
		b.isSuperseded = true
		if b.isQueued {
			b.cancel()
		} else {
			time.AfterFunc(inspectionInterval, b.cancel) // An acknowledgement may overtake the confirmation.
		}
	}
	r.cache.dropRetention(record)
	r.dropPieces(record)
}

// orphanChunk frees what only the departed source of a chunk could use. The other pieces of a chunk may still arrive.
func (r *relay) orphanChunk(record *chunkRecord) {
	r.cache.dropRetention(record)
	if len(record.heldPieces) > 0 {
		r.startTimer(topologySkew, func() { r.dropPieces(record) })
	}
}

// supersedeBranches cancels the branches that lead only to destinations in mask.
func (r *chunkRecord) supersedeBranches(mask uint32) {
	for _, b := range r.branches {
		if b.mask&^mask == 0 {
			b.isSuperseded = true
			b.cancel()
		}
	}
}

func removeElement[T comparable](elements []T, element T) []T {
	return slices.DeleteFunc(elements, func(other T) bool { return other == element })
}
