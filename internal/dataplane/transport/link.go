package transport

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/pacing"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// laneIdleTimeout is how long a lane keeps its credit without a chunk to send.
	laneIdleTimeout = 2 * time.Second
	// peerStartTimeout is how long a newly planned link keeps shares for starting gateways. Without them, the first
	// gateway of a region would get all connections, and a backlog.
	peerStartTimeout = 2 * time.Second
	// A session's connections can carry about stripeRateFactor times its planned rate.
	stripeRateFactor    = 1.5
	unsentWeight        = 2
	slowStartRoundTrips = 16
	smoothedLoadChunks  = 1.5
)

// A link schedules the chunks for one region over that region's peers.
type link struct {
	egress *egress
	region string
	peers  []*peer

	// isPlanned is true if a route or a message path uses the link.
	isPlanned       bool
	plannedRate     units.Gbps
	roundTripTime   time.Duration
	connectionCount int
	// widenedConnectionCount replaces a lower connectionCount; see adaptConnectionCount.
	widenedConnectionCount int
	connectionLimitedCount int
	initialCredit          uint32
	// expectedPeerCount includes the gateways that are starting. It divides the link until startDeadline.
	expectedPeerCount int
	startDeadline     time.Time

	lanes map[uint32]*laneQueue
	// lacksCredit is true if a chunk waits although a session could send it.
	lacksCredit bool

	writtenBytes       units.Bytes
	deliveredBytes     units.Bytes
	networkLimitedTime time.Duration
	// isLimited is true if the last tick added to networkLimitedTime.
	isLimited bool
	// Until slowStartEnd, waits for TCP say nothing about the link.
	slowStartEnd time.Time
	drain        drainMeter

	pacer                pacing.Pacer
	recentBytesPerSecond float64
	smoothing            pacing.Schedule
	// crossesNetwork is true once a data connection was TCP over a network, on which bursts can be lost.
	crossesNetwork bool
	// isWaitingForPacer is true while a fragment has a connection, and waits for this pacer or the VM's.
	isWaitingForPacer bool
	// assignedBytes counts the fragments since the last sample, at which networkLimitedTime was sampledLimitedTime.
	assignedBytes      units.Bytes
	sampledLimitedTime time.Duration
	// blockedTime is the time since then in which most sessions waited for TCP.
	blockedTime time.Duration
}

// A laneQueue holds the undispatched chunks of one lane.
type laneQueue struct {
	lane        uint32
	requests    []*chunkRequest
	queuedBytes units.Bytes
	idleTime    time.Duration
}

func (q *laneQueue) removeRequest(index int) *chunkRequest {
	request := q.requests[index]
	q.queuedBytes -= request.bodySize
	q.requests = slices.Delete(q.requests, index, index+1)
	return request
}

func (l *link) applyPlan(planned *wire.OutgoingLink) {
	l.plannedRate = units.Gbps(planned.GetGbps())
	l.isPlanned = planned.GetConnectionCount() > 0 && !planned.GetDialsOnDemand()
	l.roundTripTime = time.Duration(planned.GetRttMs() * float64(time.Millisecond))
	l.initialCredit = planned.GetInitialCreditBytes()
	l.expectedPeerCount = int(planned.GetExpectedPeerCount())
	if l.plannedRate > 0 && l.startDeadline.IsZero() {
		l.startDeadline = time.Now().Add(peerStartTimeout)
	}
	if count := int(planned.GetConnectionCount()); l.plannedRate > 0 || count > l.connectionCount {
		l.connectionCount = count
	}
	l.pacer.SuggestCapacity(units.Gbps(planned.GetCapacityGbps()))
	l.drain.usualBytesPerSecond = max(l.drain.usualBytesPerSecond, l.plannedRate.BytesPerSecond())
}

// connectPeers dials the connections that the plan and the queued chunks need.
func (l *link) connectPeers(isListing bool) {
	if l.plannedRate > 0 || len(l.lanes) > 0 {
		l.requireDataConnections()
	}
	for _, queue := range l.lanes {
		for _, request := range queue.requests {
			l.connectEligiblePeers(request)
		}
	}
	for _, p := range l.peers {
		p.needsSession = p.needsSession || l.isPlanned && p.isNeighbor()
		p.connect()
		// One data connection, opened during the listing, saves a small job a round trip.
		if isListing && p.outbound != nil && len(p.outbound.writers) == 0 {
			p.outbound.resizeStripe(1)
		}
	}
}

// countActivePeers returns the number of neighbors that are not draining, at least 1.
func (l *link) countActivePeers() int {
	count := 0
	for _, p := range l.peers {
		if !p.isDraining && p.isNeighbor() {
			count++
		}
	}
	return max(count, 1)
}

// countShares returns the number of peers that share the link's rate and connections.
func (l *link) countShares() int {
	count := l.countActivePeers()
	if count < l.expectedPeerCount && time.Now().Before(l.startDeadline) {
		return l.expectedPeerCount
	}
	return count
}

func (l *link) countConnectionsPerPeer() int {
	peerCount := l.countShares()
	connectionCount := max(l.connectionCount, l.widenedConnectionCount)
	return min(max((connectionCount+peerCount-1)/peerCount, 1), maxDataConnections)
}

// computeRatePerPeer returns one peer's share of the planned rate in bytes per second.
func (l *link) computeRatePerPeer() float64 {
	return min(l.plannedRate.BytesPerSecond()/float64(l.countShares()), maxQuantity)
}

func (l *link) requireDataConnections() {
	for _, p := range l.peers {
		if !p.isDraining && p.isNeighbor() {
			p.needsDataConnections = true
			p.connect()
		}
	}
}

// listReadySessions returns the sessions that may be given new chunks.
func (l *link) listReadySessions() (sessions []*outboundSession) {
	for _, p := range l.peers {
		if p.outbound != nil && p.outbound.canStartTransfer() {
			sessions = append(sessions, p.outbound)
		}
	}
	return sessions
}

func (l *link) enqueueChunk(lane uint32, request *chunkRequest) *laneQueue {
	queue := l.lanes[lane]
	if queue == nil {
		queue = &laneQueue{lane: lane}
		l.lanes[lane] = queue
		l.requireDataConnections()
	}
	l.connectEligiblePeers(request)
	request.sequence = l.egress.allocateSequence()
	queue.requests = append(queue.requests, request)
	queue.queuedBytes += request.bodySize
	queue.idleTime = 0
	l.dispatchChunks()
	return queue
}

// dispatchChunks dispatches every chunk that can be sent now.
func (l *link) dispatchChunks() {
	if l.dispatchOldestChunk() {
		l.egress.advanceTransfers()
	}
}

// dispatchOldestChunk reports whether a chunk of a lane has left its queue. While the pacer is the limit, chunks stay
// in their queues, from which they can take another link at no cost.
func (l *link) dispatchOldestChunk() bool {
	if l.isWaitingForPacer && !l.admitsParallelChunk() {
		return false
	}
	l.lacksCredit = false
	var queues []*laneQueue
	for _, queue := range l.lanes {
		if len(queue.requests) > 0 {
			queues = append(queues, queue)
		}
	}
	if len(queues) == 0 {
		return false
	}
	slices.SortFunc(queues,
		func(a, b *laneQueue) int { return cmp.Compare(a.requests[0].sequence, b.requests[0].sequence) })
	sessions := l.listReadySessions()
	return slices.ContainsFunc(queues, func(queue *laneQueue) bool { return l.dispatchFromLane(queue, sessions) })
}

// dispatchFromLane offers each session the first chunk of queue for which it is eligible, so a chunk that waits for its
// target delays none for another peer. It reports whether a chunk left the queue.
func (l *link) dispatchFromLane(queue *laneQueue, sessions []*outboundSession) bool {
	sessions = slices.Clone(sessions)
	// The sessions before offeredCount have been offered a chunk.
	offeredCount := 0
	for index := 0; index < len(queue.requests) && offeredCount < len(sessions); index++ {
		start := offeredCount
		for sessionIndex := start; sessionIndex < len(sessions); sessionIndex++ {
			if sessions[sessionIndex].peer.isEligible(queue.requests[index]) {
				sessions[offeredCount], sessions[sessionIndex] = sessions[sessionIndex], sessions[offeredCount]
				offeredCount++
			}
		}
		if offeredCount > start && l.dispatchRequest(queue, index, sessions[start:offeredCount]) {
			return true
		}
	}
	return false
}

// dispatchRequest gives the chunk at index to the least loaded of sessions with credit, or rejects it
// if it exceeds the pool of every eligible peer. It reports whether the chunk left the queue.
func (l *link) dispatchRequest(queue *laneQueue, index int, sessions []*outboundSession) bool {
	size := queue.requests[index].bodySize
	var best *outboundSession
	var undersizedCount int
	var hasIdleSession bool
	for _, s := range sessions {
		if size > s.poolBytes {
			undersizedCount++
			continue
		}
		credit := s.openLane(queue.lane, max(size, l.egress.maxChunkBytes+buffer.ChunkFramingBytes))
		if s.assigningCount > 0 || s.isCongested(size) {
			continue
		}
		hasIdleSession = true
		if max(credit.availableBytes, s.initialCredit) >= size &&
			(best == nil || compareLoad(s, best, queue.lane) < 0) {
			best = s
		}
	}
	switch {
	case best != nil:
		l.dispatchChunk(best, queue.lane, queue.removeRequest(index))
	case undersizedCount > 0 && undersizedCount == l.countEligiblePeers(queue.requests[index]):
		queue.removeRequest(index).events <- fmt.Errorf("%w: chunk of %d bytes, buffer of %d bytes in region %s",
			ErrTooLarge, size, sessions[0].poolBytes, l.region)
	default:
		l.lacksCredit = l.lacksCredit || hasIdleSession
		return false
	}
	return true
}

// compareLoad orders sessions by load, then round-robin. That steers chunks away from slow peers,
// and levels the peers' queues, the longest of which is the tail of a job.
func compareLoad(a, b *outboundSession, lane uint32) int {
	now := time.Now()
	difference := a.estimateLoad(lane, now) - b.estimateLoad(lane, now)
	// All senders see the same small differences, and would pick the same peer at once.
	if l := a.peer.link; l.isSmoothed() && math.Abs(difference) < smoothedLoadChunks*float64(l.egress.maxChunkBytes) {
		difference = 0
	}
	return cmp.Or(cmp.Compare(difference, 0), cmp.Compare(a.lastDispatchSequence, b.lastDispatchSequence))
}

// estimateLoad returns the unreleased bytes, with a higher weight for those that a new chunk of lane would queue
// behind: the lane's own, which wait for the same next hops, and those that are not sent yet.
func (s *outboundSession) estimateLoad(lane uint32, now time.Time) float64 {
	laneBytes := s.unreleasedByLane[lane%laneKeyCount] * units.Bytes(len(s.peer.link.lanes))
	return float64(s.unreleasedBytes+laneBytes)/2 + unsentWeight*s.estimateUnsentBytes(now)
}

// estimateUnsentBytes models the data connections, whose reports arrive a round trip too late.
func (s *outboundSession) estimateUnsentBytes(now time.Time) float64 {
	rate := cmp.Or(s.deliveryRate.plannedBytesPerSecond, s.deliveryRate.bytesPerSecond)
	return max(s.unsentBytes-now.Sub(s.lastDispatchTime).Seconds()*stripeRateFactor*rate, 0)
}

func (l *link) dispatchChunk(s *outboundSession, lane uint32, request *chunkRequest) {
	size := request.bodySize
	t := &transfer{layout: layout{hasCRC: request.hasCRC}, payload: request.payload.Retain(), suffix: request.suffix}
	t.sequence = request.sequence
	t.lane = s.debitCredit(lane, request)
	t.undeliveredBytes = size - chunkTrailerBytes
	t.onFinish = func(err error) {
		s.inFlightBytes -= size
		if t.isAborted {
			s.addUnreleasedBytes(t.lane, -size)
		} else if err == nil {
			s.deliveryRate.recordBytes(size)
		}
		request.events <- err
	}
	now := time.Now()
	s.unsentBytes = s.estimateUnsentBytes(now) + float64(size)
	s.lastDispatchTime = now
	if l.crossesNetwork && l.slowStartEnd.IsZero() {
		l.slowStartEnd = now.Add(slowStartRoundTrips * l.roundTripTime)
	}
	s.lastDispatchSequence = l.egress.allocateSequence()
	s.lastChunkBytes = size
	s.inFlightBytes += size
	s.undeliveredBytes += t.undeliveredBytes
	s.addUnreleasedBytes(t.lane, size)
	request.transfer = t
	request.events <- nil
	s.startTransfer(t)
}

func (s *outboundSession) addUnreleasedBytes(lane uint32, size units.Bytes) {
	s.unreleasedBytes += size
	s.unreleasedByLane[lane%laneKeyCount] += size
}

// closeIdleLanes is called at every tick.
func (l *link) closeIdleLanes() {
	for lane, queue := range l.lanes {
		if len(queue.requests) > 0 {
			continue
		}
		queue.idleTime += tickInterval
		if queue.idleTime < laneIdleTimeout {
			continue
		}
		delete(l.lanes, lane)
		for _, p := range l.peers {
			if p.outbound != nil {
				p.outbound.closeLane(lane)
			}
		}
	}
}

// isUnreachable reports whether the region has neighbors and none of them answers.
func (l *link) isUnreachable() bool {
	return slices.ContainsFunc(l.peers, (*peer).isNeighbor) &&
		!slices.ContainsFunc(l.peers, func(p *peer) bool { return p.isNeighbor() && !p.isFailing })
}
