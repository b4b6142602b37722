package bucket_test

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

func TestArchivedCopyShowsItsAttributes(t *testing.T) {
	for scheme, code := range map[string]string{"s3": "InvalidObjectState", "az": "BlobArchived"} {
		t.Run(scheme, func(t *testing.T) {
			b := openProxiedBucket(t, scheme, store.Options{})
			object := storetest.GenerateObject("key", 10)
			object.Attributes = store.Attributes{bucket.ContentType: "text/x-vcf", "-sample-id": "NA12878"}
			storetest.PutObjects(t, storetest.OpenWriter(t, b.store, "gateway"), object)
			copied := storetest.RequireObject(t, b.store, object)
			b.SetHandler(func(e *bucketserver.Exchange) {
				if !e.IsDownload() {
					e.ForwardRequest()
					return
				}
				e.Status = http.StatusConflict
				e.Header.Set("X-Ms-Error-Code", code)
				e.Body = []byte("<Error><Code>" + code + "</Code></Error>")
			})
			_, err := b.store.ReadRange(t.Context(), copied, 0, make([]byte, 1))
			require.ErrorIs(t, err, bucket.ErrArchived)
			attributes, err := b.store.ReadRange(t.Context(), copied, 0, nil)
			require.NoError(t, err)
			require.Equal(t, object.Attributes, attributes)
		})
	}
}

func TestArchivedMetadataFileIsWrittenAgain(t *testing.T) {
	b := openProxiedBucket(t, "az", store.Options{IsDestination: true})
	writer := storetest.OpenWriter(t, b.store, "gateway")
	for name, write := range map[string]func(context.Context, string, []byte) error{
		"unfenced": b.store.WriteMetadata, "fenced": writer.WriteMetadata, "revocable": writer.WriteRevocableMetadata,
	} {
		for _, content := range []string{"", "new"} {
			if content == "" && name == "revocable" {
				continue // Azure has no empty block.
			}
			require.NoError(t, b.store.DeleteMetadata(t.Context(), name))
			require.NoError(t, write(t.Context(), name, []byte("old")))
			require.NoError(t, b.direct.(bucketserver.Archiver).ArchiveObject(t.Context(), "copy/.hopcopy/"+name))
			require.ErrorIs(t, b.store.CreateMetadata(t.Context(), name, nil), store.ErrExists)
			require.NoError(t, write(t.Context(), name, []byte(content)), "name=%s content=%q", name, content)
			actual, err := b.store.ReadMetadata(t.Context(), name)
			require.NoError(t, err)
			require.Equal(t, content, string(actual))
		}
	}
}

func TestSmallMetadataFileIsReadableAfterItIsArchived(t *testing.T) {
	b := openProxiedBucket(t, "az", store.Options{IsDestination: true})
	for content, expected := range map[string]string{"text\n": "text\n", "\xff": "", strings.Repeat("x", 2000): ""} {
		require.NoError(t, b.store.WriteMetadata(t.Context(), "name", []byte(content)))
		require.NoError(t, b.direct.(bucketserver.Archiver).ArchiveObject(t.Context(), "copy/.hopcopy/name"))
		actual, err := b.store.ReadMetadata(t.Context(), "name")
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
	}
}
