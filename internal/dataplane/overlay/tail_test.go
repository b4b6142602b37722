package overlay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLateRoutesStopBeforeTheEnd(t *testing.T) {
	now := time.Now()
	near := &route{planned: tokenBucket{bytesPerSecond: 100}, latency: latencyEstimator{mean: time.Second}}
	middle := &route{planned: tokenBucket{bytesPerSecond: 600}, latency: latencyEstimator{mean: 2 * time.Second}}
	far := &route{planned: tokenBucket{bytesPerSecond: 300}, latency: latencyEstimator{mean: 3 * time.Second}}
	routes := []*route{far, middle, near}
	for _, r := range routes {
		r.tree = &tree{children: []*tree{{}}}
	}
	for remainingBytes, expected := range map[float64][]*route{0: routes, 801: routes, 799: {middle, near}, 99: {near}} {
		require.Equal(t, expected, removeLateRoutes(routes, remainingBytes, now), "%v remaining bytes", remainingBytes)
	}

	unmeasured := &route{tree: &tree{children: []*tree{far.tree}}}
	require.Equal(t, routes, removeLateRoutes([]*route{far, middle, near, unmeasured}, 801, now))

	near.backlog.addBranch(0, now.Add(-stallTimeout))
	middle.latency.mean = 0
	require.Equal(t, routes, removeLateRoutes(routes, 1, now), "a stalled or unmeasured route replaces no other")
}
