package store

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

// HashObject reads ranges of HashRangeBytes, at most HashConcurrency at a time, each into its own buffer.
const (
	HashRangeBytes  = 2 * units.MiB
	HashConcurrency = 8
)

// HashObject returns the checksum of object.Version.
// If any read fails, it returns that error and no checksum.
func HashObject(ctx context.Context, source RangeReader, object Object) (checksum.Digest, error) {
	return NewHasher(source, HashConcurrency).HashObject(ctx, object)
}

// A Hasher shares a number of concurrent reads among the objects that it hashes. One large object can use all of them.
type Hasher struct {
	source    RangeReader
	readSlots chan struct{}
	// memory is nil unless LimitMemory has set it.
	memory *semaphore.Weighted
}

// NewHasher returns a hasher that holds at most readerCount ranges in memory.
func NewHasher(source RangeReader, readerCount int) Hasher {
	return Hasher{source: source, readSlots: make(chan struct{}, readerCount)}
}

// LimitMemory returns a hasher whose ranges together have at most limit bytes, or are one range.
func (h Hasher) LimitMemory(limit units.Bytes) Hasher {
	h.memory = semaphore.NewWeighted(int64(max(limit, HashRangeBytes)))
	return h
}

// HashObject is the function HashObject within the hasher's limit.
func (h Hasher) HashObject(ctx context.Context, object Object) (checksum.Digest, error) {
	if object.Size <= HashRangeBytes {
		return h.hashRange(ctx, object, 0)
	}
	digests := make([]checksum.Digest, (object.Size+HashRangeBytes-1)/HashRangeBytes)
	err := pipeline.VisitIndexes(ctx, len(digests), cap(h.readSlots), func(ctx context.Context, index int) (err error) {
		digests[index], err = h.hashRange(ctx, object, units.Bytes(index)*HashRangeBytes)
		return err
	})
	if err != nil {
		return checksum.Digest{}, err
	}
	return checksum.CombineParts(digests), nil
}

func (h Hasher) hashRange(ctx context.Context, object Object, offset units.Bytes) (checksum.Digest, error) {
	h.readSlots <- struct{}{}
	defer func() { <-h.readSlots }()
	size := min(HashRangeBytes, object.Size-offset)
	if h.memory != nil {
		if err := h.memory.Acquire(ctx, int64(size)); err != nil {
			return checksum.Digest{}, err
		}
		defer h.memory.Release(int64(size))
	}
	pooled := buffer.Get(int(size))
	defer pooled.Release()
	content := pooled.Bytes()
	if _, err := h.source.ReadRange(ctx, object, offset, content); err != nil {
		return checksum.Digest{}, err
	}
	if object.Size <= HashRangeBytes {
		return checksum.HashObject(content), nil
	}
	return checksum.HashPart(content, offset), nil
}
