package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestListingRateIncludesTheFirstBatchButNotAnOutage(t *testing.T) {
	var meter listingMeter
	start := time.Unix(0, 0)
	meter.startTask(1, start)
	_, isKnown := meter.recordBatch(1, 5000, start.Add(9*time.Second))
	require.False(t, isKnown)
	rate, isKnown := meter.recordBatch(1, 5000, start.Add(10*time.Second))
	require.True(t, isKnown)
	require.Equal(t, 1000.0, rate)

	rate, _ = meter.recordBatch(1, 10_000, start.Add(time.Hour))
	require.Equal(t, 20_000/(10+maxBatchInterval.Seconds()), rate)

	_, isKnown = meter.recordBatch(2, 1_000_000, start.Add(2*time.Hour))
	require.False(t, isKnown, "the start of task 2 is not known")
}
