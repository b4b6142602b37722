package machine

import (
	"slices"
	"strings"
	"time"

	"github.com/hopcopy/hopcopy/internal/coordinator/machine/finished"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/ledger"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/outage"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/status"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/storage"
	"github.com/hopcopy/hopcopy/internal/provision"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// fleetOwner applies the end of a gateway to its job.
type fleetOwner struct{ *job }

func (o fleetOwner) FenceGateway(g *fleet.Gateway) {
	if o.getSpec().IsDestinationRegion(g.Region) {
		fencePeers(o.job, []*wire.Peer{{Id: g.ID, Region: g.Region}})
		addLostWriter(o.job, g)
	}
}

// fencePeers makes the job's next destination gateways revoke the writers of peers before they write or list.
func fencePeers(j *job, peers []*wire.Peer) {
	for _, peer := range peers {
		if !slices.ContainsFunc(j.record.FencedGateways, func(fenced *wire.Peer) bool { return fenced.Id == peer.Id }) {
			j.record.FencedGateways = append(j.record.FencedGateways, peer)
		}
	}
	j.publisher.InvalidateOverlay()
}

// listPossibleWriters returns the lost and the rented destination gateways. No gateway starts before a limit record
// lists it.
func listPossibleWriters(j *job) []*wire.Peer {
	peers := slices.Clone(j.record.FencedGateways)
	for _, g := range j.fleet.Gateways() {
		if j.getSpec().IsDestinationRegion(g.Region) {
			peers = append(peers, &wire.Peer{Id: g.ID, Region: g.Region})
		}
	}
	return peers
}

func (o fleetOwner) RecordLoss(g *fleet.Gateway, cause string) {
	o.outages.RecordLoss(describeLoss(o.job, g, cause), o.dispatcher.LastProgress)
}

func describeLoss(j *job, g *fleet.Gateway, cause string) outage.Loss {
	return outage.Loss{
		Region: g.Region, Cause: cause, StartTime: time.Unix(0, g.Record.Account.StartUnixNanos), Time: j.cluster.clock.Now(),
	}
}

func (o fleetOwner) AbandonTasks(g *fleet.Gateway) { o.dispatcher.AbandonTasks(g) }

func (o fleetOwner) RecordForfeit(wasUnverified bool) {
	if wasUnverified {
		o.rollback.ForfeitUnverifiedSpend()
	}
	o.checkpoint.RequireLimitRecord()
}

func (o fleetOwner) ForgetGateway(g *fleet.Gateway) {
	status.AddCharges(o.record.Job.Bill, g)
	endHandover(o.cluster.jobTable, g, false)
	delete(o.cluster.gatewaysByID, g.ID)
	o.cluster.output.deleteKey(storage.FormatGatewayKey(o.id, g.ID))
	o.controller.isStale = true
	o.markRecordChanged()
}

func startGateway(j *job, region string, account *ledger.Account) {
	id := j.cluster.ids.generateID("gw")
	previous := findOffer(j, region)
	if previous != nil {
		id = provision.FormatNextGatewayID(previous.ID, strings.TrimPrefix(id, "gw-"))
		account.ContinueRental(previous.Account)
	}
	record := &wire.GatewayRecord{
		Peer: &wire.Peer{Id: id, Region: region}, Account: account.Record(), Counters: &wire.Report{},
		BufferBytes: int64(newSizer(j).ComputeBufferBytes(region)),
	}
	launch := &wire.Launch{
		GatewayId: id, JobId: j.id, Region: region, NeedsStoreAccess: j.getSpec().IsEndpointRegion(region),
		LeaseDeadlineUnixNanos: account.LeaseDeadline().UnixNano(),
		ControlAllowance:       account.Record().ControlAllowance,
		ControlSendUsdPerGb:    float64(j.cluster.config.Profile.HighestPrice(region)),
		ControlReceiveUsdPerGb: float64(j.cluster.pricing.ControlPrice),
		InstanceType:           j.pricing.GetRegion(region).InstanceType,
		NetworkClass:           j.pricing.GetRegion(region).NetworkClass,
	}
	launch.MayPassVm = mayPassVM(j, region)
	j.launchCount++
	g := j.fleet.StartGateway(record, account, launch, j.launchCount)
	if previous != nil {
		launch.PreviousGatewayId = previous.ID
		g.AcceptOffer(previous)
	}
	j.cluster.gatewaysByID[id] = ownedGateway{g, j}
	j.storage.AddChanges(storage.Status)
}

// replaceUnderpricedGateways drains each gateway whose account has a lower VM price than the present profile.
func replaceUnderpricedGateways(j *job) {
	for _, g := range j.fleet.Gateways() {
		region := j.pricing.GetRegion(g.Region)
		isUnderpriced := g.Record.Account.InstanceType == region.InstanceType && g.Account.VMPrice() < region.VMPrice
		if isUnderpriced && g.IsActive() && !g.IsUnverified() {
			j.AddEvent("price_changed", "replacing gateway %s in %s, whose VM price has risen", g.ID, g.Region)
			g.Drain()
		}
	}
}

// emitGatewayMessages adds the job's provider calls and directives to the output.
func emitGatewayMessages(j *job) {
	output := &j.cluster.output
	calls := j.fleet.Provider.TakeCalls(j.checkpoint.Durable.LaunchCount)
	output.Launches = append(output.Launches, calls.Launches...)
	output.LeaseExtensions = append(output.LeaseExtensions, calls.LeaseExtensions...)
	output.Stops = append(output.Stops, calls.Stops...)
	state := fleet.JobState{
		ListSplitLimits: j.dispatcher.ListSplitLimits,
		BuildAssignment: func(g *fleet.Gateway) *wire.Assignment { return buildAssignment(j, g) },
	}
	var autonomy *wire.Autonomy
	if !j.controller.separation.IsThrottled() { // A slow destination joins only the tasks that are yet to be assigned.
		autonomy = wire.NewAutonomy(j.budget.Autonomy, j.budget.RemainingTime)
	}
	for _, g := range j.fleet.Gateways() {
		state.Topology = j.publisher.Overlay().GetTopology(g.ID)
		if state.Autonomy = nil; g.Region == j.getSpec().Source.Region {
			state.Autonomy = autonomy
		}
		if directive := g.Stream.TakeDirective(g, state); directive != nil {
			output.Directives = append(output.Directives, Directive{StreamID: g.Stream.ID(), Message: directive})
		}
	}
}

func buildAssignment(j *job, g *fleet.Gateway) *wire.Assignment {
	region := j.pricing.GetRegion(g.Region)
	assignment := &wire.Assignment{
		ChunkBytes:         j.record.ChunkBytes,
		TinyRangeBytes:     int64(j.cluster.config.TinyRangeBytes),
		MinPartBytes:       j.record.MinPartBytes,
		HasSourceRevisions: j.record.HasSourceRevisions,
		BufferBytes:        g.Record.BufferBytes,
		ReadRequestPrice:   int64(region.ComputeStoreCost(1, 0, 0)),
		WriteRequestPrice:  int64(region.ComputeStoreCost(0, 1, 0)),
		StoreUsdPerGb:      float64(region.InRegionPrice),
	}
	spec := j.getSpec()
	if !spec.IsEndpointRegion(g.Region) {
		return assignment
	}
	assignment.Spec = spec
	assignment.JobKey = j.record.JobKey
	assignment.WorkStoreUrl = j.cluster.config.WorkStoreURL
	assignment.WorkStoreService = j.cluster.config.WorkStoreService
	assignment.CheckStoreIdentity = j.cluster.config.ChecksStoreIdentity && !spec.DryRun
	assignment.ExternalEndedJobIds = j.cluster.config.Rental.Coordinator.ExternalEndedJobIDs
	j.cluster.newOwnerRegistry().FillAssignment(j.record.Job, findHistoryStart(j), assignment)
	return assignment
}

// findHistoryStart returns the time before which only a job that the cluster knows as unfinished has a valid claim.
// A declared loss of the work store ends each job that the cluster has forgotten.
func findHistoryStart(j *job) time.Time {
	now := j.cluster.clock.Now()
	historyStart := now.Add(-finished.SummaryRetention)
	if otherEnd := j.cluster.finished.otherEnd; otherEnd.After(historyStart) {
		historyStart = otherEnd.Add(time.Second)
	}
	// The clock that dated the loss may be ahead, and the claim of a job that starts after now must stay valid.
	afterLoss := time.Unix(0, min(j.cluster.config.WorkStoreLossUnixNanos+int64(time.Second), now.UnixNano()))
	if afterLoss.After(historyStart) {
		return afterLoss
	}
	return historyStart
}
