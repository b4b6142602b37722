package dispatch

import (
	"math/bits"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// maxInterruptionCount is how many tasks healthy gateways may return without progress before retries are delayed.
	maxInterruptionCount = 2 * maxTasksPerGateway
	initialRetryDelay    = 500 * time.Millisecond
	maxRetryDelay        = 8 * time.Second
)

// Retry paces the tasks of a job whose store keeps failing. Chunks that a store rejects have been paid for,
// so one task at a time tests whether it has recovered.
type Retry struct {
	// Cause is empty unless tasks have failed since the job last made progress.
	Cause string
	// LastFailure is the time of Cause. If IsStoreFailure, the store at LocationIndex in JobSpec.ListLocations has failed.
	LastFailure    time.Time
	IsStoreFailure bool
	LocationIndex  int

	interruptionCount int
	nextAttempt       time.Time
	delay             backoff.ExponentialBackOff
}

func isTransient(outcome wire.TaskOutcome) bool {
	return outcome == wire.TaskOutcome_TASK_OUTCOME_INTERRUPTED || outcome == wire.TaskOutcome_TASK_OUTCOME_STORE_OUTAGE
}

// applyFailure delays the retries of a task that has failed, or stops the job.
func applyFailure(d *Dispatcher, g *fleet.Gateway, task *wire.Task, result *wire.TaskResult) {
	isStoreFailure := result.Outcome == wire.TaskOutcome_TASK_OUTCOME_STORE_OUTAGE ||
		result.Outcome == wire.TaskOutcome_TASK_OUTCOME_STORE_UNAVAILABLE
	isIsolated := isStoreFailure && d.owner.IsolateFailure(result)
	switch {
	case isIsolated && result.FailedDestinationMask&d.record.Separation.GetDownMask() != 0:
	case !isIsolated && !isTransient(result.Outcome):
		d.owner.FailTask(result)
	case result.Outcome == wire.TaskOutcome_TASK_OUTCOME_INTERRUPTED &&
		task.Id <= d.record.Separation.GetLastRevokedTaskId(): // The job has asked for it.
	case g.IsActive():
		d.Retry.recordFailure(result, findFailedLocation(task, result), d.clock.Now())
	}
}

// findFailedLocation attributes to the source every failure that no destination has caused.
func findFailedLocation(task *wire.Task, result *wire.TaskResult) (locationIndex int) {
	if finish := task.GetFinish(); finish != nil {
		return 1 + int(finish.DestinationIndex)
	}
	return bits.Len32(result.FailedDestinationMask)
}

func (r *Retry) recordFailure(result *wire.TaskResult, locationIndex int, now time.Time) {
	cause := result.Cause
	if result.Outcome == wire.TaskOutcome_TASK_OUTCOME_INTERRUPTED {
		r.interruptionCount++
		if r.interruptionCount <= maxInterruptionCount {
			return
		}
		cause = "tasks are repeatedly interrupted: " + cause
	}
	if r.Cause == "" {
		r.delay = backoff.ExponentialBackOff{InitialInterval: initialRetryDelay, Multiplier: 2, MaxInterval: maxRetryDelay}
	}
	r.Cause, r.LastFailure, r.LocationIndex = cause, now, locationIndex
	r.IsStoreFailure = result.Outcome != wire.TaskOutcome_TASK_OUTCOME_INTERRUPTED
	if !now.Before(r.nextAttempt) {
		r.nextAttempt = now.Add(r.delay.NextBackOff())
	}
}
