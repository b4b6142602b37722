package overlay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLateRoutesStopBeforeTheEnd(t *testing.T) {
	now := time.Now()
	near := &route{bytesPerSecond: 3, latency: latencyEstimator{mean: 200 * time.Millisecond}}
	median := &route{bytesPerSecond: 6, latency: latencyEstimator{mean: 500 * time.Millisecond}}
	far := &route{bytesPerSecond: 1, latency: latencyEstimator{mean: 2 * time.Second}}
	listRoutes := func(lastLoadTime time.Time) []*route {
		return (&scheduler{lastLoadTime: lastLoadTime}).removeLateRoutes([]*route{far, median, near}, now)
	}
	require.Len(t, listRoutes(time.Time{}), 3)
	require.Len(t, listRoutes(now.Add(2*time.Second)), 3)
	require.Equal(t, []*route{near, median}, listRoutes(now.Add(time.Second)))
	require.Equal(t, []*route{near, median}, listRoutes(now.Add(-time.Minute)))

	near.backlog.addBranch(now.Add(-stallTimeout))
	median.backlog.addBranch(now.Add(-stallTimeout))
	require.Contains(t, listRoutes(now), far, "the only route that is not stalled")
}
