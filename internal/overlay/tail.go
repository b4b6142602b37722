package overlay

import (
	"cmp"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/units"
)

// SetRemainingTime tells a source gateway that the job will have loaded its last chunk after remaining.
// Routes with a long latency then stop early, so that all routes finish together. Nil withdraws the estimate.
func (n *Node) SetRemainingTime(remaining *time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.scheduler.lastLoadTime = time.Time{}
	if remaining != nil {
		n.scheduler.lastLoadTime = time.Now().Add(*remaining)
	}
}

// removeLateRoutes removes the routes on which a chunk would be acknowledged after the job's last chunk
// on the route of median latency. That route always remains. See journal/ramp-and-tail.md.
func (s *scheduler) removeLateRoutes(routes []*route, now time.Time) []*route {
	if s.lastLoadTime.IsZero() {
		return routes
	}
	slices.SortStableFunc(routes, func(a, b *route) int { return cmp.Compare(a.latency.mean, b.latency.mean) })
	median := findMedianRoute(routes, now)
	if median == nil || median.latency.mean == 0 {
		return routes
	}
	var totalRate float64
	for _, r := range routes {
		totalRate += r.bytesPerSecond
	}
	loadAheadTime := units.ConvertSeconds(maxLoadAheadCount * s.maxChunkBytes / totalRate)
	latencyLimit := median.latency.mean + max(s.lastLoadTime.Add(loadAheadTime).Sub(now), median.latency.deviation)
	return slices.DeleteFunc(routes, func(r *route) bool { return r.latency.mean > latencyLimit })
}
