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
	// A limit record runs ahead of the committed amount by a step, which a full restart forfeits. The step pays for
	// stepOutageDuration without the work store, if that is at most stepOutageCostShare of the job's cost and
	// stepOutageSlackShare of its slack. A leader change forfeits the step too, if a gateway never reports again.
	stepOutageDuration   = 20 * time.Second
	stepOutageCostShare  = 0.002
	stepOutageSlackShare = 0.02
	// It is at most stepSlackShare of the slack and stepCostShare of the cost, but covers these durations.
	stepCostShare     = 0.01
	stepSlackShare    = 0.125
	stepSpendDuration = 300 * time.Millisecond
	stepVMDuration    = 2 * time.Second
	// minStepCostRatio is the least step, as a multiple of the price of a limit record.
	minStepCostRatio         = 2000
	limitRecordRetryInterval = time.Second
	// limitRecordStallTimeout is the duration from which a write that has not returned counts as a failure.
	limitRecordStallTimeout = 10 * time.Second
	// maxLimitRecordLatency bounds the measured latency, because a longer write is an outage.
	maxLimitRecordLatency = 30 * time.Second
	// The step pays for the VMs during stepLatencyFactor times that latency, or else the leases that wait for one limit
	// record would need the next one by the time that it is durable.
	stepLatencyFactor = 3
	// While a commitment waits, it pays for all spend during that time, up to maxDeferredStepDuration.
	maxDeferredStepDuration = 6 * time.Second
	// A retry that backs off waits for the age of its summary divided by limitRecordBackoffDivisor.
	limitRecordBackoffDivisor = 2
	// waitingLimitRecordBackoffDivisor replaces it for a job that continues, or is done, once the limit record is written.
	waitingLimitRecordBackoffDivisor = 20
	// limitRecordBatchCount records are prepaid at once, and as many stay prepaid, so that a job can end at its cap.
	limitRecordBatchCount = 8
	// The retries of an active job leave the money for stopLimitRecordCount records of its stop. Those of a stop then
	// double their interval, so that money lasts for half a day.
	stopLimitRecordCount = 16
)

// ErrLimitRecordUnaffordable means that the cap does not cover another write to the work store.
var ErrLimitRecordUnaffordable = errors.New("the cap does not cover another write to the work store")

var errLimitRecordStalled = fmt.Errorf("the write of a spend limit record has not returned within %v",
	limitRecordStallTimeout)

// Summary is the part of a job whose change calls for a new limit record.
type Summary struct {
	State, Outcome hopcopyv1.JobState
	Pass           uint32
	MaxCost        units.Money
	IsAdmitted     bool
	CommandCount   uint64
	// NotificationCount counts the webhook requests that the limit record holds.
	NotificationCount int
	// LaunchCount counts the gateways that this term has opened accounts for.
	LaunchCount int
	// BootCount counts the gateways whose boot called for a limit record in this term.
	BootCount int
	// requestCount counts this term's calls of RequireLimitRecord.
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

// Checkpoint tracks a job's spend limit record in the work store. A limit record is committed to the replicated state
// first, then written to the work store, and only then raises the ledger's limit. See journal/spend-mark.md.
type Checkpoint struct {
	// Sequence and Amount are those of the last limit record issued.
	Sequence uint64
	Amount   units.Money
	// Durable summarizes the last limit record that was confirmed.
	Durable Summary
	// DurableForfeit is what that record makes a loss of the replicated state count as spent.
	DurableForfeit units.Money
	// Failure is why the last limit record could not be written, or nil.
	Failure error

	ledger *ledger.Ledger
	clock  *policy.Clock
	cap    units.Money
	// limit is an amount that the newest durable limit record covers, whether or not a pending write takes effect.
	limit        units.Money
	issued       Summary
	state        limitRecordState
	requestCount int
	// hasWriteFailed describes the last write that has returned.
	hasWriteFailed           bool
	requestTime, lastFailure time.Time
	// issueTime is when the last limit record was issued, and summaryTime when the first one with the same summary was.
	issueTime, summaryTime time.Time
	// latency is the recent peak of the time from the issue of a limit record to its confirmation, which includes a commit.
	latency time.Duration

	limitRecordCharge RequestCharge
	billCharge        func(RequestCharge)
	// prepaidLimitRecordCount is not stored, so a rollback cannot use a prepaid limit record twice.
	prepaidLimitRecordCount int
	// HasFinalLimitRecord is set while one further limit record is prepaid, which only a terminal outcome may use. It is
	// stored, because a rollback past that record finds it.
	HasFinalLimitRecord bool
	// CoversFinalLimitRecord means that the amount of the last limit record issued includes that further limit record.
	CoversFinalLimitRecord bool
	// unpaid is withheld from the ledger's limit, and settled once a durable limit record covers it.
	unpaid RequestCharge
}

type limitRecordState int

const (
	limitRecordUnconfirmed limitRecordState = iota
	limitRecordWriting
	limitRecordDurable
)

// NewCheckpoint returns a checkpoint without a limit record. Each limit record costs limitRecordCharge. billCharge
// itemizes a settled charge.
func NewCheckpoint(
	l *ledger.Ledger, clock *policy.Clock, limitRecordCharge RequestCharge, billCharge func(RequestCharge),
) *Checkpoint {
	return &Checkpoint{ledger: l, clock: clock, limitRecordCharge: limitRecordCharge, billCharge: billCharge}
}

// RestoreLimitRecord applies the newest limit record of the work store, which is not newer than c.Sequence.
func (c *Checkpoint) RestoreLimitRecord(sequence uint64, amount units.Money, summary Summary) {
	c.limit = min(c.Amount, amount)
	c.issued = summary
	c.Durable = summary
	if sequence == c.Sequence {
		c.state = limitRecordDurable
	}
}

// SetCap limits the ledger to maxCost and to the durable limit record.
func (c *Checkpoint) SetCap(maxCost units.Money) {
	c.cap = maxCost
	c.ledger.SetLimit(min(c.cap, c.limit) - c.unpaid.Cost)
}

// IsDurable reports whether the last limit record issued is in the work store.
func (c *Checkpoint) IsDurable() bool { return c.state == limitRecordDurable }

// IsWriting reports whether the write of the last limit record issued has yet to return.
func (c *Checkpoint) IsWriting() bool { return c.state == limitRecordWriting }

// RequireLimitRecord asks for a new limit record after a change that no gateway has to echo, so that only a limit
// record reveals its rollback.
func (c *Checkpoint) RequireLimitRecord() {
	if c.requestCount == c.Durable.requestCount {
		c.requestTime = c.clock.Now()
	}
	c.requestCount++
}

// IsLimitRecordAwaited reports whether a limit record that was required at most timeout ago is not durable yet.
func (c *Checkpoint) IsLimitRecordAwaited(timeout time.Duration) bool {
	return c.requestCount != c.Durable.requestCount && c.clock.Since(c.requestTime) <= timeout
}

// AreRequestsRecorded reports whether a durable limit record follows every call of RequireLimitRecord.
func (c *Checkpoint) AreRequestsRecorded() bool {
	return c.requestCount == c.Durable.requestCount && c.Failure == nil
}

// AddCharge withholds charge from the ledger until it can be settled.
func (c *Checkpoint) AddCharge(charge RequestCharge) {
	c.unpaid.Add(charge)
	c.SetCap(c.cap)
}

// ComputeFinalCost returns the most that a job without gateways spends in all.
func (c *Checkpoint) ComputeFinalCost() units.Money {
	return c.ledger.Settled() + c.unpaid.Cost + limitRecordBatchCount*c.limitRecordCharge.Cost
}

// EstimateUnpaidCost returns what a run under a higher cap settles in addition: the charges that are still withheld,
// and the batches of limit records that this cap has kept the job from prepaying.
func (c *Checkpoint) EstimateUnpaidCost() units.Money {
	const prepaidBatchCount = 2
	if c.prepaidLimitRecordCount >= limitRecordBatchCount {
		return c.unpaid.Cost
	}
	return c.unpaid.Cost + prepaidBatchCount*limitRecordBatchCount*c.limitRecordCharge.Cost
}

// BoundAttemptCost returns the most that the failing writes of limit records from start to the last one issued have
// cost.
func (c *Checkpoint) BoundAttemptCost(start time.Time) units.Money {
	duration := max(time.Unix(0, int64(c.Sequence)).Sub(start), 0) // Sequences follow the clock.
	return units.Money(1+duration/limitRecordRetryInterval) * c.limitRecordCharge.Cost
}

// ComputeMinCap returns the lowest cap that pays for the requests made so far, and for limitRecordCount further ones.
// A crash loses the prepaid ones, so they count only if the durable limit record already has a stop.
func (c *Checkpoint) ComputeMinCap(limitRecordCount int) units.Money {
	if c.Durable.State.IsActive() {
		limitRecordCount += c.prepaidLimitRecordCount
	}
	return c.computeMinCap(limitRecordCount)
}

func (c *Checkpoint) computeMinCap(limitRecordCount int) units.Money {
	if c.HasFinalLimitRecord {
		limitRecordCount--
	}
	return c.ledger.SumCommitments() + c.unpaid.Cost + units.Money(
		max(limitRecordCount-c.prepaidLimitRecordCount, 0),
	)*c.limitRecordCharge.Cost
}

// settleCharge reports false if the cap or the durable limit record does not cover charge.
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

// prepayRequests settles the unpaid charge, and the next limit records of a job that is spending.
func (c *Checkpoint) prepayRequests(isSpending bool) {
	unpaid := c.unpaid
	c.unpaid = RequestCharge{}
	c.SetCap(c.cap)
	if !c.settleCharge(unpaid) {
		c.AddCharge(unpaid)
	}
	batch := RequestCharge{
		limitRecordBatchCount * c.limitRecordCharge.RequestCount,
		limitRecordBatchCount * c.limitRecordCharge.Cost,
	}
	if isSpending && c.prepaidLimitRecordCount < limitRecordBatchCount && c.settleCharge(batch) {
		c.prepaidLimitRecordCount += limitRecordBatchCount
	}
}

// CanPayForLimitRecord reports whether the cap covers another limit record. Until the job's outcome is terminal, the
// last one is kept for a cancel.
func (c *Checkpoint) CanPayForLimitRecord(outcome hopcopyv1.JobState) bool {
	limitRecordCount := 2
	if outcome.IsTerminal() {
		limitRecordCount = 1
	}
	if c.hasWriteFailed && !outcome.IsTerminal() && outcome != hopcopyv1.JobState_JOB_STATE_PAUSED {
		limitRecordCount += stopLimitRecordCount
	}
	return c.canPayForLimitRecords(limitRecordCount)
}

func (c *Checkpoint) canPayForLimitRecords(count int) bool {
	minCap := c.computeMinCap(count)
	return minCap == c.computeMinCap(0) || minCap <= c.cap
}

// GetCurrentFailure returns Failure, or nil if that is ErrLimitRecordUnaffordable and the cap now covers a limit
// record.
func (c *Checkpoint) GetCurrentFailure(outcome hopcopyv1.JobState) error {
	if errors.Is(c.Failure, ErrLimitRecordUnaffordable) && c.CanPayForLimitRecord(outcome) {
		return nil
	}
	return c.Failure
}

// payForLimitRecord reports false if the job may not write another limit record.
func (c *Checkpoint) payForLimitRecord(outcome hopcopyv1.JobState) bool {
	switch {
	case c.limitRecordCharge.Cost == 0:
	case !c.CanPayForLimitRecord(outcome):
		return false
	case c.prepaidLimitRecordCount > 0:
		c.prepaidLimitRecordCount--
	case c.HasFinalLimitRecord && outcome.IsTerminal():
		c.HasFinalLimitRecord = false
	default:
		c.AddCharge(c.limitRecordCharge)
	}
	return true
}

// Update reports whether a new limit record must be written, with c.Sequence and c.Amount.
func (c *Checkpoint) Update(b *Budget, summary Summary) bool {
	c.cap = b.Cap
	c.prepayRequests((b.Stage == Preparing || b.Stage == Copying) && len(b.fleet.Gateways()) > 0)
	if c.state == limitRecordWriting && c.clock.HasElapsed(c.issueTime, max(limitRecordStallTimeout, 2*c.latency)) {
		c.Failure = errLimitRecordStalled // The write may still succeed, so no other one replaces it.
	}
	summary.requestCount = c.requestCount
	amount, isDue := c.chooseAmount(b, summary.State)
	isLowering := isDue && amount < c.Amount
	if !isLowering &&
		(c.state == limitRecordWriting || c.clock.Since(c.lastFailure) < c.computeRetryInterval(b, summary)) {
		return false
	}
	if !isDue && c.state == limitRecordDurable && c.issued == summary {
		return false
	}
	if !c.payForLimitRecord(summary.Outcome) {
		if isLowering { // A restart withholds up to c.Amount, so it falls even without a limit record.
			c.Amount = amount
			c.limit = min(c.limit, amount)
		}
		if c.ledger.Unverified() == 0 {
			c.Durable.requestCount = c.requestCount // The status must not wait for this limit record.
			c.recordFailure(ErrLimitRecordUnaffordable)
		}
		return false
	}
	c.Amount, _ = c.chooseAmount(b, summary.State)
	// Sequences follow the clock, so that they also order the histories that a rollback leaves.
	c.Sequence = max(c.Sequence+1, uint64(c.clock.Now().UnixNano()))
	c.limit = min(c.limit, c.Amount)
	c.CoversFinalLimitRecord = c.HasFinalLimitRecord || c.limitRecordCharge.Cost > 0 && !summary.Outcome.IsTerminal() &&
		c.ledger.Committed()+c.unpaid.Cost+c.limitRecordCharge.Cost <= c.Amount
	c.issueTime = c.clock.Now()
	if summary != c.issued || c.Failure == nil {
		c.summaryTime = c.issueTime
	}
	c.issued = summary
	c.state = limitRecordWriting
	return true
}

// computeRetryInterval returns the delay after a failed limit record. A job without VMs backs off if its limit records
// are billed.
func (c *Checkpoint) computeRetryInterval(b *Budget, summary Summary) time.Duration {
	if c.limitRecordCharge.Cost == 0 || summary != c.issued || c.state != limitRecordUnconfirmed ||
		c.summaryTime.IsZero() {
		return limitRecordRetryInterval
	}
	switch age := c.lastFailure.Sub(c.summaryTime); {
	case b.Stage == Idle && !c.canPayForLimitRecords(stopLimitRecordCount):
		return max(limitRecordRetryInterval, age)
	case b.IsAwaitingVMs || summary.State == hopcopyv1.JobState_JOB_STATE_DONE:
		return max(limitRecordRetryInterval, age/waitingLimitRecordBackoffDivisor)
	case b.Stage == Idle:
		return max(limitRecordRetryInterval, age/limitRecordBackoffDivisor)
	default:
		return limitRecordRetryInterval
	}
}

// chooseAmount returns the amount of the next limit record, and whether the current one must be replaced.
func (c *Checkpoint) chooseAmount(b *Budget, state hopcopyv1.JobState) (amount units.Money, isDue bool) {
	required := c.ledger.Committed() + c.unpaid.Cost
	// A restart without gateways forfeits the step, so a job that cannot spend has none.
	if b.Stage == Idle || b.IsAwaitingVMs && b.deferredCommitment == 0 {
		if required > c.cap && !state.IsUnfinished() {
			required = 0 // A finished job can never settle c.unpaid, and a restart would forfeit the limit record.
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
		min(observedRate.ComputeCost(stepOutageDuration), totalCost.Scale(stepOutageCostShare),
			b.Slack.Scale(stepOutageSlackShare)))
	step = min(step, b.Slack.Scale(stepSlackShare))
	if b.PlannedCost > 0 {
		step = min(step, totalCost.Scale(stepCostShare)+b.pricing.ComputeMinBudget(b.Spec))
	}
	step = max(step, minStepCostRatio*c.limitRecordCharge.Cost,
		observedRate.ComputeCost(stepSpendDuration)+b.VMRate.ComputeCost(max(stepVMDuration, stepLatencyFactor*c.latency)))
	step = max(step, min(observedRate.ComputeCost(c.latency), b.Slack.Scale(stepSlackShare)))
	if b.deferredCommitment > 0 {
		// A step that followed observedRate would shrink with each wait, while the VMs spend the rest of the slack.
		step = max(step, b.steadyRate.ComputeCost(min(stepLatencyFactor*c.latency, maxDeferredStepDuration)))
	}
	// A loss of the replicated state forfeits the amount, and must leave the money that records the stop.
	ceiling := c.cap
	if b.IsAdmitted {
		ceiling = min(max(required, c.cap-stopLimitRecordCount*c.limitRecordCharge.Cost), c.cap)
	}
	if c.Amount <= c.cap {
		ceiling = max(ceiling, c.Amount)
	}
	return min(max(required+step, c.Amount), ceiling), min(required+step/2, ceiling) > c.Amount || c.Amount > c.cap
}

// ApplyResult applies the result of writing the limit record with the given sequence.
func (c *Checkpoint) ApplyResult(sequence uint64, err error) {
	switch {
	case sequence != c.Sequence:
	case err != nil:
		c.state, c.hasWriteFailed = limitRecordUnconfirmed, true
		c.recordFailure(err)
	default:
		c.state = limitRecordDurable
		c.latency = max(min(c.clock.Since(c.issueTime), maxLimitRecordLatency), c.latency*3/4)
		c.limit, c.DurableForfeit = c.Amount, c.Amount
		c.Durable = c.issued
		c.Failure, c.hasWriteFailed = nil, false
		if c.CoversFinalLimitRecord && !c.HasFinalLimitRecord && c.computeMinCap(0)+c.limitRecordCharge.Cost <= c.Amount {
			c.HasFinalLimitRecord = true
			c.AddCharge(c.limitRecordCharge)
		}
	}
}

func (c *Checkpoint) recordFailure(err error) {
	c.Failure = err
	c.lastFailure = c.clock.Now()
}
