package bucket_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/api/storage/v1"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

func isServerSideCopy(e *bucketserver.Exchange) bool {
	return e.Request.Header.Get("X-Amz-Copy-Source")+e.Request.Header.Get("X-Ms-Copy-Source") != "" ||
		strings.Contains(e.Request.URL.Path, "/rewriteTo/")
}

// reportInfrequentClass gives ClassInfrequent to the object "key" in a forwarded response.
func reportInfrequentClass(e *bucketserver.Exchange) {
	var object storage.Object
	switch {
	case !strings.HasSuffix(e.Request.URL.Path, "/key") || isServerSideCopy(e):
	case e.Request.Method == http.MethodHead:
		e.Header.Set("X-Amz-Storage-Class", "STANDARD_IA")
		e.Header.Set("X-Ms-Access-Tier", "Cool")
		e.Header.Del("X-Ms-Access-Tier-Inferred")
	case e.Request.Method == http.MethodGet && json.Unmarshal(e.Body, &object) == nil:
		object.StorageClass, object.Acl = "NEARLINE", []*storage.ObjectAccessControl{{Entity: "user-owner", Role: "OWNER"}}
		e.Body, _ = json.Marshal(object)
	}
}

func TestFencePaysForItsCopyBeforeEachBilledAttempt(t *testing.T) {
	const size = 4 * units.MB
	retrievalFee := store.ClassInfrequent.ComputeRetrievalFee(0, size)
	deletionFee := store.ClassInfrequent.GetEarlyDeletionPrice().ComputeCost(size)
	errCap := errors.New("the cap is exhausted")
	for _, scheme := range bucketserver.Schemes {
		t.Run(scheme, func(t *testing.T) {
			var paid, copyCount atomic.Int64
			var isAffordable atomic.Bool
			b := openProxiedBucket(t, scheme, store.Options{Admit: func(_ context.Context, usage store.Usage) error {
				if usage.RetrievalFee >= retrievalFee && !isAffordable.Load() {
					return errCap
				}
				paid.Add(int64(usage.RetrievalFee))
				return nil
			}})
			require.NoError(t, b.direct.PutObject(t.Context(), "copy/key", bytes.Repeat([]byte{1}, int(size)), nil))
			previous, err := b.store.Stat(t.Context(), "key")
			require.NoError(t, err)
			writer := storetest.OpenWriter(t, b.store, "gateway")
			fenceWriter := func() error { return b.store.FenceWriter(t.Context(), storetest.JobID, "gateway") }
			b.interruptPublication(t, writer, buildUpdate("key", "new", previous.Version))
			b.SetHandler(func(e *bucketserver.Exchange) {
				if isServerSideCopy(e) {
					count := copyCount.Add(1)
					assert.GreaterOrEqual(t, units.Money(paid.Load()), units.Money(count)*retrievalFee+deletionFee)
					if count == 1 {
						e.Status = http.StatusGatewayTimeout
						return
					}
				}
				e.ForwardRequest()
				reportInfrequentClass(e)
			})
			if scheme == "az" { // Its fence copies nothing.
				require.NoError(t, fenceWriter())
				require.Zero(t, copyCount.Load())
				return
			}
			require.ErrorIs(t, fenceWriter(), errCap)
			require.Zero(t, copyCount.Load())
			isAffordable.Store(true)
			require.NoError(t, fenceWriter())
			require.EqualValues(t, 2, copyCount.Load())
		})
	}
}
