package overlay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// newTestView returns a view with one gateway in each region of routes. Its ID is the region.
func newTestView(destinations []string, routes ...*hopcopyv1.Route) *view {
	topology := &wire.Topology{
		SourceRegion: "source", DestinationRegions: destinations, Routes: routes, MaxChunkBytes: int64(testChunkBytes),
	}
	regions := []string{"source"}
	for _, planned := range routes {
		regions = buildTree(topology, planned).appendRegions(regions)
	}
	for _, region := range regions {
		topology.Peers = append(topology.Peers, &wire.Peer{Id: region, Region: region})
	}
	return newView(topology)
}

// A bottleneck limits a simulation. Its rates are fractions of the planned rates.
type bottleneck struct {
	// loadRate limits the supply of chunks, which arrive in batches of maxBaseLoadAheadCount.
	loadRate float64
	// sharedRate limits all first hops together, which are served in FIFO order.
	sharedRate float64
	routeRates [3]float64
}

// simulateScheduler returns each route's rate over 3 simulated minutes as a fraction of its planned rate.
// The routes are planned at 60%, 30% and 10% of the total, in order of increasing price.
func simulateScheduler(limits bottleneck) []float64 {
	const duration, step = 3 * time.Minute, 2 * time.Millisecond
	const baseLatency, windowChunks = 300 * time.Millisecond, 4
	plannedRates := []float64{0.06, 0.03, 0.01}
	countChunks := func(gbps float64, elapsed time.Duration) float64 {
		return units.Gbps(gbps).BytesPerSecond() * elapsed.Seconds() / float64(testChunkBytes)
	}
	var s scheduler
	startTime := time.Unix(0, 0)
	s.setRoutes(newTestView([]string{"east"},
		newRoute(plannedRates[0], 1, "source>east"),
		newRoute(plannedRates[1], 1, "source>first>east"),
		newRoute(plannedRates[2], 1, "source>second>third>east"),
	), startTime)

	fractions := make([]float64, 3)
	var assignedCount int
	var sharedTokens float64
	var routeTokens [3]float64
	for elapsed := time.Duration(0); elapsed < duration; elapsed += step {
		now := startTime.Add(elapsed)
		for assignedCount < int(countChunks(0.1*limits.loadRate, elapsed))/maxBaseLoadAheadCount*maxBaseLoadAheadCount {
			r, _ := s.assignRoute(routeRequest{demandMask: 1, size: float64(testChunkBytes)}, now)
			if r == nil {
				break
			}
			r.backlog.addBranch(0, now)
			assignedCount++
		}
		sharedTokens = min(sharedTokens+countChunks(0.1*limits.sharedRate, step), 2)
		oldestIndex := -1
		for index, r := range s.routes {
			routeTokens[index] = min(routeTokens[index]+countChunks(plannedRates[index]*limits.routeRates[index], step), 2)
			if r.backlog.branchCount > 0 && routeTokens[index] >= 1 &&
				(oldestIndex < 0 || r.backlog.startTime.Before(s.routes[oldestIndex].backlog.startTime)) {
				oldestIndex = index
			}
		}
		if oldestIndex >= 0 && sharedTokens >= 1 {
			sharedTokens--
			routeTokens[oldestIndex]--
			r := s.routes[oldestIndex]
			r.backlog.branchCount--
			// A chunk that waited for credit then waits as long for each chunk of the window.
			r.latency.addSample(baseLatency + (1+windowChunks)*now.Sub(r.backlog.startTime))
			fractions[oldestIndex] += 1 / countChunks(plannedRates[oldestIndex], duration)
		}
	}
	return fractions
}

func TestRouteRatesFollowThePlan(t *testing.T) {
	for name, test := range map[string]struct {
		limits   bottleneck
		expected []float64
	}{
		"no bottleneck":          {bottleneck{9, 9, [3]float64{9, 9, 9}}, []float64{1, 1, 1}},
		"slow loading":           {bottleneck{0.4, 9, [3]float64{9, 9, 9}}, []float64{0.4, 0.4, 0.4}},
		"shared bottleneck":      {bottleneck{9, 0.4, [3]float64{9, 9, 9}}, []float64{0.4, 0.4, 0.4}},
		"mild shared bottleneck": {bottleneck{9, 0.85, [3]float64{9, 9, 9}}, []float64{0.85, 0.85, 0.85}},
		"slow minor route":       {bottleneck{9, 9, [3]float64{9, 0.1, 9}}, []float64{1, 0.1, 1}},
		"slow major route":       {bottleneck{9, 9, [3]float64{0.1, 9, 9}}, []float64{0.1, 1, 1}},
		"stalled major route":    {bottleneck{9, 9, [3]float64{0, 9, 9}}, []float64{0, 1, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			actual := simulateScheduler(test.limits)
			t.Logf("fractions of the planned rates: %.2f", actual)
			require.InDeltaSlice(t, test.expected, actual, 0.02)
		})
	}
}

func TestLastChunksDoNotProbeARouteWithALowPlannedRate(t *testing.T) {
	planned := newRoute(1e-6, 1, "source>east")
	planned.MaxGbps = 1
	var s scheduler
	now := time.Unix(0, 0)
	s.setRoutes(newTestView([]string{"east"}, planned), now)
	s.routes[0].planned.tokens = 0
	request := routeRequest{demandMask: 1, size: float64(testChunkBytes), remainingBytes: 1, hasSurplus: true}
	assigned, _ := s.assignRoute(request, now.Add(time.Second))
	require.Nil(t, assigned)

	request.remainingBytes = 0
	assigned, _ = s.assignRoute(request, now.Add(time.Second))
	require.NotNil(t, assigned)
}

func TestDemandWithoutItsOwnRouteTakesTheSharedOne(t *testing.T) {
	var s scheduler
	s.setRoutes(newTestView([]string{"a", "b", "c"},
		newRoute(1, 0b001, "source>a"), newRoute(1, 0b010, "source>b"), newRoute(1, 0b111, "source>a>b>c"),
	), time.Unix(0, 0))
	for demandMask, expectedMask := range map[uint32]uint32{0b001: 0b001, 0b011: 0b111, 0b111: 0b111} {
		candidates := s.listCandidates(routeRequest{demandMask: demandMask})
		require.Len(t, candidates, 1)
		require.Equal(t, expectedMask, candidates[0].demandMask)
	}
}

func TestLastChunksOfASmallDemandUseTheCapacityOfTheOthers(t *testing.T) {
	small, thin := newRoute(1e-6, 0b01, "source>east"), newRoute(1e-9, 0b01, "source>relay>east")
	small.MaxGbps, thin.MaxGbps = 1, 1
	var s scheduler
	now := time.Unix(0, 0)
	s.setRoutes(newTestView([]string{"east", "west"}, small, thin, newRoute(1, 0b10, "source>west")), now)
	for _, r := range s.routes {
		r.planned.tokens = 0
	}
	request := routeRequest{demandMask: 0b01, size: float64(testChunkBytes), remainingBytes: 1, hasSurplus: true}
	assignedCount := 0
	for ; ; assignedCount++ {
		assigned, _ := s.assignRoute(request, now.Add(time.Second))
		if assigned == nil {
			break
		}
		require.Equal(t, "east", assigned.tree.children[0].region)
	}
	require.Positive(t, assignedCount)
}
