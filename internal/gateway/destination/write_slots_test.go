package destination

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/chunk"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucketusage"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A blockingWriter counts the calls of PutObjects, which return once isReleased is closed.
type blockingWriter struct {
	store.Writer
	callCount  atomic.Int64
	isReleased chan struct{}
}

func (w *blockingWriter) PutObjects(_ context.Context, objects []store.WholeObject) ([]store.PutResult, error) {
	w.callCount.Add(1)
	<-w.isReleased
	return make([]store.PutResult, len(objects)), nil
}

func TestBacklogOfSmallObjectsStartsABoundedNumberOfBucketWrites(t *testing.T) {
	const chunkCount = 100
	for _, c := range []struct {
		url               string
		memoryLimit       units.Bytes
		expectedCallCount int64
	}{
		{"s3://bucket/data", units.MiB, minWriteSlotCount / bucketusage.CallConcurrency},
		{"s3://bucket/data", units.GiB, 64},
		{"/data", units.MiB, chunkCount},
	} {
		synctest.Test(t, func(t *testing.T) {
			d := startGateway(t, t.TempDir(), storetest.JobID, "gateway")
			d.writeObject("first") // It claims the destination.
			d.writeSlots = newWriteSlots(c.url, c.memoryLimit)
			objects := slices.Repeat([]store.WholeObject{storetest.NewObject("key", nil)}, chunk.MaxObjectCount)
			writer := &blockingWriter{isReleased: make(chan struct{})}
			for range chunkCount {
				go func() {
					assert.NoError(t, d.putObjects(t.Context(), writer, &wire.Pass{Number: 1}, objects, &wire.DestinationReply{}))
				}()
			}
			synctest.Wait()
			assert.Equal(t, c.expectedCallCount, writer.callCount.Load(), "%s with %v", c.url, c.memoryLimit)
			close(writer.isReleased)
			synctest.Wait()
			require.EqualValues(t, chunkCount, writer.callCount.Load())
		})
	}
}
