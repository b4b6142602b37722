package bucket_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

func TestServerThatIgnoresAConditionIsRefused(t *testing.T) {
	b := openProxiedBucket(t, "s3", store.Options{})
	checkAccess := func(deletesObjects bool) error {
		_, err := b.store.(*bucket.Store).CheckWriteAccess(t.Context(), deletesObjects)
		return err
	}
	require.NoError(t, checkAccess(true))
	for _, ignored := range []struct{ header, method string }{
		{"If-None-Match", http.MethodPut}, {"If-Match", http.MethodPut}, {"If-Match", http.MethodDelete},
	} {
		b.SetHandler(func(e *bucketserver.Exchange) {
			if e.Request.Method == ignored.method {
				e.Request.Header.Del(ignored.header)
			}
			e.ForwardRequest()
		})
		err := checkAccess(true)
		require.ErrorContains(t, err, "ignores "+ignored.header+" on "+ignored.method)
		require.NotErrorIs(t, err, bucket.ErrInconclusive)
		require.Equal(t, ignored.method == http.MethodDelete, checkAccess(false) == nil)
	}
	require.Empty(t, storetest.CollectItems(t, b.store.ListMetadata(t.Context(), "access-probes")))
}

func TestWeakETagIsNoChange(t *testing.T) {
	b := openProxiedBucket(t, "s3", store.Options{})
	require.NoError(t, b.direct.PutObject(t.Context(), "copy/key", []byte("content"), nil))
	b.SetHandler(func(e *bucketserver.Exchange) {
		e.ForwardRequest()
		e.Header.Set("ETag", "W/"+e.Header.Get("ETag"))
	})
	object := storetest.CollectItems(t, b.store.List(t.Context(), store.KeyRange{}))[0]
	_, err := b.store.ReadRange(t.Context(), object, 0, make([]byte, object.Size))
	require.NoError(t, err)
}

func TestDirectoryMarkerIsReadOnAServerThatGivesItTwoETags(t *testing.T) {
	const headTag = `"20000f00"`
	b := openProxiedBucket(t, "s3", store.Options{})
	require.NoError(t, b.direct.PutObject(t.Context(), "copy/directory/", nil, nil))
	b.SetHandler(func(e *bucketserver.Exchange) { // It imitates MinIO with server-side encryption.
		if ifMatch := e.Request.Header.Get("If-Match"); ifMatch != "" && ifMatch != headTag {
			e.Status = http.StatusPreconditionFailed
			return
		}
		e.Request.Header.Del("If-Match")
		e.ForwardRequest()
		if e.Request.Method == http.MethodHead {
			e.Header.Set("ETag", headTag)
		}
	})
	described, err := b.store.Stat(t.Context(), "directory/")
	require.NoError(t, err)
	for _, object := range append(storetest.CollectItems(t, b.store.List(t.Context(), store.KeyRange{})), described) {
		_, err := b.store.ReadRange(t.Context(), object, 0, nil)
		require.NoError(t, err, "version %q", object.Version)
		_, err = b.store.(*bucket.Store).ReadProviderCRC(t.Context(), object)
		require.NoError(t, err, "version %q", object.Version)
	}
}

func TestRejectedConditionIsNotReportedAsAChange(t *testing.T) {
	b := openProxiedBucket(t, "s3", store.Options{})
	require.NoError(t, b.direct.PutObject(t.Context(), "copy/key", []byte("previous"), nil))
	b.SetHandler(func(e *bucketserver.Exchange) {
		if isReplacement(e.Request) {
			e.Status = http.StatusPreconditionFailed
		} else {
			e.ForwardRequest()
		}
	})
	objects := []store.WholeObject{storetest.NewObject("key", []byte("new"))}
	results, err := storetest.OpenWriter(t, b.store, "gateway").PutObjects(t.Context(), objects)
	require.NoError(t, err)
	require.ErrorContains(t, results[0].Err, "the key keeps its version")
}

func TestListingOfMinIOStartsAfterAnyString(t *testing.T) {
	b := openProxiedBucket(t, bucketserver.MinIO, store.Options{})
	require.NoError(t, b.direct.PutObject(t.Context(), "copy/\uffee", []byte("content"), nil))
	for _, startAfter := range []string{"2026//~", "\u8bd5\u6837"[:5], "a/.-~", "a/."} {
		require.Equal(t, []string{"\uffee"}, storetest.ListKeys(t, b.store, startAfter), "startAfter=%q", startAfter)
	}
}

func TestUncheckedServerThatIgnoresAConditionGetsNoChangeOfData(t *testing.T) {
	b := openProxiedBucket(t, "s3", store.Options{IsUnchecked: true, DeletesObjects: true, RequiresConditions: true})
	require.NoError(t, b.direct.PutObject(t.Context(), "copy/existing", []byte("content"), nil))
	existing, err := b.store.Stat(t.Context(), "existing")
	require.NoError(t, err)
	writer := storetest.OpenWriter(t, b.store, "gateway")
	object := storetest.GenerateObject("new", 10)
	for _, ignored := range []struct{ header, method string }{
		{"If-None-Match", http.MethodPut}, {"If-Match", http.MethodPut}, {"If-Match", http.MethodDelete},
	} {
		b.SetHandler(func(e *bucketserver.Exchange) {
			if e.Request.Method == ignored.method {
				e.Request.Header.Del(ignored.header)
			}
			e.ForwardRequest()
		})
		_, putErr := writer.PutObjects(t.Context(), []store.WholeObject{object})
		deletionErr := writer.DeleteObject(t.Context(), store.Deletion{Key: "existing", Version: existing.Version})
		for _, err := range []error{putErr, deletionErr} {
			require.ErrorIs(t, err, store.ErrUnavailable)
			require.ErrorContains(t, err, "ignores "+ignored.header+" on "+ignored.method)
		}
		require.Equal(t, []string{"existing"}, storetest.ListKeys(t, b.store, ""))
	}
	b.SetHandler((*bucketserver.Exchange).ForwardRequest)
	storetest.PutObjects(t, writer, object)
	require.Empty(t, storetest.CollectItems(t, b.store.ListMetadata(t.Context(), "staging")))
}
