// Package ledger keeps one job's spend within its cap. It does no I/O and reads no clock.
//
// The committed amount is the most that the job can be billed if the coordinator never acts again:
// settled spend, outstanding grants, control allowances and prepaid leases. Every operation that
// authorizes spending fails unless the committed amount stays within the limit.
package ledger

import (
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// Ledger holds the totals of a job's open and closed accounts.
type Ledger struct {
	limit      units.Money
	closed     units.Money
	unverified units.Money
	// floor is a lower bound on the reported spend. It withholds nothing.
	floor units.Money
	// unreported is the part of the settled spend that clients do not see yet.
	unreported    units.Money
	openSettled   units.Money
	openCommitted units.Money
}

// Allowances is what an account holds besides its lease and its grant.
type Allowances struct {
	// Filter pays for the destination filters of an assignment. It is added to Control and to Closing.
	Filter units.Money
	// Control is spent by the gateway's meter, so that a gateway with an empty grant can ask for more.
	Control units.Money
	// Closing pays for directives that the gateway never reads.
	Closing units.Money
	VM      VMTerms
}

// VMTerms are the conditions of a VM's rental beyond its price.
type VMTerms struct {
	IsLeaseFinal bool
	// ShutdownTime is prepaid after the lease, and BootCost with it.
	ShutdownTime time.Duration
	BootCost     units.Money
}

// New returns a ledger with stored totals, no open accounts and a limit of zero.
func New(closed, unverified units.Money) *Ledger {
	return &Ledger{closed: closed, unverified: unverified}
}

// RestoreTotals sets the stored totals of a new ledger.
func (l *Ledger) RestoreTotals(closed, unverified, floor units.Money) {
	l.closed = closed
	l.unverified = unverified
	l.floor = floor
}

// Sum returns the allowances for control traffic.
func (a Allowances) Sum() units.Money { return a.Control + a.Closing + 2*a.Filter }

// SetLimit bounds further commitments. It does not revoke existing ones.
func (l *Ledger) SetLimit(limit units.Money) { l.limit = limit }

// Settled returns the spend so far. It never decreases.
func (l *Ledger) Settled() units.Money { return l.closed + l.openSettled }

// SetUnreported omits amount, a forfeit that a rollback could still undo, from the reported spend.
func (l *Ledger) SetUnreported(amount units.Money) { l.unreported = amount }

// ComputeReportedSpend returns the spend that clients see: Settled without the unreported part, but at least the floor.
func (l *Ledger) ComputeReportedSpend() units.Money { return max(l.Settled()-l.unreported, l.floor) }

// SumCommitments returns the most that the job can be billed without a further commitment.
func (l *Ledger) SumCommitments() units.Money { return l.closed + l.unverified + l.openCommitted }

// Committed returns SumCommitments, but at least the reported spend. The cap and the spend limit record must cover it.
func (l *Ledger) Committed() units.Money { return max(l.SumCommitments(), l.floor) }

// Uncommitted returns the amount that can still be committed.
func (l *Ledger) Uncommitted() units.Money { return max(l.limit-l.SumCommitments(), 0) }

// Floor returns the lower bound on the reported spend.
func (l *Ledger) Floor() units.Money { return l.floor }

// RaiseFloor makes the reported spend at least amount, which must not exceed Committed.
func (l *Ledger) RaiseFloor(amount units.Money) { l.floor = max(l.floor, amount) }

// ForfeitFloor counts the part of the floor that the spend has not reached as spent. No account may be open.
func (l *Ledger) ForfeitFloor() {
	l.closed = max(l.closed, l.floor)
	l.floor = 0
}

// Closed returns the settled spend outside open accounts.
func (l *Ledger) Closed() units.Money { return l.closed }

// Unverified returns the amount that WithholdUpTo has withheld.
func (l *Ledger) Unverified() units.Money { return l.unverified }

// Charge settles an amount that no gateway reports. It reports false if the amount does not fit.
func (l *Ledger) Charge(amount units.Money) bool {
	if amount > l.Uncommitted() {
		return false
	}
	l.closed += amount
	return true
}

// WithholdUpTo raises the committed amount to limit, because lost records may have committed that much.
func (l *Ledger) WithholdUpTo(limit units.Money) {
	l.unverified += max(limit-l.SumCommitments(), 0)
}

// ReleaseUnverified frees the withheld amount, once no record is known to be lost.
func (l *Ledger) ReleaseUnverified() { l.unverified = 0 }

// ForfeitUnverified counts the withheld amount as spent.
func (l *Ledger) ForfeitUnverified() {
	l.closed += l.unverified
	l.unverified = 0
}

// ComputeOpeningCost returns the amount that OpenAccount commits.
func ComputeOpeningCost(region profile.Region, leaseDuration time.Duration, allowances Allowances) units.Money {
	lifetime := region.VMBootTime + leaseDuration + allowances.VM.ShutdownTime
	return region.ComputeVMCost(lifetime) + allowances.VM.BootCost + allowances.Sum()
}

// OpenAccount prepays a VM's boot time, first lease and allowances. It reports false if they do not fit.
func (l *Ledger) OpenAccount(
	region profile.Region, now time.Time, leaseDuration time.Duration, allowances Allowances,
) (*Account, bool) {
	if ComputeOpeningCost(region, leaseDuration, allowances) > l.Uncommitted() {
		return nil, false
	}
	return l.RestoreAccount(region, &wire.Account{
		InstanceType:           region.InstanceType,
		StartUnixNanos:         now.UnixNano(),
		LeaseDeadlineUnixNanos: now.Add(region.VMBootTime + leaseDuration).UnixNano(),
		ControlAllowance:       int64(allowances.Control + allowances.Filter),
		ClosingAllowance:       int64(allowances.Closing + allowances.Filter),
		IsLeaseFinal:           allowances.VM.IsLeaseFinal,
		ShutdownNanos:          int64(allowances.VM.ShutdownTime),
		BootCost:               int64(allowances.VM.BootCost),
		Grant:                  &wire.Grant{},
	}), true
}

// RestoreAccount adds a stored account, whose VM keeps the billing terms that record has.
// The account updates record in place.
func (l *Ledger) RestoreAccount(region profile.Region, record *wire.Account) *Account {
	if record.VmBilling == nil {
		record.VmBilling = &wire.VMBilling{
			UsdPerHour: float64(region.VMPrice), MinimumNanos: int64(region.VMMinimumBilling),
			IncrementNanos: int64(region.VMBillingIncrement),
		}
	}
	region.VMPrice = units.USDPerHour(record.VmBilling.UsdPerHour)
	region.VMMinimumBilling = time.Duration(record.VmBilling.MinimumNanos)
	region.VMBillingIncrement = time.Duration(record.VmBilling.IncrementNanos)
	account := &Account{ledger: l, region: region, record: record}
	account.updateTotals()
	return account
}
