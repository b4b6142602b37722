package destination

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

// A HeldPartPool holds the streamed parts of a gateway's stores that need whole ones. All destinations of a part share
// one copy of it. See journal/bug-676-held-parts-of-several-destinations.md.
type HeldPartPool struct {
	memory   *semaphore.Weighted
	maxBytes units.Bytes

	mutex sync.Mutex
	parts map[streamKey]*heldPart
}

// NewHeldPartPool returns a pool of maxBytes, which holds a larger part alone.
func NewHeldPartPool(maxBytes units.Bytes) *HeldPartPool {
	return &HeldPartPool{
		memory: semaphore.NewWeighted(int64(maxBytes)), maxBytes: maxBytes, parts: map[streamKey]*heldPart{},
	}
}

// A heldPart is the content of one stream.
type heldPart struct {
	// userCount is guarded by HeldPartPool.mutex.
	userCount int
	// reservationLock guards reservedBytes, and is held during the wait for them.
	reservationLock *semaphore.Weighted
	reservedBytes   units.Bytes

	mutex sync.Mutex
	// content is nil before the first range. digests has an element for each range in it, whose bytes no longer change.
	content *buffer.Buffer
	digests []checksum.Digest
}

// reservePart waits until the part of key has its memory. The caller must call releasePart unless there is an error.
func (p *HeldPartPool) reservePart(ctx context.Context, key streamKey, length units.Bytes) (_ *heldPart, err error) {
	p.mutex.Lock()
	if p.parts[key] == nil {
		p.parts[key] = &heldPart{reservationLock: semaphore.NewWeighted(1)}
	}
	part := p.parts[key]
	part.userCount++
	p.mutex.Unlock()
	defer func() {
		if err != nil {
			p.releasePart(key)
		}
	}()
	if part.reservationLock.Acquire(ctx, 1) != nil {
		return nil, context.Cause(ctx)
	}
	defer part.reservationLock.Release(1)
	if part.reservedBytes == 0 {
		size := min(length, p.maxBytes)
		if p.memory.Acquire(ctx, int64(size)) != nil {
			return nil, context.Cause(ctx)
		}
		part.reservedBytes = size
	}
	return part, nil
}

func (p *HeldPartPool) releasePart(key streamKey) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	part := p.parts[key]
	if part.userCount--; part.userCount == 0 {
		delete(p.parts, key)
		part.releaseContent()
		p.memory.Release(int64(part.reservedBytes))
	}
}

func (h *heldPart) releaseContent() {
	if h.content != nil {
		h.content.Release()
	}
}

// addRange copies the range at index into a part of partLength, unless another destination has. Each destination must
// add the ranges in order.
func (h *heldPart) addRange(index int, added *streamRange, partLength units.Bytes) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	described := added.described
	if index < len(h.digests) {
		if h.digests[index] != described.Digest {
			return fmt.Errorf("%w: two destinations have received different content at offset %d of %q",
				store.ErrCorrupt, described.Offset, described.Upload.Source.Key)
		}
		return nil
	}
	if h.content == nil {
		h.content = buffer.Get(int(partLength))
	}
	start := described.Offset % described.Stream.PartSize
	if _, err := added.content.ReadAt(h.content.Bytes()[start:start+described.Length], 0); err != nil {
		return err
	}
	h.digests = append(h.digests, described.Digest)
	return nil
}
