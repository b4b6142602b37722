package simulation

import (
	"cmp"
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// hop is a link and the gateways at its end.
type hop struct {
	link  *link
	peers []*Gateway
}

func (h hop) isReachable() bool {
	return !h.link.isDown() && slices.ContainsFunc(h.peers, func(g *Gateway) bool { return g.isActive })
}

// tree is a route, without the branches to destinations outside mask.
type tree struct {
	*hopcopyv1.Route
	mask  uint32
	links []*link
	// price is that of all links, in nanodollars per billed byte.
	price float64
}

// topologyView is a Topology with its names resolved.
type topologyView struct {
	*wire.Topology
	network *Network
	// peers holds all peers by region, and receivers those that get new chunks and calls.
	peers, receivers map[string][]*Gateway
	// probes is indexed like Links.
	probes []hop
	// messagePaths is keyed by the last region.
	messagePaths map[string][]hop
	treesByMask  map[uint32][]*tree
	plannedGbps  float64
}

func newTopologyView(s *Simulator, topology *wire.Topology) *topologyView {
	v := &topologyView{
		Topology: topology, network: s.Network, peers: map[string][]*Gateway{}, receivers: map[string][]*Gateway{},
		messagePaths: map[string][]hop{topology.SourceRegion: nil}, treesByMask: map[uint32][]*tree{},
	}
	for _, peer := range topology.Peers {
		g := s.Provider.gatewaysByID[peer.Id]
		if g == nil {
			continue
		}
		v.peers[peer.Region] = append(v.peers[peer.Region], g)
		if !peer.Draining && !peer.Suspected {
			v.receivers[peer.Region] = append(v.receivers[peer.Region], g)
		}
	}
	for _, path := range topology.MessagePaths {
		var hops []hop
		for index, region := range path.Regions[1:] {
			hops = append(hops, hop{s.Network.getLink(path.Regions[index], region), v.receivers[region]})
		}
		v.messagePaths[path.Regions[len(path.Regions)-1]] = hops
	}
	for _, route := range topology.Routes {
		v.plannedGbps += route.Gbps
	}
	return v
}

// mergeReceivers returns, by region, the neighbors of sources. The first source with a slot decides who covers it.
func mergeReceivers(sources []*Gateway) map[string][]*Gateway {
	if first := sources[0]; first.getSlots(first) == wire.AllSlots {
		return first.view.receivers
	}
	merged := map[string][]*Gateway{}
	isMerged := map[*Gateway]bool{}
	var coveredSlots wire.SlotMask
	for _, source := range sources {
		slots := source.getSlots(source) &^ coveredSlots
		coveredSlots |= slots
		for region, receivers := range source.view.receivers {
			for _, receiver := range receivers {
				if slots != 0 && !isMerged[receiver] && source.getSlots(receiver).Overlaps(slots) {
					isMerged[receiver] = true
					merged[region] = append(merged[region], receiver)
				}
			}
		}
	}
	return merged
}

// getSlots returns the slots of peer in the topology of g.
func (g *Gateway) getSlots(peer *Gateway) wire.SlotMask {
	return g.view.FindPeer(peer.Launch.GetGatewayId()).GetSlots()
}

// resolveProbes sets probes for a gateway in region. Draining and suspected peers answer handshakes too.
func (v *topologyView) resolveProbes(region string) {
	for _, outgoing := range v.Links {
		v.probes = append(v.probes, hop{v.network.getLink(region, outgoing.Region), v.peers[outgoing.Region]})
	}
}

// computeSourceShare returns the part of each route's rate that belongs to one source gateway.
func (v *topologyView) computeSourceShare() float64 {
	return 1 / float64(max(v.SourceCount, 1))
}

// canCall reports whether a call reaches every destination of mask.
func (v *topologyView) canCall(mask uint32) bool {
	for index, region := range v.DestinationRegions {
		hops, exists := v.messagePaths[region]
		if mask&(1<<index) != 0 && (!exists || slices.ContainsFunc(hops, func(h hop) bool {
			return !h.isReachable()
		})) {
			return false
		}
	}
	return true
}

func (v *topologyView) getRouteMask(route *hopcopyv1.Route) uint32 {
	return cmp.Or(route.DestinationMask, 1<<len(v.DestinationRegions)-1)
}

// listTrees returns the routes for chunks that the destinations of mask need: those planned for exactly that mask,
// or else those that cover it, or else those for a part of it. All results have the same mask.
func (v *topologyView) listTrees(mask uint32) []*tree {
	trees, exists := v.treesByMask[mask]
	if exists {
		return trees
	}
	hasExactRoute := slices.ContainsFunc(v.Routes, func(r *hopcopyv1.Route) bool { return v.getRouteMask(r) == mask })
	for _, route := range v.Routes {
		if routeMask := v.getRouteMask(route); routeMask == mask || !hasExactRoute && routeMask&mask == mask {
			trees = append(trees, v.pruneRoute(route, mask))
		}
	}
	for _, route := range v.Routes {
		if common := v.getRouteMask(route) & mask; len(trees) == 0 && common != 0 {
			trees = v.listTrees(common)
		}
	}
	v.treesByMask[mask] = trees
	return trees
}

func (v *topologyView) pruneRoute(route *hopcopyv1.Route, mask uint32) *tree {
	isNeeded := map[string]bool{}
	for index, region := range v.DestinationRegions {
		isNeeded[region] = isNeeded[region] || mask&(1<<index) != 0
	}
	pruned := &tree{Route: route, mask: mask}
	for _, routeLink := range slices.Backward(route.Links) {
		if isNeeded[routeLink.Dst] {
			isNeeded[routeLink.Src] = true
			link := v.network.getLink(routeLink.Src, routeLink.Dst)
			pruned.links = append(pruned.links, link)
			pruned.price += float64(link.price)
		}
	}
	return pruned
}
