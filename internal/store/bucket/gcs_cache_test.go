package bucket_test

import (
	"bytes"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

func TestOnlyMetadataFilesOnCloudStorageForbidCaching(t *testing.T) {
	b := openProxiedBucket(t, "gs", store.Options{})
	writer := storetest.OpenWriter(t, b.store, "gateway")
	var forbidsCachingByName sync.Map
	names := []string{".hopcopy/owner.json", ".hopcopy/complete.json", "key"}
	b.SetHandler(func(e *bucketserver.Exchange) {
		for _, name := range names {
			if bytes.Contains(e.RequestBody, []byte(`"name":"copy/`+name+`"`)) {
				forbidsCachingByName.Store(name, bytes.Contains(e.RequestBody, []byte(`"cacheControl":"no-store"`)))
			}
		}
		e.ForwardRequest()
	})
	require.NoError(t, b.store.WriteMetadata(t.Context(), "owner.json", []byte("owner")))
	require.NoError(t, writer.WriteRevocableMetadata(t.Context(), "complete.json", []byte("marker")))
	storetest.PutObjects(t, writer, storetest.NewObject("key", []byte("data")))
	for _, name := range names {
		forbidsCaching, _ := forbidsCachingByName.Load(name)
		require.Equal(t, name != "key", forbidsCaching, name)
	}
}

// A public file of an earlier release has the default Cache-Control.
func TestCachedMetadataFileOnCloudStorageIsReadByGeneration(t *testing.T) {
	b := openProxiedBucket(t, "gs", store.Options{})
	var responseByURL sync.Map
	b.SetHandler(func(e *bucketserver.Exchange) {
		if e.ForwardRequest(); !e.IsDownload() {
			return
		}
		if e.Status == http.StatusOK {
			e.Header.Set("Cache-Control", "public, max-age=3600")
			responseByURL.LoadOrStore(e.Request.URL.String(), *e)
		}
		if cached, isCached := responseByURL.Load(e.Request.URL.String()); isCached {
			*e = cached.(bucketserver.Exchange)
		}
	})
	for _, expected := range []string{"open", "fenced"} {
		require.NoError(t, b.store.WriteMetadata(t.Context(), "file", []byte(expected)))
		content, err := b.store.ReadMetadata(t.Context(), "file")
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	}
	require.NoError(t, b.store.DeleteMetadata(t.Context(), "file"))
	_, err := b.store.ReadMetadata(t.Context(), "file")
	require.ErrorIs(t, err, store.ErrNotFound)
}
