package bucket_test

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

func TestFullPageThatLostItsTokenIsRequestedAgain(t *testing.T) {
	const keyCount = 1001
	b := openProxiedBucket(t, "gs", store.Options{IsSource: true})
	for index := range keyCount {
		require.NoError(t, b.direct.PutObject(t.Context(), fmt.Sprint("copy/", index), []byte("content"), nil))
	}
	tokenPattern := regexp.MustCompile(`"nextPageToken":"[^"]*"`)
	b.interceptOnce((*bucketserver.Exchange).IsListing, func(e *bucketserver.Exchange) {
		e.ForwardRequest()
		e.Body = tokenPattern.ReplaceAll(e.Body, []byte(`"nextPageToken":""`))
	})
	require.Len(t, storetest.ListKeys(t, b.store, ""), keyCount)
}
