package overlay

import (
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/shortestpath"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// hopPenalty, in USD per GB, makes the shorter of two equally priced paths the cheaper.
	hopPenalty = 1e-9
	// replacementTimeout is how long after a departure a resend waits for a planned region to get
	// a new gateway, rather than take a more expensive path around it.
	replacementTimeout = 2 * time.Second
	// slowLinkMemory is how long a link counts as slow after the last report.
	slowLinkMemory = 3 * time.Second
	// maxResendBacklog bounds the time that the resends on a link take at its planned rate, where another path exists.
	maxResendBacklog = 3 * time.Second
)

type linkKey struct{ src, dst string }

// A resender selects the holders and paths of a source's resends, and sends the orders in batches.
type resender struct {
	members   *membership
	messenger *messenger

	// slowTimes holds when each link was last reported slow, and idleTimes when it will have carried its resends.
	slowTimes, idleTimes map[linkKey]time.Time
	pendingOrders        idGroups[order]
	resentBytes          units.Bytes
	resentCost           units.Money
}

// An order is what the chunks of one ResendOrder have in common, or of one CancelOrder if it has no header.
type order struct {
	holder       gatewayKey
	generation   uint32
	header       string
	canceledMask uint32
}

// A resend is one holder's part in the recovery of a chunk.
type resend struct {
	holder gatewayKey
	tree   *tree
}

func newResender(messenger *messenger) *resender {
	return &resender{
		members:       messenger.members,
		messenger:     messenger,
		slowTimes:     map[linkKey]time.Time{},
		idleTimes:     map[linkKey]time.Time{},
		pendingOrders: idGroups[order]{},
	}
}

func (r *resender) recordSlowLink(reporter gatewayKey, dst string, now time.Time) {
	if src := r.members.getRegion(reporter); r.members.view.findLink(src, dst) != nil {
		r.slowTimes[linkKey{src, dst}] = now
	}
}

// listUsableLinks returns the planned links, and those of them that are neither slow nor busy with resends.
func (r *resender) listUsableLinks(now time.Time) (all, fast []*hopcopyv1.Link) {
	v := r.members.view
	for _, link := range v.plannedLinks {
		if !v.hasActivePeers(link.GetDst()) && now.Sub(r.members.lastDepartureTime) >= replacementTimeout {
			continue
		}
		all = append(all, link)
		key := linkKey{link.GetSrc(), link.GetDst()}
		if now.Sub(r.slowTimes[key]) > slowLinkMemory && r.idleTimes[key].Sub(now) < maxResendBacklog {
			fast = append(fast, link)
		}
	}
	return all, fast
}

// findDetourMask returns the destinations that fast links reach from the source or from holder.
func (r *resender) findDetourMask(holder gatewayKey, mask uint32, now time.Time) uint32 {
	_, links := r.listUsableLinks(now)
	return sumMasks(planResend(r.members.view, links, []string{r.members.ownRegion, r.members.getRegion(holder)}, mask))
}

func sumMasks(trees []*tree) (mask uint32) {
	for _, t := range trees {
		mask |= t.computeMask()
	}
	return mask
}

// planRecovery returns the cheapest resends for l. A delayed chunk moves only to fast links, and a lost one takes any
// if it must. If avoidsPath is true, the source resends, around the chunk's earlier relays if it can.
// Destinations that the links do not reach are left for a later query.
func (r *resender) planRecovery(l loss, avoidsPath bool, now time.Time) (resends []resend) {
	v := r.members.view
	holders := map[string]gatewayKey{}
	for key, state := range l.chunkStates {
		if state.isRetained && !avoidsPath {
			holders[r.members.getRegion(key)] = key
		}
	}
	holders[r.members.ownRegion] = r.members.ownKey
	holderRegions := slices.Sorted(maps.Keys(holders))
	allLinks, preferredLinks := r.listUsableLinks(now)
	preferredLinks = slices.DeleteFunc(preferredLinks, func(link *hopcopyv1.Link) bool {
		return avoidsPath && v.isRelayRegion(link.GetDst()) && slices.Contains(l.regions, link.GetDst())
	})
	if l.delayedMask == 0 && !avoidsPath {
		// A lost chunk queues on the cheapest path rather than pay for a less busy one.
		resendLinks := slices.DeleteFunc(slices.Clone(v.topology.GetResendLinks()),
			func(link *hopcopyv1.Link) bool { return !v.hasActivePeers(link.GetDst()) })
		preferredLinks = slices.DeleteFunc(slices.Concat(allLinks, resendLinks), func(link *hopcopyv1.Link) bool {
			return now.Sub(r.slowTimes[linkKey{link.GetSrc(), link.GetDst()}]) <= slowLinkMemory
		})
	}
	trees := planResend(v, preferredLinks, holderRegions, l.lostMask|l.delayedMask)
	if sumMasks(trees) != l.lostMask|l.delayedMask {
		trees = planResend(v, allLinks, holderRegions, l.lostMask)
	}
	for _, t := range trees {
		t = t.prune(v.computeReachableMask(t))
		if t != nil {
			resends = append(resends, resend{holders[t.region], t})
		}
	}
	return resends
}

// reserveLinks adds the time that size takes at the planned rates to the planned links of t.
func (r *resender) reserveLinks(t *tree, size units.Bytes, now time.Time) {
	for _, child := range t.children {
		key := linkKey{t.region, child.region}
		if v := r.members.view; findLinkIn(v.plannedLinks, key.src, key.dst) != nil {
			duration := units.ConvertSeconds(min(float64(size)/v.computeLinkShare(key), maxResendBacklog.Seconds()))
			r.idleTimes[key] = now.Add(max(r.idleTimes[key].Sub(now), 0) + duration)
		}
		r.reserveLinks(child, size, now)
	}
}

func (r *resender) countResend(t *tree, size units.Bytes) {
	r.resentBytes += size
	r.resentCost += r.members.view.computePrice(t).ComputeCost(size)
}

// queueResendOrder tells holder to send a chunk with h, unless it has sent or received it since generation.
func (r *resender) queueResendOrder(holder gatewayKey, generation uint32, h header) {
	chunkID := h.chunkID
	h.chunkID = h.watermark
	r.pendingOrders.addID(order{holder: holder, generation: generation, header: string(h.encode(h.origin))}, chunkID)
}

func (r *resender) queueCancelOrder(holder gatewayKey, generation uint32, chunkID uint64, mask uint32) {
	r.pendingOrders.addID(order{holder: holder, generation: generation, canceledMask: mask}, chunkID)
}

func (r *resender) flushOrders() {
	for o, chunkIDs := range r.pendingOrders {
		message := &wire.OverlayMessage{}
		if o.header == "" {
			message.Body = &wire.OverlayMessage_CancelOrder{CancelOrder: &wire.CancelOrder{
				DestinationMask: o.canceledMask, Generation: o.generation, ChunkIds: encodeIDs(chunkIDs),
			}}
		} else {
			message.Body = &wire.OverlayMessage_ResendOrder{ResendOrder: &wire.ResendOrder{
				Header: []byte(o.header), Generation: o.generation, ChunkIds: encodeIDs(chunkIDs),
			}}
		}
		r.messenger.sendMessage(o.holder, message)
	}
	clear(r.pendingOrders)
}

// planResend returns trees, rooted at holder regions, that together reach the destinations in
// mask over links. It repeatedly attaches the destination that is cheapest to reach
// from any region that has, or will then have, the chunk.
func planResend(v *view, links []*hopcopyv1.Link, holderRegions []string, mask uint32) []*tree {
	subtrees := map[string]*tree{}
	var roots []*tree
	for _, region := range slices.Compact(holderRegions) {
		subtrees[region] = &tree{region: region}
		roots = append(roots, subtrees[region])
	}
	for mask != 0 {
		paths := findCheapestPaths(v, links, subtrees)
		bestIndex := -1
		best := shortestpath.Path{Length: math.Inf(1)}
		for index := range bitmask.IterateIndexes(mask) {
			if path, isReachable := paths[v.getDestinationRegion(index)]; isReachable && path.Length < best.Length {
				bestIndex = index
				best = path
			}
		}
		if bestIndex < 0 {
			break
		}
		attachPath(subtrees, best.Nodes).localMask |= 1 << bestIndex
		mask &^= 1 << bestIndex
	}
	return slices.DeleteFunc(roots, func(t *tree) bool { return t.computeMask() == 0 })
}

// findCheapestPaths returns the cheapest path from any region of subtrees to each reachable region.
func findCheapestPaths(v *view, links []*hopcopyv1.Link, subtrees map[string]*tree) map[string]shortestpath.Path {
	startPrices := map[string]float64{}
	for region := range subtrees {
		startPrices[region] = 0
	}
	// The source loses ties: it has to load the chunk again, and its egress limits the job.
	startPrices[v.topology.GetSourceRegion()] = hopPenalty / 2
	return shortestpath.FindPaths(startPrices, func(src string) iter.Seq2[string, float64] {
		return func(yield func(string, float64) bool) {
			for _, link := range links {
				if link.GetSrc() == src && !yield(link.GetDst(), link.GetUsdPerGb()+hopPenalty) {
					return
				}
			}
		}
	})
}

// attachPath adds a path that starts in a region of subtrees, and returns the subtree of its last region.
func attachPath(subtrees map[string]*tree, regions []string) *tree {
	last := subtrees[regions[0]]
	for _, region := range regions[1:] {
		last = last.addChild(region)
		subtrees[region] = last
	}
	return last
}
