package bucket

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// runRound sends as many concurrent requests as the throttle admits, and returns their count.
func runRound(t *testing.T, limiter *throttle, isThrottled bool) int {
	var releases []func(bool)
	for len(limiter.freeSlots) > 0 {
		release, err := limiter.acquireSlot(t.Context())
		require.NoError(t, err)
		releases = append(releases, release)
	}
	for _, release := range releases {
		release(isThrottled)
	}
	return len(releases)
}

func TestConcurrencyHalvesOncePerThrottledRoundAndRecovers(t *testing.T) {
	limiter := newThrottle()
	for _, expected := range []int{256, 128, 64, 32, 16, 8, 4, 2, 1, 1} {
		require.Equal(t, expected, runRound(t, limiter, true))
	}
	for range 2 * maxRequestCount {
		runRound(t, limiter, false)
	}
	require.Equal(t, maxRequestCount, runRound(t, limiter, false))
}
