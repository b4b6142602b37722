package bucket_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

func TestRestoreFeeIsPaidOnceAndNotForARefusal(t *testing.T) {
	const s3FeeUSD, azureFeeUSD = 0.0025 + 0.025/1000 + 0.023*(2+1)/30, 0.02 + 0.0005 + 0.021*(2+7)/30
	for _, test := range []struct {
		scheme, code   string
		status         int
		expectedFeeUSD float64
		expectedErr    error
	}{
		{"s3", "RestoreAlreadyInProgress", http.StatusConflict, s3FeeUSD, nil},
		{"s3", "ObjectAlreadyInActiveTierError", http.StatusForbidden, 0, nil},
		{"s3", "NotImplemented", http.StatusNotImplemented, 0, store.ErrUnavailable},
		{"az", "PendingCopyOperation", http.StatusConflict, azureFeeUSD, nil},
		{"az", "BlobBeingRehydrated", http.StatusConflict, 0, nil},
		{"az", "SourceConditionNotMet", http.StatusPreconditionFailed, 0, nil},
	} {
		t.Run(test.code, func(t *testing.T) {
			var paid units.Money
			b := openProxiedBucket(t, test.scheme, store.Options{
				IsSource: true, RestoringJobID: "job",
				HoldFee: func(context.Context, units.Money) (func(units.Money), error) {
					return func(fee units.Money) { paid += fee }, nil
				},
			})
			var requestCount atomic.Int32
			b.SetHandler(func(e *bucketserver.Exchange) {
				switch {
				case test.scheme == "az" && !isServerSideCopy(e):
					forwardWithSKU(e, "Standard_LRS")
				case requestCount.Add(1) == 1:
					e.RespondWithError(http.StatusInternalServerError, "InternalError", "")
				default:
					e.RespondWithError(test.status, test.code, "")
				}
			})
			object := store.Object{Key: "key", Size: units.GB, Version: "tag", Class: store.ClassOffline}
			object.Archive = map[string]store.Archive{"s3": store.ArchiveDeep, "az": store.ArchiveAzure}[test.scheme]
			err := b.store.(store.Restorer).RestoreObject(t.Context(), object, store.RestoreTerms{IsBulk: true, Days: 2})
			require.ErrorIs(t, err, test.expectedErr)
			require.InDelta(t, test.expectedFeeUSD, paid.USD(), 1e-8)
		})
	}
}

func TestNoRestoredCopyIsCreatedWhereItCannotBeDeleted(t *testing.T) {
	b := openProxiedBucket(t, "az", store.Options{IsSource: true, RestoringJobID: "job"})
	var copyCount atomic.Int32
	b.SetHandler(func(e *bucketserver.Exchange) {
		switch {
		case isServerSideCopy(e):
			copyCount.Add(1)
			e.Status = http.StatusAccepted
		case e.Request.Method == http.MethodDelete:
			e.RespondWithError(http.StatusConflict, "BlobImmutableDueToPolicy", "")
		default:
			e.ForwardRequest()
		}
	})
	restorer := b.store.(store.Restorer)
	object := store.Object{Key: "key", Size: units.GB, Class: store.ClassOffline, Archive: store.ArchiveAzure}
	err := restorer.RestoreObject(t.Context(), object, store.RestoreTerms{Days: 1})
	require.ErrorIs(t, err, store.ErrUnavailable)
	require.ErrorContains(t, err, "immutability policy")
	require.False(t, store.IsObjectError(err))
	require.Zero(t, copyCount.Load())
	require.NoError(t, restorer.DeleteRestoredCopies(t.Context()))
}
