package compare

import (
	"context"
	"fmt"
	"iter"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/job/history"
	"github.com/hopcopy/hopcopy/internal/store"
)

type recordListingCounter struct {
	store.Metadata
	listingCount atomic.Int64
}

func (c *recordListingCounter) ListMetadata(ctx context.Context, directory string) iter.Seq2[string, error] {
	if strings.HasPrefix(directory, history.Directory) {
		c.listingCount.Add(1)
	}
	return c.Metadata.ListMetadata(ctx, directory)
}

func TestSendersRecordIsListedOnceForAllBatches(t *testing.T) {
	f := newFixture(t)
	for index := range 4 * batchEntryCount {
		key := fmt.Sprintf("%06d", index)
		if f.source.PutObject(key, "x"); index%batchEntryCount == 7 {
			f.destinations[0].PutObject(key, "foreign")
		}
	}
	work := &recordListingCounter{Metadata: f.config.Work}
	f.config.Work, f.config.SendersRecord = work, history.NewIndex(work, "0123456789abcdef")
	require.NoError(t, runListing(t.Context(), f.config))
	require.EqualValues(t, 1, work.listingCount.Load())
}
