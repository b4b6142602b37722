package quote

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

func TestJobMustFitUncompressedUnlessItAssumesCompression(t *testing.T) {
	request := newRequest(10 * units.TB)
	uncompressedCost := findMinCost(t, request)
	request.MaxCost = new(uncompressedCost.Scale(0.8))
	require.NotContains(t, requireRefusal(t, request).Reason, "--assume-compression")

	request.CompressionRatio = 0.5
	refusal := requireRefusal(t, request)
	require.Equal(t, uncompressedCost, refusal.MinCost)
	require.Contains(t, refusal.Reason, "--assume-compression")
	request.Spec.AssumeCompression = true
	requireQuote(t, request)

	request.Spec.DisableCompression = true
	require.ErrorContains(t, ValidateSpec(request.Spec, request.Profile), "assume_compression")
}

func TestFloorAndItsDerivedCapHoldWithoutCompression(t *testing.T) {
	request := newRequest(10 * units.TB)
	request.Spec.MaxCostNanodollars = nil
	request.Spec.MinGbps = 40
	uncompressed := requireQuote(t, request)
	request.CompressionRatio = 0.25
	compressed := requireQuote(t, request)
	require.Equal(t, uncompressed.MaxCost, compressed.MaxCost)
	require.Less(t, compressed.Cost.Total(), uncompressed.Cost.Total()/3)

	request.Spec.MinGbps = 160
	require.InDelta(t, 80, float64(requireRefusal(t, request).MaxThroughput), 1e-6)
}

func TestExpectedSavingBuysNoFasterRoutes(t *testing.T) {
	for _, isAdmitted := range []bool{false, true} {
		request := newRequest(100 * units.TB)
		request.MaxCost = new(findMinCost(t, request).Scale(1.02))
		request.IsAdmitted = isAdmitted
		uncompressed := requireQuote(t, request)
		request.CompressionRatio = 0.5
		require.InEpsilon(t, float64(uncompressed.WireRate), float64(requireQuote(t, request).WireRate), 0.02)
		request.Spec.AssumeCompression = true
		require.Greater(t, requireQuote(t, request).WireRate, 1.2*uncompressed.WireRate)
	}
}
