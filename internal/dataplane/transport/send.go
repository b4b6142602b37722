package transport

import (
	"context"
	"fmt"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A Chunk is what SendChunk sends.
type Chunk struct {
	Lane uint32
	// Header is encrypted and authenticated.
	Header []byte
	// Payload is at most checked for corruption, so the caller must seal it.
	Payload *buffer.Buffer
	// OmitsCRC saves both ends a pass over Payload. The receiver's handler may then get a corrupt copy.
	OmitsCRC bool
	// The receiver has a slot outside ExcludedSlots, and one of this node's if that is possible.
	ExcludedSlots wire.SlotMask
	// TargetID, if not empty, is the only receiver. It may be draining, and need not be a neighbor.
	TargetID string
}

// A chunkRequest is one call of SendChunk.
type chunkRequest struct {
	payload       *buffer.Buffer
	suffix        []byte
	hasCRC        bool
	bodySize      units.Bytes
	sequence      uint64
	excludedSlots wire.SlotMask
	targetID      string
	// transfer is set on dispatch.
	transfer *transfer
	// events receives nil on dispatch and then the outcome, or only the error that prevents dispatch.
	events chan error
}

// SendChunk sends a chunk to one peer of region other than this node, and returns nil when that peer
// has confirmed receipt. A chunk waits for an eligible peer that has granted credit. Each peer gets the chunks of one
// lane in call order, but they may arrive in any order.
//
// If the chunk is dispatched, onDispatch (which may be nil) runs on the calling goroutine, and any
// error wraps ErrOutcomeUnknown. When ctx ends, the rest of the chunk is not sent.
// The caller keeps its reference to the payload and must not modify it.
func (n *Node) SendChunk(ctx context.Context, region string, chunk Chunk, onDispatch func()) error {
	var crc uint32
	if !chunk.OmitsCRC {
		crc = chunk.Payload.ComputeCRC()
	}
	request := &chunkRequest{
		payload: chunk.Payload,
		suffix:  encodeChunkSuffix(chunk.Header, chunk.Lane, crc),
		hasCRC:  !chunk.OmitsCRC,
		events:  make(chan error, 2),

		excludedSlots: chunk.ExcludedSlots,
		targetID:      chunk.TargetID,
	}
	request.bodySize = units.Bytes(chunk.Payload.Len() + len(request.suffix))
	switch {
	case len(chunk.Header) > MaxHeaderBytes:
		return fmt.Errorf("%w: chunk header of %d bytes, limit %d", ErrTooLarge, len(chunk.Header), MaxHeaderBytes)
	case request.bodySize > maxBodyBytes:
		return fmt.Errorf("%w: chunk of %d bytes, limit %d", ErrTooLarge, request.bodySize, maxBodyBytes)
	case ctx.Err() != nil:
		return ctx.Err()
	}
	n.mutex.Lock()
	queue := n.egress.ensureLink(region).enqueueChunk(chunk.Lane, request)
	n.mutex.Unlock()

	if isInterrupted, err := n.awaitEvent(ctx, request); err != nil {
		if isInterrupted && !n.withdrawChunk(queue, request) {
			// The request left the queue first, so its first event is already buffered.
			err = <-request.events
		}
		if err != nil {
			return err
		}
	}
	if onDispatch != nil {
		onDispatch()
	}
	isInterrupted, err := n.awaitEvent(ctx, request)
	if err != nil {
		// A payload that was corrupted in this memory must reach a destination, whose rejection makes the source
		// resend.
		chunk.Payload.ForgetCRC()
	}
	if isInterrupted {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		request.transfer.session.abortTransfer(request.transfer)
		return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	return err
}

// awaitEvent returns the request's next event, or the reason why the wait was interrupted.
func (n *Node) awaitEvent(ctx context.Context, request *chunkRequest) (isInterrupted bool, err error) {
	select {
	case err := <-request.events:
		return false, err
	case <-ctx.Done():
		return true, ctx.Err()
	case <-n.ctx.Done():
		return true, ErrClosed
	}
}

// withdrawChunk locks the mutex and removes request from queue. It reports whether request was still queued.
func (n *Node) withdrawChunk(queue *laneQueue, request *chunkRequest) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	index := slices.Index(queue.requests, request)
	if index >= 0 {
		queue.removeRequest(index)
	}
	return index >= 0
}
