package machine

import (
	"errors"
	"fmt"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/estimator"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/reportcheck"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const maxExitCauseBytes = 600

// A reportHandler passes the events of each control stream to its gateway and job.
type reportHandler struct{ table *jobTable }

// HandleReport applies a report, which the machine then owns. A gateway's later streams must have higher IDs.
// It reports whether the stream should stay open.
func (h *reportHandler) HandleReport(gatewayID string, streamID uint64, report *wire.Report) bool {
	owned, exists := h.table.lookupGateway(gatewayID)
	if !exists || owned.State() == fleet.Releasing || streamID < owned.Stream.ID() {
		return false
	}
	g := owned.Gateway
	j := owned.job
	if report.IsKeepalive {
		g.ApplyKeepalive(streamID)
		return true
	}
	// The cause is quoted, because an untrusted relay may have written it.
	exitCause := report.ExitCause[:min(len(report.ExitCause), maxExitCauseBytes)]
	if exitCause != "" && !report.Final {
		declareFaulty(j, g, fmt.Sprintf("it crashed with %q", exitCause))
		return false
	}
	if err := describeSender(j, g).SanitizeReport(report); err != nil {
		declareFaulty(j, g, err.Error())
		return false
	}
	if !j.rollback.VerifyGateway(g, report) {
		return false
	}
	g.Stream.Open(g, streamID)
	if g.IsBooting() {
		endHandover(h.table, g, true) // The result of its start may be late, or have gone to an earlier leader.
	}
	if err := applyReport(j, g, report); err != nil {
		declareFaulty(j, g, err.Error())
		return false
	}
	if report.Final {
		closingBytes := fleet.ClosingBytes + g.Stream.EstimateUnreadBytes() + units.Bytes(g.Record.UnmeteredBytes)
		isStopping := g.State() == fleet.Stopping
		g.Account.SettleGrant(units.Money(report.Spent+report.Held) + j.pricing.ControlPrice.ComputeCost(closingBytes))
		if exitCause != "" && !isStopping {
			declareFaulty(j, g, fmt.Sprintf("it exited with %q", exitCause))
		} else {
			g.RecordExit()
		}
		if isStopping {
			offerVM(j, g)
		}
	}
	return !report.Final
}

// declareFaulty releases a gateway that has crashed or violated the protocol, as its replacement is likely to do.
// Only the job's own endpoints can pause it that way. Plans avoid a region whose relays fail.
func declareFaulty(j *job, g *fleet.Gateway, cause string) {
	if g.State() != fleet.Releasing && j.getSpec().IsEndpointRegion(g.Region) {
		j.outages.RecordFault(describeLoss(j, g, cause), j.dispatcher.LastDurableProgress)
	}
	g.DeclareLost(cause)
}

func applyReport(j *job, g *fleet.Gateway, report *wire.Report) error {
	if len(report.Warnings) > 0 {
		j.record.Job.Warnings = hopcopyv1.AppendWarnings(j.record.Job.Warnings, report.Warnings...)
		j.markRecordChanged()
		report.Warnings = nil
	}
	samples := report.Samples
	batches := report.ListBatches
	results := report.Results
	requireBootLimitRecord(j, g, report)
	wasUnverified := g.IsUnverified() // Its last report may precede a change of prices.
	previous := g.ApplyReport(report)
	g.Account.CreditDiscounts(openTiers(j), previous, report, j.cluster.clock.Now())
	if !j.getSpec().IsEndpointRegion(g.Region) && reportsImpossibleSpend(j, g) {
		return errors.New("it reports more spend than its VM can send")
	}
	if !j.getSpec().IsEndpointRegion(g.Region) && !wasUnverified {
		if err := checkSpendOfBytes(j, g, previous); err != nil {
			return err
		}
	}
	j.dispatcher.ApplyCounters(g, previous)
	j.meter.AddReport(g.Region, previous, report)
	if report.EmptyDestinationMask != previous.EmptyDestinationMask {
		j.publisher.InvalidateOverlay()
	}
	releaseFaultyRelays(j, report.FaultyRelayIds)
	applyStoreIdentities(j, g, report.StoreIdentities)
	for _, sample := range samples {
		applySample(j, sample)
	}
	for _, batch := range batches {
		previousCount := countListedFiles(j)
		if err := j.dispatcher.ApplyListBatch(g, batch); err != nil {
			return err
		}
		recordAnswers(j)
		j.controller.isStale = j.controller.isStale || len(batch.Split.GetPoints()) > 0
		addedCount := countListedFiles(j) - previousCount
		j.checkpoint.AddCharge(j.cluster.requestPricer.PriceCollection(j.getSpec(), previousCount, addedCount))
	}
	j.dispatcher.ApplyResults(g, results, previous)
	return nil
}

// countListedFiles returns the number of files that the pass's listing has written to the work store.
func countListedFiles(j *job) int64 {
	totals := j.progress.Pass.Checkpoint
	return int64(totals.SegmentCount + totals.SentinelFileCount)
}

// releaseFaultyRelays applies the findings of a source gateway. SanitizeReport clears those of a relay.
func releaseFaultyRelays(j *job, gatewayIDs []string) {
	for _, gatewayID := range gatewayIDs {
		relay, exists := j.cluster.gatewaysByID[gatewayID]
		if exists && relay.job == j && !j.getSpec().IsEndpointRegion(relay.Region) {
			relay.DeclareLost("the chunks that it relayed were repeatedly corrupt")
		}
	}
}

// reportsImpossibleSpend keeps a faulty relay from using up the cap by reporting every grant as spent.
func reportsImpossibleSpend(j *job, g *fleet.Gateway) bool {
	const maxProfileError = 4
	price := j.cluster.config.Profile.HighestPrice(g.Region)
	egress := j.controller.estimates.GetPortProbe(estimator.Port{Region: g.Region}).Rate
	egress = max(egress, j.cluster.pricing.GetRegion(g.Region).VMEgress)
	rate := units.SpendRate(maxProfileError * egress.BytesPerSecond() * float64(price))
	return g.ExceedsSpendRate(rate,
		max(price, j.cluster.pricing.ControlPrice).ComputeCost(units.Bytes(g.Record.BufferBytes)))
}

// checkSpendOfBytes fails once the spend of relay g exceeds the price of its billed bytes by the cost of its buffer.
// That margin covers the bytes to peers whose region it did not know yet.
func checkSpendOfBytes(j *job, g *fleet.Gateway, previous *wire.Report) error {
	const priceTolerance = 1.01
	network := j.cluster.config.Profile
	highestPrice := max(network.HighestPrice(g.Region), j.cluster.pricing.ControlPrice)
	computeCost := func(report *wire.Report) (cost units.Money) {
		for _, link := range report.Links {
			price := highestPrice
			if link.Region != profile.ControlRegion {
				price = network.CeilingPrice(g.Region, link.Region)
			}
			cost += (priceTolerance * price).ComputeCost(units.Bytes(link.BilledBytes))
		}
		return cost
	}
	current := g.Record.Counters
	excess := units.Money(current.Spent-previous.Spent) - (computeCost(current) - computeCost(previous))
	g.UnexplainedSpend = max(g.UnexplainedSpend+excess, 0)
	if g.UnexplainedSpend > highestPrice.ComputeCost(units.Bytes(g.Record.BufferBytes)) {
		return fmt.Errorf("it reports %v more spend than its bytes cost", g.UnexplainedSpend)
	}
	return nil
}

func describeSender(j *job, g *fleet.Gateway) reportcheck.Sender {
	return reportcheck.Sender{
		Profile: j.cluster.config.Profile, Record: g.Record, IsRelay: !j.getSpec().IsEndpointRegion(g.Region),
		DestinationRegions: j.getSpec().ListDestinationRegions(),
		MaxTopologyEpoch:   j.rollback.GetMaxEpoch(g, j.progress.TopologyEpoch),
	}
}

// RejectGateway releases a gateway that has violated the protocol, and forfeits its grant.
func (h *reportHandler) RejectGateway(gatewayID string, cause error) {
	if g, exists := h.table.lookupGateway(gatewayID); exists {
		declareFaulty(g.job, g.Gateway, cause.Error())
	}
}

// HandleStreamEnd stops the directives for a stream that has ended.
func (h *reportHandler) HandleStreamEnd(gatewayID string, streamID uint64) {
	if g, exists := h.table.gatewaysByID[gatewayID]; exists {
		g.Stream.Close(streamID)
	}
}
