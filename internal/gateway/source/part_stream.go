package source

// A part that is too large to hold is sent as a stream of ranges to one gateway of each destination, which writes it
// with one request. That request is slower than a VM, so several parts are open at once. See journal/streamed-parts.md.

import (
	"context"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/chunk"
	"github.com/hopcopy/hopcopy/internal/dataplane/overlay"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// failedPartDelay keeps a failed part open, so that a store that refuses parts quickly is not sent them at the full rate.
const failedPartDelay = time.Second

// A partStream sends one part.
type partStream struct {
	upload         *upload
	offset, length units.Bytes
	rangeSize      units.Bytes
	stream         chunk.Stream
	binding        overlay.Binding
	// pinned is the part's element of upload.digests.
	pinned *checksum.Digest
	// digests holds the pinned digest of each range.
	digests []checksum.Digest
	// ended has one channel for each range, which is closed when its delivery has ended.
	ended []chan struct{}

	mutex sync.Mutex
	// providerCRCs holds that of each range that has been read. Its Algorithm is nil if the source has none.
	providerCRCs map[int]checksum.CRC
	// acknowledgedBytes is indexed by destination.
	acknowledgedBytes []units.Bytes
}

// startStream returns once the part at offset is open.
func (u *upload) startStream(ctx, dispatchCtx context.Context, offset units.Bytes, mask uint32, pinned *checksum.Digest,
) error {
	s := u.sender
	gate := &s.source.gate
	id, err := gate.openPart(dispatchCtx, mask)
	if err != nil {
		return err
	}
	p := &partStream{
		upload: u, offset: offset, length: min(u.PartSize, u.Source.Size-offset),
		rangeSize: s.source.layout.RangeSize(u.Source.Size), stream: chunk.Stream{ID: id, PartSize: u.PartSize},
		pinned: pinned, providerCRCs: map[int]checksum.CRC{},
		acknowledgedBytes: make([]units.Bytes, bits.Len32(mask)),
	}
	p.digests = make([]checksum.Digest, (p.length+p.rangeSize-1)/p.rangeSize)
	// The next task must be at hand when another part can open.
	s.reservation.recordDispatched(p.length)
	s.operations.Go(func() {
		if err := p.reserveMemory(dispatchCtx, mask); err != nil {
			s.stopDispatch(err)
		} else {
			p.sendRanges(ctx, dispatchCtx)
		}
		gate.addActiveCount(-1)
		for _, ended := range p.ended {
			<-ended
		}
		stagedMask := p.finishPart(ctx)
		if stagedMask != mask {
			_ = concurrent.Sleep(dispatchCtx, failedPartDelay)
		}
		gate.closePart(id, stagedMask == mask)
	})
	return nil
}

// reserveMemory waits until each destination of mask that holds whole parts has the memory for this one. Those of one
// region share it. All parts ask in the order of the regions, so no two of them wait for each other's memory.
func (p *partStream) reserveMemory(dispatchCtx context.Context, mask uint32) error {
	u := p.upload
	source := u.sender.source
	masksByRegion := map[string]uint32{}
	for index := range bitmask.IterateIndexes(mask) {
		location := source.config.Assignment.GetSpec().GetDestinations()[index]
		if !storeurl.GetFeatures(location.GetUrl()).StreamsParts {
			masksByRegion[location.GetRegion()] |= 1 << index
		}
	}
	for _, region := range slices.Sorted(maps.Keys(masksByRegion)) {
		plan := u.planChunk(masksByRegion[region], 0)
		d := &delivery{
			chunkPlan: plan, binding: &p.binding, onFailure: p.dropDestinations, ended: make(chan struct{}),
			aborted: dispatchCtx.Done(),
			readBody: func(context.Context, *chunk.Builder) (chunk.Body, []int) {
				reservation := &chunk.Reservation{StreamID: p.stream.ID, Length: p.length}
				return chunk.Body{Reservation: reservation, OpenStreams: source.gate.listOpenStreams()}, plan.entryIndexes
			},
			applyReply: func(int, []int, *wire.DestinationReply) error { return nil },
		}
		if err := u.sender.startDelivery(dispatchCtx, d); err != nil {
			return err
		}
		<-d.ended
	}
	return nil
}

func (p *partStream) sendRanges(ctx, dispatchCtx context.Context) {
	s := p.upload.sender
	for index := range p.digests {
		if index >= chunk.MaxOpenRangeCount {
			s.source.gate.addActiveCount(-1)
			<-p.ended[index-chunk.MaxOpenRangeCount]
			s.source.gate.addActiveCount(1)
		}
		// A drain finishes a part that lacks no more than a chunk may hold, and gives up the others.
		if p.length-units.Bytes(index)*p.rangeSize <= manifest.MaxWholePartBytes {
			dispatchCtx = ctx
		}
		mask := s.source.gate.getMask(p.stream.ID)
		if mask == 0 {
			return
		}
		d := p.planRange(index, mask)
		if err := s.startDelivery(dispatchCtx, d); err != nil {
			s.stopDispatch(err)
			return
		}
		p.ended = append(p.ended, d.ended)
	}
}

func (p *partStream) planRange(index int, mask uint32) *delivery {
	u := p.upload
	offset := units.Bytes(index) * p.rangeSize
	plan := u.planChunk(mask, min(p.rangeSize, p.length-offset))
	readRange := func(ctx context.Context, builder *chunk.Builder) (chunk.Body, []int) {
		part := u.describePart(p.offset+offset, plan.contentSize)
		part.Upload.PartSize, part.Stream = p.rangeSize, p.stream
		providerCRC, err := u.readPart(ctx, builder, part, &p.digests[index])
		if err == nil {
			err = p.recordRead(index, providerCRC)
		}
		if err != nil {
			p.dropDestinations(mask, err)
			u.sender.tracker.recordError(u.entryIndex, mask, err)
			return chunk.Body{}, nil
		}
		return chunk.Body{Part: part, OpenStreams: u.sender.source.gate.listOpenStreams()}, plan.entryIndexes
	}
	applyReply := func(destinationIndex int, _ []int, _ *wire.DestinationReply) error {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.acknowledgedBytes[destinationIndex] += plan.contentSize
		u.sender.deliveredBytes[destinationIndex].Add(int64(plan.contentSize))
		return nil
	}
	return &delivery{
		chunkPlan: plan, readBody: readRange, applyReply: applyReply,
		binding: &p.binding, onFailure: p.dropDestinations, ended: make(chan struct{}),
	}
}

func (p *partStream) dropDestinations(mask uint32, err error) {
	p.upload.sender.source.gate.dropDestinations(p.stream.ID, mask, err)
}

// recordRead pins the part's checksums once all of its ranges have been read. That precedes the sealing of one of
// them, without which no destination stages the part.
func (p *partStream) recordRead(index int, providerCRC checksum.CRC) error {
	u := p.upload
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.providerCRCs[index] = providerCRC; len(p.providerCRCs) < len(p.digests) {
		return nil
	}
	u.sender.tracker.mutex.Lock()
	digest := checksum.CombineRanges(slices.Clone(p.digests))
	u.sender.tracker.mutex.Unlock()
	total := checksum.CRC{Algorithm: providerCRC.Algorithm}
	for index := 0; index < len(p.digests) && total.Algorithm != nil; index++ {
		total.AppendRange(p.providerCRCs[index].Value, min(p.rangeSize, p.length-units.Bytes(index)*p.rangeSize))
	}
	if u.check != nil {
		u.check.RecordPart(p.offset, digest, total)
	}
	return u.sender.tracker.pinDigest(p.pinned, digest)
}

// finishPart runs after all deliveries have ended. The last range is acknowledged only with the whole part.
func (p *partStream) finishPart(ctx context.Context) (stagedMask uint32) {
	for destinationIndex, size := range p.acknowledgedBytes {
		if size == p.length {
			stagedMask |= 1 << destinationIndex
		} else {
			p.upload.sender.deliveredBytes[destinationIndex].Add(-int64(size))
		}
	}
	p.upload.addOpenCounts(ctx, stagedMask, -1)
	return stagedMask
}
