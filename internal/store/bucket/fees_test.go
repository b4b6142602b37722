package bucket_test

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

func TestEachRequestPaysTheFeeOfTheDefaultClassOnce(t *testing.T) {
	fees := store.ClassInfrequent.GetRequestFees()
	for _, scheme := range []string{"gs", "az"} {
		t.Run(scheme, func(t *testing.T) {
			b := openProxiedBucket(t, scheme, store.Options{})
			b.SetHandler(func(e *bucketserver.Exchange) {
				forwardWithSKU(e, "Standard_LRS")
				if e.Request.Method == http.MethodHead {
					e.Header.Set("X-Ms-Access-Tier", "Cool")
					e.Header.Set("X-Ms-Access-Tier-Inferred", "true")
				} else if strings.HasSuffix(e.Request.URL.Path, "/b/data") {
					e.Body = []byte(`{"storageClass": "NEARLINE"}`)
				}
			})
			for key, options := range map[string]store.Options{"unchecked": {IsUnchecked: true}, "checked": {Fees: fees}} {
				var mutex sync.Mutex
				var expected, actual units.Money
				options.Admit = func(_ context.Context, usage store.Usage) error {
					mutex.Lock()
					defer mutex.Unlock()
					expected += units.Money(usage.Reads)*fees.Read + units.Money(usage.Writes)*fees.Write
					actual += usage.RetrievalFee
					return nil
				}
				opened, err := backend.Open(t.Context(), scheme+"://data/copy", options)
				require.NoError(t, err)
				storetest.PutObjects(t, storetest.OpenWriter(t, opened, key), storetest.GenerateObject(key, 10))
				require.NoError(t, opened.Close())
				require.Positive(t, expected)
				require.Equal(t, expected, actual, key)
			}
		})
	}
}
