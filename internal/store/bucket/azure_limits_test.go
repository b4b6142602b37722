package bucket_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

func TestHierarchicalNamespaceIsRefusedAsADestination(t *testing.T) {
	b := openProxiedBucket(t, "az", store.Options{})
	_, err := b.store.(*bucket.Store).CheckWriteAccess(t.Context(), false)
	require.NoError(t, err)
	b.SetHandler(func(e *bucketserver.Exchange) {
		e.ForwardRequest()
		if e.Request.URL.Query().Get("restype") == "account" {
			e.Status = http.StatusOK
			e.Header.Set("X-Ms-Is-Hns-Enabled", "true")
		}
	})
	_, err = b.store.(*bucket.Store).CheckWriteAccess(t.Context(), false)
	require.ErrorContains(t, err, "hierarchical namespace")
	require.NotErrorIs(t, err, bucket.ErrInconclusive)
}

func TestReusedCopyInPartsIsRecognizedByItsSourceVersion(t *testing.T) {
	b := openProxiedBucket(t, "az", store.Options{})
	writer := storetest.OpenWriter(t, b.store, "gateway")
	large := storetest.SplitObject(storetest.GenerateObject("key", 2*units.KiB), units.KiB)
	source := large.Upload.Source
	large.Upload.Source.Version = source.Version.AppendOrigin(store.Object{Key: "origin", Version: "1"})
	large.PutParts(t, writer, 0, 1)
	large.CompleteUpload(t, writer)
	copied := storetest.RequireObject(t, b.store, large.Object)
	isCopy, err := b.store.(store.CopyRecognizer).IsCopyOf(t.Context(), copied, source)
	require.NoError(t, err)
	require.True(t, isCopy)
}
