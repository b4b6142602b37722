// Package funding decides how much of a job's cap is committed to leases, grants and new gateways at each moment.
// It does no I/O.
package funding

import (
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/ledger"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/replan"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
)

// renewalReserveDuration is the VM time that grants leave free for the next lease renewals.
const renewalReserveDuration = time.Second

// Stage is what a job spends its money on.
type Stage int

const (
	// Idle jobs have no gateways.
	Idle Stage = iota
	// Preparing jobs list their stores or wait for a plan.
	Preparing
	// Copying jobs send chunks.
	Copying
	// Finishing jobs complete or clean their destinations.
	Finishing
	// Stopping jobs drain or release their gateways.
	Stopping
)

// Projection is what a job expects to spend.
type Projection struct {
	Spec       *hopcopyv1.JobSpec
	Cap        units.Money
	Stage      Stage
	IsAdmitted bool
	// HasUnreleasedClaims is set while a job that is not admitted may claim destinations, and has not begun their release.
	HasUnreleasedClaims bool
	// IsAwaitingVMs is set while the job has no gateway, and can rent none until another job or the pool has a VM.
	IsAwaitingVMs bool
	// PlannedCost prices what is undelivered by the plan in force, and CheapestCost what is unsent by the cheapest plan.
	// Both are zero without a plan.
	PlannedCost, CheapestCost units.Money
	RemainingTime             time.Duration
	TimeSinceProgress         time.Duration
	// ForecastTime is how long the copy of a job that is still listing is expected to take, or zero.
	ForecastTime time.Duration
	// MaxForfeit bounds the slack that grants may put at risk.
	MaxForfeit units.Money
	// SpendRates holds the planned egress spend of one gateway in each region.
	SpendRates map[string]units.SpendRate
	ChunkBytes units.Bytes
	Deletions  Deletions
}

// Budget is a job's financial position during one round of decisions.
type Budget struct {
	Projection
	// Slack is what the job can lose and still finish on the cheapest plan, and PlanSlack on the plan in force.
	Slack, PlanSlack units.Money
	// VMRate is the price of all rented VMs.
	VMRate units.SpendRate
	// ExcessLeaseCost is what final leases hold beyond the end of the copy and the usual lease.
	ExcessLeaseCost units.Money
	// Autonomy is how long the gateways should be able to continue without a leader.
	Autonomy time.Duration
	// IsStarved is set when the cap denies something that the job cannot continue without.
	IsStarved bool

	pricing    *RentalPricing
	ledger     *ledger.Ledger
	checkpoint *Checkpoint
	fleet      *fleet.Fleet
	// refundableCost is prepaid lease time and allowances, which are refunded only when gateways stop.
	refundableCost units.Money
	// steadyRate is the spend of all gateways, without their VMs.
	steadyRate units.SpendRate
	// reserve is the part of the cap that grants and new gateways must leave free.
	reserve units.Money
	// isLeaseEnding is set if the cap denies the renewal of a lease that is about to end.
	isLeaseEnding bool
	// deferredCommitment is what waits for a higher checkpoint.
	deferredCommitment units.Money
}

// Assess returns the position of a job, and limits its ledger to its cap and its checkpoint.
func Assess(projection Projection, pricing *RentalPricing, checkpoint *Checkpoint, gateways *fleet.Fleet) *Budget {
	b := &Budget{
		Projection: projection,
		pricing:    pricing,
		ledger:     checkpoint.ledger,
		checkpoint: checkpoint,
		fleet:      gateways,
	}
	checkpoint.SetCap(projection.Cap)
	for _, g := range gateways.Gateways() {
		b.VMRate += g.Account.VMPrice().ComputeSpendRate()
		b.refundableCost += g.Account.ComputeRefundableCost()
		if g.Account.IsLeaseFinal() && g.IsServing() && b.Stage == Copying {
			assessFinalLease(b, g.Account)
		}
	}
	available := b.ComputeUnspent() - b.refundableCost
	b.Slack = replan.ComputeSlack(available, b.CheapestCost)
	b.PlanSlack = max(available-b.PlannedCost, 0)
	assessAutonomy(b)
	switch b.Stage {
	case Preparing:
		b.reserve = b.VMRate.ComputeCost(renewalReserveDuration)
	case Copying:
		b.reserve = b.VMRate.ComputeCost(min(renewalReserveDuration, b.RemainingTime))
	}
	if b.HasUnreleasedClaims {
		b.reserve += pricing.computeReleaseCost(b.Spec)
	}
	if b.IsAdmitted && b.Stage != Finishing && len(gateways.Gateways()) > 0 {
		// A starved job pays for its VMs until it has paused.
		cleanupCost := pricing.ComputeCleanupCost(b.Spec) + b.Deletions.ComputeCleanupCost(pricing, b.Spec)
		cleanupCost = max(cleanupCost+b.VMRate.ComputeCost(2*StarvationTimeout)-b.refundableCost, 0)
		remainingCost := b.PlannedCost + b.Deletions.computeVMCost(pricing, b.Spec)
		if b.ComputeUnspent()-remainingCost > b.computeRefundableCost(replan.MinLeaseMargin) {
			cleanupCost = min(cleanupCost, b.PlanSlack/2) // A job that can finish does not pause to save for a cancel.
		}
		b.reserve += cleanupCost
	}
	return b
}

// ComputeUnspent returns the unspent part of the cap.
func (b *Budget) ComputeUnspent() units.Money { return b.Cap - b.ledger.Settled() }

// ComputeUnspendable returns the money that the present gateways keep from being spent.
func (b *Budget) ComputeUnspendable() units.Money { return b.refundableCost + b.reserve }

// ComputeSpareSlack returns the slack that even a slow host would not need for VM time.
func (b *Budget) ComputeSpareSlack() units.Money {
	return b.Slack - b.VMRate.ComputeCost(computeTightDuration(b.pricing))
}

func (b *Budget) estimateTotalCost() units.Money { return b.ledger.Settled() + b.PlannedCost }

// computeSpendable returns what the cap leaves for grants and new gateways.
func (b *Budget) computeSpendable() units.Money {
	return max(b.Cap-b.ledger.SumCommitments()-b.reserve, 0)
}

// computeRefundableCost returns what the present gateways tie up with leases of leaseDuration.
func (b *Budget) computeRefundableCost(leaseDuration time.Duration) units.Money {
	return b.VMRate.ComputeCost(leaseDuration) + units.Money(len(b.fleet.Gateways()))*b.pricing.Allowances.Sum()
}

// requestCommitment reports whether the checkpoint covers amount. If not, the next one will.
func (b *Budget) requestCommitment(amount units.Money) bool {
	if amount <= b.ledger.Uncommitted() {
		return true
	}
	b.deferredCommitment += amount
	return false
}

// RentVMs opens an account for each VM of launchRequests that the job can afford, and passes it to start.
// The first VMs are rented together or not at all. The others must leave enough to finish the job.
func (b *Budget) RentVMs(
	launchRequests fleet.LaunchRequests,
	now time.Time,
	start func(region string, account *ledger.Account),
) {
	workTime := chooseWorkTime(b)
	computeWorkCost := func(name string) units.Money {
		lease, allowances := b.pricing.chooseVMTerms(name, workTime)
		return ledger.ComputeOpeningCost(b.pricing.GetRegion(name), lease, allowances) - b.pricing.ComputeOpeningCost(name)
	}
	rent := func(region string) {
		lease, allowances := b.pricing.chooseVMTerms(region, workTime)
		if account, isOpen := b.ledger.OpenAccount(b.pricing.GetRegion(region), now, lease, allowances); isOpen {
			start(region, account)
		}
	}
	var firstCost, firstWorkCost units.Money
	for _, region := range launchRequests.First {
		firstCost += b.pricing.ComputeOpeningCost(region)
		firstWorkCost += computeWorkCost(region)
	}
	if firstCost+firstWorkCost <= b.computeSpendable() {
		firstCost += firstWorkCost
	} else {
		workTime = 0
	}
	if firstCost > b.computeSpendable() {
		b.IsStarved = true
		return
	}
	if !b.requestCommitment(firstCost) {
		return
	}
	for _, region := range launchRequests.First {
		rent(region)
	}
	// The remaining cost already includes the part of each lease that the transfer uses.
	var usedTime time.Duration
	if !b.pricing.isLeaseFixed {
		usedTime = min(b.RemainingTime, b.pricing.Lease-quote.FinalLeaseMargin)
	}
	slack := replan.ComputeSlack(b.ComputeUnspent()-b.refundableCost+b.VMRate.ComputeCost(usedTime), b.CheapestCost)
	spendable := b.computeSpendable()
	for _, region := range launchRequests.Further {
		cost := b.pricing.ComputeOpeningCost(region)
		slack -= cost - b.pricing.GetRegion(region).VMPrice.ComputeCost(usedTime)
		cost += computeWorkCost(region)
		spendable -= cost
		if min(slack, spendable) < 0 {
			return
		}
		if b.requestCommitment(cost) {
			rent(region)
		}
	}
}

// ChargeUnmeteredBytes keeps the closing allowances whole when streams are replaced.
func (b *Budget) ChargeUnmeteredBytes() {
	for _, g := range b.fleet.Gateways() {
		size := units.Bytes(g.Record.UnmeteredBytes)
		if g.IsPeer() && size > 0 && b.ledger.Charge(b.pricing.ControlPrice.ComputeCost(size)) {
			g.Record.UnmeteredBytes = 0
			g.MarkChanged()
		}
	}
}
