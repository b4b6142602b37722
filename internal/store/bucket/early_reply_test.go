package bucket_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

// The server rejects each duplicate before it has read the body, and then resets the connection.
func TestRejectionOfAnUnreadBodyIsNotAFailure(t *testing.T) {
	server := bucketserver.StartForTest(t, "s3", "west")
	require.NoError(t, server.CreateBucket(t.Context(), "data"))
	server.SetEnvironment(t)
	var failureCount atomic.Int64
	opened, err := backend.Open(t.Context(), "s3://data/copy",
		store.Options{RecordFailure: func() { failureCount.Add(1) }})
	require.NoError(t, err)
	defer opened.Close()
	object := storetest.GenerateObject("key", 8*units.MiB)
	for range 30 {
		storetest.PutObjects(t, storetest.OpenWriter(t, opened, "gateway"), object)
	}
	// A starved server may stall a few requests. A transport that discards such replies fails about 40.
	require.Less(t, failureCount.Load(), int64(5))
}
