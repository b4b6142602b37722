package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestListingRateIncludesTheFirstBatchButNotAnOutage(t *testing.T) {
	var meter listingMeter
	start := time.Unix(0, 0)
	meter.recordKeys(1_000_000, start)
	meter.countGateways(1, start)
	meter.recordKeys(5000, start.Add(9*time.Second))
	_, isKnown := meter.computeRate()
	require.False(t, isKnown, "the start of the first batch is not known")
	meter.recordKeys(5000, start.Add(10*time.Second))
	rate, isKnown := meter.computeRate()
	require.True(t, isKnown)
	require.Equal(t, 1000.0, rate)

	meter.countGateways(1, start.Add(time.Minute))
	meter.recordKeys(10_000, start.Add(time.Hour))
	rate, _ = meter.computeRate()
	require.Equal(t, 20_000/(10+maxBatchInterval.Seconds()), rate)
}

func TestListingRateIsThatOfOneGateway(t *testing.T) {
	var meter listingMeter
	start := time.Unix(0, 0)
	meter.countGateways(1, start)
	meter.countGateways(4, start.Add(2*time.Second))
	meter.recordKeys(100_000, start.Add(4*time.Second))
	rate, _ := meter.computeRate()
	require.Equal(t, 10_000.0, rate)
}
