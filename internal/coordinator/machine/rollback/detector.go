// Package rollback finds out whether the records that a leader has loaded are the newest. It does no I/O.
// See journal/spend-mark.md.
package rollback

import (
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/ledger"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// Detector compares a job's restored records with the first reports of its gateways, and then releases or forfeits
// the money that the ledger withholds for lost commits.
type Detector struct {
	fleet      *fleet.Fleet
	ledger     *ledger.Ledger
	checkpoint *funding.Checkpoint
	// inspectUnrecordedWork is called after each forfeit.
	inspectUnrecordedWork func()
	// topologyEpoch is that of the restored records.
	topologyEpoch uint64
	// hasVerifiedGateway is set once a gateway's report has agreed with them.
	hasVerifiedGateway bool
	// isSpendBounded is set once the reported spend covers all that lost records can have reported.
	isSpendBounded bool
}

// NewDetector returns a detector that has verified no gateway.
func NewDetector(
	f *fleet.Fleet, l *ledger.Ledger, checkpoint *funding.Checkpoint, inspectUnrecordedWork func(),
) *Detector {
	return &Detector{fleet: f, ledger: l, checkpoint: checkpoint, inspectUnrecordedWork: inspectUnrecordedWork}
}

// FinishRestore sets the topology epoch of the restored records. Unless isExact says that no commit is missing from
// them, each VM that is being released pays its whole lease, and their forfeits may still lack a limit record.
func (d *Detector) FinishRestore(epoch uint64, isExact bool) {
	d.topologyEpoch = epoch
	d.fleet.HasExactRecords = isExact
	d.isSpendBounded = isExact
	for _, g := range d.fleet.Gateways() {
		if g.State() == fleet.Releasing && !isExact {
			g.Account.AccrueVMTime(g.Account.BillingDeadline())
			g.UnrecordedCharge = &fleet.UnrecordedCharge{IsReported: true}
			d.checkpoint.RequireLimitRecord()
		}
	}
}

// GetMaxEpoch returns the newest topology epoch that g can have received.
func (d *Detector) GetMaxEpoch(g *fleet.Gateway, currentEpoch uint64) uint64 {
	if g.IsUnverified() {
		return d.topologyEpoch
	}
	return currentEpoch
}

// VerifyGateway checks a gateway's first report of the term against the restored records.
// If the gateway has seen newer ones, all of the job's gateways are released.
func (d *Detector) VerifyGateway(g *fleet.Gateway, report *wire.Report) bool {
	if g.IsUnverified() &&
		(report.Grant.GetSequence() > g.Account.Grant().GetSequence() || report.TopologyEpoch > d.topologyEpoch) {
		for _, other := range d.fleet.Gateways() {
			other.DeclareLost("the coordinator's state is older than that of gateway " + g.ID)
		}
		return false
	}
	d.hasVerifiedGateway = true
	return true
}

// ResolveUnverifiedSpend frees the withheld money once all restored gateways have confirmed their records.
// Without a gateway, a restart cannot be told from a rollback within the last limit record.
func (d *Detector) ResolveUnverifiedSpend() (isReleased bool) {
	switch {
	case d.ledger.Unverified() == 0 || d.fleet.Contains((*fleet.Gateway).IsUnverified):
	case d.hasVerifiedGateway:
		d.ledger.ReleaseUnverified()
		return true
	default:
		d.ForfeitUnverifiedSpend()
	}
	return false
}

// ForfeitUnverifiedSpend assumes that the restored records missed the last commits under the limit record.
func (d *Detector) ForfeitUnverifiedSpend() {
	d.ledger.ForfeitUnverified()
	d.checkpoint.RequireLimitRecord()
	d.inspectUnrecordedWork()
}

// BoundUnverifiedSpend ends the wait for the gateways' first reports after timeout. The reported spend then includes
// all that the silent ones may have spent. That money stays available. areBootsRecorded means that a new limit record
// follows a boot once the gateway spends, so that one that is booting in the restored records has spent only its
// allowance.
func (d *Detector) BoundUnverifiedSpend(clock *policy.Clock, timeout time.Duration, areBootsRecorded bool) {
	if !d.isAwaitingGateways() || !clock.HasElapsed(time.Time{}, timeout) {
		return
	}
	mayHaveLostGrants := d.fleet.Contains(func(g *fleet.Gateway) bool {
		return g.IsUnverified() && (!areBootsRecorded || !g.IsBooting())
	})
	bound := d.ledger.Settled()
	if mayHaveLostGrants {
		bound += d.ledger.Unverified()
	}
	for _, g := range d.fleet.Gateways() {
		if !g.IsUnverified() {
			continue
		}
		g.UnrecordedCharge = &fleet.UnrecordedCharge{IsReported: true}
		if mayHaveLostGrants {
			bound += g.Account.ComputeUnsettledCost(g.Account.BillingDeadline())
		} else {
			bound += g.Account.ComputeUnsettledCost(clock.Now())
		}
	}
	d.ledger.RaiseFloor(bound)
	d.checkpoint.RequireLimitRecord() // Another rollback must not remove the floor.
	d.isSpendBounded = true
}

func (d *Detector) isAwaitingGateways() bool {
	return !d.isSpendBounded && d.fleet.Contains((*fleet.Gateway).IsUnverified)
}

// IsResolved reports whether no money and no VM's refund still depends on commits that may have been lost.
func (d *Detector) IsResolved() bool {
	return d.ledger.Unverified() == 0 &&
		!d.fleet.Contains(func(g *fleet.Gateway) bool { return g.IsUnverified() || g.State() == fleet.Releasing })
}

// UpdateUnrecordedCharges omits from the reported spend the forfeits that a rollback could undo. None can once a limit
// record holds them, or once their gateways are stopped or past their leases, and so cannot confirm older records.
func (d *Detector) UpdateUnrecordedCharges(now time.Time) {
	var unreported units.Money
	for _, g := range d.fleet.Gateways() {
		if d.checkpoint.AreRequestsRecorded() || !now.Before(g.Account.LeaseDeadline()) {
			g.UnrecordedCharge = nil
		} else if g.UnrecordedCharge != nil {
			unreported += g.UnrecordedCharge.Amount
		}
	}
	d.ledger.SetUnreported(unreported)
}

// IsProvisional reports whether a rollback could still lower the spend or undo a stop.
// timeout bounds the wait for a limit record, unless a gateway could undo a charge.
func (d *Detector) IsProvisional(timeout time.Duration) bool {
	return d.checkpoint.IsLimitRecordAwaited(timeout) || d.isAwaitingGateways() ||
		d.fleet.Contains(func(g *fleet.Gateway) bool { return g.UnrecordedCharge != nil && g.UnrecordedCharge.IsReported })
}
