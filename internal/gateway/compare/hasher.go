package compare

import (
	"cmp"
	"context"
	"hash"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	minHashMemory = 64 * units.MiB
	// objectConcurrency is the number of objects in progress on one store. A copy has as many requests in flight.
	objectConcurrency = 256
	// The read-ahead of one MD5 or SHA computation. The maximum keeps it busy.
	minOrderedRangeCount = 4
	maxOrderedRangeCount = 16
	// minOrderedObjectCount is the number of such computations for which the memory must suffice.
	minOrderedObjectCount = 8
	// The largest object in progress acquires maxTurnRangeCount ranges at a time, and the others fewer, by their size.
	// No other gateway can help with it, so it would otherwise finish long after them.
	maxTurnRangeCount = 8
	// The object slots alone bound the memory of objects of up to maxUncountedBytes.
	maxUncountedBytes = 128 * units.KiB
)

// hasher hashes the objects of one store in bounded memory, however many calls are in progress.
type hasher struct {
	objects             store.Store
	memoryLimit         units.Bytes
	memory, objectSlots *semaphore.Weighted

	sizeMutex sync.Mutex
	// openSizes holds the sizes of the objects in progress that acquire memory.
	openSizes []units.Bytes
}

func newHasher(objects store.Store, memoryLimit units.Bytes) *hasher {
	memoryLimit = max(memoryLimit, minHashMemory)
	return &hasher{
		objects: objects, memoryLimit: memoryLimit,
		memory: semaphore.NewWeighted(int64(memoryLimit)), objectSlots: semaphore.NewWeighted(objectConcurrency),
	}
}

// visitObjects is pipeline.VisitIndexes with one limit on the concurrency of all calls.
func (h *hasher) visitObjects(ctx context.Context, count int, visit func(ctx context.Context, index int) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	indexes := make(chan int) // An idle goroutine takes the next one, because growing a new stack costs more than a visit.
	for index := 0; index < count && h.objectSlots.Acquire(groupCtx, 1) == nil; index++ {
		select {
		case indexes <- index:
		default:
			group.Go(func() (err error) {
				for next, hasNext := index, true; hasNext; next, hasNext = <-indexes {
					err = visit(groupCtx, next)
					if h.objectSlots.Release(1); err != nil {
						break
					}
				}
				return err
			})
		}
	}
	close(indexes)
	return cmp.Or(group.Wait(), ctx.Err())
}

// hashedRange holds its share of the hasher's memory until it is consumed.
type hashedRange struct {
	content *buffer.Buffer
	digest  checksum.Digest
}

func (r hashedRange) consumeContent(orderedHashes []hash.Hash) {
	for _, state := range orderedHashes {
		state.Write(r.content.Bytes())
	}
	r.content.Release()
}

func (h *hasher) registerSize(size units.Bytes) (unregister func()) {
	h.sizeMutex.Lock()
	defer h.sizeMutex.Unlock()
	h.openSizes = append(h.openSizes, size)
	return func() {
		h.sizeMutex.Lock()
		defer h.sizeMutex.Unlock()
		index := slices.Index(h.openSizes, size)
		h.openSizes = slices.Delete(h.openSizes, index, index+1)
	}
}

// countTurnRanges returns the number of ranges that an object of a registered size acquires at a time.
func (h *hasher) countTurnRanges(size units.Bytes) int {
	h.sizeMutex.Lock()
	defer h.sizeMutex.Unlock()
	return max(int(maxTurnRangeCount*size/slices.Max(h.openSizes)), 1)
}

// hashObject reads object once, writes its content to orderedHashes, and returns its BLAKE3 checksum.
// Memory is acquired for a few ranges at a time, so small objects do not wait for the end of a large one.
func (h *hasher) hashObject(ctx context.Context, object store.Object, orderedHashes ...hash.Hash,
) (checksum.Digest, error) {
	if object.Size <= maxUncountedBytes {
		hashed, err := h.hashRange(ctx, object, 0)
		if err == nil {
			hashed.consumeContent(orderedHashes)
		}
		return hashed.digest, err
	}
	defer h.registerSize(object.Size)()
	rangeCount := int((object.Size + manifest.HashRangeBytes - 1) / manifest.HashRangeBytes)
	window := int(h.memoryLimit / manifest.HashRangeBytes)
	if len(orderedHashes) > 0 {
		window = min(max(window/minOrderedObjectCount, minOrderedRangeCount), maxOrderedRangeCount)
	}
	var heldBytes atomic.Int64
	defer func() { h.memory.Release(heldBytes.Load()) }()
	streamOffsets := func(ctx context.Context, emit func(units.Bytes) error) error {
		var acquiredEnd units.Bytes
		for offset := units.Bytes(0); offset < object.Size; offset += manifest.HashRangeBytes {
			if offset == acquiredEnd {
				turnCount := min(h.countTurnRanges(object.Size), window-1)
				acquiredEnd = min(offset+units.Bytes(turnCount)*manifest.HashRangeBytes, object.Size)
				if err := h.memory.Acquire(ctx, int64(acquiredEnd-offset)); err != nil {
					return err
				}
				heldBytes.Add(int64(acquiredEnd - offset))
			}
			if err := emit(offset); err != nil {
				return err
			}
		}
		return nil
	}
	ranges := pipeline.Map(streamOffsets, min(window, rangeCount)-1,
		func(ctx context.Context, offset units.Bytes) (hashedRange, error) {
			return h.hashRange(ctx, object, offset)
		})
	var digests []checksum.Digest
	err := ranges(ctx, func(hashed hashedRange) error {
		digests = append(digests, hashed.digest)
		size := int64(len(hashed.content.Bytes()))
		hashed.consumeContent(orderedHashes)
		heldBytes.Add(-size)
		h.memory.Release(size)
		return nil
	})
	switch {
	case err != nil:
		return checksum.Digest{}, err
	case rangeCount == 1:
		return digests[0], nil
	}
	return checksum.CombineParts(digests), nil
}

func (h *hasher) hashRange(ctx context.Context, object store.Object, offset units.Bytes) (hashedRange, error) {
	content := buffer.Get(int(min(manifest.HashRangeBytes, object.Size-offset)))
	if _, err := h.objects.ReadRange(ctx, object, offset, content.Bytes()); err != nil {
		content.Release()
		return hashedRange{}, err
	}
	if object.Size <= manifest.HashRangeBytes {
		return hashedRange{content, checksum.HashObject(content.Bytes())}, nil
	}
	return hashedRange{content, checksum.HashPart(content.Bytes(), offset)}, nil
}
