package overlay

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/transport"
)

const (
	// burstDuration is the interruption that a route makes up. See journal/ramp-and-tail.md.
	burstDuration = 100 * time.Millisecond
	// maxRefillDuration bounds the further burst that a smoothed link absorbs.
	maxRefillDuration = 2 * time.Second
	// stallTimeout is how long a route is backed up before the other routes' shares ignore it.
	stallTimeout = 500 * time.Millisecond
	// shareSlackChunks, plus one per route, is how many chunks the shares may deviate from the plan.
	shareSlackChunks = 4
	// sharedLatencyRatio is the largest ratio between the acknowledgement latencies of two routes
	// that queue at the same bottleneck.
	sharedLatencyRatio = 3
)

// A backlog counts a source's branches that wait for credit on one route's first hops.
type backlog struct {
	branchCount int
	// countsByTarget counts the branches that wait for one gateway instead. They block only its other pieces.
	countsByTarget map[gatewayKey]int
	startTime      time.Time
}

func (b *backlog) addBranch(target gatewayKey, now time.Time) {
	b.startTime = now
	if target == 0 {
		b.branchCount++
		return
	}
	if b.countsByTarget == nil {
		b.countsByTarget = map[gatewayKey]int{}
	}
	b.countsByTarget[target]++
}

func (b *backlog) removeBranch(target gatewayKey) {
	if target == 0 {
		b.branchCount--
	} else if b.countsByTarget[target]--; b.countsByTarget[target] == 0 {
		delete(b.countsByTarget, target)
	}
}

// A tokenBucket paces chunks at a rate.
type tokenBucket struct {
	bytesPerSecond float64
	// parallelBytes refills a smoothed link's sessions when large chunks follow small ones.
	parallelBytes float64
	// tokens is the number of bytes that could be sent at refillTime.
	tokens     float64
	refillTime time.Time
}

// takeTokens returns zero if it has taken size tokens, and otherwise the time until they exist, at most stallTimeout.
func (b *tokenBucket) takeTokens(size, maxChunkBytes float64, now time.Time) time.Duration {
	capacity := maxChunkBytes + b.bytesPerSecond*burstDuration.Seconds() +
		min(b.parallelBytes, b.bytesPerSecond*maxRefillDuration.Seconds())
	b.tokens = min(b.tokens+b.bytesPerSecond*now.Sub(b.refillTime).Seconds(), capacity)
	b.refillTime = now
	if b.tokens < size {
		return units.ConvertSeconds(min((size-b.tokens)/b.bytesPerSecond, stallTimeout.Seconds())) + time.Microsecond
	}
	b.tokens -= size
	return 0
}

// A route is a planned tree and this gateway's pacing state for it.
type route struct {
	tree *tree
	// demandMask holds the route's destinations in the plan, and mask those that have gateways on their paths.
	demandMask, mask uint32
	price            units.USDPerGB
	// laneGroup is that of the chunks of other demands. It is not zero.
	laneGroup uint16
	// planned paces the rate that the route is owed, and spare what it may carry beyond that.
	planned, spare tokenBucket
	window         routeWindow
	backlog        backlog
	latency        latencyEstimator
	// virtualTime is the bytes sent divided by the planned rate. Routes with equal virtual times
	// have carried their planned shares.
	virtualTime float64
}

func (r *route) computeFinishTime(size float64) float64 {
	return r.virtualTime + size/r.planned.bytesPerSecond
}

func (r *route) isStalled(now time.Time) bool {
	return r.backlog.branchCount+len(r.backlog.countsByTarget) > 0 && now.Sub(r.backlog.startTime) >= stallTimeout
}

// A scheduler assigns chunks to routes by weighted fair queueing, with a token bucket per route.
// It reads no clock.
type scheduler struct {
	routes            []*route
	maxChunkBytes     float64
	isCPUSaturated    bool
	isEgressSaturated bool
}

// A routeRequest asks for a route to one of a chunk's destinations.
type routeRequest struct {
	demandMask       uint32
	destinationIndex int
	size             float64
	// remainingBytes is zero if it is unknown; see Delivery.RemainingBytes.
	remainingBytes float64
	// hasSurplus is true if chunks are loaded faster than the planned rates take them.
	hasSurplus bool
	// isExcluded, if set, reports the routes that are full for this chunk alone.
	isExcluded func(*route) bool
	// continuesChunk is true for a piece without which earlier ones cannot be acknowledged.
	continuesChunk bool
	// ignoresWindows is set by assignRoute.
	ignoresWindows bool
}

func (q routeRequest) excludes(r *route) bool { return q.isExcluded != nil && q.isExcluded(r) }

func (q routeRequest) fitsWindow(r *route) bool { return q.ignoresWindows || r.window.hasCapacity() }

// A routeKey identifies a route across topologies.
type routeKey struct {
	demandMask uint32
	tree       string
}

// setRoutes applies the routes of v, without the branches through regions that have no active
// peers. Unchanged trees keep their pacing state.
func (s *scheduler) setRoutes(v *view, now time.Time) {
	previous := map[routeKey]*route{}
	for _, r := range s.routes {
		previous[routeKey{r.demandMask, string(appendTree(nil, r.tree, false))}] = r
	}
	sourceCount := v.countSources()
	s.maxChunkBytes = max(s.maxChunkBytes, float64(v.topology.GetMaxChunkBytes()))
	s.routes = nil
	hasNewRoute := false
	for _, planned := range v.topology.GetRoutes() {
		t := buildTree(v.topology, planned)
		t = t.prune(v.computeReachableMask(t))
		if t == nil || max(planned.GetGbps(), planned.GetMaxGbps()) <= 0 {
			continue
		}
		key := routeKey{planned.GetDestinationMask(), string(appendTree(nil, t, false))}
		r := previous[key]
		delete(previous, key)
		if r == nil {
			r = &route{tree: t, demandMask: key.demandMask, mask: t.computeMask()}
			r.laneGroup = uint16(hashBytes([]byte(key.tree))) | 1
			r.planned.refillTime = now
			r.spare.refillTime = now
		}
		hasNewRoute = hasNewRoute || r.planned.bytesPerSecond == 0 && planned.GetGbps() > 0
		r.price = v.computePrice(t)
		r.planned.bytesPerSecond = units.Gbps(planned.GetGbps()).BytesPerSecond() / float64(sourceCount)
		spareRate := units.Gbps(max(planned.GetMaxGbps()-planned.GetGbps(), 0))
		r.spare.bytesPerSecond = spareRate.BytesPerSecond() / float64(sourceCount)
		s.routes = append(s.routes, r)
	}
	if hasNewRoute {
		s.resetShares()
	}
}

func (s *scheduler) applyStats(stats transport.Stats) {
	s.isCPUSaturated = stats.CPUSaturated
	s.isEgressSaturated = stats.EgressSaturated
	for _, r := range s.routes {
		if len(r.tree.children) > 0 {
			r.planned.parallelBytes = float64(stats.Links[r.tree.children[0].region].ParallelBytes)
		}
	}
}

// resetShares restarts the share accounting. Only each destination's fastest route starts with
// a full bucket, so that a short job does not wait for a chunk on a slow route.
func (s *scheduler) resetShares() {
	slices.SortStableFunc(s.routes, func(a, b *route) int {
		return cmp.Compare(b.planned.bytesPerSecond, a.planned.bytesPerSecond)
	})
	var coveredMask uint32
	for _, r := range s.routes {
		r.virtualTime = 0
		if r.mask&^coveredMask != 0 {
			r.planned.tokens = math.Inf(1)
		}
		coveredMask |= r.mask
	}
}

// findRouteMask returns the mask of the shared routes if the demand of demandMask uses them, and otherwise demandMask.
// Demands with equal results have the same candidates for a destination that the shared routes reach.
func (s *scheduler) findRouteMask(demandMask uint32) uint32 {
	var unionMask, largestMask uint32
	for _, r := range s.routes {
		if r.demandMask == demandMask {
			return demandMask
		}
		unionMask |= r.demandMask
		largestMask = max(largestMask, r.demandMask)
	}
	if largestMask == unionMask && demandMask&^unionMask == 0 {
		return unionMask
	}
	return demandMask
}

// listCandidates returns the routes of the chunk's own demand, or else those that all other demands share in the plan,
// or else those that serve a part of it, or else any.
func (s *scheduler) listCandidates(request routeRequest) (candidates []*route) {
	var sharedMask uint32
	for _, r := range s.routes {
		sharedMask |= r.demandMask
	}
	bestRank := 0
	for _, r := range s.routes {
		rank := 1
		switch {
		case r.demandMask == request.demandMask:
			rank = 4
		case r.demandMask == sharedMask:
			rank = 3
		case r.demandMask&^request.demandMask == 0:
			rank = 2
		}
		if r.mask&(1<<request.destinationIndex) == 0 || rank < bestRank {
			continue
		}
		if rank > bestRank {
			bestRank = rank
			candidates = nil
		}
		candidates = append(candidates, r)
	}
	return candidates
}

// assignRoute selects and charges a route. If none is available it returns nil, and the delay after which one may be
// unless a backlog clears or a chunk is acknowledged first.
func (s *scheduler) assignRoute(request routeRequest, now time.Time) (*route, time.Duration) {
	s.maxChunkBytes = max(s.maxChunkBytes, request.size)
	candidates := removeLateRoutes(s.listCandidates(request), request.remainingBytes, now)
	planned := slices.DeleteFunc(slices.Clone(candidates), func(r *route) bool { return r.planned.bytesPerSecond == 0 })
	// The earlier pieces of a chunk may fill every window.
	request.ignoresWindows = request.continuesChunk &&
		!slices.ContainsFunc(planned, func(r *route) bool { return !r.window.isImpaired })
	r, plannedDelay := s.assignPlannedRate(planned, request, now)
	// Spare rates must not take a saturated VM's capacity, or a slow store's chunks, from the planned ones.
	if r != nil || len(planned) > 0 && (s.isCPUSaturated || s.isEgressSaturated || !request.hasSurplus) {
		return r, plannedDelay
	}
	if request.remainingBytes > 0 && len(planned) > 0 {
		// The latency of a route says nothing about a multiple of its rate, so the last chunks do not probe that.
		speedup := s.computeSpeedup(planned)
		candidates = slices.DeleteFunc(planned, func(r *route) bool {
			return r.planned.bytesPerSecond+r.spare.bytesPerSecond > 2*speedup*r.planned.bytesPerSecond
		})
	}
	r, spareDelay := s.assignSpareRate(candidates, request, now)
	return r, min(plannedDelay, spareDelay)
}

// computeSpeedup returns the factor by which all planned routes of one demand may exceed their rates on the capacity
// of the other demands. That is no probe, and the last chunks of a small demand need it if few sources hold them.
// See journal/watch.md.
func (s *scheduler) computeSpeedup(planned []*route) float64 {
	if !slices.ContainsFunc(s.routes, func(r *route) bool { return r.demandMask != planned[0].demandMask }) {
		return 1
	}
	speedup := math.Inf(1)
	for _, r := range planned {
		speedup = min(speedup, 1+r.spare.bytesPerSecond/r.planned.bytesPerSecond)
	}
	return speedup
}

// assignSpareRate selects the cheapest route whose path drains more than it is owed.
func (s *scheduler) assignSpareRate(candidates []*route, request routeRequest, now time.Time) (*route, time.Duration) {
	slices.SortStableFunc(candidates, func(a, b *route) int { return cmp.Compare(a.price, b.price) })
	delay := stallTimeout
	for _, r := range candidates {
		if r.spare.bytesPerSecond == 0 || !request.fitsWindow(r) || s.hasBacklogOnFirstHops(r) || request.excludes(r) {
			continue
		}
		delay = min(delay, r.spare.takeTokens(request.size, s.maxChunkBytes, now))
		if delay == 0 {
			return r, 0
		}
	}
	return nil, delay
}

// hasBacklogOnFirstHops reports whether a chunk of any route waits for a link on which r leaves the source.
func (s *scheduler) hasBacklogOnFirstHops(r *route) bool {
	return slices.ContainsFunc(s.routes, func(other *route) bool {
		return other.backlog.branchCount > 0 && other.tree.sharesFirstHop(r.tree)
	})
}

// assignPlannedRate selects the route that is furthest behind its planned share.
//
// A backed-up route is skipped. But when most of the planned rate falls behind at a bottleneck
// that the routes share, such as a CPU or a disk, those priced above the plan's mean slow down
// with the rest, so the price per byte does not rise.
func (s *scheduler) assignPlannedRate(
	candidates []*route,
	request routeRequest,
	now time.Time,
) (*route, time.Duration) {
	size := request.size
	var totalRate, totalCostRate float64
	for _, r := range candidates {
		totalRate += r.planned.bytesPerSecond
		totalCostRate += r.planned.bytesPerSecond * float64(r.price)
	}
	slices.SortStableFunc(candidates, func(a, b *route) int {
		return cmp.Compare(a.computeFinishTime(size), b.computeFinishTime(size))
	})
	const priceTolerance = 1.001
	priceLimit := units.USDPerGB(priceTolerance * totalCostRate / totalRate)
	medianRoute := findMedianRoute(candidates, now)
	if medianRoute == nil {
		return nil, stallTimeout
	}
	median := medianRoute.computeFinishTime(size)
	slack := float64(shareSlackChunks+len(candidates)) * s.maxChunkBytes / totalRate

	delay := stallTimeout
	for _, r := range candidates {
		isAhead := r.computeFinishTime(size) > median+slack
		isFull := r.backlog.branchCount > 0 || r.window.isImpaired && !request.fitsWindow(r) || request.excludes(r)
		if isFull || isAhead && r.price > priceLimit && s.sharesBottleneck(r, medianRoute) {
			continue
		}
		if tokenDelay := r.planned.takeTokens(size, s.maxChunkBytes, now); tokenDelay > 0 {
			delay = min(delay, tokenDelay)
			continue
		}
		// Neither a lead nor a lag accumulates beyond slack, so a past stall distorts no later share.
		r.virtualTime = min(r.virtualTime, median+slack)
		for _, other := range candidates {
			other.virtualTime = max(other.virtualTime, median-slack-s.maxChunkBytes/other.planned.bytesPerSecond)
		}
		r.virtualTime = r.computeFinishTime(size)
		return r, 0
	}
	return nil, delay
}

// sharesBottleneck reports whether r may be limited by the resource that limits lagging.
func (s *scheduler) sharesBottleneck(r, lagging *route) bool {
	if lagging.window.isImpaired {
		return false
	}
	return s.isCPUSaturated || r.latency.mean == 0 || lagging.latency.mean <= sharedLatencyRatio*r.latency.mean
}

// findMedianRoute returns the rate-weighted median of the routes that are not stalled, or nil.
func findMedianRoute(routes []*route, now time.Time) *route {
	flowing := slices.DeleteFunc(slices.Clone(routes), func(r *route) bool { return r.isStalled(now) })
	var remainingRate float64
	for _, r := range flowing {
		remainingRate += r.planned.bytesPerSecond / 2
	}
	for _, r := range flowing {
		remainingRate -= r.planned.bytesPerSecond
		if remainingRate < 0 {
			return r
		}
	}
	return nil
}
