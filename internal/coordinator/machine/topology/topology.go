// Package topology derives each gateway's view of the overlay network from a plan and the live gateways.
package topology

import (
	"slices"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/estimator"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/replan"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// minPieceBytes keeps the headers and confirmations of pieces under 0.1% of their bytes.
const minPieceBytes = 256 * units.KiB

// Input is what an overlay is derived from.
type Input struct {
	Network
	Estimates *estimator.Estimates
	Spec      *hopcopyv1.JobSpec
	// Plan has no routes before a job has one.
	Plan *replan.Plan
	// AdmittedPlan is nil before admission.
	AdmittedPlan *hopcopyv1.Plan
	// Previous is the overlay in force. The new one shares its unchanged messages, so a delta need not compare them.
	Previous Overlay
	// Peers is sorted by ID, and has the slots of PlaceMembers.
	Peers     []*wire.Peer
	IsListing bool
	// HasDelivered is set once a segment is done, because the receivers' pools may then be full.
	HasDelivered              bool
	ChunkBytes, MaxChunkBytes units.Bytes
	// Slack is what the job can lose. SpareSlack is the part of it that a slow host would not need.
	Slack, SpareSlack  units.Money
	ComputeBufferBytes func(region string) units.Bytes
	// NewTopology returns a region's topology with the fields that do not describe the network.
	NewTopology func(region string) *wire.Topology
}

// computePieceBytes returns the size above which a chunk travels as pieces.
func (in *Input) computePieceBytes() units.Bytes {
	return min(in.MaxChunkBytes, max(in.ChunkBytes, minPieceBytes))
}

// Overlay is the topology of one epoch. The zero value has no gateways.
type Overlay struct {
	// DialedLinks holds the links of the routes and message paths, and the cut links that are being tested.
	// Replies return over the same connections.
	DialedLinks map[profile.LinkKey]bool
	// Routes are those of the plan that gateways may use.
	Routes []*hopcopyv1.Route

	regions        []string
	byGatewayID    map[string]*wire.Topology
	byRegion       map[string]*wire.Topology
	hasFormerSlots bool
}

// GetTopology returns the view of a gateway, or nil if it is not a peer.
func (o *Overlay) GetTopology(gatewayID string) *wire.Topology { return o.byGatewayID[gatewayID] }

// selectRoutes returns the routes of plan whose relays have gateways, and whose links are not known or likely to be
// cut.
func (o *Overlay) selectRoutes(plan *replan.Plan, spec *hopcopyv1.JobSpec, e *estimator.Estimator) []*hopcopyv1.Route {
	return slices.DeleteFunc(slices.Clone(plan.Message.GetRoutes()), func(route *hopcopyv1.Route) bool {
		return slices.ContainsFunc(route.Links, func(link *hopcopyv1.Link) bool {
			key := replan.GetLinkKey(link)
			// A chunk that waits at the source has cost nothing yet.
			isUntested := link.Src != spec.Source.Region && e.NeedsHandshake(key)
			return isUntested || e.IsCut(key) || !slices.Contains(o.regions, link.Dst) && !spec.IsEndpointRegion(link.Dst)
		})
	})
}

// listUnroutedDemands returns the masks of the subsets of plan that have none of their routes in the overlay.
func (o *Overlay) listUnroutedDemands(plan *replan.Plan) (masks []uint32) {
	if len(o.Routes) == len(plan.Message.GetRoutes()) || !plan.HasSubsets() {
		return nil
	}
	for _, planned := range plan.Message.Routes {
		mask := planned.DestinationMask
		hasMask := func(route *hopcopyv1.Route) bool { return route.DestinationMask == mask }
		if !slices.ContainsFunc(o.Routes, hasMask) && !slices.Contains(masks, mask) {
			masks = append(masks, mask)
		}
	}
	return masks
}

// listResendLinks returns the healthy links from each relay region that no route uses, but whose gateways may still
// retain chunks, to the regions of the routes. It omits those that cost as much as the most expensive route.
func (o *Overlay) listResendLinks(in *Input) (links []*hopcopyv1.Link) {
	isRouted := map[string]bool{}
	var maxRoutePrice float64
	for _, route := range o.Routes {
		var price float64
		for _, link := range route.Links {
			isRouted[link.Dst] = true
			price += link.UsdPerGb
		}
		maxRoutePrice = max(maxRoutePrice, price)
	}
	for _, src := range o.regions {
		if isRouted[src] || in.Spec.IsEndpointRegion(src) {
			continue
		}
		for _, dst := range o.regions {
			key := profile.LinkKey{Src: src, Dst: dst}
			price := float64(in.Profile.CeilingPrice(src, dst))
			if _, exists := in.Profile.LookupLink(src, dst); exists && isRouted[dst] && price < maxRoutePrice &&
				!in.Estimator.IsCut(key) && !in.Estimator.IsSlow(key) && !in.Estimator.NeedsHandshake(key) {
				links = append(links, &hopcopyv1.Link{Src: src, Dst: dst, UsdPerGb: price})
			}
		}
	}
	return links
}

func listRegions(peers []*wire.Peer, isIncluded func(*wire.Peer) bool) (regions []string) {
	for _, peer := range peers {
		if isIncluded(peer) {
			regions = append(regions, peer.Region)
		}
	}
	slices.Sort(regions)
	return slices.Compact(regions)
}

// Build returns the overlay for in.
func Build(in *Input) Overlay {
	overlay := Overlay{
		regions:     listRegions(in.Peers, func(*wire.Peer) bool { return true }),
		byGatewayID: map[string]*wire.Topology{},
		byRegion:    map[string]*wire.Topology{},
	}
	paths := in.listMessagePaths(overlay.regions, listRegions(in.Peers, func(peer *wire.Peer) bool {
		return !peer.Suspected
	}))
	overlay.DialedLinks = listDialedLinks(in, paths)
	overlay.Routes = overlay.selectRoutes(in.Plan, in.Spec, in.Estimator)
	resendLinks := overlay.listResendLinks(in)
	for _, region := range overlay.regions {
		topology := in.NewTopology(region)
		topology.SourceRegion = in.SourceRegion
		topology.DestinationRegions = in.Spec.ListDestinationRegions()
		topology.MessagePaths = paths
		topology.MaxChunkBytes = int64(in.computePieceBytes())
		topology.MaxInFlightBytes = int64(computeInFlightLimit(in))
		topology.RequireCompression = in.Plan.RequiresCompression
		topology.TranscodedShare = in.Plan.Message.GetTranscodedShare()
		if in.Spec.Probe == nil {
			topology.VmEgressGbps = float64(in.Estimates.GetPortProbe(estimator.Port{Region: region}).Rate)
			topology.VmIngressGbps = float64(in.Estimates.GetPortProbe(estimator.Port{Region: region, IsIngress: true}).Rate)
		}
		if region == in.SourceRegion {
			topology.Routes = overlay.Routes
			topology.PostponedMask = in.Plan.PostponedMask
			topology.PostponedDemandMasks = overlay.listUnroutedDemands(in.Plan)
			topology.ResendLinks = resendLinks
			topology.SourceCount = countActivePeers(in.Peers, region)
		}
		for _, peerRegion := range overlay.regions {
			key := profile.LinkKey{Src: region, Dst: peerRegion}
			isResendLink := slices.ContainsFunc(resendLinks,
				func(link *hopcopyv1.Link) bool { return replan.GetLinkKey(link) == key })
			topology.Links = append(topology.Links, buildLink(in, key, overlay.DialedLinks[key], isResendLink))
		}
		previous := in.Previous.byRegion[region]
		topology.Links = reuseIfEqual(topology.Links, previous.GetLinks())
		topology.MessagePaths = reuseIfEqual(topology.MessagePaths, previous.GetMessagePaths())
		overlay.byRegion[region] = topology
	}
	peers := slices.Clone(in.Peers)
	for index, peer := range peers {
		if previous := in.Previous.GetTopology(peer.Id).FindPeer(peer.Id); proto.Equal(previous, peer) {
			peers[index] = previous
		}
	}
	for _, peer := range peers {
		overlay.byGatewayID[peer.Id] = overlay.byRegion[peer.Region].WithPeers(listKnownPeers(peers, peer))
		overlay.hasFormerSlots = overlay.hasFormerSlots || peer.FormerSlots != 0
	}
	return overlay
}

func reuseIfEqual[M proto.Message](current, previous []M) []M {
	if wire.AreMessagesEqual(current, previous) {
		return previous
	}
	return current
}

func countActivePeers(peers []*wire.Peer, region string) (count int32) {
	for _, peer := range peers {
		if peer.Region == region && peer.IsActive() {
			count++
		}
	}
	return count
}

func listDialedLinks(in *Input, paths []*wire.RegionPath) map[profile.LinkKey]bool {
	dialed := map[profile.LinkKey]bool{}
	for _, route := range in.Plan.Message.GetRoutes() {
		for _, link := range route.Links {
			dialed[replan.GetLinkKey(link)] = true
		}
	}
	for _, key := range slices.Concat(in.Estimator.ListCuts(), in.Estimator.ListSlowdowns()) {
		dialed[key] = true
	}
	for _, path := range paths {
		for index, region := range path.Regions[1:] {
			dialed[profile.LinkKey{Src: path.Regions[index], Dst: region}] = true
		}
	}
	return dialed
}
