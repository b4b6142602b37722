package bucket_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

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
