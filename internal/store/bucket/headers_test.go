package bucket_test

import (
	"mime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

func TestCopyHasTheFileNameAndCacheControlOfItsSource(t *testing.T) {
	for _, scheme := range bucketserver.Schemes {
		b := openProxiedBucket(t, scheme, store.Options{})
		object := storetest.GenerateObject("key", 10)
		object.Attributes = store.Attributes{
			bucket.ContentDisposition: "attachment; filename=\"r\u00e9sum\u00e9.pdf\"", bucket.CacheControl: "max-age=60",
		}
		storetest.PutObjects(t, storetest.OpenWriter(t, b.store, "gateway"), object)
		actual, err := b.store.ReadRange(t.Context(), storetest.RequireObject(t, b.store, object), 0, nil)
		require.NoError(t, err)
		require.Equal(t, "max-age=60", actual[bucket.CacheControl], scheme)
		if scheme == "s3" {
			require.Equal(t, object.Attributes[bucket.ContentDisposition], actual[bucket.ContentDisposition])
		}
		dispositionType, parameters, err := mime.ParseMediaType(actual[bucket.ContentDisposition])
		require.NoError(t, err, scheme)
		require.Equal(t, "attachment", dispositionType)
		require.Equal(t, "r\u00e9sum\u00e9.pdf", parameters["filename"], scheme)
		require.Equal(t, object.Attributes.ComputeHash(), actual.ComputeHash(), scheme)
	}
}
