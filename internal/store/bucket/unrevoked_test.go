package bucket_test

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

func TestUnrevokedRequestIsReportedUntilItsVersionIsGoneOrItExpires(t *testing.T) {
	b := openProxiedBucket(t, "s3", store.Options{})
	writer := storetest.OpenWriter(t, b.store, "gateway")
	versions := storetest.PutObjects(t, writer, buildUpdate("replaced", "old", ""), buildUpdate("deleted", "old", ""))
	next, err := b.store.OpenWriter(t.Context(), "next-job", "gateway")
	require.NoError(t, err)
	checker := b.store.(store.LateRequestChecker)
	selectAll := func(string) bool { return true }
	fenceWithoutTags := func(gatewayID string) {
		b.SetHandler(func(e *bucketserver.Exchange) {
			if e.Request.URL.Query().Has("tagging") {
				e.Status = http.StatusForbidden
			} else {
				e.ForwardRequest()
			}
		})
		require.NoError(t, b.store.FenceWriter(t.Context(), storetest.JobID, gatewayID))
	}

	update := buildUpdate("replaced", "new", versions[0].Version)
	b.interruptPublication(t, storetest.OpenWriter(t, b.store, "replacer"), update)
	fenceWithoutTags("replacer")
	err = checker.CheckLateRequests(t.Context(), selectAll)
	require.ErrorIs(t, err, store.ErrOutage)
	require.ErrorContains(t, err, `"replaced" until 2`)
	require.NoError(t, checker.CheckLateRequests(t.Context(), func(key string) bool { return key != "replaced" }))
	storetest.PutObjects(t, next, update)
	require.NoError(t, checker.CheckLateRequests(t.Context(), selectAll))

	deleter := storetest.OpenWriter(t, b.store, "deleter")
	b.interruptRequest(t, isDataDeletion, func(ctx context.Context) error {
		return deleter.DeleteObject(ctx, store.Deletion{Key: "deleted", Version: versions[1].Version})
	})
	fenceWithoutTags("deleter")
	require.ErrorContains(t, checker.CheckLateRequests(t.Context(), selectAll), `"deleted" until 2`)
	b.ageRecords(t, "unrevoked", "", "expiry")
	require.NoError(t, checker.CheckLateRequests(t.Context(), selectAll))
	require.Empty(t, storetest.CollectItems(t, b.store.ListMetadata(t.Context(), "unrevoked")))
}
