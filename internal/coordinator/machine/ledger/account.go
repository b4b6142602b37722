package ledger

import (
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// Account is one gateway's prepaid lease, allowances and grant.
type Account struct {
	ledger *Ledger
	region profile.Region
	record *wire.Account
	// settled and committed are the account's current shares of the ledger's totals.
	settled, committed units.Money
}

func (a *Account) updateTotals() {
	record := a.record
	_, vmCost := a.ComputeVMCharge()
	settled := vmCost + units.Money(record.ReportedSpend)
	committed := a.computePrepaidCost(a.LeaseDeadline()) + a.computeSpendBound()
	a.ledger.openSettled += settled - a.settled
	a.ledger.openCommitted += committed - a.committed
	a.settled = settled
	a.committed = committed
}

func (a *Account) computeVMCostUntil(unixNanos int64) units.Money {
	region, lifetime := a.region, time.Duration(unixNanos-a.record.StartUnixNanos)
	if prior := time.Duration(a.record.PriorNanos); prior > 0 {
		lifetime = max(prior+lifetime-max(prior, region.VMMinimumBilling), 0)
		region.VMMinimumBilling = 0 // The lifetime is rounded up, because the provider's increments start at another time.
	}
	return region.ComputeVMCost(lifetime) + units.Money(a.record.BootCost)
}

// ContinueRental makes a new account pay for the VM of previous from its own start on. That lowers its commitment,
// unless a final lease of previous ends later than the account's.
func (a *Account) ContinueRental(previous *Account) {
	a.record.PriorNanos = max(previous.record.PriorNanos+a.record.StartUnixNanos-previous.record.StartUnixNanos, 1)
	a.record.BootCost = 0
	if a.record.IsLeaseFinal {
		a.record.LeaseDeadlineUnixNanos = previous.record.LeaseDeadlineUnixNanos
	}
	a.updateTotals()
}

func (a *Account) computePrepaidCost(leaseDeadline time.Time) units.Money {
	return a.computeVMCostUntil(leaseDeadline.UnixNano() + a.record.ShutdownNanos)
}

// computeSpendBound returns the most that the gateway's traffic and requests can cost.
func (a *Account) computeSpendBound() units.Money {
	record := a.record
	return units.Money(max(record.MaxGrantLimit+record.ControlAllowance+record.ClosingAllowance, record.ReportedSpend))
}

// Grant returns the last grant issued. The result is never modified.
func (a *Account) Grant() *wire.Grant { return a.record.Grant }

// MaxGrantLimit returns the highest limit that the gateway may be applying.
func (a *Account) MaxGrantLimit() units.Money { return units.Money(a.record.MaxGrantLimit) }

// LeaseDeadline returns when the gateway exits and its VM is terminated.
func (a *Account) LeaseDeadline() time.Time { return time.Unix(0, a.record.LeaseDeadlineUnixNanos) }

// BillingDeadline returns the end of the prepaid VM time, which includes the VM's shutdown.
func (a *Account) BillingDeadline() time.Time {
	return a.LeaseDeadline().Add(time.Duration(a.record.ShutdownNanos))
}

// IsLeaseFinal reports whether the provider cannot extend the lease.
func (a *Account) IsLeaseFinal() bool { return a.record.IsLeaseFinal }

// ComputeLeaseDuration returns the time from the VM's start to its lease deadline.
func (a *Account) ComputeLeaseDuration() time.Duration {
	return time.Duration(a.record.LeaseDeadlineUnixNanos - a.record.StartUnixNanos)
}

// ComputeUnusedLease returns the part of the lease that is not settled.
func (a *Account) ComputeUnusedLease() time.Duration {
	record := a.record
	return time.Duration(max(record.LeaseDeadlineUnixNanos-max(record.AccruedUnixNanos, record.StartUnixNanos), 0))
}

// ComputeVMCharge returns the settled VM time and its cost. Minimum billing applies from the first accrual.
func (a *Account) ComputeVMCharge() (time.Duration, units.Money) {
	if a.record.AccruedUnixNanos == 0 {
		return 0, 0
	}
	return time.Duration(a.record.AccruedUnixNanos - a.record.StartUnixNanos),
		a.computeVMCostUntil(a.record.AccruedUnixNanos)
}

// ComputeRefundableCost returns the unused lease and the allowances, most of which an orderly stop refunds.
func (a *Account) ComputeRefundableCost() units.Money {
	_, vmCost := a.ComputeVMCharge()
	return a.computePrepaidCost(a.LeaseDeadline()) - vmCost +
		units.Money(a.record.ControlAllowance+a.record.ClosingAllowance)
}

// ComputeUnsettledCost returns the most that the account can settle in addition if its VM is billed until end.
func (a *Account) ComputeUnsettledCost(end time.Time) units.Money {
	vmCost := a.computeVMCostUntil(min(end.UnixNano(), a.BillingDeadline().UnixNano()))
	return max(vmCost+a.computeSpendBound()-a.settled, 0)
}

// ComputeExtensionCost returns the amount that ExtendLease commits.
func (a *Account) ComputeExtensionCost(deadline time.Time) units.Money {
	return max(a.computePrepaidCost(deadline)-a.computePrepaidCost(a.LeaseDeadline()), 0)
}

// ExtendLease prepays VM time up to deadline. It reports false if that does not fit.
func (a *Account) ExtendLease(deadline time.Time) bool {
	if a.ComputeExtensionCost(deadline) > a.ledger.Uncommitted() {
		return false
	}
	a.record.LeaseDeadlineUnixNanos = max(a.record.LeaseDeadlineUnixNanos, deadline.UnixNano())
	a.updateTotals()
	return true
}

// IssueGrant sets the limit on the gateway's cumulative spend. It reports false if that does not fit.
// A lower limit is a recall, which frees nothing before RecordReport confirms it.
func (a *Account) IssueGrant(limit units.Money) bool {
	if limit-a.MaxGrantLimit() > a.ledger.Uncommitted() {
		return false
	}
	a.record.Grant = &wire.Grant{Sequence: a.record.Grant.GetSequence() + 1, Limit: int64(limit)}
	a.record.MaxGrantLimit = max(a.record.MaxGrantLimit, int64(limit))
	a.updateTotals()
	return true
}

// RecordReport settles the gateway's cumulative spend, and completes a recall that appliedGrant confirms.
func (a *Account) RecordReport(appliedGrant *wire.Grant, spent units.Money) {
	record := a.record
	record.ReportedSpend = max(record.ReportedSpend, int64(spent))
	if appliedGrant.GetSequence() == record.Grant.GetSequence() {
		record.MaxGrantLimit = min(record.MaxGrantLimit, max(appliedGrant.GetLimit(), record.Grant.GetLimit()))
	}
	a.updateTotals()
}

// AccrueVMTime settles VM time up to now or the billing deadline, whichever is earlier.
func (a *Account) AccrueVMTime(now time.Time) {
	end := min(now.UnixNano(), a.BillingDeadline().UnixNano())
	a.record.AccruedUnixNanos = max(a.record.AccruedUnixNanos, a.record.StartUnixNanos, end)
	a.updateTotals()
}

// SettleGrant ends the gateway's spending at finalSpend, and frees the rest of its grant and allowances.
func (a *Account) SettleGrant(finalSpend units.Money) {
	record := a.record
	record.ReportedSpend = max(record.ReportedSpend, int64(min(finalSpend, a.computeSpendBound())))
	record.MaxGrantLimit = 0
	record.ControlAllowance = 0
	record.ClosingAllowance = 0
	a.updateTotals()
}

// ForfeitGrant counts all that a lost gateway may have spent as spent, and returns the unreported part.
func (a *Account) ForfeitGrant() units.Money {
	settled := a.settled
	a.SettleGrant(a.computeSpendBound())
	return a.settled - settled
}

// VMPrice returns the price of the account's VM.
func (a *Account) VMPrice() units.USDPerHour { return a.region.VMPrice }

// Close settles VM time up to billingEnd, forfeits an unsettled grant and frees the rest of the lease.
// Afterwards only ComputeVMCharge may be called.
func (a *Account) Close(billingEnd time.Time) {
	a.ForfeitGrant()
	a.AccrueVMTime(billingEnd)
	a.Cancel()
}

// Cancel removes the account and frees all that is not settled. It is for a VM that was never rented.
func (a *Account) Cancel() {
	a.ledger.closed += a.settled
	a.ledger.openSettled -= a.settled
	a.ledger.openCommitted -= a.committed
}

// Discard removes the account with its settled amount, for which the caller has a newer total.
func (a *Account) Discard() {
	a.ledger.openSettled -= a.settled
	a.ledger.openCommitted -= a.committed
}

// Record returns the account's stored form, which the account updates in place.
func (a *Account) Record() *wire.Account { return a.record }
