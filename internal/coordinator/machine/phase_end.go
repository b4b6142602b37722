package machine

import (
	"fmt"
	"strings"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/dispatch"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/status"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/storage"
)

const (
	// drainTimeout bounds the wait for tasks that report no progress during a drain.
	drainTimeout = 3 * time.Second
	// slowStoreDrainTimeout replaces drainTimeout while a destination sends store requests that are no retries.
	slowStoreDrainTimeout = time.Minute
	// maxSuspensionDrain leaves time for the final reports before a local cluster that is stopping kills its nodes.
	maxSuspensionDrain = 8 * time.Second
	stagedDataWarning  = status.StagedDataWarning
)

// drainTasks makes gateways return their tasks, and reports whether the drain is over.
func (j *job) drainTasks() bool {
	for _, g := range j.fleet.Gateways() {
		if holdsTasks(g) {
			g.Drain()
		}
	}
	clock := j.cluster.clock
	minDuration := drainTimeout
	progressTimeout := drainTimeout
	if len(j.publisher.Cuts()) > 0 && len(j.publisher.Overlay().Routes) == 0 || funding.HasUnfundableGateway(j.budget) {
		// The chunks in flight wait for a link or for money that will not come.
		minDuration = fleet.MinDrainDuration
		progressTimeout = funding.StarvationTimeout
	} else if !j.record.Outcome.IsTerminal() && !clock.HasElapsed(j.dispatcher.LastDestinationRequest, drainTimeout) {
		// A chunk of many objects is acknowledged only as a whole, and a resumed job would repeat its requests.
		progressTimeout = slowStoreDrainTimeout
	}
	return !j.dispatcher.HasTasks() ||
		clock.HasElapsed(j.phaseStart, minDuration) && clock.HasElapsed(j.dispatcher.LastProgress, progressTimeout)
}

func (j *job) advanceDrain() {
	if !j.drainTasks() {
		return
	}
	needsFinish := j.record.IsAdmitted && j.record.Outcome.IsTerminal() || j.isCleaningUp() && j.mayHaveClaimed()
	for _, g := range j.fleet.Gateways() {
		// A silent gateway is fenced before any marker is written or staged data is removed.
		if g.State() == fleet.Draining || g.State() == fleet.Suspected {
			g.Stop()
		}
	}
	j.dispatcher.RecordProgress()
	if !needsFinish {
		j.setPhase(phaseRelease)
		return
	}
	j.finisher.ReopenFinished() // A destination that was completed early is still claimed.
	j.setPhase(phaseFinish)
	if !j.record.IsAdmitted { // The gateways of a listing release its claims even without the work store.
		dispatch.AssignFinishTasks(j.dispatcher, 0, dispatch.CleanUp)
	}
}

// isReleasingClaims reports whether a job that was not admitted has just begun to release its destinations. The cap
// has reserved those requests, so a lack of other money does not interrupt them.
func isReleasingClaims(j *job) bool {
	return j.record.Phase == phaseFinish && !j.record.IsAdmitted && j.dispatcher.HasTasks() &&
		!j.cluster.clock.HasElapsed(j.phaseStart, drainTimeout)
}

func (j *job) advanceFinish() {
	record := j.record
	// A destination may find receipts missing while the job is being completed.
	isRepeating := record.Outcome == stateDone && j.pass.NeedsRepeat()
	if record.FinishedMask == j.getSpec().ComputeFullMask() {
		if hasRestoredCopies(j) {
			deleteRestoredCopies(j)
		} else {
			j.setPhase(phaseRelease)
		}
		return
	}
	if isRepeating && !j.dispatcher.HasTasks() {
		j.repeatPass()
		return
	}
	j.controller.runLoop()
	fleet.ReleaseSuspects(j.fleet, holdsTasks)
	kind := dispatch.CleanUp
	if record.Outcome == stateDone {
		kind = dispatch.Complete
	}
	// The tasks wait until the work store records the outcome, so that no rollback continues a fenced pass.
	if !isRepeating && j.checkpoint.Durable.Outcome == record.Outcome {
		dispatch.AssignFinishTasks(j.dispatcher, record.FinishedMask, kind)
		if mayDeleteRestoredCopies(j) {
			dispatch.AssignCopyDeletion(j.dispatcher)
		}
	}
}

func (j *job) suspend() {
	j.outages.Reset()
	j.starvation = funding.Starvation{}
	if j.drainTasks() || j.cluster.clock.HasElapsed(j.phaseStart, maxSuspensionDrain) {
		j.stopGateways()
		j.pass.MarkStale()
	}
}

// chooseStopTimeout returns how long the provider may take to confirm a stop before the VM's lease is forfeited.
func (j *job) chooseStopTimeout() time.Duration {
	switch {
	case j.cluster.isSuspended:
		return j.timers.FinalStop
	case j.record.Outcome == statePaused:
		return max(j.timers.Stop, ProviderCallTimeout)
	case j.record.Phase == phaseRelease:
		return j.timers.FinalStop
	default:
		return j.timers.Stop
	}
}

func (j *job) stopGateways() {
	for _, g := range j.fleet.Gateways() {
		g.Stop()
	}
}

func (j *job) advanceRelease() {
	j.controller.targetFleet = fleet.TargetFleet{}
	j.stopGateways()
	if len(j.fleet.Gateways()) > 0 || awaitsLostWriters(j) {
		return
	}
	record := j.record
	if record.Outcome.IsActive() {
		isFleetMinimal := j.controller.isFleetMinimal
		j.activate()
		j.controller.isFleetMinimal = isFleetMinimal
		return
	}
	j.ledger.ForfeitFloor()
	if j.checkpoint.Sequence != 0 {
		j.checkpoint.RequireLimitRecord() // After a loss of state, the previous limit record would start the job again.
		record.StateBeforeStop = record.Job.State
	}
	record.Job.State = record.Outcome
	record.EndUnixNanos = j.cluster.clock.Now().UnixNano()
	if record.Outcome == statePaused {
		record.RequiredBudget = int64(computeRequiredBudget(j, units.Money(record.RequiredBudget))) + record.OutageBudget
		record.OutageBudget = 0
	}
	if record.Outcome.IsTerminal() {
		reportRestoredCopies(j)
		discardSegments(j)
		record.JobKey = nil
		record.FencedGateways, record.LostWriters = nil, nil
	}
	if !j.cap.IsSet() && record.Outcome.IsTerminal() {
		j.cap.SetDerivedAmount(j.checkpoint.ComputeFinalCost())
	}
	j.storage.AddChanges(storage.ControlRecord)
	j.setPhase(phaseIdle)
	wakeRangeWaiters(j)
	name := record.Outcome.Name()
	message := fmt.Sprintf("job %s after spending %v: %s", name, j.ledger.Settled(), record.Job.Reason)
	j.AddEvent(name, "%s", strings.TrimSuffix(message, ": "))
}
