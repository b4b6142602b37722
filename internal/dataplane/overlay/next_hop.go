package overlay

import (
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/transport"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// topologyGracePeriod is how long a queued branch waits for the topology that its source already has.
	topologyGracePeriod = 500 * time.Millisecond
	// A queue is too long if a chunk has waited for maxQueueTime, and for as long as maxQueueChunks usually take.
	maxQueueTime   = 500 * time.Millisecond
	maxQueueChunks = 4
	// A chunk at a slow link is delayed after these times. Moving a dispatched one wastes the bytes that were sent.
	queuedDelayTime     = time.Second
	dispatchedDelayTime = 3 * time.Second
	// inspectionInterval is the time between two inspections of a link's branches, and so between its DelayNotices.
	inspectionInterval = 500 * time.Millisecond
)

// A nextHop holds a relay's unconfirmed branches to one region, and judges their delay.
type nextHop struct {
	branches       map[*branch]struct{}
	link           transport.LinkStats
	inspectionTime time.Time
	// flowingTime is when the link was last neither slow nor stalled.
	flowingTime time.Time
}

// exceedsChunkTimes reports whether the link usually sends maxQueueChunks chunks like b within duration.
func (h *nextHop) exceedsChunkTimes(b *branch, duration time.Duration) bool {
	return h.link.UsualBytesPerSecond == 0 ||
		units.Bytes(h.link.UsualBytesPerSecond*duration.Seconds()) >= maxQueueChunks*b.payload.size
}

func (h *nextHop) isDelayed(b *branch, now time.Time) bool {
	if !h.exceedsChunkTimes(b, now.Sub(h.flowingTime)) {
		return false // The links of a full VM take turns by chunks, and a detour may cost several times as much.
	}
	if b.isQueued {
		return h.link.Health >= transport.Slow && now.Sub(b.startTime) >= queuedDelayTime
	}
	return h.link.Health == transport.Stalled && now.Sub(b.startTime) >= dispatchedDelayTime
}

func (h *nextHop) isInLongQueue(b *branch, now time.Time) bool {
	age := now.Sub(b.startTime)
	return b.isQueued && age >= maxQueueTime && h.exceedsChunkTimes(b, age)
}

// listWaitingChunks returns, for each source, its delayed chunks if the link is slow, and else one from a long queue.
func (h *nextHop) listWaitingChunks(now time.Time) idGroups[gatewayKey] {
	groups := idGroups[gatewayKey]{}
	for b := range h.branches {
		// A source sees its own queues as backlogs.
		isExample := h.link.Health == transport.Flowing && b.firstHop == nil && groups[b.origin.key] == nil
		if h.isDelayed(b, now) || isExample && h.isInLongQueue(b, now) {
			groups.addID(b.origin.key, b.chunkID)
		}
	}
	return groups
}

// cancelUnroutableBranches fails the queued branches that may never get credit, so that their sources reroute them.
func (h *nextHop) cancelUnroutableBranches(v *view, region string, now time.Time) {
	if v.hasActivePeers(region) && v.plannedNextHops[region] {
		return
	}
	isAbandoned := !v.hasActivePeers(region) && len(v.suspectsByRegion[region]) == 0 ||
		h.link.Unreachable && !v.plannedNextHops[region]
	for b := range h.branches {
		// Rerouting a chunk that has not left its source costs nothing.
		if b.isQueued && (isAbandoned || b.firstHop != nil) && now.Sub(b.startTime) >= topologyGracePeriod {
			b.cancel()
		}
	}
}

// isStranded reports whether a queued branch has no gateway that could get it, although its region has others.
func (r *relay) isStranded(b *branch, now time.Time) bool {
	target := r.members.view.peers[b.target]
	age := now.Sub(b.startTime)
	switch {
	case b.target == 0:
		return !b.slots.Overlaps(r.members.getOwnPeer().GetRecentSlots()) && age >= topologySkew
	case target == nil:
		return r.members.hasDeparted[b.target] || age >= topologySkew
	}
	return target.GetSuspected() ||
		age >= topologyGracePeriod && !b.hop.link.Unreachable && !r.transport.IsReachable(target.GetId())
}

// cancelStrandedBranches makes the sources of such branches select other gateways.
func (r *relay) cancelStrandedBranches(hop *nextHop, now time.Time) {
	for b := range hop.branches {
		if b.isQueued && r.isStranded(b, now) {
			b.cancel()
		}
	}
}

func (r *relay) ensureNextHop(region string) *nextHop {
	if r.nextHops[region] == nil {
		r.nextHops[region] = &nextHop{branches: map[*branch]struct{}{}}
	}
	return r.nextHops[region]
}

func (r *relay) sumPendingBytes() map[string]units.Bytes {
	sizes := map[string]units.Bytes{}
	for region, hop := range r.nextHops {
		for b := range hop.branches {
			sizes[region] += b.payload.size
		}
	}
	return sizes
}

// inspectBranches tells the sources about the chunks that wait too long.
func (r *relay) inspectBranches(links map[string]transport.LinkStats, now time.Time) {
	for region, hop := range r.nextHops {
		hop.link = links[region]
		if hop.link.Health == transport.Flowing {
			hop.flowingTime = now
		}
		hop.cancelUnroutableBranches(r.members.view, region, now)
		if now.Sub(hop.inspectionTime) < inspectionInterval {
			continue
		}
		hop.inspectionTime = now
		r.cancelStrandedBranches(hop, now)
		for key, chunkIDs := range hop.listWaitingChunks(now) {
			notice := &wire.DelayNotice{ChunkIds: encodeIDs(chunkIDs)}
			if hop.link.Health != transport.Flowing {
				notice.SlowRegion = region
			}
			r.messenger.sendMessage(key, &wire.OverlayMessage{Body: &wire.OverlayMessage_DelayNotice{DelayNotice: notice}})
		}
	}
}
