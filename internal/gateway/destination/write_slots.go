package destination

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucketusage"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

const (
	// writeSlotBytes is the memory of one write to a bucket: its goroutine's stack, its request and its connection.
	writeSlotBytes = 64 * units.KiB
	// minWriteSlotCount allows 10,000 objects a second at a latency of 200 ms.
	minWriteSlotCount = 4096
)

// writeSlots bounds the concurrent writes of whole objects to a bucket. For small objects these take many times the
// memory of their chunks. See journal/destination-backlog.md.
type writeSlots struct {
	// slots is nil for a directory, whose writer starts no goroutine per object.
	slots *semaphore.Weighted
}

func newWriteSlots(url string, memoryLimit units.Bytes) writeSlots {
	if !storeurl.GetFeatures(url).BillsRequests {
		return writeSlots{}
	}
	return writeSlots{semaphore.NewWeighted(max(int64(memoryLimit/writeSlotBytes), minWriteSlotCount))}
}

func (s writeSlots) putObjects(ctx context.Context, writer store.Writer, objects []store.WholeObject,
) ([]store.PutResult, error) {
	if s.slots != nil {
		count := int64(min(len(objects), bucketusage.CallConcurrency))
		if err := s.slots.Acquire(ctx, count); err != nil {
			return nil, err
		}
		defer s.slots.Release(count)
	}
	return writer.PutObjects(ctx, objects)
}
