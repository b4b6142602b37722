package source

// A part that is too large to hold is sent as a stream of ranges to one gateway of each destination, which writes it
// with one request. That request is slower than a VM, so several parts are open at once. See journal/streamed-parts.md.

import (
	"context"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/chunk"
	"github.com/hopcopy/hopcopy/internal/dataplane/overlay"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// maxHeldPartCount bounds the open parts if a destination holds each of them in memory.
const maxHeldPartCount = 5

// A streamGate opens a further part only while no open one has a range for the overlay. A gateway therefore has as many
// as its rate needs, which is what a crash loses.
type streamGate struct {
	mutex   sync.Mutex
	changed concurrent.Signal
	// activeCount counts the open parts that do not wait for an acknowledgement.
	openCount, activeCount int
}

// openPart waits for the turn of a part, which starts as an active one. A maxOpenCount of zero means no limit.
func (g *streamGate) openPart(ctx context.Context, maxOpenCount int) error {
	for {
		g.mutex.Lock()
		changed := g.changed.WatchChange()
		mayOpen := g.activeCount == 0 && (maxOpenCount == 0 || g.openCount < maxOpenCount) && ctx.Err() == nil
		if mayOpen {
			g.openCount++
			g.activeCount++
		}
		g.mutex.Unlock()
		if mayOpen {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (g *streamGate) addCounts(openCount, activeCount int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.openCount += openCount
	g.activeCount += activeCount
	g.changed.NotifyAll()
}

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
	// mask holds the destinations that have accepted every range so far. It is zero after a failed read.
	mask uint32
	// providerCRCs holds that of each range that has been read. Its Algorithm is nil if the source has none.
	providerCRCs map[int]checksum.CRC
	// acknowledgedBytes is indexed by destination.
	acknowledgedBytes []units.Bytes
}

// startStream returns once the part at offset is open.
func (u *upload) startStream(ctx, dispatchCtx context.Context, offset units.Bytes, mask uint32, pinned *checksum.Digest,
) error {
	s := u.sender
	maxOpenCount := maxHeldPartCount
	if s.source.layout.StreamsParts {
		maxOpenCount = 0
	}
	if err := s.source.gate.openPart(dispatchCtx, maxOpenCount); err != nil {
		return err
	}
	p := &partStream{
		upload: u, offset: offset, length: min(u.PartSize, u.Source.Size-offset),
		rangeSize: s.source.layout.RangeSize(u.Source.Size), stream: chunk.Stream{ID: rand.Uint64(), PartSize: u.PartSize},
		pinned: pinned, mask: mask, providerCRCs: map[int]checksum.CRC{},
		acknowledgedBytes: make([]units.Bytes, bits.Len32(mask)),
	}
	p.digests = make([]checksum.Digest, (p.length+p.rangeSize-1)/p.rangeSize)
	// The next task must be at hand when another part can open.
	s.reservation.recordDispatched(p.length)
	s.operations.Go(func() {
		p.sendRanges(ctx, dispatchCtx)
		s.source.gate.addCounts(0, -1)
		for _, ended := range p.ended {
			<-ended
		}
		s.source.gate.addCounts(-1, 0)
		p.finishPart(ctx)
	})
	return nil
}

func (p *partStream) sendRanges(ctx, dispatchCtx context.Context) {
	s := p.upload.sender
	for index := range p.digests {
		if index >= chunk.MaxOpenRangeCount {
			s.source.gate.addCounts(0, -1)
			<-p.ended[index-chunk.MaxOpenRangeCount]
			s.source.gate.addCounts(0, 1)
		}
		// A drain finishes a part that lacks no more than a chunk may hold, and gives up the others.
		if p.length-units.Bytes(index)*p.rangeSize <= manifest.MaxWholePartBytes {
			dispatchCtx = ctx
		}
		p.mutex.Lock()
		mask := p.mask
		p.mutex.Unlock()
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
			p.dropDestinations(mask)
			u.sender.tracker.recordError(u.entryIndex, mask, err)
			return chunk.Body{}, nil
		}
		return chunk.Body{Part: part}, plan.entryIndexes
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

func (p *partStream) dropDestinations(mask uint32) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.mask &^= mask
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
func (p *partStream) finishPart(ctx context.Context) {
	var stagedMask uint32
	for destinationIndex, size := range p.acknowledgedBytes {
		if size == p.length {
			stagedMask |= 1 << destinationIndex
		} else {
			p.upload.sender.deliveredBytes[destinationIndex].Add(-int64(size))
		}
	}
	p.upload.addOpenCounts(ctx, stagedMask, -1)
}
