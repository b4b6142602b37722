package funding

import (
	"errors"
	"fmt"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/ledger"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
)

const (
	// A mark runs ahead of the committed amount by a step, which a full restart forfeits. The step pays for
	// stepOutageDuration without the work store, if that is at most stepOutageCostShare of the job's cost.
	stepOutageDuration  = 20 * time.Second
	stepOutageCostShare = 0.002
	// It is at most stepSlackShare of the slack and stepCostShare of the cost, but covers these durations.
	stepCostShare     = 0.01
	stepSlackShare    = 0.125
	stepSpendDuration = 300 * time.Millisecond
	stepVMDuration    = 2 * time.Second
	// minStepCostRatio is the least step, as a multiple of the price of a mark.
	minStepCostRatio  = 2000
	markRetryInterval = time.Second
	// markStallTimeout is the duration from which a write that has not returned counts as a failure.
	markStallTimeout = 10 * time.Second
	// A retry that backs off waits for the age of its summary divided by markBackoffDivisor.
	markBackoffDivisor = 2
	// waitingMarkBackoffDivisor replaces it for a job that continues, or is done, once the mark is written.
	waitingMarkBackoffDivisor = 20
	// markBatchCount marks are prepaid at once, and as many stay prepaid, so that a job can end at its cap.
	markBatchCount = 8
)

// ErrMarkUnaffordable means that the cap does not cover another write to the work store.
var ErrMarkUnaffordable = errors.New("the cap does not cover another write to the work store")

var errMarkStalled = fmt.Errorf("the write of a spend mark has not returned within %v", markStallTimeout)

// Summary is the part of a job whose change calls for a new mark.
type Summary struct {
	State, Outcome hopcopyv1.JobState
	Pass           uint32
	MaxCost        units.Money
	IsAdmitted     bool
	CommandCount   uint64
	// NotificationCount counts the webhook requests that the mark holds.
	NotificationCount int
	// LaunchCount counts the gateways that this term has opened accounts for.
	LaunchCount int
	// BootCount counts the gateways whose boot called for a mark in this term.
	BootCount int
	// requestCount counts this term's calls of RequireMark.
	requestCount int
}

// RequestCharge pays for store requests that the client or the leader makes. See journal/bucket-stores.md.
type RequestCharge struct {
	RequestCount int64
	Cost         units.Money
}

// Add adds other to r.
func (r *RequestCharge) Add(other RequestCharge) {
	r.RequestCount += other.RequestCount
	r.Cost += other.Cost
}

// Checkpoint tracks a job's spend mark in the work store. A mark is committed to the replicated state first,
// then written to the work store, and only then raises the ledger's limit. See journal/spend-mark.md.
type Checkpoint struct {
	// Sequence and Amount are those of the last mark issued.
	Sequence uint64
	Amount   units.Money
	// Durable summarizes the last mark that was confirmed.
	Durable Summary
	// Failure is why the last mark could not be written, or nil.
	Failure error

	ledger *ledger.Ledger
	clock  *policy.Clock
	cap    units.Money
	// limit is an amount that the newest durable mark covers, whether or not a pending write takes effect.
	limit                    units.Money
	issued                   Summary
	state                    markState
	requestCount             int
	requestTime, lastFailure time.Time
	// issueTime is when the last mark was issued, and summaryTime when the first one with the same summary was.
	issueTime, summaryTime time.Time

	markCharge RequestCharge
	billCharge func(RequestCharge)
	// prepaidMarkCount is not stored, so a rollback cannot use a prepaid mark twice.
	prepaidMarkCount int
	// HasFinalMark is set while one further mark is prepaid, which only a terminal outcome may use. It is stored,
	// because a rollback past that mark finds the mark.
	HasFinalMark bool
	// CoversFinalMark means that the amount of the last mark issued includes that further mark.
	CoversFinalMark bool
	// unpaid is withheld from the ledger's limit, and settled once a durable mark covers it.
	unpaid RequestCharge
}

type markState int

const (
	markUnconfirmed markState = iota
	markWriting
	markDurable
)

// NewCheckpoint returns a checkpoint without a mark. Each mark costs markCharge. billCharge itemizes a settled charge.
func NewCheckpoint(
	l *ledger.Ledger, clock *policy.Clock, markCharge RequestCharge, billCharge func(RequestCharge),
) *Checkpoint {
	return &Checkpoint{ledger: l, clock: clock, markCharge: markCharge, billCharge: billCharge}
}

// RestoreMark applies the newest mark of the work store, which is not newer than c.Sequence.
func (c *Checkpoint) RestoreMark(sequence uint64, amount units.Money, summary Summary) {
	c.limit = min(c.Amount, amount)
	c.issued = summary
	c.Durable = summary
	if sequence == c.Sequence {
		c.state = markDurable
	}
}

// SetCap limits the ledger to maxCost and to the durable mark.
func (c *Checkpoint) SetCap(maxCost units.Money) {
	c.cap = maxCost
	c.ledger.SetLimit(min(c.cap, c.limit) - c.unpaid.Cost)
}

// IsDurable reports whether the last mark issued is in the work store.
func (c *Checkpoint) IsDurable() bool { return c.state == markDurable }

// RequireMark asks for a new mark after a change that no gateway has to echo, so that only a mark reveals its rollback.
func (c *Checkpoint) RequireMark() {
	if c.requestCount == c.Durable.requestCount {
		c.requestTime = c.clock.Now()
	}
	c.requestCount++
}

// IsMarkAwaited reports whether a mark that was required at most timeout ago is not durable yet.
func (c *Checkpoint) IsMarkAwaited(timeout time.Duration) bool {
	return c.requestCount != c.Durable.requestCount && c.clock.Since(c.requestTime) <= timeout
}

// AreRequestsMarked reports whether a durable mark follows every call of RequireMark.
func (c *Checkpoint) AreRequestsMarked() bool {
	return c.requestCount == c.Durable.requestCount && c.Failure == nil
}

// AddCharge withholds charge from the ledger until it can be settled.
func (c *Checkpoint) AddCharge(charge RequestCharge) {
	c.unpaid.Add(charge)
	c.SetCap(c.cap)
}

// ComputeFinalCost returns the most that a job without gateways spends in all.
func (c *Checkpoint) ComputeFinalCost() units.Money {
	return c.ledger.Settled() + c.unpaid.Cost + markBatchCount*c.markCharge.Cost
}

// EstimateUnpaidCost returns what a run under a higher cap settles in addition: the charges that are still withheld,
// and the batches of marks that this cap has kept the job from prepaying.
func (c *Checkpoint) EstimateUnpaidCost() units.Money {
	const prepaidBatchCount = 2
	if c.prepaidMarkCount >= markBatchCount {
		return c.unpaid.Cost
	}
	return c.unpaid.Cost + prepaidBatchCount*markBatchCount*c.markCharge.Cost
}

// BoundAttemptCost returns the most that the failing writes of marks from start to the last one issued have cost.
func (c *Checkpoint) BoundAttemptCost(start time.Time) units.Money {
	duration := max(time.Unix(0, int64(c.Sequence)).Sub(start), 0) // Sequences follow the clock.
	return units.Money(1+duration/markRetryInterval) * c.markCharge.Cost
}

// ComputeMinCap returns the lowest cap that pays for the requests made so far, and for markCount further marks.
func (c *Checkpoint) ComputeMinCap(markCount int) units.Money {
	if c.HasFinalMark {
		markCount--
	}
	return c.ledger.SumCommitments() + c.unpaid.Cost + units.Money(max(markCount-c.prepaidMarkCount, 0))*c.markCharge.Cost
}

// settleCharge reports false if the cap or the durable mark does not cover charge.
func (c *Checkpoint) settleCharge(charge RequestCharge) bool {
	if charge.RequestCount == 0 {
		return true
	}
	isCovered := c.ledger.Charge(charge.Cost)
	if isCovered {
		c.billCharge(charge)
	}
	return isCovered
}

// prepayRequests settles the unpaid charge, and the next marks of a job that is spending.
func (c *Checkpoint) prepayRequests(isSpending bool) {
	unpaid := c.unpaid
	c.unpaid = RequestCharge{}
	c.SetCap(c.cap)
	if !c.settleCharge(unpaid) {
		c.AddCharge(unpaid)
	}
	batch := RequestCharge{markBatchCount * c.markCharge.RequestCount, markBatchCount * c.markCharge.Cost}
	if isSpending && c.prepaidMarkCount < markBatchCount && c.settleCharge(batch) {
		c.prepaidMarkCount += markBatchCount
	}
}

// CanPayForMark reports whether the cap covers another mark. Until the job's outcome is terminal, the last one is
// kept for a cancel.
func (c *Checkpoint) CanPayForMark(outcome hopcopyv1.JobState) bool {
	markCount := 2
	if outcome.IsTerminal() {
		markCount = 1
	}
	minCap := c.ComputeMinCap(markCount)
	return minCap == c.ComputeMinCap(0) || minCap <= c.cap
}

// GetCurrentFailure returns Failure, or nil if that is ErrMarkUnaffordable and the cap now covers a mark.
func (c *Checkpoint) GetCurrentFailure(outcome hopcopyv1.JobState) error {
	if errors.Is(c.Failure, ErrMarkUnaffordable) && c.CanPayForMark(outcome) {
		return nil
	}
	return c.Failure
}

// payForMark reports false if the job may not write another mark.
func (c *Checkpoint) payForMark(outcome hopcopyv1.JobState) bool {
	switch {
	case c.markCharge.Cost == 0:
	case !c.CanPayForMark(outcome):
		return false
	case c.prepaidMarkCount > 0:
		c.prepaidMarkCount--
	case c.HasFinalMark && outcome.IsTerminal():
		c.HasFinalMark = false
	default:
		c.AddCharge(c.markCharge)
	}
	return true
}

// Update reports whether a new mark must be written, with c.Sequence and c.Amount.
func (c *Checkpoint) Update(b *Budget, summary Summary) bool {
	c.cap = b.Cap
	c.prepayRequests((b.Stage == Preparing || b.Stage == Copying) && len(b.fleet.Gateways()) > 0)
	if c.state == markWriting && c.clock.HasElapsed(c.issueTime, markStallTimeout) {
		c.Failure = errMarkStalled // The write may still succeed, so no other one replaces it.
	}
	summary.requestCount = c.requestCount
	amount, isDue := c.chooseAmount(b, summary.State)
	isLowering := isDue && amount < c.Amount
	if !isLowering && (c.state == markWriting || c.clock.Since(c.lastFailure) < c.computeRetryInterval(b, summary)) {
		return false
	}
	if !isDue && c.state == markDurable && c.issued == summary {
		return false
	}
	if !c.payForMark(summary.Outcome) {
		if isLowering { // A restart withholds up to c.Amount, so it falls even without a mark.
			c.Amount = amount
			c.limit = min(c.limit, amount)
		}
		if c.ledger.Unverified() == 0 {
			c.Durable.requestCount = c.requestCount // The status must not wait for this mark.
			c.recordFailure(ErrMarkUnaffordable)
		}
		return false
	}
	c.Amount, _ = c.chooseAmount(b, summary.State)
	// Sequences follow the clock, so that they also order the histories that a rollback leaves.
	c.Sequence = max(c.Sequence+1, uint64(c.clock.Now().UnixNano()))
	c.limit = min(c.limit, c.Amount)
	c.CoversFinalMark = c.HasFinalMark || c.markCharge.Cost > 0 && !summary.Outcome.IsTerminal() &&
		c.ledger.Committed()+c.unpaid.Cost+c.markCharge.Cost <= c.Amount
	c.issueTime = c.clock.Now()
	if summary != c.issued || c.Failure == nil {
		c.summaryTime = c.issueTime
	}
	c.issued = summary
	c.state = markWriting
	return true
}

// computeRetryInterval returns the delay after a failed mark. A job without VMs backs off if its marks are billed.
func (c *Checkpoint) computeRetryInterval(b *Budget, summary Summary) time.Duration {
	if c.markCharge.Cost == 0 || summary != c.issued || c.state != markUnconfirmed || c.summaryTime.IsZero() {
		return markRetryInterval
	}
	switch age := c.lastFailure.Sub(c.summaryTime); {
	case b.IsAwaitingVMs || summary.State == hopcopyv1.JobState_JOB_STATE_DONE:
		return max(markRetryInterval, age/waitingMarkBackoffDivisor)
	case b.Stage == Idle:
		return max(markRetryInterval, age/markBackoffDivisor)
	default:
		return markRetryInterval
	}
}

// chooseAmount returns the amount of the next mark, and whether the current one must be replaced.
func (c *Checkpoint) chooseAmount(b *Budget, state hopcopyv1.JobState) (amount units.Money, isDue bool) {
	required := c.ledger.Committed() + c.unpaid.Cost
	// A restart without gateways forfeits the step, so a job that cannot spend has none.
	if b.Stage == Idle || b.IsAwaitingVMs && b.deferredCommitment == 0 {
		if required > c.cap && !state.IsUnfinished() {
			required = 0 // A finished job can never settle c.unpaid, and a restart would forfeit the mark.
		}
		amount = max(c.ledger.Committed(), min(required, c.cap))
		return amount, amount != c.Amount
	}
	var observedRate units.SpendRate
	for _, g := range b.fleet.Gateways() {
		observedRate += g.ComputeSpendRate()
	}
	required += b.deferredCommitment
	totalCost := b.estimateTotalCost()
	step := max(required-c.ledger.Settled()-c.ledger.Unverified(),
		min(observedRate.ComputeCost(stepOutageDuration), totalCost.Scale(stepOutageCostShare)))
	step = min(step, b.Slack.Scale(stepSlackShare))
	if b.PlannedCost > 0 {
		step = min(step, totalCost.Scale(stepCostShare)+b.terms.ComputeMinBudget(b.Spec))
	}
	step = max(step, minStepCostRatio*c.markCharge.Cost,
		observedRate.ComputeCost(stepSpendDuration)+b.VMRate.ComputeCost(stepVMDuration))
	return min(max(required+step, c.Amount), c.cap), min(required+step/2, c.cap) > c.Amount || c.Amount > c.cap
}

// ApplyResult applies the result of writing the mark with the given sequence.
func (c *Checkpoint) ApplyResult(sequence uint64, err error) {
	switch {
	case sequence != c.Sequence:
	case err != nil:
		c.state = markUnconfirmed
		c.recordFailure(err)
	default:
		c.state = markDurable
		c.limit = c.Amount
		c.Durable = c.issued
		c.Failure = nil
		if c.CoversFinalMark && !c.HasFinalMark && c.ComputeMinCap(0)+c.markCharge.Cost <= c.Amount {
			c.HasFinalMark = true
			c.AddCharge(c.markCharge)
		}
	}
}

func (c *Checkpoint) recordFailure(err error) {
	c.Failure = err
	c.lastFailure = c.clock.Now()
}
