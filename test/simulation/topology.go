package simulation

import (
	"cmp"
	"math"
	"slices"
	"time"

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

// routeTable holds the trees of a list of routes. The views that have the same list share it.
type routeTable struct {
	routes      []*hopcopyv1.Route
	treesByMask map[uint32][]*tree
	plannedGbps float64
}

// getRouteTable returns the table of routes, which belong to the job jobID.
func (n *Network) getRouteTable(jobID string, routes []*hopcopyv1.Route) *routeTable {
	table := n.routeTables[jobID]
	if table == nil || !slices.Equal(table.routes, routes) {
		table = &routeTable{routes: routes, treesByMask: map[uint32][]*tree{}}
		for _, route := range routes {
			table.plannedGbps += route.Gbps
		}
		n.routeTables[jobID] = table
	}
	return table
}

// resolvedPeer is the gateway of a wire.Peer. It is nil if the provider has never started it.
type resolvedPeer struct {
	gateway     *Gateway
	regionIndex int
}

// linkProbe is an outgoing link of a topology.
type linkProbe struct {
	link          *link
	dialsOnDemand bool
	// responder is the peer that answered the last handshake, or nil.
	responder *Gateway
}

// topologyView is a Topology with its names resolved.
type topologyView struct {
	*wire.Topology
	*routeTable
	network *Network
	// peers is indexed like Peers, and probes like Links.
	peers  []resolvedPeer
	probes []linkProbe
	// receivers and messagePaths are nil until their first use, which only a gateway with tasks makes.
	receivers map[string][]*Gateway
	// messagePaths is keyed by the last region.
	messagePaths map[string][]hop
	// callableMask holds the destinations that a call reaches at callableTime.
	callableMask uint32
	callableTime time.Time
}

// newTopologyView returns the view of g for topology. It reuses what the present view of g has resolved.
func newTopologyView(g *Gateway, topology *wire.Topology) *topologyView {
	previous := cmp.Or(g.view, &topologyView{Topology: &wire.Topology{}})
	v := &topologyView{
		Topology: topology, routeTable: previous.routeTable, network: g.s.Network, peers: previous.peers,
		probes: previous.probes,
	}
	if v.routeTable == nil || !slices.Equal(v.routes, topology.Routes) {
		v.routeTable = v.network.getRouteTable(g.Launch.JobId, topology.Routes)
	}
	if !slices.Equal(previous.Peers, topology.Peers) {
		v.resolvePeers(previous)
	}
	if !slices.Equal(previous.Links, topology.Links) {
		v.probes = make([]linkProbe, len(topology.Links))
		for index, outgoing := range topology.Links {
			v.probes[index] = linkProbe{
				link: v.network.getLink(g.Region.Name, outgoing.Region), dialsOnDemand: outgoing.DialsOnDemand,
			}
		}
	}
	return v
}

// resolvePeers sets peers. It looks up only those that previous lacks.
func (v *topologyView) resolvePeers(previous *topologyView) {
	v.peers = make([]resolvedPeer, len(v.Peers))
	next := 0
	for index, peer := range v.Peers {
		for next < len(previous.Peers) && previous.Peers[next] != peer && previous.Peers[next].Id <= peer.Id {
			next++
		}
		if next < len(previous.Peers) && previous.Peers[next] == peer {
			v.peers[index] = previous.peers[next]
			next++
		} else {
			v.peers[index] = resolvedPeer{v.network.s.Provider.gatewaysByID[peer.Id], v.network.getRegionIndex(peer.Region)}
		}
	}
	for index := range v.probes {
		v.probes[index].responder = nil
	}
}

// isAnswered reports whether a handshake on the link of probe succeeds. Draining and suspected peers answer too.
func (v *topologyView) isAnswered(probe *linkProbe) bool {
	if probe.link.isDown() {
		return false
	}
	if probe.responder != nil && probe.responder.isActive {
		return true
	}
	for _, peer := range v.peers {
		if peer.regionIndex == probe.link.dstIndex && peer.gateway != nil && peer.gateway.isActive {
			probe.responder = peer.gateway
			return true
		}
	}
	return false
}

// listReceivers returns, by region, the peers that get new chunks and calls.
func (v *topologyView) listReceivers() map[string][]*Gateway {
	if v.receivers == nil {
		v.receivers = map[string][]*Gateway{}
		for index, peer := range v.Peers {
			if g := v.peers[index].gateway; g != nil && !peer.Draining && !peer.Suspected {
				v.receivers[peer.Region] = append(v.receivers[peer.Region], g)
			}
		}
	}
	return v.receivers
}

func (v *topologyView) resolveMessagePaths() {
	v.messagePaths = map[string][]hop{v.SourceRegion: nil}
	for _, path := range v.MessagePaths {
		var hops []hop
		for index, region := range path.Regions[1:] {
			hops = append(hops, hop{v.network.getLink(path.Regions[index], region), v.listReceivers()[region]})
		}
		v.messagePaths[path.Regions[len(path.Regions)-1]] = hops
	}
}

// mergeReceivers returns, by region, the neighbors of sources. The first source with a slot decides who covers it.
func mergeReceivers(sources []*Gateway) map[string][]*Gateway {
	if first := sources[0]; first.getSlots(first) == wire.AllSlots {
		return first.view.listReceivers()
	}
	merged := map[string][]*Gateway{}
	isMerged := map[*Gateway]bool{}
	var coveredSlots wire.SlotMask
	for _, source := range sources {
		slots := source.getSlots(source) &^ coveredSlots
		coveredSlots |= slots
		if slots == 0 {
			continue
		}
		for index, peer := range source.view.Peers {
			receiver := source.view.peers[index].gateway
			if receiver != nil && !peer.Draining && !peer.Suspected && peer.GetSlots().Overlaps(slots) && !isMerged[receiver] {
				isMerged[receiver] = true
				merged[peer.Region] = append(merged[peer.Region], receiver)
			}
		}
	}
	return merged
}

// getSlots returns the slots of peer in the topology of g.
func (g *Gateway) getSlots(peer *Gateway) wire.SlotMask {
	return g.view.FindPeer(peer.Launch.GetGatewayId()).GetSlots()
}

// computeSourceShare returns the part of each route's rate that belongs to one source gateway.
func (v *topologyView) computeSourceShare() float64 {
	return 1 / float64(max(v.SourceCount, 1))
}

// canCall reports whether a call reaches every destination of mask. The answer holds for the rest of the step.
func (v *topologyView) canCall(mask uint32) bool {
	if now := v.network.s.Now; !v.callableTime.Equal(now) {
		if v.messagePaths == nil {
			v.resolveMessagePaths()
		}
		v.callableTime, v.callableMask = now, math.MaxUint32
		for index, region := range v.DestinationRegions {
			hops, exists := v.messagePaths[region]
			if !exists || slices.ContainsFunc(hops, func(h hop) bool { return !h.isReachable() }) {
				v.callableMask &^= 1 << index
			}
		}
	}
	return mask&^v.callableMask == 0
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
