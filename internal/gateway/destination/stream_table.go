package destination

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/dataplane/chunk"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A partWriter stages a part in the destination's store.
type partWriter func(ctx context.Context, upload store.Upload, part store.Part, content *partStream) error

type streamKey struct {
	sourceID string
	streamID uint64
}

// A streamTable holds a destination's open streams.
type streamTable struct {
	destinationIndex int
	writePart        partWriter
	tokens           *tokenValidator
	// heldParts is nil unless the store needs whole parts.
	heldParts *HeldPartPool
	workers   sync.WaitGroup

	mutex   sync.Mutex
	streams map[streamKey]*partStream
}

// handleRange returns when the store has read the range in body, or for the last one when the part is durable.
func (t *streamTable) handleRange(ctx context.Context, body chunk.Body, content store.Content) error {
	return t.ensureStream(ctx, body.Part.Stream.ID, body).supplyRange(ctx, body.Part, content)
}

// handleReservation returns when the stream has its memory.
func (t *streamTable) handleReservation(ctx context.Context, body chunk.Body) error {
	return t.ensureStream(ctx, body.Reservation.StreamID, body).waitForMemory(ctx)
}

func (t *streamTable) ensureStream(ctx context.Context, id uint64, body chunk.Body) *partStream {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := streamKey{body.Token.GetGatewayId(), id}
	t.applyOpenStreams(key, body.OpenStreams)
	if stream := t.streams[key]; stream != nil {
		return stream
	}
	stream := &partStream{ranges: map[int]*streamRange{}, crc: checksum.CRC{Algorithm: checksum.CRC32C}}
	stream.ctx, stream.cancelWaits = context.WithCancelCause(ctx)
	if t.streams == nil {
		t.streams = map[streamKey]*partStream{}
	}
	t.streams[key] = stream
	t.workers.Go(func() { t.watchToken(stream, body.Token) })
	t.workers.Go(func() {
		stream.end(t.writeStream(ctx, key, stream, body.Reservation))
		stream.cancelWaits(errStreamClosed)
		time.AfterFunc(rangeTimeout, func() {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			delete(t.streams, key)
		})
	})
	return stream
}

// applyOpenStreams renews the streams that the source of carrier still sends to this destination, and closes its
// others. A stream that is newer than carrier may have opened after the list was made. It requires mutex.
func (t *streamTable) applyOpenStreams(carrier streamKey, openStreams []chunk.OpenStream) {
	now := time.Now()
	for key, stream := range t.streams {
		if key.sourceID != carrier.sourceID || stream.ctx.Err() != nil {
			continue
		}
		index := slices.IndexFunc(openStreams, func(open chunk.OpenStream) bool { return open.ID == key.streamID })
		if index >= 0 && openStreams[index].Mask&(1<<t.destinationIndex) != 0 {
			stream.renewalTime.Store(&now)
		} else if index >= 0 || key.streamID < carrier.streamID {
			stream.cancelWaits(errStreamClosed)
		}
	}
}

// watchToken closes stream when its source has left the job or its pass has ended.
func (t *streamTable) watchToken(stream *partStream, token *wire.FencingToken) {
	_ = t.tokens.runRequest(stream.ctx, token, func(ctx context.Context) error {
		<-ctx.Done()
		return nil
	})
	stream.cancelWaits(errStreamClosed)
}

// writeStream stages the part of a new stream. reservation is nil if a range has started the stream.
func (t *streamTable) writeStream(
	ctx context.Context, key streamKey, stream *partStream, reservation *chunk.Reservation,
) (err error) {
	if t.heldParts != nil {
		if reservation == nil {
			return errStreamMoved
		}
		if stream.held, err = t.heldParts.reservePart(stream.ctx, key, reservation.Length); err != nil {
			return err
		}
		defer t.heldParts.releasePart(key)
	} else {
		stream.held = &heldPart{}
		defer stream.held.releaseContent()
	}
	upload, err := stream.waitForFirstRange()
	if err != nil {
		return err
	}
	return t.writePart(ctx, upload, stream.part, stream)
}
