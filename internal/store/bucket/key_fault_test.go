package bucket_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

func TestKeyThatAlwaysGetsStatus500FailsByName(t *testing.T) {
	b := openProxiedBucket(t, "s3", store.Options{})
	b.store.(*bucket.Store).SetRetryTimeout(time.Millisecond)
	writer := storetest.OpenWriter(t, b.store, "gateway")
	existing := storetest.GenerateObject("bad-existing", 10)
	storetest.PutObjects(t, writer, existing, storetest.GenerateObject("good", 10))
	listed := storetest.RequireObject(t, b.store, existing)
	large := storetest.SplitObject(storetest.GenerateObject("bad-large", 8*units.MiB+1), 8*units.MiB)
	part, content := large.GetPart(1)
	for _, isOutage := range []bool{false, true} {
		b.SetHandler(func(e *bucketserver.Exchange) {
			isFailing := strings.Contains(e.Request.URL.Path, "/bad-") || isOutage && (e.IsUpload() || e.IsDownload())
			if isFailing && !strings.Contains(e.Request.URL.Path, "/writers/") {
				e.Status = http.StatusInternalServerError
			} else {
				e.ForwardRequest()
			}
		})
		results, writeErr := writer.PutObjects(t.Context(), []store.WholeObject{storetest.GenerateObject("bad-new", 10)})
		if !isOutage {
			require.NoError(t, writeErr)
			writeErr = results[0].Err
		}
		_, readErr := b.store.ReadRange(t.Context(), listed, 0, nil)
		partErr := writer.PutPart(t.Context(), large.Upload, part, store.Bytes(content))
		for _, err := range []error{writeErr, readErr, partErr} {
			require.ErrorContains(t, err, "StatusCode: 500")
			require.Equal(t, !isOutage, store.IsObjectError(err), err)
			if isOutage {
				require.ErrorIs(t, err, store.ErrOutage)
			} else {
				require.NotErrorIs(t, err, store.ErrOutage)
			}
		}
	}
}

func TestStatus500IsAKeyFaultOnlyIfItsOperationWorksForOthers(t *testing.T) {
	b := openProxiedBucket(t, "s3", store.Options{})
	b.store.(*bucket.Store).SetRetryTimeout(time.Millisecond)
	writer := storetest.OpenWriter(t, b.store, "gateway")
	version := storetest.PutObjects(t, writer, storetest.GenerateObject("bad", 10))[0].Version
	b.SetHandler(func(e *bucketserver.Exchange) {
		if e.Request.URL.Query().Has("partNumber") || isDataDeletion(e) && strings.HasSuffix(e.Request.URL.Path, "/bad") {
			e.Status = http.StatusInternalServerError
		} else {
			e.ForwardRequest()
		}
	})
	storetest.RequireObjectError(t, writer.DeleteObject(t.Context(), store.Deletion{Key: "bad", Version: version}), "bad")
	large := storetest.SplitObject(storetest.GenerateObject("large", 8*units.MiB+1), 8*units.MiB)
	part, content := large.GetPart(1)
	require.ErrorIs(t, writer.PutPart(t.Context(), large.Upload, part, store.Bytes(content)), store.ErrOutage)
}

func TestFaultOfOneKeyIsRetriedForTheOutageTimeoutOfItsJob(t *testing.T) {
	b := openProxiedBucket(t, "s3", store.Options{OutageTimeout: time.Hour})
	b.store.(*bucket.Store).SetRetryTimeout(time.Millisecond)
	var failureCount atomic.Int64
	b.SetHandler(func(e *bucketserver.Exchange) {
		if isKeyUpload(e) && failureCount.Add(1) <= 10 {
			e.Status = http.StatusInternalServerError
		} else {
			e.ForwardRequest()
		}
	})
	storetest.PutObjects(t, storetest.OpenWriter(t, b.store, "gateway"), storetest.GenerateObject("key", 10))
}

func TestStagedKeyThatCannotBeCompletedOrAbortedFailsByName(t *testing.T) {
	b := openProxiedBucket(t, "s3", store.Options{DeliversOnce: true})
	b.store.(*bucket.Store).SetRetryTimeout(time.Millisecond)
	writer := storetest.OpenWriter(t, b.store, "gateway")
	b.SetHandler(func(e *bucketserver.Exchange) {
		if strings.HasSuffix(e.Request.URL.Path, "/bad") && e.Request.URL.Query().Has("uploadId") {
			e.Status = http.StatusInternalServerError
		} else {
			e.ForwardRequest()
		}
	})
	results, err := writer.PutObjects(t.Context(), []store.WholeObject{storetest.GenerateObject("bad", 10)})
	require.NoError(t, err)
	storetest.RequireObjectError(t, results[0].Err, "bad")
	storetest.PutObjects(t, writer, storetest.GenerateObject("good", 10))
}

func TestWhitespaceInAttributesKeepsTheSignatureValid(t *testing.T) {
	b := openProxiedBucket(t, "s3", store.Options{})
	b.SetHandler(func(e *bucketserver.Exchange) {
		// MinIO collapses all Unicode whitespace before it verifies a signature, and the SDK only spaces.
		for name := range e.Request.Header {
			value := e.Request.Header.Get(name)
			assert.Equal(t, strings.Join(strings.Fields(value), " "), value, name)
		}
		e.ForwardRequest()
	})
	object := storetest.GenerateObject("key", 10)
	object.Attributes = store.Attributes{
		"-read-group": "@RG\tID:1", store.ContentTypeAttribute: "text/plain;\tcharset=utf-8",
		store.DispositionAttribute: "attachment; filename=\"a\u3000b\"",
	}
	storetest.PutObjects(t, storetest.OpenWriter(t, b.store, "gateway"), object)
	attributes, err := b.store.ReadRange(t.Context(), storetest.RequireObject(t, b.store, object), 0, make([]byte, 10))
	require.NoError(t, err)
	require.Equal(t, object.Attributes.ComputeHash(), attributes.ComputeHash())
}
