package separation

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/dispatch"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/estimator"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/passes"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/replan"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/segments"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/spendcap"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// Owner is the job, whose plan and phase depend on the separation.
type Owner interface {
	AddEvent(kind, format string, arguments ...any)
	GetPlanner() *replan.Planner
	// RecordSeparationChange stores the record, and publishes the new separation.
	RecordSeparationChange()
	// RequestSeparationPrice returns the request whose result must be passed to ApplyPrice.
	RequestSeparationPrice(proposed *wire.Separation) *replan.Request
	// DescribeWaitPeriod returns since when the job has made no progress, and after how long it will pause.
	DescribeWaitPeriod() (start time.Time, timeout time.Duration, isWaiting bool)
	// PauseForOperator pauses the job, which calls Reset.
	PauseForOperator(reason string)
	// RepeatPassWithDeferredWork lists again if no task is left, which calls Reset. It reports whether the job is listing.
	RepeatPassWithDeferredWork() (isListing bool)
}

// Job holds the parts of a job that a Controller reads. It updates Record and Dispatcher in place.
type Job struct {
	Owner
	Record     *wire.JobRecord
	Progress   *wire.ProgressRecord
	Pass       *passes.Pass
	Cap        *spendcap.Cap
	Dispatcher *dispatch.Dispatcher
	Fleet      *fleet.Fleet
	Clock      *policy.Clock
	Timers     *policy.Timers
}

// Measurements is what the control loop knows at the end of the estimator's last window.
type Measurements struct {
	Estimator     *estimator.Estimator
	WindowEnd     time.Time
	HasCuts       bool
	RemainingTime time.Duration
	// LacksHosts reports whether a region has no host of the pool.
	LacksHosts func(region string) bool
}

// Controller separates the destinations of one job, rejoins them, and starts their catch-up.
type Controller struct {
	job       Job
	separator separator
	catchUp   catchUp
}

// NewController returns a controller that has observed nothing.
func NewController(job Job) *Controller { return &Controller{job: job} }

// Reset forgets all observations and proposals. Each phase of a job starts with it.
func (c *Controller) Reset() { *c = Controller{job: c.job} }

func (c *Controller) getSpec() *hopcopyv1.JobSpec { return c.job.Record.Job.Spec }

func (c *Controller) isListing() bool { return c.job.Record.Phase == wire.JobPhase_JOB_PHASE_LIST }

func (c *Controller) isCopying() bool { return c.job.Record.Phase == wire.JobPhase_JOB_PHASE_COPY }

func (c *Controller) canSeparate() bool {
	return (c.isCopying() || c.isListing() && c.mayOmitDestinations()) && len(c.getSpec().Destinations) > 1
}

// mayOmitDestinations leaves passes for the omitted destinations, and for lost state.
func (c *Controller) mayOmitDestinations() bool {
	record := c.job.Record
	return !record.ListsAllDestinations && record.RepeatedPassCount < passes.MaxRepeatCount/2 &&
		c.job.Cap.IsSet() && !c.getSpec().DryRun
}

// GetRefusal returns why all destinations wait for one, or "".
func (c *Controller) GetRefusal() string { return c.separator.refusal }

// IsThrottled reports whether the trailing destinations join only a part of the tasks.
func (c *Controller) IsThrottled() bool { return isThrottled(c.job.Record.Separation) }

func isThrottled(s *wire.Separation) bool {
	return s.GetTrailingMask() != 0 && s.GetTrailingShare() < 1
}

// GetThrottledStoreMask returns the throttled destinations whose store has limited the job.
func (c *Controller) GetThrottledStoreMask() uint32 {
	if !c.IsThrottled() {
		return 0
	}
	return c.separator.slowStoreMask & c.job.Record.Separation.GetTrailingMask()
}

// Update makes one proposal per window of the estimator, and applies or prices it.
func (c *Controller) Update(m Measurements) {
	j := c.job
	if !c.canSeparate() || !c.separator.isProposalDue(m.WindowEnd) {
		return
	}
	if j.GetPlanner().Outlook().IsUnaffordable {
		c.setSeparation(nil) // The next proposal is refused, which states the cap that would suffice.
		j.GetPlanner().Invalidate("the cap does not cover a longer catch-up")
	}
	observation := c.observeDestinations(m)
	proposal := c.separator.updateProposal(m.WindowEnd, observation, j.Record.Separation)
	if c.separator.HaveReturned(observation, j.Record.Separation.GetUnlistedMask()) && c.isCopying() &&
		m.RemainingTime > 2*j.Timers.FleetChangeDelay && c.mayOmitDestinations() {
		c.catchUp.isRelisting = true
	}
	switch {
	case proposal.Cause == "":
		c.applyProposal(proposal)
		c.pauseForStoreFailure()
	case c.isListing(): // The admission sets aside a full copy.
		proposal.UnlistedMask = proposal.DownMask
		c.applyProposal(proposal)
	case !c.separator.wasRefusedAfter(observation.Now.Add(-j.Timers.RatePeriod)) || c.findStoreFailure() != "":
		c.separator.priceRequest = j.RequestSeparationPrice(proposal.Separation)
	}
}

// ApplyPrice applies the proposal that result prices if the job then ends sooner, or if its cap pays for the whole
// catch-up and it has waited for the outlook's WaitTime. It ignores any other result.
// isRefused means that GetRefusal has changed.
func (c *Controller) ApplyPrice(result replan.Result) (isRefused bool) {
	if result.Request != c.separator.priceRequest {
		return false
	}
	var remedy string
	c.separator.dueTime = time.Time{}
	switch {
	case result.Err != nil:
		remedy = "without it, " + result.Err.Error()
	case result.Outlook.IsProfitable():
	case result.RequiredCap > c.job.Cap.GetAmount():
		remedy = DescribeRequiredCap(result.RequiredCap)
	case c.postponeProposal(result.Outlook.WaitTime):
		remedy = "a catch-up would delay the job's end under this cap, so the others continue only from " +
			c.separator.dueTime.UTC().Format(time.RFC3339)
	}
	if remedy == "" {
		c.separator.acceptProposal()
		c.applyProposal(c.separator.proposal)
		return false
	}
	name := DescribeDestination(c.getSpec(), c.separator.proposal.DestinationIndex)
	c.separator.refuseProposal(name, remedy, c.job.Clock.Now())
	c.pauseForStoreFailure()
	return true
}

// postponeProposal reports whether the proposal must wait until its outage has lasted for waitTime, and then sets its
// dueTime. That leaves half of the job's retry timeout. A failure that needs an operator does not end by waiting.
func (c *Controller) postponeProposal(waitTime time.Duration) bool {
	now := c.job.Clock.Now()
	dueTime := c.separator.proposalTime.Add(waitTime)
	if start, timeout, isWaiting := c.job.DescribeWaitPeriod(); isWaiting {
		dueTime = slices.MinFunc([]time.Time{dueTime, start.Add(min(waitTime, timeout/2))}, time.Time.Compare)
	}
	if !now.Before(dueTime) || c.findStoreFailure() != "" {
		return false
	}
	c.separator.dueTime = dueTime
	return true
}

// TakeDueProposal reports, once, that a postponed separation is due. A job without VMs must rent some to apply it.
func (c *Controller) TakeDueProposal() bool {
	if dueTime := c.separator.dueTime; dueTime.IsZero() || c.job.Clock.Now().Before(dueTime) {
		return false
	}
	c.separator.dueTime = time.Time{}
	return true
}

// RecordStoreFailure reports whether the job may continue without the destination whose store has failed a task.
func (c *Controller) RecordStoreFailure(result *wire.TaskResult) bool {
	pendingMask := c.job.Pass.FindPendingMask()
	mask := result.FailedDestinationMask & pendingMask
	servedMask := pendingMask &^ (c.job.Record.Separation.GetDownMask() | c.catchUp.exhaustedMask)
	if !c.canSeparate() || mask == 0 || servedMask&^mask == 0 {
		return false
	}
	needsOperator := result.Outcome == wire.TaskOutcome_TASK_OUTCOME_STORE_UNAVAILABLE
	c.separator.RecordFailure(bits.TrailingZeros32(mask), result.Cause, needsOperator, c.job.Clock.Now())
	return true
}

func (c *Controller) findStoreFailure() string {
	return c.separator.findPauseReason(c.job.Pass.FindPendingMask() &^ c.job.Record.Separation.GetDownMask())
}

// pauseForStoreFailure pauses a job that would otherwise wait for an operator.
func (c *Controller) pauseForStoreFailure() {
	if reason := c.findStoreFailure(); reason != "" {
		c.job.PauseForOperator(reason)
	}
}

func (c *Controller) applyProposal(proposal Proposal) {
	j := c.job
	current := j.Record.Separation
	next := proposal.Separation
	if next.GetSeparatedMask() == 0 {
		next = nil
	}
	if proto.Equal(current, next) {
		return
	}
	leavingMask := next.GetDownMask() &^ current.GetDownMask()
	if target := j.GetPlanner().Target(); leavingMask != 0 && target != nil && target.IsLoose() {
		c.separator.retainVMs(target.VMs, j.Clock.Now().Add(j.Timers.FleetChangeDelay))
	}
	if isThrottled(next) && !isThrottled(current) {
		leavingMask |= next.GetTrailingMask()
	}
	if leavingMask != 0 {
		next.LastRevokedTaskId = j.Progress.LastTaskId
		j.Dispatcher.RecordProgress()
		j.AddEvent("separated", "the others no longer wait for %s: %s",
			DescribeDestination(c.getSpec(), proposal.DestinationIndex), proposal.Cause)
	}
	for index := range bitmask.IterateIndexes(current.GetDownMask() &^ next.GetDownMask()) {
		j.AddEvent("rejoined", "%s is served again", DescribeDestination(c.getSpec(), index))
	}
	c.setSeparation(next)
	j.GetPlanner().Invalidate("the destinations are served differently")
}

// setSeparation stores a separation, which is never modified afterwards.
func (c *Controller) setSeparation(next *wire.Separation) {
	j := c.job
	j.Record.Separation = next
	j.Dispatcher.Queue = segments.Separate(j.Dispatcher.Queue, next.GetSeparatedMask())
	c.separator.priceRequest = nil
	j.RecordSeparationChange()
}

// RejoinAll serves every destination that this pass has listed.
func (c *Controller) RejoinAll() {
	c.separator = separator{}
	c.catchUp = catchUp{exhaustedMask: c.catchUp.exhaustedMask}
	mask := c.job.Record.Separation.GetUnlistedMask()
	c.applyProposal(Proposal{Separation: &wire.Separation{DownMask: mask, UnlistedMask: mask}})
}

// RaiseTargets adds the gateways of the destinations, and the retained VMs, to the VM counts of a plan.
func (c *Controller) RaiseTargets(
	targets map[string]int, remainingTime time.Duration, countAvailableVMs func(region string) int,
) {
	j := c.job
	if j.Record.Separation.GetDownMask() != 0 {
		c.separator.raiseTargets(targets, j.Clock.Now(), j.Fleet.CountRented)
	}
	for index, region := range c.getSpec().ListDestinationRegions() {
		// One gateway of a destination that is down shows when it returns.
		isOptional := j.Record.Separation.GetDownMask()&(1<<index) != 0
		// One that finished early is checked again at the end.
		isNeeded := j.Record.FinishedMask&(1<<index) == 0 ||
			j.Record.Separation == nil && remainingTime < 2*j.Timers.FleetChangeDelay
		if isNeeded && (!isOptional || countAvailableVMs(region) > 0) {
			targets[region] = max(targets[region], 1)
		}
	}
}

// DescribeDestination names the destination at index in an event.
func DescribeDestination(spec *hopcopyv1.JobSpec, index int) string {
	return spec.FormatDestination(index) + " in " + spec.Destinations[index].Region
}

// DescribeRequiredCap adds a margin for what the job spends until its cap is raised.
func DescribeRequiredCap(requiredCap units.Money) string {
	return fmt.Sprintf("a cap of %v would let the others continue", requiredCap.Scale(1.005))
}
