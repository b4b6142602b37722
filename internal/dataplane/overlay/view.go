package overlay

import (
	"cmp"
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A view is an immutable index of one Topology.
type view struct {
	topology *wire.Topology
	peers    map[gatewayKey]*wire.Peer
	// peersByRegion omits suspected gateways, and activePeersByRegion also draining ones.
	peersByRegion       map[string][]gatewayKey
	activePeersByRegion map[string][]gatewayKey
	suspectsByRegion    map[string][]gatewayKey
	// messageRelays holds, per region, the regions between the source region and it.
	messageRelays map[string][]string
	// plannedNextHops holds the regions to which the plan sends chunks from this one.
	plannedNextHops map[string]bool
	// plannedLinks is the union of the routes' links. Only source gateways have it.
	plannedLinks []*hopcopyv1.Link
}

func newView(topology *wire.Topology) *view {
	v := &view{
		topology:            topology,
		peers:               map[gatewayKey]*wire.Peer{},
		peersByRegion:       map[string][]gatewayKey{},
		activePeersByRegion: map[string][]gatewayKey{},
		suspectsByRegion:    map[string][]gatewayKey{},
		messageRelays:       map[string][]string{},
		plannedNextHops:     map[string]bool{},
	}
	for _, peer := range topology.GetPeers() {
		key := computeGatewayKey(peer.GetId())
		region := peer.GetRegion()
		v.peers[key] = peer
		if peer.GetSuspected() {
			v.suspectsByRegion[region] = append(v.suspectsByRegion[region], key)
			continue
		}
		v.peersByRegion[region] = append(v.peersByRegion[region], key)
		if !peer.GetDraining() {
			v.activePeersByRegion[region] = append(v.activePeersByRegion[region], key)
		}
	}
	for _, path := range topology.GetMessagePaths() {
		if regions := path.GetRegions(); len(regions) > 2 {
			v.messageRelays[regions[len(regions)-1]] = regions[1 : len(regions)-1]
		}
	}
	for _, link := range topology.GetLinks() {
		v.plannedNextHops[link.GetRegion()] = link.GetGbps() > 0
	}
	for _, planned := range topology.GetRoutes() {
		for _, link := range planned.GetLinks() {
			if link.GetSrc() == topology.GetSourceRegion() {
				v.plannedNextHops[link.GetDst()] = true
			}
			if findLinkIn(v.plannedLinks, link.GetSrc(), link.GetDst()) == nil {
				v.plannedLinks = append(v.plannedLinks, link)
			}
		}
	}
	return v
}

// findLink returns the planned link or the resend link from src to dst, or nil.
func (v *view) findLink(src, dst string) *hopcopyv1.Link {
	return cmp.Or(findLinkIn(v.plannedLinks, src, dst), findLinkIn(v.topology.GetResendLinks(), src, dst))
}

func findLinkIn(links []*hopcopyv1.Link, src, dst string) *hopcopyv1.Link {
	for _, link := range links {
		if link.GetSrc() == src && link.GetDst() == dst {
			return link
		}
	}
	return nil
}

func (v *view) hasActivePeers(region string) bool { return len(v.activePeersByRegion[region]) > 0 }

// getDestinationRegion returns "" if destinationIndex is out of range.
func (v *view) getDestinationRegion(destinationIndex int) string {
	regions := v.topology.GetDestinationRegions()
	if destinationIndex < 0 || destinationIndex >= len(regions) {
		return ""
	}
	return regions[destinationIndex]
}

// computeRegionMask returns the destinations in region.
func (v *view) computeRegionMask(region string) (mask uint32) {
	for index, other := range v.topology.GetDestinationRegions() {
		if other == region {
			mask |= 1 << index
		}
	}
	return mask
}

// countNeighbors returns the largest number of active peers in one other region that cover one of slots, at least 1.
func (v *view) countNeighbors(ownRegion string, slots wire.SlotMask) int {
	count := 1
	for region, keys := range v.activePeersByRegion {
		if region != ownRegion {
			count = max(count, len(v.filterPeers(keys, slots)))
		}
	}
	return count
}

// computeReachableMask returns the destinations that t reaches through regions with active peers.
func (v *view) computeReachableMask(t *tree) uint32 {
	mask := t.localMask
	for _, child := range t.children {
		if v.hasActivePeers(child.region) {
			mask |= v.computeReachableMask(child)
		}
	}
	return mask
}

// computePrice sums the prices of the links of t.
func (v *view) computePrice(t *tree) units.USDPerGB {
	var price units.USDPerGB
	for _, child := range t.children {
		price += units.USDPerGB(v.findLink(t.region, child.region).GetUsdPerGb()) + v.computePrice(child)
	}
	return price
}

// listMessageRelays returns the regions between two regions, one of which is the source region.
func (v *view) listMessageRelays(from, to string) []string {
	if from == v.topology.GetSourceRegion() {
		return v.messageRelays[to]
	}
	return reversePath(v.messageRelays[from])
}

func reversePath(regions []string) []string {
	reversed := slices.Clone(regions)
	slices.Reverse(reversed)
	return reversed
}

// hasNewPaths reports whether v has a usable link that previous lacks.
func (v *view) hasNewPaths(previous *view) bool {
	return slices.ContainsFunc(v.plannedLinks, func(link *hopcopyv1.Link) bool {
		wasUsable := previous.findLink(link.GetSrc(), link.GetDst()) != nil && previous.hasActivePeers(link.GetDst())
		return !wasUsable && v.hasActivePeers(link.GetDst())
	})
}

// hasNewSuspects reports whether v suspects a gateway that previous does not.
func (v *view) hasNewSuspects(previous *view) bool {
	for key, peer := range v.peers {
		if peer.GetSuspected() && !previous.peers[key].GetSuspected() {
			return true
		}
	}
	return false
}

// isRelayRegion reports whether region is known to have neither the source nor a destination.
func (v *view) isRelayRegion(region string) bool {
	return region != "" && region != v.topology.GetSourceRegion() &&
		!slices.Contains(v.topology.GetDestinationRegions(), region)
}

// filterPeers returns those of keys that cover one of slots.
func (v *view) filterPeers(keys []gatewayKey, slots wire.SlotMask) []gatewayKey {
	return slices.DeleteFunc(slices.Clone(keys), func(key gatewayKey) bool {
		return !v.peers[key].GetSlots().Overlaps(slots)
	})
}

// countSources returns the number of gateways that share each route's rate.
func (v *view) countSources() int {
	return max(int(v.topology.GetSourceCount()), 1)
}

// computeLinkShare returns the bytes per second that one source gateway's routes may send over a link, at least 1.
func (v *view) computeLinkShare(key linkKey) float64 {
	var rate units.Gbps
	for _, planned := range v.topology.GetRoutes() {
		for _, link := range planned.GetLinks() {
			if key == (linkKey{link.GetSrc(), link.GetDst()}) {
				rate += units.Gbps(max(planned.GetGbps(), planned.GetMaxGbps()))
			}
		}
	}
	return max(rate.BytesPerSecond()/float64(v.countSources()), 1)
}
