package fleet

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/base/decay"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/ledger"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// stallDecayTime is how long an exhausted grant is remembered.
const stallDecayTime = 5 * time.Second

// spendCheckTime is the time constant of a gateway's mean spend.
const spendCheckTime = 15 * time.Second

// maxBurstGap is the most time that one report adds to a gateway's recent spend.
const maxBurstGap = 3 * time.Second

// State is the stage of a gateway's life. A gateway passes through them in order,
// except that an overdue or suspected one becomes active when it reports.
type State int

const (
	// Booting means that the VM is rented and has not reported yet.
	Booting State = iota
	// Overdue means that it has been booting for so long that another VM is requested.
	Overdue
	// Active means that the gateway gets tasks and chunks.
	Active
	// Suspected means that it is silent and routed around.
	Suspected
	// Draining means that it finishes the chunks that it holds.
	Draining
	// Stopping means that the coordinator waits for its final report.
	Stopping
	// Releasing means that the coordinator waits for the provider to confirm that billing has ended.
	Releasing
)

// storedStatuses maps each state to its stored form. A new leader finds out again who is overdue or suspected.
var storedStatuses = [...]wire.GatewayStatus{
	Booting:   wire.GatewayStatus_GATEWAY_STATUS_STARTING,
	Overdue:   wire.GatewayStatus_GATEWAY_STATUS_STARTING,
	Active:    wire.GatewayStatus_GATEWAY_STATUS_ACTIVE,
	Suspected: wire.GatewayStatus_GATEWAY_STATUS_ACTIVE,
	Draining:  wire.GatewayStatus_GATEWAY_STATUS_DRAINING,
	Stopping:  wire.GatewayStatus_GATEWAY_STATUS_STOPPING,
	Releasing: wire.GatewayStatus_GATEWAY_STATUS_RELEASING,
}

// UnrecordedCharge is a charge for a silent gateway that no spend limit record holds yet. A rollback would undo it if
// the gateway then confirmed the older records.
type UnrecordedCharge struct {
	// Amount is the part that the reported spend can omit.
	Amount units.Money
	// IsReported means that the reported spend must include the rest, because an earlier leader may have reported it.
	IsReported bool
}

// Gateway is one VM rental.
type Gateway struct {
	ID, Region string
	// Record is the stored form. Whoever changes it calls MarkChanged.
	Record  *wire.GatewayRecord
	Account *ledger.Account
	Stream  Stream
	// BootLimitRecordSequence is that of the job's last spend limit record at the first report, or zero. It is not stored.
	BootLimitRecordSequence uint64
	// UnrecordedCharge is nil if there is none. It is not stored.
	UnrecordedCharge *UnrecordedCharge
	// UnexplainedSpend is what a relay has reported beyond the price of its billed bytes. It is not stored.
	UnexplainedSpend units.Money
	// MaxUnfailedRequestCount is the most store requests, less the failed ones, that it has reported. It is not stored.
	MaxUnfailedRequestCount int64

	fleet *Fleet
	state State
	// lastMessage is the time of the last report or keepalive.
	stateTime, lastReport, lastMessage time.Time
	vm                                 rental
	isDirty                            bool
	// isUnverified is set from a leader change until a report agrees with the restored record.
	isUnverified bool
	isStraggler  bool
	spendRate    decay.Sum
	// recentSpend is averaged over spendCheckTime.
	recentSpend decay.Sum
	// stalls counts the grants that the gateway exhausted before their top-up arrived.
	stalls decay.Sum
}

// State returns the gateway's state.
func (g *Gateway) State() State { return g.state }

// Age returns the time since the gateway entered its state.
func (g *Gateway) Age() time.Duration { return g.fleet.clock.Since(g.stateTime) }

// IsActive reports whether the gateway gets tasks and chunks.
func (g *Gateway) IsActive() bool { return g.state == Active }

// IsBooting reports whether the gateway has yet to send its first report.
func (g *Gateway) IsBooting() bool { return g.state <= Overdue }

// IsPeer reports whether the gateway is in the topology.
func (g *Gateway) IsPeer() bool { return g.state >= Active && g.state <= Draining }

// IsServing reports whether the gateway counts toward its region's target.
func (g *Gateway) IsServing() bool {
	return g.state == Booting || g.state == Active || g.state == Suspected && !g.isPresumedDead(g.fleet.timers.Replacement)
}

// IsResponsive reports whether the gateway has an open stream and has just reported on it.
func (g *Gateway) IsResponsive() bool {
	return g.Stream.isOpen && g.fleet.clock.Since(g.lastReport) < policy.ResponsiveInterval
}

// IsUnverified reports whether the gateway was restored and has not reported since.
func (g *Gateway) IsUnverified() bool { return g.isUnverified }

// isSilentFor reports whether the gateway has sent nothing for duration while others have.
func (g *Gateway) isSilentFor(duration time.Duration) bool {
	clock := g.fleet.clock
	return clock.HasElapsed(g.lastMessage, duration) && clock.Since(g.fleet.partitionEnd) >= duration
}

// ComputeSpendRate returns the gateway's recent spend per second.
func (g *Gateway) ComputeSpendRate() units.SpendRate {
	return units.SpendRate(g.spendRate.ComputePerSecond(g.lastReport))
}

// ComputeMeanSpendRate is ComputeSpendRate over spendCheckTime.
func (g *Gateway) ComputeMeanSpendRate() units.SpendRate {
	return units.SpendRate(g.recentSpend.ComputePerSecond(g.lastReport))
}

// ExceedsSpendRate reports whether the gateway has recently reported more than rate plus burst.
func (g *Gateway) ExceedsSpendRate(rate units.SpendRate, burst units.Money) bool {
	return g.recentSpend.ComputeTotal(g.lastReport) > float64(rate.ComputeCost(spendCheckTime)+burst)
}

// CountStalls returns the number of grants that the gateway has recently exhausted.
func (g *Gateway) CountStalls() float64 { return g.stalls.ComputeTotal(g.fleet.clock.Now()) }

// MarkChanged makes the next commit include the gateway's record.
func (g *Gateway) MarkChanged() {
	g.isDirty = true
	g.fleet.hasUrgentChange = true
}

// IssueGrant sets the limit on the gateway's cumulative spend, if the ledger allows it.
func (g *Gateway) IssueGrant(limit units.Money) {
	if g.Account.IssueGrant(limit) {
		g.MarkChanged()
	}
}

// ExtendLease prepays the VM up to deadline, if the ledger allows it.
func (g *Gateway) ExtendLease(deadline time.Time) {
	if g.Account.ExtendLease(deadline) {
		g.vm.hasUnsentExtension = true
		g.MarkChanged()
	}
}

// ApplyReport makes report the gateway's latest counters, and returns the previous ones.
// It removes the messages that are not counters from report.
func (g *Gateway) ApplyReport(report *wire.Report) (previous *wire.Report) {
	now := g.fleet.clock.Now()
	gap := min(now.Sub(g.lastReport), wire.MaxAutonomy)
	g.fleet.recordReportGap(g)
	g.lastReport = now
	g.recordMessage()
	if g.isUnverified {
		g.fleet.Regions.recordReport(g.Region)
	}
	g.isUnverified = false
	g.UnrecordedCharge = nil // It gets this term's topology, and then confirms no older records.
	if report.HasAssignment {
		g.Stream.unconfirmedFilterBytes = 0
	}
	if g.IsBooting() {
		g.Record.Peer.Address = report.Address
		g.fleet.Provider.confirmStart(g)
		g.fleet.Regions.recordBoot(g)
	}
	if g.IsBooting() || g.state == Suspected {
		g.become(Active)
	}

	previous = g.Record.Counters
	g.addAbandonedHandshakes(report)
	g.Account.RecordReport(report.Grant, units.Money(report.Spent))
	g.Account.AccrueVMTime(now)
	// A report after a silence holds the spend of all of it, which is no burst.
	spent := float64(report.Spent - previous.Spent)
	g.spendRate.AddSample(now, spent*min(1, float64(maxBurstGap)/float64(max(gap, 1))))
	g.recentSpend.AddSample(now, spent*min(1, float64(spendCheckTime)/float64(max(gap, 1))))
	if report.Blocked > 0 && (previous.Blocked == 0 || report.Grant.GetLimit() > previous.Grant.GetLimit()) {
		g.stalls.AddSample(now, 1)
	}
	report.Links = mergeLinks(previous.Links, report.Links)
	report.Pid = max(report.Pid, previous.Pid)
	report.Address = ""
	report.Results = nil
	report.ListBatches = nil
	report.Samples = nil
	g.Record.Counters = report
	g.isDirty = true
	return previous
}

// mergeLinks omits the links that have never been used, which are most of those in a job of many regions.
func mergeLinks(known, changed []*wire.LinkReport) []*wire.LinkReport {
	links := slices.Clone(known)
	for _, link := range changed {
		index := slices.IndexFunc(links, func(other *wire.LinkReport) bool { return other.Region == link.Region })
		if index >= 0 {
			links[index] = link
		} else if !proto.Equal(link, &wire.LinkReport{Region: link.Region}) {
			links = append(links, link)
		}
	}
	return links
}

func (g *Gateway) become(state State) {
	if g.IsPeer() {
		g.fleet.peerChanges.DepartureCount++
	} else if state == Active {
		g.fleet.peerChanges.ArrivalCount++
	}
	g.state = state
	g.stateTime = g.fleet.clock.Now()
	g.Record.Status = storedStatuses[state]
	g.MarkChanged()
}

// Drain makes an active gateway finish its chunks and return its tasks.
func (g *Gateway) Drain() {
	if g.state == Active {
		g.become(Draining)
	}
}

// Stop begins an orderly stop. Tasks that the gateway still holds are assigned again.
func (g *Gateway) Stop() {
	switch g.state {
	case Booting, Overdue:
		g.release()
	case Suspected:
		g.DeclareLost("it was silent when it was no longer needed")
	case Active, Draining:
		g.fleet.owner.AbandonTasks(g)
		g.become(Stopping)
	}
}

// RecordExit releases the gateway after its final report, once its grant is settled.
func (g *Gateway) RecordExit() {
	if g.state == Stopping {
		g.release()
	} else {
		g.DeclareLost("it exited without being stopped")
	}
}

// DeclareLost releases a gateway that will not stop in order, and has it fenced in the destination stores.
func (g *Gateway) DeclareLost(cause string) {
	if g.state == Releasing {
		return
	}
	f := g.fleet
	f.owner.AddEvent("gateway_lost", "gateway %s in %s is lost: %s", g.ID, g.Region, cause)
	f.owner.FenceGateway(g)
	if g.IsPeer() {
		f.owner.RecordLoss(g, cause)
	}
	if g.state <= Suspected && !g.isUnverified {
		survivorCount := f.CountByRegion(func(other *Gateway) bool { return other != g && other.IsActive() })[g.Region]
		f.Regions.recordFailure(g, cause, survivorCount)
	}
	g.release()
}

// release forfeits whatever the gateway has not settled, and hands its VM back to the provider.
func (g *Gateway) release() {
	f := g.fleet
	if g.vm.pendingLaunch != nil {
		g.Account.Cancel()
		f.RemoveGateway(g)
		return
	}
	wasUnverified := g.isUnverified && !f.HasExactRecords
	g.isUnverified = false
	if wasUnverified {
		// Lost records may have stopped the VM early and spent the refund.
		g.Account.AccrueVMTime(g.Account.BillingDeadline())
	}
	f.owner.AbandonTasks(g)
	if forfeit := g.Account.ForfeitGrant(); wasUnverified {
		g.UnrecordedCharge = &UnrecordedCharge{IsReported: true}
		f.owner.RecordForfeit(true)
	} else if forfeit > 0 {
		g.UnrecordedCharge = &UnrecordedCharge{Amount: forfeit}
		f.owner.RecordForfeit(false)
	}
	g.become(Releasing)
}
