package bucket_test

import (
	"bytes"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/store/bucketusage"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

func TestRepeatedWritesDoNotRestoreAConsumedObject(t *testing.T) {
	for _, scheme := range bucketserver.Schemes {
		t.Run(scheme, func(t *testing.T) {
			b := openProxiedBucket(t, scheme, store.Options{DeliversOnce: true})
			writer := storetest.OpenWriter(t, b.store, "gateway")
			for _, size := range []units.Bytes{10, 0} {
				var mutex sync.Mutex
				var lastWrite bucketserver.Exchange
				b.SetHandler(func(e *bucketserver.Exchange) {
					e.ForwardRequest()
					if isWrite(e.Request) {
						mutex.Lock()
						defer mutex.Unlock()
						lastWrite = *e
					}
				})
				object := storetest.GenerateObject(fmt.Sprint("key", int(size)), size)
				version := storetest.PutObjects(t, writer, object)[0].Version
				storetest.RequireObject(t, b.store, object)
				if scheme == "az" && size == 0 {
					continue // TestKnownBug184EmptyAzureBlobReturnsAfterItsConsumption
				}
				b.SetHandler((*bucketserver.Exchange).ForwardRequest)
				require.NoError(t, writer.DeleteObject(t.Context(), store.Deletion{Key: object.Source.Key, Version: version}))
				mutex.Lock()
				lastWrite.Request = lastWrite.Request.WithContext(t.Context())
				lastWrite.ForwardRequest()
				mutex.Unlock()
				require.Empty(t, storetest.ListKeys(t, b.store, ""), "size=%d", size)
			}
		})
	}
}

func TestSinglePartUploadsStayWithinTheirEstimate(t *testing.T) {
	for _, scheme := range bucketserver.Schemes {
		f := newFixture(t, bucketserver.StartForTest(t, scheme, "west"))
		opened, err := backend.Open(t.Context(), f.location, store.Options{Admit: f.admitUsage, DeliversOnce: true})
		require.NoError(t, err)
		t.Cleanup(func() { opened.Close() })
		opened.(*bucket.Store).SetMaxFenceCheckAge(time.Hour)
		writer := storetest.OpenWriter(t, opened, "gateway")
		f.takeUsage()
		storetest.PutObjects(t, writer, storetest.GenerateObject("first", 10), storetest.GenerateObject("second", 10))
		actual, puts, uploads := f.takeUsage(), bucketusage.EstimatePutUsage(2, 1), bucketusage.EstimateSinglePartUsage(2)
		require.LessOrEqual(t, actual.Writes, puts.Writes+uploads.Writes, scheme)
		require.LessOrEqual(t, actual.Reads, puts.Reads+uploads.Reads, scheme)
	}
}

func TestOnlyOneWriterReplacesAMetadataFile(t *testing.T) {
	for _, scheme := range bucketserver.Schemes {
		b := openProxiedBucket(t, scheme, store.Options{})
		replacer := storetest.OpenWriter(t, b.store, "gateway").(store.MetadataReplacer)
		replaceFile := func(content string) error {
			isOld := func(current []byte) bool { return bytes.Equal(current, []byte("old")) }
			return replacer.ReplaceMetadata(t.Context(), "name", isOld, []byte(content))
		}
		require.ErrorIs(t, replaceFile("absent"), store.ErrChanged)
		require.NoError(t, b.store.WriteMetadata(t.Context(), "name", []byte("old")))
		winnerErr := make(chan error, 1)
		b.interceptOnce((*bucketserver.Exchange).IsUpload, func(e *bucketserver.Exchange) {
			winnerErr <- replaceFile("winner")
			e.ForwardRequest()
		})
		require.ErrorIs(t, replaceFile("loser"), store.ErrChanged)
		require.NoError(t, <-winnerErr)
		require.ErrorIs(t, replaceFile("late"), store.ErrChanged)
		content, err := b.store.ReadMetadata(t.Context(), "name")
		require.NoError(t, err)
		require.Equal(t, "winner", string(content))
	}
}

func TestEndOfTheJobRevokesTheUploadOfAWholeObject(t *testing.T) {
	b := openProxiedBucket(t, "s3", store.Options{DeliversOnce: true})
	writer := storetest.OpenWriter(t, b.store, "gateway")
	finishErr := make(chan error, 1)
	b.interceptOnce(func(e *bucketserver.Exchange) bool {
		return e.Request.Method == http.MethodPost && e.Request.URL.Query().Has("uploadId")
	}, func(e *bucketserver.Exchange) {
		err := b.store.FinishJob(t.Context(), storetest.JobID)
		e.Request = e.Request.WithContext(t.Context()) // The request outlives the client's stall timeout.
		e.ForwardRequest()
		finishErr <- err
	})
	_, err := writer.PutObjects(t.Context(), []store.WholeObject{storetest.GenerateObject("key", 10)})
	require.NoError(t, <-finishErr)
	require.ErrorIs(t, err, store.ErrFenced)
	require.Empty(t, storetest.ListKeys(t, b.store, ""))
}

func TestLaterWriterKeepsAnEqualObjectOfItsJob(t *testing.T) {
	b := openProxiedBucket(t, "az", store.Options{})
	object := storetest.GenerateObject("key", 10)
	object.Source.Mode = 0o644
	first := storetest.PutObjects(t, storetest.OpenWriter(t, b.store, "first"), object)[0].Version
	b.SetHandler(func(e *bucketserver.Exchange) {
		e.ForwardRequest()
		e.Header.Set("Last-Modified", time.Now().Add(-time.Hour).UTC().Format(http.TimeFormat))
	})
	second := storetest.OpenWriter(t, b.store, "second")
	second.(store.ClaimTimeSetter).SetClaimTime(time.Now().Add(-2 * time.Hour))
	require.Equal(t, first, storetest.PutObjects(t, second, object)[0].Version)
}
