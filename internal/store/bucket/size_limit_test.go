package bucket_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
)

func TestObjectAboveTheSizeLimitFailsByName(t *testing.T) {
	maxSizes := map[string]units.Bytes{"s3": 10_000 * 4 * units.GiB, "gs": 5 * units.TiB, "az": 50_000 * 2 * units.GiB}
	runForEachScheme(t, func(t *testing.T, scheme string, b proxiedBucket) {
		require.NoError(t, b.store.CheckObject(store.Object{Key: "key", Size: maxSizes[scheme]}))
		storetest.RequireObjectError(t, b.store.CheckObject(store.Object{Key: "key", Size: maxSizes[scheme] + 1}), "key")
	})
}
