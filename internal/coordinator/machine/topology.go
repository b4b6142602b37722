package machine

import (
	"cmp"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/replan"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/storage"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/topology"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// updateOverlay starts a new topology epoch if the job's peers, plan or usable links have changed.
func updateOverlay(j *job) {
	plan := j.controller.getPlan()
	j.publisher.UpdateOverlay(j.cluster.clock.Now(), plan, j.fleet, j.controller.estimator,
		func(startsPeriod bool) topology.Overlay { return startEpoch(j, plan, startsPeriod) })
}

// startEpoch returns the overlay of the next epoch. A job without peers needs no epoch.
func startEpoch(j *job, plan *replan.Plan, startsPeriod bool) topology.Overlay {
	c := j.controller
	var members []topology.Member
	var peers []*wire.Peer
	for _, g := range j.fleet.Gateways() {
		if g.IsPeer() {
			peer := &wire.Peer{
				Id: g.ID, Region: g.Region, Address: g.Record.Peer.Address, Suspected: g.State() == fleet.Suspected,
				// While the whole job drains, its gateways must still accept the chunks in flight.
				Draining: g.State() == fleet.Draining && j.isWorking() && !j.cluster.isSuspended,
			}
			// The position is stored with the gateway's next report. An older one costs only new connections.
			g.Record.RingPosition = cmp.Or(g.Record.RingPosition, &wire.RingPosition{})
			members = append(members, topology.Member{Peer: peer, Position: g.Record.RingPosition})
			peers = append(peers, peer)
		}
	}
	if len(peers) == 0 {
		return topology.Overlay{}
	}
	plan = cmp.Or(plan, &replan.Plan{})
	topology.PlaceMembers(members, plan.Message.GetVms(), startsPeriod)
	slices.SortFunc(peers, wire.ComparePeers)
	j.progress.TopologyEpoch++
	j.storage.AddChanges(storage.Urgent)
	sizes := newSizer(j)
	hasDelivered := func(totals *wire.DestinationTotals) bool { return totals.DeliveredBytes > 0 }
	return topology.Build(&topology.Input{
		Network:            c.describeNetwork(),
		Estimates:          c.estimates,
		Spec:               j.getSpec(),
		Plan:               plan,
		AdmittedPlan:       j.record.Job.AdmittedPlan,
		Previous:           *j.publisher.Overlay(),
		Peers:              peers,
		IsListing:          j.record.Phase == phaseList,
		HasDelivered:       slices.ContainsFunc(j.progress.Pass.Destinations, hasDelivered),
		ChunkBytes:         units.Bytes(j.record.ChunkBytes),
		MaxChunkBytes:      sizes.MaxChunkBytes,
		Slack:              j.budget.Slack,
		SpareSlack:         j.budget.ComputeSpareSlack(),
		ComputeBufferBytes: sizes.ComputeBufferBytes,
		NewTopology:        func(region string) *wire.Topology { return newTopology(j, region) },
	})
}

func newTopology(j *job, region string) *wire.Topology {
	view := &wire.Topology{Epoch: j.progress.TopologyEpoch, Pass: j.record.Job.Pass}
	if j.getSpec().IsEndpointRegion(region) {
		view.StoreIdentities = j.record.StoreIdentities
		view.ClaimedDestinationMask = computeClaimedMask(j)
	}
	if region == j.getSpec().Source.Region {
		view.RevokedMask = j.record.Separation.GetSeparatedMask()
		view.LastRevokedTaskId = j.record.Separation.GetLastRevokedTaskId()
	}
	// Nothing is written before admission, so an earlier report is still true.
	if j.isInFirstListing() {
		// A sample claims its destination, which a job without a task would not release.
		if j.progress.LastTaskId > 0 {
			view.SampleSalt = getSampleSalt(j)
		}
		for _, g := range j.fleet.Gateways() {
			view.EmptyDestinationMask |= g.Record.Counters.EmptyDestinationMask
		}
	}
	for _, fenced := range j.record.FencedGateways {
		if fenced.Region == region {
			view.FencedGatewayIds = append(view.FencedGatewayIds, fenced.Id)
		}
	}
	return view
}

// computeClaimedMask returns the destinations that hold an object on which the current pass relies.
func computeClaimedMask(j *job) (mask uint32) {
	for index, totals := range j.progress.Pass.GetDestinations() {
		hasOpenBytes := func(g *fleet.Gateway) bool {
			openBytes := g.Record.Counters.GetOpenDeliveredBytes()
			return index < len(openBytes) && openBytes[index] > 0
		}
		if totals.GetUnchanged().GetObjects() > 0 || totals.GetVerified().GetObjects() > 0 ||
			totals.GetMinDeliveredBytes() > 0 || j.fleet.Contains(hasOpenBytes) {
			mask |= 1 << index
		}
	}
	return mask
}
