// Package spendcap derives each job's cap from its spec and from the monthly budget that all jobs share.
// See journal/monthly-budget.md.
package spendcap

import (
	"fmt"
	"iter"
	"maps"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/ledger"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/status"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// MonthlyBudget bounds the spend of all jobs in each UTC month.
type MonthlyBudget struct {
	// Amount is zero if there is no bound.
	Amount units.Money
	// ExternalSpend is what jobs outside Caps have spent, by month.
	ExternalSpend map[string]units.Money
	// FinishedCommitments sums ListMonthlyCommitments of the jobs that have left Caps.
	FinishedCommitments map[string]units.Money
	Caps                iter.Seq[*Cap]
	Clock               *policy.Clock
}

// Cap is the bound on one job's spend.
type Cap struct {
	// GetCleanupCost, if set, returns what a cancel of the job would need now.
	GetCleanupCost func() units.Money

	budget     *MonthlyBudget
	record     *wire.JobRecord
	ledger     *ledger.Ledger
	checkpoint *funding.Checkpoint
	// lastAttributed is what the last AttributeSpend added, and lastForfeited what the last CarryForfeit saw.
	lastAttributed, lastForfeited int64
}

// New returns the cap that record stores. It updates record in place.
func New(budget *MonthlyBudget, record *wire.JobRecord, l *ledger.Ledger, checkpoint *funding.Checkpoint) *Cap {
	return &Cap{budget: budget, record: record, ledger: l, checkpoint: checkpoint}
}

func (c *Cap) getStoredAmount() units.Money { return units.Money(c.record.Job.MaxCostNanodollars) }

// IsSet is false for a job with only a floor, until admission sets its cap.
func (c *Cap) IsSet() bool {
	return c.record.Job.Spec.MaxCostNanodollars != nil || c.getStoredAmount() > 0
}

// isReserved is false for a job that only lists, reserves only its quote, or waits for another job's keys. Such a job
// draws on what the other jobs' reservations leave.
func (c *Cap) isReserved() bool {
	job := c.record.Job
	return c.IsSet() && !job.Spec.DryRun && !job.Spec.ReservesQuote && job.AwaitedJobId == ""
}

// ReserveQuote keeps the monthly budget for a total spend of amount, as far as GetAmount allows. It has no effect on a
// job that reserves its cap.
func (c *Cap) ReserveQuote(amount units.Money, addEvent func(kind, format string, arguments ...any)) {
	if c.record.Job.Spec.ReservesQuote && c.budget.Amount > 0 {
		c.record.ReservedCost = int64(min(amount, c.GetAmount()))
		addEvent("reserved", "%v of the monthly budget is reserved", units.Money(c.record.ReservedCost))
	}
}

// GetCeiling returns the most that the job may have committed since its record was stored, without a higher cap.
func (c *Cap) GetCeiling() units.Money {
	if c.record.Job.Spec.ReservesQuote && c.IsSet() {
		return c.getStoredAmount()
	}
	return max(c.GetAmount(), units.Money(c.record.UnloweredMaxCost))
}

// AttributeStop returns the cause of a stop, which is the monthly budget if that has kept the job below its cap.
func (c *Cap) AttributeStop(cause wire.StopCause) wire.StopCause {
	if cause == wire.StopCause_STOP_CAUSE_CAP && c.record.Job.Spec.ReservesQuote && c.GetAmount() < c.getStoredAmount() {
		return wire.StopCause_STOP_CAUSE_MONTHLY_BUDGET
	}
	return cause
}

// GetAmount returns the most that the job may commit now.
func (c *Cap) GetAmount() units.Money {
	switch {
	case c.isReserved():
		return c.getStoredAmount()
	case c.IsSet():
		return min(c.getStoredAmount(), c.ComputeBudgetLimit())
	default:
		return c.ComputeBudgetLimit()
	}
}

// IsBudgetRemainder reports whether GetAmount is what the monthly budget leaves to a job without a reservation.
func (c *Cap) IsBudgetRemainder() bool {
	return !c.isReserved() && c.budget.Amount > 0 && c.GetAmount() == c.ComputeBudgetLimit()
}

// SetDerivedAmount gives a job without --max-cost its cap.
func (c *Cap) SetDerivedAmount(maxCost units.Money) {
	c.record.Job.MaxCostNanodollars = int64(maxCost)
	c.checkpoint.RequireLimitRecord()
}

// Renew sets the cap of a job that is resumed. If requested is nil, it undoes the effect of ReserveBudget.
func (c *Cap) Renew(requested *int64) {
	c.record.Job.MaxCostNanodollars = max(c.record.Job.MaxCostNanodollars, c.record.UnloweredMaxCost)
	c.record.UnloweredMaxCost = 0
	if requested != nil {
		c.record.Job.MaxCostNanodollars = *requested
	}
}

// CoverForfeit raises a cap that the monthly budget has lowered to what the job counts as committed, which only the
// forfeit of a restore can make higher. It reports whether it did.
func (c *Cap) CoverForfeit() (isRaised bool) {
	amount := min(int64(c.ledger.Committed()), c.record.UnloweredMaxCost)
	if amount <= c.record.Job.MaxCostNanodollars || c.ledger.Unverified() > 0 { // Its gateways may yet release that.
		return false
	}
	c.record.Job.MaxCostNanodollars = amount
	if amount == c.record.UnloweredMaxCost {
		c.record.UnloweredMaxCost = 0
	}
	return true
}

// HideUnrecordedAmount removes a derived cap from view until a limit record holds it, because a rollback would derive
// another.
func (c *Cap) HideUnrecordedAmount(view *hopcopyv1.Job) *hopcopyv1.Job {
	if c.record.Job.Spec.MaxCostNanodollars == nil && c.checkpoint.Durable.MaxCost == 0 {
		view.MaxCostNanodollars = 0
	}
	return view
}

func (c *Cap) getLatestMonth() string {
	return hopcopyv1.FormatMonth(status.GetActivityEnd(c.record, c.budget.Clock.Now()))
}

// AttributeSpend assigns the spend since the last call to the job's latest month.
// isNewMonth means that the spend of all earlier months is final.
func (c *Cap) AttributeSpend() (isNewMonth bool) { return c.attributeSpendTo(c.getLatestMonth()) }

func (c *Cap) attributeSpendTo(month string) (isNewMonth bool) {
	view := c.record.Job
	if view.MonthlySpentNanodollars == nil {
		view.MonthlySpentNanodollars = map[string]int64{}
	}
	previous, exists := view.MonthlySpentNanodollars[month]
	view.MonthlySpentNanodollars[month] = int64(c.ledger.ComputeReportedSpend() - c.sumSpendOutside(month))
	c.lastAttributed = view.MonthlySpentNanodollars[month] - previous
	return !exists
}

// AttributeEarlierSpend assigns the spend since the last attribution to the month of end, unless a later one has spend.
// It returns that amount.
func (c *Cap) AttributeEarlierSpend(end time.Time) units.Money {
	month := hopcopyv1.FormatMonth(end)
	for other := range c.record.Job.MonthlySpentNanodollars {
		month = max(month, other)
	}
	c.attributeSpendTo(month)
	return units.Money(c.lastAttributed)
}

// CarryForfeit follows each AttributeSpend. If a lease of longestLease would reach into the next month, it counts
// what view has newly forfeited against that month too, in view and in the record.
func (c *Cap) CarryForfeit(view *hopcopyv1.Job, longestLease time.Duration) (isRaised bool) {
	job := c.record.Job
	forfeited := view.Bill.GetForfeitedNanodollars()
	amount := min(forfeited-c.lastForfeited, c.lastAttributed)
	c.lastForfeited = forfeited
	nextMonth := hopcopyv1.FormatMonth(status.GetActivityEnd(c.record, c.budget.Clock.Now()).Add(longestLease))
	if amount <= 0 || nextMonth == c.getLatestMonth() {
		return false
	}
	if job.MonthlyCarriedNanodollars == nil {
		job.MonthlyCarriedNanodollars = map[string]int64{}
	}
	job.MonthlyCarriedNanodollars[nextMonth] += amount
	view.MonthlyCarriedNanodollars = maps.Clone(job.MonthlyCarriedNanodollars)
	return true
}

// CarryCost counts a settled cost against the month of billingEnd too, if that is after the month of start.
func (c *Cap) CarryCost(cost units.Money, start, billingEnd time.Time) {
	job, month := c.record.Job, hopcopyv1.FormatMonth(billingEnd)
	if month <= hopcopyv1.FormatMonth(start) {
		return
	}
	if job.MonthlyCarriedNanodollars == nil {
		job.MonthlyCarriedNanodollars = map[string]int64{}
	}
	job.MonthlyCarriedNanodollars[month] += int64(cost)
}

func (c *Cap) sumSpendOutside(excludedMonth string) (total units.Money) {
	for month, spend := range c.record.Job.MonthlySpentNanodollars {
		if month != excludedMonth {
			total += units.Money(spend)
		}
	}
	return total
}

// computeCleanupReserve returns the part of the unspent cap that an unfinished job keeps from the other jobs, also while
// it is paused, so that its cancel can remove its staged data.
func (c *Cap) computeCleanupReserve() units.Money {
	if c.GetCleanupCost == nil || c.record.Job.State.IsTerminal() {
		return 0
	}
	return policy.Clamp(c.getStoredAmount()-c.checkpoint.ComputeFinalCost(), 0, c.GetCleanupCost())
}

// computeCommitment returns the most that the job can be billed in month, which is the present one unless it is finished.
func (c *Cap) computeCommitment(month string) units.Money {
	if c.getLatestMonth() != month {
		return c.computeCleanupReserve()
	}
	amount := max(c.ledger.Committed(), c.checkpoint.ComputeFinalCost()+c.computeCleanupReserve())
	if c.isReserved() && c.record.Phase != wire.JobPhase_JOB_PHASE_IDLE {
		amount = max(c.ledger.Committed(), c.getStoredAmount())
	} else if c.record.Job.Spec.ReservesQuote && c.record.Phase != wire.JobPhase_JOB_PHASE_IDLE {
		amount = max(amount, c.checkpoint.Amount, min(units.Money(c.record.ReservedCost), c.getStoredAmount()))
	}
	return amount - c.sumSpendOutside(month)
}

// ListMonthlyCommitments returns what a finished job counts against the budget of its last month, and of later ones.
func (c *Cap) ListMonthlyCommitments() map[string]units.Money {
	month := c.getLatestMonth()
	amounts := map[string]units.Money{month: c.computeCommitment(month)}
	for month, amount := range c.record.Job.MonthlyCarriedNanodollars {
		amounts[month] += units.Money(amount)
	}
	return amounts
}

// ComputeBudgetLimit returns the highest cap that the monthly budget allows the job.
func (c *Cap) ComputeBudgetLimit() units.Money {
	if c.budget.Amount == 0 || c.record.Job.State.IsTerminal() {
		return units.MaxMoney
	}
	month := hopcopyv1.FormatMonth(c.budget.Clock.Now())
	return max(c.budget.computeRemainder(month, c)+c.sumSpendOutside(month), c.ledger.Committed())
}

// ComputeAvailable returns what the jobs leave of the present month's budget.
func (b *MonthlyBudget) ComputeAvailable() units.Money {
	return max(b.computeRemainder(hopcopyv1.FormatMonth(b.Clock.Now()), nil), 0)
}

// computeRemainder returns what the jobs leave of the budget of month, without the commitment of excluded.
func (b *MonthlyBudget) computeRemainder(month string, excluded *Cap) units.Money {
	remainder := b.Amount - b.ExternalSpend[month] - b.FinishedCommitments[month]
	for other := range b.Caps {
		remainder -= units.Money(other.record.Job.MonthlyCarriedNanodollars[month])
		if other != excluded {
			remainder -= other.computeCommitment(month)
		}
	}
	return remainder
}

// DescribeBudgetLimit states ComputeBudgetLimit for a refusal.
func (c *Cap) DescribeBudgetLimit() string {
	return fmt.Sprintf("the monthly budget of %v allows a cap of %v", c.budget.Amount, c.ComputeBudgetLimit())
}

// ReserveBudget lowers the cap, or the reserved quote, of a job that is about to spend to what the monthly budget
// leaves. It calls addEvent if it lowers the cap.
func (c *Cap) ReserveBudget(addEvent func(kind, format string, arguments ...any)) {
	limit := c.ComputeBudgetLimit()
	if c.record.Job.Spec.ReservesQuote {
		c.record.ReservedCost = min(c.record.ReservedCost, int64(limit))
	} else if c.IsSet() && c.getStoredAmount() > limit {
		addEvent("cap_lowered", "the monthly budget lowers the cap from %v to %v", c.getStoredAmount(), limit)
		c.record.UnloweredMaxCost = max(c.record.UnloweredMaxCost, int64(c.getStoredAmount()))
		c.record.Job.MaxCostNanodollars = int64(limit)
	}
}
