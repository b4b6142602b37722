package overlay

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// queryRetryInterval is the time after which an unanswered query is repeated.
	queryRetryInterval = 750 * time.Millisecond
	// queryTimeout is the time after which a silent gateway is assumed to hold nothing. It exceeds
	// the time that the coordinator takes to remove a frozen gateway.
	queryTimeout = 10 * time.Second
	// suspectQueryTimeout replaces it for a suspected gateway, which answers at once if only the leader cannot hear it.
	suspectQueryTimeout = 700 * time.Millisecond
	// minResendBackoff doubles with each resend of one chunk, up to maxOverdueTimeout.
	minResendBackoff = 100 * time.Millisecond

	// maxQueryCount bounds a source's concurrent queries, so that a report fits a control connection.
	maxQueryCount = 2048
	// pollingTimePerChunk spaces the searches for overdue chunks by the number that earlier queries left open. A long
	// queue therefore costs no more queries per second than a short one. A suspected loss does not wait for a search.
	pollingTimePerChunk = 10 * time.Millisecond

	initialOverdueTimeout = 1500 * time.Millisecond
	minOverdueTimeout     = 300 * time.Millisecond
	maxOverdueTimeout     = 10 * time.Second
)

// A lossDetector finds out which of a source's unacknowledged chunks are lost, or wait at a slow link, by asking the
// gateways that may hold them. A timeout alone never counts as a loss.
type lossDetector struct {
	members   *membership
	messenger *messenger
	onLoss    func(loss, time.Time)

	chunks  map[uint64]*trackedChunk
	latency latencyEstimator
	// sequence numbers the next batch of queries.
	sequence uint64
	// pollTime is the time of the last search for overdue chunks.
	pollTime time.Time
}

// A loss names the destinations that a chunk will not reach soon without a resend.
type loss struct {
	chunkID uint64
	// No gateway has the chunk pending for lostMask. For delayedMask it waits at a slow link.
	lostMask, delayedMask uint32
	chunkStates           map[gatewayKey]chunkState
	// regions lists every region that the chunk has been routed through.
	regions []string
	// candidates lists the other gateways that the chunk can have reached.
	candidates []gatewayKey
	// path is the last tree that led to lostMask, without its other branches. It is nil if lostMask is zero.
	path     *tree
	sendTime time.Time
}

// A latencyEstimator smooths acknowledgement latencies as TCP smooths round-trip times.
type latencyEstimator struct {
	mean, deviation time.Duration
}

func (e *latencyEstimator) addSample(sample time.Duration) {
	if e.mean == 0 {
		e.mean = sample
		e.deviation = sample / 2
	}
	e.deviation += ((sample - e.mean).Abs() - e.deviation) / 4
	e.mean += (sample - e.mean) / 8
}

// computeTimeout returns the latency above which a chunk is overdue.
func (e *latencyEstimator) computeTimeout() time.Duration {
	if e.mean == 0 {
		return initialOverdueTimeout
	}
	return min(max(e.mean*3/2+4*e.deviation, minOverdueTimeout), maxOverdueTimeout)
}

// A trackedChunk is a chunk from its first transmission until it is settled.
type trackedChunk struct {
	id uint64
	// awaitedMask holds the destinations to which the chunk was sent, and that have not acknowledged it.
	awaitedMask uint32
	// routes lists the planned trees on which the chunk has left the source.
	routes []*tree
	// transmissions also lists the trees of resends.
	transmissions []*tree
	// regions lists every region that the chunk has been routed through.
	regions []string
	// slots holds those of all transmissions, the first of which was at firstSendTime.
	slots                   wire.SlotMask
	firstSendTime, sendTime time.Time
	// binding is nil unless the chunk is a piece.
	binding *Binding
	// overdueTime is when the next query starts.
	overdueTime time.Time
	query       *statusQuery
	// isSuspected is true from a sign of loss until the query starts.
	isSuspected bool
	// wasQueried is true if a query has ended since the last transmission.
	wasQueried  bool
	resendDelay time.Duration
}

// A statusQuery is one round of asking every gateway that may hold a chunk.
//
// The answers are not a consistent snapshot: a chunk can move from a gateway that has not
// answered to one that has. The receiver's generation then differs in the next round. A chunk
// is therefore lost only if two consecutive rounds find it pending nowhere, with equal generations.
type statusQuery struct {
	// Reports with a sequence below firstSequence answer an earlier round.
	firstSequence uint64
	startTime     time.Time
	queryTime     time.Time
	queryCount    int
	unanswered    []gatewayKey
	chunkStates   map[gatewayKey]chunkState
	// foundMask holds the destinations for which some gateway has the chunk pending or acknowledged.
	foundMask   uint32
	delayedMask uint32
	// previousChunkStates and previousLostMask are the result of the preceding round, if any.
	previousChunkStates map[gatewayKey]chunkState
	previousLostMask    uint32
}

// suspectLoss advances the next query, subject to the backoff between resends.
func (t *trackedChunk) suspectLoss(now time.Time) {
	t.overdueTime = now
	t.isSuspected = true
	if t.resendDelay > 0 {
		t.overdueTime = t.sendTime.Add(t.resendDelay)
	}
}

// suspectAll reacts to the departure of a gateway, which may have held any open chunk or
// its acknowledgement, and to new paths, which may reach a destination that was cut off.
func (d *lossDetector) suspectAll(now time.Time) {
	for _, chunk := range d.chunks {
		chunk.query = nil
		chunk.overdueTime = now
		chunk.isSuspected = true
	}
}

// suspectChunk ignores a chunk that has not been sent.
func (d *lossDetector) suspectChunk(chunkID uint64, now time.Time) {
	if chunk := d.chunks[chunkID]; chunk != nil {
		chunk.suspectLoss(now)
	}
}

// stopAwaiting records that the destinations in mask have acknowledged a chunk, or that the source will send it to
// them again.
func (d *lossDetector) stopAwaiting(chunkID uint64, mask uint32) {
	if chunk := d.chunks[chunkID]; chunk != nil {
		chunk.awaitedMask &^= mask
	}
}

// sampleLatency is called with the last acknowledgement of a chunk that was sent once.
func (d *lossDetector) sampleLatency(chunkID uint64, now time.Time) {
	if chunk := d.chunks[chunkID]; chunk != nil {
		d.latency.addSample(now.Sub(chunk.sendTime))
	}
}

func (d *lossDetector) forgetChunk(chunkID uint64) { delete(d.chunks, chunkID) }

// findLastTree returns the last of trees that leads to a destination in mask, or nil.
func findLastTree(trees []*tree, mask uint32) *tree {
	for _, candidate := range slices.Backward(trees) {
		if candidate.computeMask()&mask != 0 {
			return candidate
		}
	}
	return nil
}

func (d *lossDetector) startQuery(chunk *trackedChunk, now time.Time) {
	chunk.query = &statusQuery{
		firstSequence: d.sequence,
		startTime:     now,
		unanswered:    append(d.listCandidates(chunk), d.members.ownKey),
		chunkStates:   map[gatewayKey]chunkState{},
	}
}

// listCandidates returns the other gateways that chunk can have reached.
func (d *lossDetector) listCandidates(chunk *trackedChunk) (keys []gatewayKey) {
	v := d.members.view
	for _, region := range chunk.regions {
		keys = slices.Concat(keys, v.peersByRegion[region], v.suspectsByRegion[region])
	}
	return slices.DeleteFunc(keys, func(key gatewayKey) bool {
		return !d.members.slotHistory.hasCovered(v, key, chunk.slots, chunk.firstSendTime)
	})
}

// awaitsLaterPieces reports whether chunk is an unsuspected piece whose timeout a later piece has restarted.
func (d *lossDetector) awaitsLaterPieces(chunk *trackedChunk, now time.Time) bool {
	return chunk.binding != nil && !chunk.isSuspected && now.Sub(chunk.binding.lastSendTime) < d.latency.computeTimeout()
}

// startOverdueQueries starts queries for the chunks that have been overdue the longest.
func (d *lossDetector) startOverdueQueries(now time.Time) {
	var overdue []*trackedChunk
	freeCount := maxQueryCount
	pollingInterval := time.Duration(0)
	for _, chunk := range d.chunks {
		switch {
		case chunk.awaitedMask == 0:
			continue
		case chunk.query != nil:
			freeCount--
			continue
		case !now.Before(chunk.overdueTime) && !d.awaitsLaterPieces(chunk, now):
			overdue = append(overdue, chunk)
		}
		if chunk.wasQueried {
			pollingInterval += pollingTimePerChunk
		}
	}
	if now.Sub(d.pollTime) >= pollingInterval {
		d.pollTime = now
	}
	overdue = slices.DeleteFunc(overdue,
		func(chunk *trackedChunk) bool { return !chunk.isSuspected && d.pollTime.Before(chunk.overdueTime) })
	slices.SortFunc(overdue, func(a, b *trackedChunk) int {
		return cmp.Or(a.overdueTime.Compare(b.overdueTime), cmp.Compare(a.id, b.id))
	})
	for _, chunk := range overdue[:min(len(overdue), max(freeCount, 0))] {
		d.startQuery(chunk, now)
		chunk.isSuspected = false
		// The interval grows with the chunk's age, so a long stall costs few queries.
		chunk.overdueTime = now.Add(min(max(d.latency.computeTimeout(), now.Sub(chunk.sendTime)/2), maxOverdueTimeout))
	}
}

// advanceQueries starts and times out queries, and sends their queries in batches.
func (d *lossDetector) advanceQueries(now time.Time) {
	d.startOverdueQueries(now)
	queries := map[queryTarget]idGroups[uint32]{}
	for _, chunk := range d.chunks {
		switch {
		case chunk.query == nil || chunk.awaitedMask == 0:
			continue
		case d.hasTimedOut(chunk.query, now):
			d.finishQuery(chunk, now)
		}
		if chunk.query == nil || now.Sub(chunk.query.queryTime) < queryRetryInterval {
			continue
		}
		chunk.query.queryTime = now
		chunk.query.queryCount++
		// Every second attempt follows the chunk's own route, in case the message path is down.
		var target queryTarget
		if chunk.query.queryCount%2 == 0 {
			target.route = findLastTree(chunk.routes, chunk.awaitedMask)
		}
		for _, target.key = range chunk.query.unanswered {
			if queries[target] == nil {
				queries[target] = idGroups[uint32]{}
			}
			queries[target].addID(chunk.awaitedMask, chunk.id)
		}
	}
	for target, groups := range queries {
		d.sendQuery(target, groups)
	}
	d.sequence++
}

func (d *lossDetector) hasTimedOut(query *statusQuery, now time.Time) bool {
	isUnsuspected := func(key gatewayKey) bool { return !d.members.view.peers[key].GetSuspected() }
	age := now.Sub(query.startTime)
	return age >= queryTimeout || age >= suspectQueryTimeout && !slices.ContainsFunc(query.unanswered, isUnsuspected)
}

// A queryTarget is a gateway, and the route to follow to it instead of the message path, if any.
type queryTarget struct {
	key   gatewayKey
	route *tree
}

// sendQuery asks about chunks that are grouped by their missing destinations.
func (d *lossDetector) sendQuery(target queryTarget, groups idGroups[uint32]) {
	query := &wire.StatusQuery{Sequence: d.sequence, ChunkIds: map[uint32][]byte{}}
	for missingMask, chunkIDs := range groups {
		query.ChunkIds[missingMask] = encodeIDs(chunkIDs)
	}
	var relays *wire.RegionPath
	if target.route != nil {
		if regions, isFound := target.route.findRelays(d.members.view.peers[target.key].GetRegion()); isFound {
			relays = &wire.RegionPath{Regions: regions}
			query.ReturnRelays = &wire.RegionPath{Regions: reversePath(regions)}
		}
	}
	d.messenger.sendMessageVia(target.key, relays,
		&wire.OverlayMessage{Body: &wire.OverlayMessage_StatusQuery{StatusQuery: query}})
}

func (d *lossDetector) handleStatusReport(from gatewayKey, report *wire.StatusReport) {
	now := time.Now()
	for _, group := range report.GetChunkStates() {
		state := decodeChunkState(group)
		for chunkID := range iterateIDs(group.GetChunkIds()) {
			chunk := d.chunks[chunkID]
			if chunk != nil && chunk.query != nil && report.GetSequence() >= chunk.query.firstSequence &&
				slices.Contains(chunk.query.unanswered, from) {
				d.recordChunkState(chunk, from, state, now)
			}
		}
	}
}

func (d *lossDetector) recordChunkState(chunk *trackedChunk, holder gatewayKey, state chunkState, now time.Time) {
	chunk.query.chunkStates[holder] = state
	chunk.query.unanswered = removeElement(chunk.query.unanswered, holder)
	if region := d.members.getRegion(holder); chunk.binding.isFormerTarget(region, holder) {
		state.pendingMask &^= d.members.view.computeRegionMask(region)
	}
	chunk.query.foundMask |= state.pendingMask | state.acknowledgedMask
	chunk.query.delayedMask |= state.delayedMask
	// A round that has found the chunk does not wait for a frozen gateway, so that the next
	// round can recover a lost acknowledgement.
	if len(chunk.query.unanswered) == 0 || chunk.awaitedMask&^chunk.query.foundMask == 0 {
		d.finishQuery(chunk, now)
	}
}

// finishQuery ends a round, and starts a confirming round or a resend if the chunk seems lost.
func (d *lossDetector) finishQuery(chunk *trackedChunk, now time.Time) {
	round := chunk.query
	chunk.query = nil
	chunk.wasQueried = true
	unfoundMask := chunk.awaitedMask &^ round.foundMask
	if unfoundMask == 0 {
		return
	}
	lostMask := d.filterAnsweredDestinations(unfoundMask, round.chunkStates)
	if lostMask == 0 {
		return
	}
	isStable := maps.EqualFunc(round.chunkStates, round.previousChunkStates, func(a, b chunkState) bool {
		return a.generation == b.generation
	})
	if isStable && lostMask&^round.previousLostMask == 0 {
		found := loss{
			chunkID:     chunk.id,
			lostMask:    lostMask &^ round.delayedMask,
			delayedMask: lostMask & round.delayedMask,
			chunkStates: round.chunkStates,
			regions:     chunk.regions,
			candidates:  d.listCandidates(chunk),
			sendTime:    chunk.sendTime,
		}
		if last := findLastTree(chunk.transmissions, found.lostMask); last != nil {
			found.path = last.prune(found.lostMask)
		}
		d.onLoss(found, now)
		return
	}
	d.startQuery(chunk, now)
	chunk.query.previousChunkStates = round.chunkStates
	chunk.query.previousLostMask = lostMask
}

// filterAnsweredDestinations returns the destinations in mask of which a gateway answered.
// A resend to any other could not be acknowledged either.
func (d *lossDetector) filterAnsweredDestinations(mask uint32, chunkStates map[gatewayKey]chunkState) uint32 {
	answeredRegions := map[string]bool{d.members.ownRegion: true}
	for key := range chunkStates {
		answeredRegions[d.members.view.peers[key].GetRegion()] = true
	}
	for destinationIndex := range bitmask.IterateIndexes(mask) {
		if !answeredRegions[d.members.view.getDestinationRegion(destinationIndex)] {
			mask &^= 1 << destinationIndex
		}
	}
	return mask
}

// trackTransmission records that the source or a holder sends a chunk with h, whose tree may be a part of route.
// A suspected loss starts no query before resendDelay has passed.
func (d *lossDetector) trackTransmission(
	h header, route *tree, binding *Binding, resendDelay time.Duration, now time.Time,
) {
	chunkID, t := h.chunkID, h.tree
	chunk := d.chunks[chunkID]
	if chunk == nil {
		chunk = &trackedChunk{id: chunkID, firstSendTime: now}
		if binding != nil {
			chunk.firstSendTime = binding.bindTime // A target may have given up the slot since.
			binding.lastSendTime = now
		}
		d.chunks[chunkID] = chunk
	}
	// This transmission does not replace the earlier ones to other destinations.
	mayBeLost := (chunk.isSuspected || chunk.query != nil) && chunk.awaitedMask&^t.computeMask() != 0
	*chunk = trackedChunk{
		id:            chunkID,
		awaitedMask:   chunk.awaitedMask | t.computeMask(),
		routes:        chunk.routes,
		transmissions: append(chunk.transmissions, t),
		regions:       t.appendRegions(chunk.regions),
		slots:         chunk.slots | h.slots,
		firstSendTime: chunk.firstSendTime,
		binding:       binding,
		sendTime:      now,
		overdueTime:   now.Add(d.latency.computeTimeout()),
		resendDelay:   resendDelay,
	}
	if route != nil {
		chunk.routes = append(chunk.routes, route)
	}
	if mayBeLost {
		chunk.suspectLoss(now)
	}
}
