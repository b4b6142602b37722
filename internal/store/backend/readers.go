package backend

import (
	"cmp"
	"context"

	"github.com/hopcopy/hopcopy/internal/base/system"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

const minThreadReaderCount = 16

// CountReaders returns the number of concurrent reads with which one process uses the store at location.
func CountReaders(location string) int {
	return cmp.Or(storeurl.GetFeatures(location).ReadConcurrency, max(minThreadReaderCount, system.CountCores()))
}

// ProbeListingOrder lists a bucket on a compatible server once, so that no later listing fails with store.ErrUnordered.
// It is for callers that cannot start again. They meet any other error themselves.
func ProbeListingOrder(ctx context.Context, opened store.Store, location, endpoint string) {
	if provider, _, _ := FindProvider(location); endpoint == provider.DefaultEndpoint {
		return
	}
	for _, err := range opened.List(ctx, store.KeyRange{}) {
		if err != nil {
			return
		}
	}
}
