package source

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/chunk"
	"github.com/hopcopy/hopcopy/internal/dataplane/overlay"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// errEmptyChunk ends a delivery none of whose objects could be read. The tracker already has the causes.
var errEmptyChunk = errors.New("no object of the chunk could be read")

// A chunkPlan selects the content and the destinations of one chunk.
type chunkPlan struct {
	mask                     uint32
	entryIndexes             []int
	contentSize, recordsSize units.Bytes
}

func (p *chunkPlan) computeSealedSize() units.Bytes {
	return p.contentSize + chunk.ComputeBlockTagsSize(p.contentSize) + p.recordsSize + chunk.FramingSize
}

// A delivery is one chunk in flight. The overlay calls its methods sequentially.
type delivery struct {
	chunkPlan
	sender *chunkSender
	// readBody reads into builder. It returns the indexes of the entries in the body, and records the errors of the
	// others.
	readBody func(ctx context.Context, builder *chunk.Builder) (chunk.Body, []int)
	// applyReply processes a destination's reply to the body that held entryIndexes. Its error applies to all of them.
	applyReply func(destinationIndex int, entryIndexes []int, reply *wire.DestinationReply) error

	// These are set for a range or the reservation of a streamed part. onFailure gets the destinations that will not
	// have it, and ended is closed after that.
	binding   *overlay.Binding
	onFailure func(mask uint32, err error)
	ended     chan struct{}
	// aborted, if set, replaces that of sender.
	aborted <-chan struct{}

	// transmissions is oldest first. A later one lacks the objects that changed in between, and each destination may
	// acknowledge any of them.
	transmissions []chunkContents

	// pacer is nil unless the chunk is a paced pack. commitTime is the longest that a destination has reported.
	pacer      *objectPacer
	startTime  time.Time
	commitTime time.Duration
}

type chunkContents struct {
	id           chunk.ID
	entryIndexes []int
}

// startDelivery blocks until the overlay has capacity for the chunk.
func (s *chunkSender) startDelivery(dispatchCtx context.Context, d *delivery) error {
	if err := dispatchCtx.Err(); err != nil {
		return err
	}
	d.sender = s
	var remainingBytes units.Bytes
	if following := s.task.FollowingBytes; following != nil {
		remainingBytes = units.Bytes(*following) + s.reservation.countUndispatchedBytes()
	}
	s.operations.Add(1)
	err := s.source.config.Network.StartDelivery(dispatchCtx, overlay.Delivery{
		Aborted:        cmp.Or(d.aborted, s.aborted),
		Mask:           d.mask,
		DemandMask:     s.tracker.getPlannedMask(d.entryIndexes[0], decision.Send),
		Size:           d.computeSealedSize(),
		Load:           d.loadChunk,
		OnAcknowledge:  d.handleAcknowledgement,
		OnDone:         d.handleDone,
		RemainingBytes: remainingBytes,
		Binding:        d.binding,
	})
	if err != nil {
		s.operations.Done()
		return err
	}
	if d.binding == nil {
		s.reservation.recordDispatched(d.contentSize)
	}
	return nil
}

func (d *delivery) loadChunk(ctx context.Context) (*buffer.Buffer, error) {
	source := d.sender.source
	if len(d.transmissions) == 0 {
		source.loadingBytes.Add(int64(d.contentSize))
		defer source.loadingBytes.Add(-int64(d.contentSize))
	}
	builder := chunk.NewBuilder(source.config.Key, source.compressor, d.contentSize, d.recordsSize)
	if !d.sender.tracker.hasRejectedContent() { // The cause may be a destination that restored other bytes.
		builder.OfferTranscoding(source.config.Network)
	}
	body, entryIndexes := d.readBody(ctx, builder)
	if body.Objects != nil {
		defer releasePack(body.Objects)
	}
	if len(entryIndexes) == 0 {
		builder.Discard()
		return nil, errEmptyChunk
	}
	for _, entryIndex := range entryIndexes {
		if len(body.Objects) > 0 {
			d.sender.tracker.recordAttempt(entryIndex, d.mask)
		}
	}
	body.Token = d.sender.token
	sealed := builder.Seal(body)
	if len(d.transmissions) == 0 {
		source.payloadBytes.Add(int64(d.contentSize))
		source.wireBytes.Add(int64(sealed.Frame.Len()))
		if sealed.IsTranscoded {
			source.transcodedBytes.Add(int64(d.contentSize))
		}
	}
	d.transmissions = append(d.transmissions, chunkContents{sealed.ID, entryIndexes})
	return sealed.Frame, nil
}

func (d *delivery) handleAcknowledgement(destinationIndex int, sealedReply []byte) {
	if err := d.applySealedReply(destinationIndex, sealedReply); err != nil {
		for _, entryIndex := range d.entryIndexes {
			d.sender.tracker.recordError(entryIndex, 1<<destinationIndex, err)
		}
		if d.onFailure != nil {
			d.onFailure(1<<destinationIndex, err)
		}
	}
}

func (d *delivery) applySealedReply(destinationIndex int, sealedReply []byte) (err error) {
	for _, loaded := range slices.Backward(d.transmissions) {
		var reply *wire.DestinationReply
		if reply, err = d.sender.source.destinations[destinationIndex].openReply(loaded.id, sealedReply); err == nil {
			if compressor := d.sender.source.compressor; compressor != nil && reply.GetIsTranscoderBacklogged() {
				compressor.ReduceTranscoding(d.contentSize)
			}
			d.commitTime = max(d.commitTime, time.Duration(reply.GetCommitMillis())*time.Millisecond)
			return d.applyReply(destinationIndex, loaded.entryIndexes, reply)
		}
		if !errors.Is(err, chunk.ErrInvalid) {
			break
		}
	}
	return err
}

func (d *delivery) handleDone(err error) {
	defer d.sender.operations.Done()
	if d.pacer != nil {
		if err == nil {
			d.pacer.latency.addSample(time.Since(d.startTime), d.commitTime)
		}
		d.pacer.finishPack(len(d.entryIndexes))
	}
	if err != nil && !errors.Is(err, errEmptyChunk) {
		d.sender.stopDispatch(err)
	}
	if d.ended != nil {
		if err != nil {
			d.onFailure(d.mask, err)
		}
		close(d.ended)
	}
}
