package overlay

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/transport"
)

const (
	// At most 1/reloadDivisor of the chunks that are loading or waiting for a route are resends, so a stalled resend
	// does not stop new chunks.
	reloadDivisor = 4
	// The store keeps up with the routes while at least 1/minSurplusDivisor of those chunks are ready.
	minSurplusDivisor = 4
)

// A sender is the pipeline of a source gateway. A delivery moves from admissionQueue through
// Load to readyQueue, and leaves that once every destination has a route. To be resent by the
// source, it enters the pipeline again at reloadQueue.
type sender struct {
	*executor
	members     *membership
	relay       *relay
	scheduler   scheduler
	detector    *lossDetector
	resender    *resender
	relayFaults relayFaults
	memoryLimit units.Bytes
	// hasRelayedRoute is true if a planned route has more than one hop.
	hasRelayedRoute      atomic.Bool
	maxChunkBytes        atomic.Int64
	unreachableLinkCount int
	neighborCount        int

	deliveries     openTable[*delivery]
	admissionQueue []*delivery
	reloadQueue    []*delivery
	// readyQueue also holds the next piece of each split, and the pieces that must get another route.
	readyQueue []*delivery
	splits     []*split
	// targetBacklogs sums the splits' backlogCounts in bytes, and pieceSequence counts the pieces that have got a route.
	targetBacklogs map[gatewayKey]units.Bytes
	pieceSequence  int64
	// loadAheadCount counts the deliveries that are loading or ready, and reloadCount the resends among them.
	loadAheadCount    int
	reloadCount       int
	loadAheadByDemand map[uint32]int
	// loadingBytes is the size of the running loads, and readyBytes that of readyQueue without its pieces.
	loadingBytes, readyBytes units.Bytes
	loadWindow               loadWindow
	// loadedBytes is the memory of chunks from Load until their first hops confirm receipt.
	loadedBytes units.Bytes
	// inFlightBytes sums the wire sizes of the open deliveries.
	inFlightBytes units.Bytes
	resendBacklog backlog
	pacingTimer   *time.Timer
}

func newSender(r *relay, memoryLimit units.Bytes) *sender {
	s := &sender{
		executor:          r.executor,
		members:           r.members,
		relay:             r,
		resender:          newResender(r.messenger),
		relayFaults:       relayFaults{},
		memoryLimit:       memoryLimit,
		loadAheadByDemand: map[uint32]int{},
		targetBacklogs:    map[gatewayKey]units.Bytes{},
	}
	s.detector = &lossDetector{
		members: r.members, messenger: r.messenger, onLoss: s.recoverChunk, chunks: map[uint64]*trackedChunk{},
	}
	return s
}

func (s *sender) isIdle() bool { return len(s.deliveries.entries) == 0 }

// waitsForLoads reports whether the routes have no chunk to send although loads are running.
func (s *sender) waitsForLoads() bool {
	return s.loadingBytes > 0 && len(s.readyQueue) == 0 && !s.isAtInFlightLimit()
}

// isAtInFlightLimit reports whether the routes have no chunk to send because the limit admits none. It is false if
// running loads hold most of that limit.
func (s *sender) isAtInFlightLimit() bool {
	if len(s.readyQueue) > 0 || 2*s.loadingBytes >= s.inFlightBytes {
		return false
	}
	d := s.selectAdmission()
	return d != nil && !s.fitsInFlightLimit(d)
}

func (s *sender) fitsInFlightLimit(d *delivery) bool {
	return hasCapacity(s.inFlightBytes, d.Size, units.Bytes(s.members.view.topology.GetMaxInFlightBytes()))
}

// applyView is called after the membership has replaced previous.
func (s *sender) applyView(previous *view, departedKeys []gatewayKey, now time.Time) {
	v := s.members.view
	for _, key := range departedKeys {
		delete(s.deliveries.readers, key)
	}
	if len(departedKeys) > 0 || v.hasNewSuspects(previous) || v.hasNewPaths(previous) {
		s.detector.suspectAll(now)
	}
	s.scheduler.setRoutes(v, now)
	s.maxChunkBytes.Store(v.topology.GetMaxChunkBytes())
	s.neighborCount = v.countNeighbors(s.members.ownRegion, s.members.getOwnPeer().GetSlots())
	s.loadWindow.applyPlan(v.topology, v.countSources())
	s.hasRelayedRoute.Store(
		slices.ContainsFunc(s.scheduler.routes, func(r *route) bool { return r.tree.computeHeight() > 1 }),
	)
	s.advanceDeliveries()
}

func (s *sender) handleTick(stats transport.Stats, now time.Time) {
	s.scheduler.applyStats(stats)
	previousCount := s.unreachableLinkCount
	s.unreachableLinkCount = 0
	for _, link := range stats.Links {
		if link.Unreachable {
			s.unreachableLinkCount++
		}
	}
	if s.unreachableLinkCount < previousCount {
		s.detector.suspectAll(now) // Acknowledgements were dropped during the cut.
	}
	s.detector.advanceQueries(now)
	s.resender.flushOrders()
}

// waitForAdmission implements Node.StartDelivery.
func (s *sender) waitForAdmission(ctx context.Context, d *delivery) error {
	s.withLock(func() {
		s.admissionQueue = append(s.admissionQueue, d)
		s.advanceDeliveries()
	})
	var err error
	select {
	case <-d.admitted:
		return nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-s.ctx.Done():
		err = ErrClosed
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !slices.Contains(s.admissionQueue, d) {
		return nil
	}
	s.admissionQueue = removeElement(s.admissionQueue, d)
	s.advanceDeliveries()
	return err
}

// runDelivery calls Load and OnAcknowledge until the delivery ends.
func (s *sender) runDelivery(d *delivery) error {
	for remainingCount := bits.OnesCount32(d.Mask); remainingCount > 0; {
		select {
		case <-s.ctx.Done():
			return ErrClosed
		case <-d.Aborted:
			return context.Canceled
		case err := <-d.failure:
			return err
		case result := <-d.acknowledgements:
			d.OnAcknowledge(int(result.GetDestinationIndex()), result.GetReply())
			remainingCount--
		case <-d.loadRequests:
			loaded, err := d.Load(s.ctx)
			if err != nil && s.isClosed() {
				return ErrClosed
			} else if err != nil {
				return err
			}
			loaded = compactBuffer(loaded)
			layout := planPieces(loaded, int(s.maxChunkBytes.Load()), s.hasRelayedRoute.Load())
			s.withLock(func() { s.finishLoad(d, loaded, layout) })
		}
	}
	return nil
}

// selectAdmission returns the oldest waiting delivery among those whose demand has the fewest chunks loading or
// ready, so that the chunks of one demand do not keep another's routes idle. It returns nil if all are postponed.
func (s *sender) selectAdmission() (selected *delivery) {
	for _, d := range s.admissionQueue {
		if (selected == nil || s.loadAheadByDemand[d.DemandMask] < s.loadAheadByDemand[selected.DemandMask]) &&
			// A streamed part that waited here would keep the parts of all other demands from opening.
			(d.Binding != nil || !s.members.view.topology.IsPostponed(d.DemandMask)) {
			selected = d
		}
	}
	return selected
}

// mayLoadAhead reports whether d fits the load window. A demand with less than an equal share of the window may exceed
// it, because the chunks of a slow destination would otherwise fill it and stay.
func (s *sender) mayLoadAhead(d *delivery) bool {
	maxCount := s.loadWindow.computeMaxCount(d.Size)
	ownCount := s.loadAheadByDemand[d.DemandMask]
	return ownCount*len(s.loadAheadByDemand) < min(s.loadAheadCount, maxCount) ||
		s.loadWindow.admitsLoad(d.Size, s.loadingBytes, s.readyBytes, s.loadAheadCount)
}

// advanceDeliveries moves every delivery as far through the pipeline as the limits allow.
func (s *sender) advanceDeliveries() {
	if s.isClosed() {
		return
	}
	s.routeReadyChunks()
	for len(s.reloadQueue) > 0 && s.reloadCount < s.loadWindow.computeMaxCount(s.reloadQueue[0].Size)/reloadDivisor {
		d := s.reloadQueue[0]
		if !hasCapacity(s.loadedBytes, d.Size, s.memoryLimit) {
			return
		}
		s.reloadQueue = slices.Delete(s.reloadQueue, 0, 1)
		if d.resendTree != nil {
			s.reloadCount++
		}
		s.requestLoad(d)
	}
	for len(s.admissionQueue) > 0 && s.members.view.topology != nil {
		d := s.selectAdmission()
		if d == nil || !hasCapacity(s.loadedBytes, d.Size, s.memoryLimit) || !s.mayLoadAhead(d) ||
			!s.fitsInFlightLimit(d) {
			return
		}
		s.admissionQueue = removeElement(s.admissionQueue, d)
		s.inFlightBytes += d.wireSize
		d.id = s.deliveries.addEntry(d)
		s.requestLoad(d)
		close(d.admitted)
		s.workers.Go(func() {
			err := s.runDelivery(d)
			s.withLock(func() { s.settleDelivery(d) })
			d.OnDone(err)
		})
	}
}

// hasCapacity reports whether size fits within limit. Zero means no limit, and one chunk always fits.
func hasCapacity(used, size, limit units.Bytes) bool {
	return limit == 0 || used == 0 || used+size <= limit
}

func (s *sender) isSurplus(readyCount int) bool {
	return minSurplusDivisor*readyCount >= s.loadAheadCount
}

func (s *sender) requestLoad(d *delivery) {
	s.loadAheadCount++
	s.loadAheadByDemand[d.DemandMask]++
	s.loadedBytes += d.Size
	s.loadingBytes += d.Size
	d.isLoading = true
	d.loadStartTime = time.Now()
	d.loadRequests <- struct{}{}
}

func (s *sender) finishLoad(d *delivery, loaded *buffer.Buffer, layout pieceLayout) {
	size := units.Bytes(loaded.Len())
	s.loadedBytes += size - d.Size
	s.loadingBytes -= d.Size
	s.readyBytes += size
	s.loadWindow.totalLoadedBytes += d.Size
	d.loadDuration = time.Since(d.loadStartTime)
	s.inFlightBytes += size - d.wireSize
	d.isLoading = false
	d.wireSize = size
	d.layout = layout
	d.payload = &payload{buffer: loaded, size: size, userCount: 1, releaseAccount: func() { s.loadedBytes -= size }}
	s.readyQueue = append(s.readyQueue, d)
	s.advanceDeliveries()
}

// A routingRound is the state of one call of routeReadyChunks.
type routingRound struct {
	now        time.Time
	readyCount int
	// blockedMasks holds, by findRouteMask, the destinations for which an earlier chunk has found no route.
	blockedMasks map[uint32]uint32
	// nextDelay is when a route may be free, or zero if no chunk waits for one.
	nextDelay time.Duration
}

// routeReadyChunks binds ready chunks to routes, in FIFO order for each demand and destination. The next piece of a
// split joins the end of the queue, and the pieces take their turns by rankSplit.
func (s *sender) routeReadyChunks() {
	if len(s.readyQueue) == 0 {
		return
	}
	round := routingRound{now: time.Now(), readyCount: len(s.readyQueue), blockedMasks: map[uint32]uint32{}}
	for hasProgress := true; hasProgress; {
		hasProgress = false
		s.sortReadyPieces()
		var nextPieces []*delivery
		s.readyQueue = slices.DeleteFunc(s.readyQueue, func(d *delivery) bool {
			unsentMask := d.unsentMask
			nextPiece := s.routeChunk(d, &round)
			if d.split != nil && d.unsentMask != unsentMask {
				nextPiece = d.split.takeNextPiece(d)
				hasProgress = true
			}
			if nextPiece != nil {
				nextPieces = append(nextPieces, nextPiece)
				round.readyCount++
				hasProgress = true
			}
			if d.unsentMask != 0 {
				return false
			}
			round.readyCount--
			if d.split == nil {
				s.loadWindow.RecordChunk(d.Size, d.loadStartTime, d.loadDuration, round.now)
				s.releaseLoad(d)
			}
			return true
		})
		s.readyQueue = append(s.readyQueue, nextPieces...)
	}
	if s.pacingTimer != nil {
		s.pacingTimer.Stop()
	}
	if round.nextDelay > 0 {
		s.pacingTimer = s.startTimer(round.nextDelay, s.advanceDeliveries)
	}
}

// routeChunk sends d to the unsent destinations that have a free route. If it splits d, it returns the first piece.
func (s *sender) routeChunk(d *delivery, round *routingRound) (firstPiece *delivery) {
	d.unsentMask &= d.missingMask
	if s.needsSplit(d) {
		if s.mayStartSplit(d) {
			return s.startSplit(d)
		}
		return nil
	}
	if d.resendTree.computeMask()&d.unsentMask != 0 {
		if s.resendBacklog.branchCount > 0 {
			return nil
		}
		s.sendChunk(d, d.resendTree, nil, s.newResendHop(d, d.resendTree, d.isRepeated), round.now)
	}
	blockedMask := round.blockedMasks[s.scheduler.findRouteMask(d.DemandMask)]
	for destinationIndex := range bitmask.IterateIndexes(d.unsentMask &^ blockedMask) {
		if d.unsentMask&(1<<destinationIndex) != 0 {
			s.routeToDestination(d, destinationIndex, round)
		}
	}
	return nil
}

func (s *sender) routeToDestination(d *delivery, destinationIndex int, round *routingRound) {
	request := routeRequest{
		demandMask: d.DemandMask, destinationIndex: destinationIndex, size: float64(d.wireSize),
		remainingBytes: d.estimateRemainingWireBytes(), hasSurplus: s.isSurplus(round.readyCount),
	}
	blocksOthers := true
	if c := d.split; c != nil {
		request.continuesChunk = c.startedMask&(1<<destinationIndex) != 0
		request.isExcluded = func(r *route) bool {
			isExcluded := s.isRouteExcluded(c, r)
			blocksOthers = blocksOthers && !isExcluded
			return isExcluded
		}
	}
	r, delay := s.scheduler.assignRoute(request, round.now)
	if r == nil {
		// A full window admits no new chunk, but may admit the pieces of a started one.
		if blocksOthers && (request.continuesChunk || len(s.splits) == 0 || delay < stallTimeout) {
			round.blockedMasks[s.scheduler.findRouteMask(d.DemandMask)] |= 1 << destinationIndex
		}
		round.nextDelay = min(cmp.Or(round.nextDelay, delay), delay)
		return
	}
	if c := d.split; c != nil && c.isRepeated {
		c.route = r
		s.resender.countResend(r.tree.prune(d.unsentMask), d.wireSize)
	}
	d.addAssignment(r, round.now)
	sentMask := d.unsentMask & r.mask
	hop := s.newFirstHop(d, &r.backlog)
	if d.DemandMask != r.demandMask {
		hop.laneGroup = r.laneGroup
	}
	s.sendChunk(d, r.tree, r.tree, hop, round.now)
	if c := d.split; c != nil {
		s.addBacklog(c, sentMask&^s.members.view.computeRegionMask(s.members.ownRegion), 1)
		s.pieceSequence++
		c.lastPieceSequence = s.pieceSequence
	}
}

// sendChunk sends a ready chunk to those of its unsent destinations that t covers.
func (s *sender) sendChunk(d *delivery, t, route *tree, hop *firstHop, now time.Time) {
	t = t.prune(d.unsentMask)
	d.unsentMask &^= t.computeMask()
	h := s.trackTransmission(d, t, route, now)
	h.laneGroup = hop.laneGroup
	s.relay.distributeChunk(h, d.payload, hop)
	if d.hasDeferredResend {
		d.hasDeferredResend = false
		s.detector.suspectChunk(d.id, now)
	}
}

// trackTransmission returns the header with which the source or a holder sends d over t.
func (s *sender) trackTransmission(d *delivery, t, route *tree, now time.Time) header {
	h := header{origin: s.members.ownKey, chunkID: d.id, watermark: s.deliveries.watermark, tree: t}
	var binding *Binding
	if c := d.split; c != nil {
		binding = c.binding
		c.startedMask |= t.computeMask()
		h.tree = s.bindTree(c, t, now)
		h.pieceRange = pieceRange{c.pieces[0].id, uint64(len(c.pieces)), c.whole.Binding != nil}
		d.slots = binding.slot
	} else if t.region == s.members.ownRegion {
		// A holder may cover only the slots of an earlier transmission.
		d.slots |= s.members.getOwnPeer().GetSlots()
	}
	h.slots = d.slots
	s.detector.trackTransmission(h, route, binding, d.resendDelay, now)
	return h
}

func (s *sender) newFirstHop(d *delivery, queue *backlog) *firstHop {
	return &firstHop{
		backlog: queue,
		// A rejected chunk gets a CRC, so that a faulty link cannot use up maxRejectionCount.
		mayOmitCRC: d.getWhole().rejectionCount == 0,
		onDispatch: s.advanceDeliveries,
		onEnd: func(unsentMask uint32) {
			if unsentMask != 0 && s.deliveries.entries[d.id] == d {
				if d.split != nil {
					s.recordPieceFailure(d, unsentMask, time.Now())
				}
				s.returnToPipeline(d, unsentMask)
			}
			s.advanceDeliveries()
		},
	}
}

// returnToPipeline makes the source load d again, if necessary, and send it to the destinations in mask.
func (s *sender) returnToPipeline(d *delivery, mask uint32) {
	if d.unsentMask == 0 && d.split != nil {
		s.readyQueue = append(s.readyQueue, d)
	} else if d.unsentMask == 0 {
		s.reloadQueue = append(s.reloadQueue, d)
	}
	d.unsentMask |= mask
	d.endAssignments(mask)
	s.detector.stopAwaiting(d.id, mask)
}

// releaseLoad returns what requestLoad reserved, apart from memory that branches still use.
func (s *sender) releaseLoad(d *delivery) {
	switch {
	case d.isLoading:
		s.loadedBytes -= d.Size
		s.loadingBytes -= d.Size
	case d.payload != nil:
		s.readyBytes -= d.wireSize
		s.relay.cache.removeUser(d.payload)
	default:
		return
	}
	s.loadAheadCount--
	s.loadAheadByDemand[d.DemandMask]--
	if s.loadAheadByDemand[d.DemandMask] == 0 {
		delete(s.loadAheadByDemand, d.DemandMask)
	}
	if d.resendTree != nil {
		s.reloadCount--
	}
	d.isLoading = false
	d.payload = nil
	d.resendTree = nil
}

func (s *sender) settleDelivery(d *delivery) {
	s.endSplits(d, d.Mask, nil, time.Now())
	s.releaseLoad(d)
	s.reloadQueue = removeElement(s.reloadQueue, d)
	s.inFlightBytes -= d.wireSize
	s.forgetDelivery(d)
	s.advanceDeliveries()
}

// forgetDelivery settles the ID of a chunk or a piece.
func (s *sender) forgetDelivery(d *delivery) {
	s.readyQueue = removeElement(s.readyQueue, d)
	s.deliveries.settleEntry(d.id)
	d.endAssignments(d.Mask)
	s.detector.forgetChunk(d.id)
	s.relay.origins.ensureOrigin(s.members.ownKey).chunks.removeRecord(d.id)
}
