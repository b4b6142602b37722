package bucket_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/remote"
	"github.com/hopcopy/hopcopy/internal/job/spec"
	"github.com/hopcopy/hopcopy/internal/plan/restore"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/internal/wire"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

// forwardWithSKU answers Get Account Information with sku, or with a denial if that is empty.
func forwardWithSKU(e *bucketserver.Exchange, sku string) {
	if e.Request.URL.Query().Get("restype") == "account" && sku == "" {
		e.RespondWithError(http.StatusForbidden, "AuthorizationPermissionMismatch", "")
		return
	}
	e.ForwardRequest()
	e.Header.Set("X-Ms-Sku-Name", sku)
}

func TestGeoRedundantAccountIsQuotedAndMetered(t *testing.T) {
	const size = units.MB
	b := openProxiedBucket(t, "az", store.Options{})
	for sku, expectedUSDPerGB := range map[string]float64{
		"Standard_LRS": 0, "Standard_ZRS": 0, "Standard_GRS": 0.02, "Standard_RAGZRS": 0.02, "": 0.02,
	} {
		b.SetHandler(func(e *bucketserver.Exchange) {
			if isServerSideCopy(e) {
				e.Status = http.StatusAccepted
			} else {
				forwardWithSKU(e, sku)
			}
		})
		source := &hopcopyv1.Location{Region: "azure:west", Url: "az://data/source"}
		destination := &hopcopyv1.Location{Region: "azure:west", Url: "az://data/copy"}
		jobSpec := &hopcopyv1.JobSpec{
			Source: source, Destinations: []*hopcopyv1.Location{destination},
			Selection: &hopcopyv1.Selection{RestoreTier: hopcopyv1.RestoreTier_RESTORE_TIER_BULK},
		}
		_, err := spec.CheckStores(t.Context(), jobSpec, "", func(*hopcopyv1.Location) bool { return true })
		require.NoError(t, err)
		demand := &wire.Demand{DestinationMask: 1, Payload: &wire.Volume{Bytes: int64(units.GB)}}
		require.InDelta(t, expectedUSDPerGB, units.Money(demand.ComputeFees(jobSpec)).USD(), 1e-6, sku)

		var paid atomic.Int64
		for name, options := range map[string]store.Options{
			"checked": remote.ExtractOptions(destination), "unchecked": {IsUnchecked: true},
		} {
			options.Admit = func(_ context.Context, usage store.Usage) error {
				paid.Add(int64(usage.RetrievalFee))
				return nil
			}
			opened, err := backend.Open(t.Context(), destination.Url, options)
			require.NoError(t, err)
			storetest.PutObjects(t, storetest.OpenWriter(t, opened, name), storetest.GenerateObject(name+sku, size))
			require.NoError(t, opened.Close())
			require.InDelta(t, expectedUSDPerGB, units.Money(paid.Swap(0)).USD()/size.Gigabytes(), 1e-4, name+sku)
		}

		expectedRestoreUSD := 0.02 + 0.0005 + 0.021*(1+7)/30
		if expectedUSDPerGB > 0 {
			expectedRestoreUSD += 0.02 + 0.021*(1+7)/30
		}
		needs := restore.Needs{SourceFees: source.Fees, Volumes: []*hopcopyv1.ArchiveVolume{
			{Tier: hopcopyv1.ArchiveTier(store.ArchiveAzure), Objects: 1, Bytes: int64(units.GB)},
		}}
		require.InDelta(t, expectedRestoreUSD, units.Money(needs.BuildPlan(1).FeeNanodollars).USD(), 1e-6, sku)
		opened, err := backend.Open(t.Context(), source.Url, store.Options{
			IsSource: true, RestoringJobID: "job",
			HoldFee: func(context.Context, units.Money) (func(units.Money), error) {
				return func(fee units.Money) { paid.Add(int64(fee)) }, nil
			},
		})
		require.NoError(t, err)
		object := store.Object{Key: "key", Size: units.GB, Class: store.ClassOffline, Archive: store.ArchiveAzure}
		require.NoError(t, opened.(store.Restorer).RestoreObject(t.Context(), object, store.RestoreTerms{Days: 1}))
		require.NoError(t, opened.Close())
		require.InDelta(t, expectedRestoreUSD, units.Money(paid.Load()).USD(), 1e-6, sku)
	}
}
