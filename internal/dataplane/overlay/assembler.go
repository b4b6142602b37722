package overlay

import (
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/pacing"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// The window of complete chunks is at least baseCommitBytes, and baseCommitCount of them.
const (
	baseCommitBytes = 256 * units.MiB
	baseCommitCount = 8
)

// An assemblyKey identifies the pieces of one chunk at one destination.
type assemblyKey struct {
	origin gatewayKey
	pieceRange
	destinationIndex int
}

// An assembly holds the pieces that have arrived, by chunk ID.
type assembly map[uint64]*heldPiece

// A heldPiece is a user of a piece's payload, from its arrival until its chunk is complete.
type heldPiece struct {
	key     assemblyKey
	chunkID uint64
	origin  *origin
	record  *chunkRecord
	payload *payload
}

// An assembler joins the pieces of a relay's local destinations.
//
// A piece in an assembly holds no credit, or the pieces that complete it could never arrive. Backpressure comes from
// complete chunks instead, which drain whatever else happens: while they fill their window or the cache, new pieces wait with their
// credit. The sources' limits on started chunks bound the incomplete ones.
type assembler struct {
	assemblies    map[assemblyKey]assembly
	waitingPieces []*heldPiece
	// completeBytes is the size of the complete chunks whose handlers are running.
	completeBytes units.Bytes
	// commitBytes is its part that commits bounds. A streamed chunk is not in it, because its handler may wait for pieces
	// that are behind those with credit. largestBytes is the largest such chunk so far.
	commitBytes, largestBytes units.Bytes
	commits                   pacing.Window
}

// hasFullWindow reports whether further chunks would only queue for the store.
func (a *assembler) hasFullWindow() bool {
	return a.commitBytes >= a.commits.ScaleBytes(
		max(a.commits.PredictBytes(), baseCommitBytes, baseCommitCount*a.largestBytes),
	)
}

// startChunk counts a complete chunk until the result is called.
func (a *assembler) startChunk(size units.Bytes, isStreamed bool) (finish func()) {
	a.completeBytes += size
	if isStreamed {
		return func() { a.completeBytes -= size }
	}
	a.commitBytes += size
	a.largestBytes = max(a.largestBytes, size)
	startTime := time.Now()
	return func() {
		a.completeBytes -= size
		a.commitBytes -= size
		a.commits.RecordChunk(size, startTime, time.Since(startTime), time.Now())
	}
}

func (a *assembler) isIdle() bool { return len(a.assemblies) == 0 && len(a.waitingPieces) == 0 }

// receivePiece takes a piece for one local destination.
func (r *relay) receivePiece(piece *heldPiece) {
	piece.record.handlingMask |= 1 << piece.key.destinationIndex
	piece.record.heldPieces = append(piece.record.heldPieces, piece)
	piece.payload.userCount++
	piece.payload.holdCount++
	if piece.key.isStreamed {
		r.addPiece(piece) // The running handlers may be waiting for this chunk.
		return
	}
	r.assembler.waitingPieces = append(r.assembler.waitingPieces, piece)
	r.admitPieces()
}

func (r *relay) admitPieces() {
	a := &r.assembler
	for len(a.waitingPieces) > 0 && a.completeBytes < r.cache.capacity && !a.hasFullWindow() {
		piece := a.waitingPieces[0]
		a.waitingPieces = slices.Delete(a.waitingPieces, 0, 1)
		r.addPiece(piece)
	}
}

func (r *relay) addPiece(piece *heldPiece) {
	piece.payload.holdCount--
	piece.payload.mayExceedCache = true
	r.cache.updatePayload(piece.payload)
	pieces := r.assembler.assemblies[piece.key]
	if pieces == nil {
		pieces = assembly{}
		r.assembler.assemblies[piece.key] = pieces
	}
	if orphan := pieces[piece.chunkID]; orphan != nil {
		r.releasePiece(orphan)
	}
	pieces[piece.chunkID] = piece
	if uint64(len(pieces)) == piece.key.pieceCount {
		delete(r.assembler.assemblies, piece.key)
		r.startAssemblyHandler(piece.key, pieces)
	} else if len(pieces)%piecesPerReport == 0 && piece.key.origin != r.members.ownKey &&
		len(r.members.view.activePeersByRegion[r.members.ownRegion]) > 1 {
		r.origins.queueResult(piece.origin, &wire.ChunkResult{
			ChunkId: piece.chunkID, DestinationIndex: uint32(piece.key.destinationIndex),
			Outcome: wire.ChunkOutcome_CHUNK_OUTCOME_RECEIVED,
		})
	}
}

func (r *relay) releasePiece(piece *heldPiece) {
	piece.record.heldPieces = removeElement(piece.record.heldPieces, piece)
	r.cache.removeUser(piece.payload)
}

// dropPieces frees the pieces of record whose chunks are incomplete.
func (r *relay) dropPieces(record *chunkRecord) {
	a := &r.assembler
	for _, piece := range slices.Clone(record.heldPieces) {
		if pieces := a.assemblies[piece.key]; pieces[piece.chunkID] == piece {
			if delete(pieces, piece.chunkID); len(pieces) == 0 {
				delete(a.assemblies, piece.key)
			}
		} else {
			a.waitingPieces = removeElement(a.waitingPieces, piece)
			piece.payload.holdCount--
		}
		r.releasePiece(piece)
	}
}

// startAssemblyHandler runs HandleChunk on the pieces, whose memory completeBytes takes over. Its result has the ID of the first piece.
func (r *relay) startAssemblyHandler(key assemblyKey, complete assembly) {
	var size units.Bytes
	var pieces []*heldPiece
	var records []*chunkRecord
	for index := range key.pieceCount {
		piece := complete[key.firstID+index]
		piece.record.heldPieces = removeElement(piece.record.heldPieces, piece)
		size += piece.payload.size
		pieces = append(pieces, piece)
		records = append(records, piece.record)
	}
	finishChunk := r.assembler.startChunk(size, key.isStreamed)
	r.handlerCount++
	o := pieces[0].origin
	var buffers []*buffer.Buffer
	var contents [][]byte
	for _, piece := range pieces {
		buffers = append(buffers, piece.payload.buffer.Retain())
		contents = append(contents, piece.payload.buffer.Bytes())
		r.cache.removeUser(piece.payload)
	}
	r.workers.Go(func() {
		r.runChunkHandler(o, records, contents,
			&wire.ChunkResult{ChunkId: key.firstID, DestinationIndex: uint32(key.destinationIndex)})
		for _, content := range buffers {
			content.Release()
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.handlerCount--
		finishChunk()
		r.admitPieces()
	})
}
