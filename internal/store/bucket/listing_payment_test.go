package bucket_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucketusage"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

func TestPageIsReservedBeforeItIsRequested(t *testing.T) {
	errNoGrant := errors.New("the grant is exhausted")
	var heldBytes, paidBytes, requestCount atomic.Int64
	var hasGrant atomic.Bool
	b := openProxiedBucket(t, "s3", store.Options{
		PayForListing: func(_ context.Context, maxSize units.Bytes) (func(units.Bytes), error) {
			if !hasGrant.Load() {
				return nil, errNoGrant
			}
			heldBytes.Add(int64(maxSize))
			return func(size units.Bytes) {
				heldBytes.Add(-int64(maxSize))
				paidBytes.Add(int64(size))
			}, nil
		},
	})
	require.NoError(t, b.direct.PutObject(t.Context(), "copy/key", nil, nil))
	b.SetHandler(func(e *bucketserver.Exchange) {
		requestCount.Add(1)
		e.ForwardRequest()
	})
	require.ErrorIs(t, getListingError(t, b.store), errNoGrant)
	require.Zero(t, requestCount.Load())

	hasGrant.Store(true)
	require.Equal(t, []string{"key"}, storetest.ListKeys(t, b.store, ""))
	require.Zero(t, heldBytes.Load())
	require.EqualValues(t, bucketusage.ListEntryBytes+len("copy/key"), paidBytes.Load())
}
