package bucket_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
)

func TestCopyOfAnObjectKeepsItsModificationTime(t *testing.T) {
	uploadTime, fileTime := time.Unix(1.5e9, 0).UTC(), time.Unix(1e9, 0).UTC()
	runForEachScheme(t, func(t *testing.T, scheme string, b proxiedBucket) {
		writer := storetest.OpenWriter(t, b.store, "gateway")
		for key, test := range map[string]struct {
			attributes store.Attributes
			isUpload   bool
			expected   time.Time
		}{
			"whole":       {store.Attributes{"-lane": "3"}, false, uploadTime},
			"upload":      {store.Attributes{}, true, uploadTime},
			"with-mtime":  {store.Attributes{store.ModTimeAttribute: "1000000000"}, false, fileTime},
			"of-a-copy":   {store.Attributes{store.UploadTimeAttribute: "1000000000"}, true, fileTime},
			"at-s3-limit": {store.Attributes{"-label": strings.Repeat("x", 2040)}, false, time.Time{}},
		} {
			object := storetest.GenerateObject(key, getMinPartSize(scheme)+1)
			object.Source.ModTime, object.Attributes = uploadTime, test.attributes
			if upload := storetest.SplitObject(object, getMinPartSize(scheme)); test.isUpload {
				upload.PutParts(t, writer, 0, 1)
				upload.CompleteUpload(t, writer)
			} else {
				storetest.PutObjects(t, writer, object)
			}
			attributes, err := b.store.ReadRange(t.Context(), storetest.RequireObject(t, b.store, object), 0, nil)
			require.NoError(t, err)
			var restored store.Object
			attributes.RestoreModTime(&restored)
			require.Equal(t, test.expected, restored.ModTime, key)
			require.Equal(t, test.attributes.ComputeHash(), attributes.ComputeHash(), key)
		}
	})
}
