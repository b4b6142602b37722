package machine

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
)

// isStopUnrecorded reports whether the job has stopped, but would run again after a loss of the replicated state.
// Clients then still see its earlier state.
func (j *job) isStopUnrecorded() bool { return j.record.StateBeforeStop != stateUnspecified }

// publishRecordedStop lets clients see a stop once the newest limit record has it. It also does if the cap pays for no
// further one, and the job would stop again after a loss of the replicated state.
func publishRecordedStop(j *job) {
	isRecorded := j.checkpoint.IsDurable() && j.checkpoint.Durable.State == j.record.Job.State
	if j.isStopUnrecorded() && (isRecorded || j.lacksMoneyForLimitRecord() && isStopImplied(j)) {
		j.record.StateBeforeStop = stateUnspecified
		j.isStopOverdue = false
		wakeRangeWaiters(j)
		j.outages.Reset()
		j.markRecordChanged()
	}
}

func (j *job) lacksMoneyForLimitRecord() bool {
	return errors.Is(j.checkpoint.GetCurrentFailure(j.record.Outcome), funding.ErrLimitRecordUnaffordable)
}

// isStopImplied reports whether the newest durable limit record has the job's outcome, or leaves it no money for a VM.
func isStopImplied(j *job) bool {
	durable := j.checkpoint.Durable
	unrecordedCap := max(j.cap.GetCeiling(), durable.MaxCost) - j.checkpoint.DurableForfeit
	switch outcome := j.record.Outcome; outcome {
	case stateCanceled, stateFailed:
		return durable.Outcome == outcome
	case statePaused, stateRefused:
		return durable.Outcome == statePaused && outcome == statePaused ||
			unrecordedCap < j.pricing.ComputeMinBudget(j.getSpec())
	default:
		return false
	}
}

// payForUnrecordedEnd raises the cap of a job that has ended, so that it can write its last limit record.
func (j *job) payForUnrecordedEnd(maxCost int64) {
	spec := proto.CloneOf(j.getSpec())
	spec.MaxCostNanodollars = &maxCost
	j.record.Job.Spec = spec
	j.cap.Renew(&maxCost)
	j.checkpoint.SetCap(j.cap.GetAmount())
	j.recordCommand()
}

// reportOverdueStop adds an event once the work store has failed to record a stop for as long as an active job would wait.
// Only a job that is done waits out the whole outage, because any other stop needs a person anyway.
func reportOverdueStop(j *job) {
	if !j.isStopUnrecorded() || j.isStopOverdue || j.checkpoint.GetCurrentFailure(j.record.Outcome) == nil {
		return
	}
	decision := j.outages.Update(observeOutage(j))
	if decision.IsAnnounced {
		announceWait(j, "still_waiting", j.outages.Reason().Text)
	}
	if decision.Pause.Text != "" {
		j.outages.Reset()
		j.isStopOverdue = true
		j.AddEvent("stop_unrecorded", "%s", describeUnrecordedStop(j, ""))
	}
}

// hideUnrecordedStop removes from view what a loss of the replicated state would undo, and says why.
func hideUnrecordedStop(j *job, view *hopcopyv1.Job) {
	outcome := j.record.Outcome
	isOutcomeBlocked := !j.isIdle() && (outcome.IsTerminal() || outcome == statePaused) &&
		j.checkpoint.Durable.Outcome != outcome && j.checkpoint.GetCurrentFailure(outcome) != nil
	if isOutcomeBlocked || j.isStopUnrecorded() {
		view.Reason = describeUnrecordedStop(j, view.Reason)
	}
	if !j.isStopUnrecorded() {
		return
	}
	isStopEvent := func(event *hopcopyv1.Event) bool {
		return event.Kind == outcome.Name() && event.Time.AsTime().UnixNano() == j.record.EndUnixNanos
	}
	view.Events = slices.DeleteFunc(view.Events, isStopEvent)
	view.State = j.record.StateBeforeStop
	view.IsStopOverdue = j.isStopOverdue
	view.NextStep = ""
}

// describeUnrecordedStop extends reason, which may be empty.
func describeUnrecordedStop(j *job, reason string) string {
	text := "the job sends nothing, and its state changes once the work store has recorded that it has stopped"
	if failure := j.checkpoint.GetCurrentFailure(j.record.Outcome); failure != nil &&
		!strings.Contains(reason, failure.Error()) {
		text += ": " + failure.Error()
	}
	if j.isStopUnrecorded() && j.lacksMoneyForLimitRecord() {
		text += fmt.Sprintf("; raise it with 'hopcopy job resume %s --max-cost USD'", j.id)
	}
	return sanitizeText(strings.TrimPrefix(reason+"; "+text, "; "))
}
