package quote

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

// newCheckedRequest returns a job that transfers for 100 s, and whose slower destination is checked in another 100 s.
// That is too short for the minimum billing of two VMs.
func newCheckedRequest() Request {
	request := newRequest(units.TB)
	request.TotalObjects = 1_000_000
	request.Profile = builtin.EditRegions(func(region *profile.Region) {
		region.StoreKeysPerSecond = map[string]float64{europeRegion: 50_000, koreaRegion: 10_000}[region.Name]
		region.VMMinimumBilling = time.Minute
	})
	return request
}

func TestDurationIncludesTheSlowestFinalCheck(t *testing.T) {
	request := newCheckedRequest()
	unchecked := requireQuote(t, newRequest(units.TB)).Plan.GetDurationSeconds()
	require.InDelta(t, unchecked+100, requireQuote(t, request).Plan.GetDurationSeconds(), 1e-6)

	request.ListedKeysPerSecond = 1_000_000
	require.Equal(t, 100*time.Second, request.EstimateCheckTime())
	profileCost := request.EstimateFinishCost()
	request.ListedKeysPerSecond = 1000
	// Eight VMs share 2,000 s of work.
	require.InDelta(t, 2000/(8*scanEfficiency), request.EstimateCheckTime().Seconds(), 1e-6)
	require.Greater(t, request.EstimateFinishCost(), profileCost)

	request.Spec.Selection = &hopcopyv1.Selection{DeliverOnce: true}
	require.InDelta(t, unchecked, requireQuote(t, request).Plan.GetDurationSeconds(), 1e-6)
}

func TestFloorThatTheFinalCheckDefeatsIsRefused(t *testing.T) {
	request := newCheckedRequest()
	request.Spec.MinGbps = 50
	request.Spec.MinGbps = float64(requireRefusal(t, request).MaxThroughput)
	require.InEpsilon(t, 8000.0/214, request.Spec.MinGbps, 0.001)
	require.Less(t, requireQuote(t, request).Plan.GetDurationSeconds(), 8000/request.Spec.MinGbps)
}
