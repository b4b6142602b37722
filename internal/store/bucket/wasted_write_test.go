package bucket_test

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

func TestNewWriterReplacesObjectsWithoutFailedWrites(t *testing.T) {
	b := openProxiedBucket(t, "s3", store.Options{})
	var originals, replacements []store.WholeObject
	for index := range 3 {
		key := fmt.Sprint("key-", index)
		originals = append(originals, storetest.GenerateObject(key, 10))
		replacements = append(replacements, storetest.GenerateObject(key, 20))
		replacements[index].Guard = func(context.Context, checksum.Digest) error { return nil }
	}
	storetest.PutObjects(t, storetest.OpenWriter(t, b.store, "first"), originals...)
	writer := storetest.OpenWriter(t, b.store, "second")
	var failedWriteCount atomic.Int64
	b.SetHandler(func(e *bucketserver.Exchange) {
		e.ForwardRequest()
		if e.Status == http.StatusPreconditionFailed {
			failedWriteCount.Add(1)
		}
	})
	storetest.PutObjects(t, writer, replacements...)
	require.Zero(t, failedWriteCount.Load())
	for _, object := range replacements {
		storetest.RequireObject(t, b.store, object)
	}
}
