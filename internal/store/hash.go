package store

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/internal/buffer"
	"github.com/hopcopy/hopcopy/internal/checksum"
	"github.com/hopcopy/hopcopy/internal/units"
)

const (
	hashRangeBytes  = 2 * units.MiB
	hashConcurrency = 8
)

// HashObject returns the checksum of object.Version, reading ranges in parallel with at most 16 MiB of buffers.
// If any read fails, it returns that error and no checksum.
func HashObject(ctx context.Context, source Store, object Object) (checksum.Digest, error) {
	if object.Size <= hashRangeBytes {
		return hashRange(ctx, source, object, 0)
	}
	digests := make([]checksum.Digest, (object.Size+hashRangeBytes-1)/hashRangeBytes)
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(hashConcurrency)
	for index := 0; index < len(digests) && groupCtx.Err() == nil; index++ {
		group.Go(func() (err error) {
			digests[index], err = hashRange(groupCtx, source, object, units.Bytes(index)*hashRangeBytes)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return checksum.Digest{}, err
	}
	// Cancellation can end the loop early without failing any read.
	if err := ctx.Err(); err != nil {
		return checksum.Digest{}, err
	}
	return checksum.CombineParts(digests), nil
}

func hashRange(ctx context.Context, source Store, object Object, offset units.Bytes) (checksum.Digest, error) {
	pooled := buffer.Get(int(min(hashRangeBytes, object.Size-offset)))
	defer pooled.Release()
	content := pooled.Bytes()
	if _, err := source.ReadRange(ctx, object, offset, content); err != nil {
		return checksum.Digest{}, err
	}
	if object.Size <= hashRangeBytes {
		return checksum.HashObject(content), nil
	}
	return checksum.HashPart(content, offset), nil
}
