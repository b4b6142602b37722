package status

import (
	"fmt"
	"strings"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	statePaused   = hopcopyv1.JobState_JOB_STATE_PAUSED
	stateDone     = hopcopyv1.JobState_JOB_STATE_DONE
	stateFailed   = hopcopyv1.JobState_JOB_STATE_FAILED
	stateRefused  = hopcopyv1.JobState_JOB_STATE_REFUSED
	stateCanceled = hopcopyv1.JobState_JOB_STATE_CANCELED

	causeRequest       = wire.StopCause_STOP_CAUSE_REQUEST
	causeCap           = wire.StopCause_STOP_CAUSE_CAP
	causeMonthlyBudget = wire.StopCause_STOP_CAUSE_MONTHLY_BUDGET
)

// StagedDataWarning precedes, in the reason of an ended job, why its cleanup has failed.
const StagedDataWarning = "; staged data may remain under .hopcopy/: "

// ResolveStopCause attributes to the monthly budget a stop at a cap that the budget lowered.
func ResolveStopCause(record *wire.JobRecord, cause wire.StopCause) wire.StopCause {
	if cause == causeCap && record.Job.MaxCostNanodollars < getUnloweredCap(record) {
		return causeMonthlyBudget
	}
	return cause
}

// formatStopCause returns Job.stop_cause.
func formatStopCause(record *wire.JobRecord) string {
	cause := ResolveStopCause(record, record.StopCause)
	if cause == wire.StopCause_STOP_CAUSE_UNSPECIFIED || record.Job.State == stateDone {
		return ""
	}
	return strings.ToLower(strings.TrimPrefix(cause.String(), "STOP_CAUSE_"))
}

// getUnloweredCap falls back to the spec, because the records of earlier releases have no other copy.
func getUnloweredCap(record *wire.JobRecord) int64 {
	return max(record.UnloweredMaxCost, record.Job.Spec.GetMaxCostNanodollars())
}

// addBudgetCause returns reason, extended to explain a cap that is not the one that the user gave or admission derived.
func addBudgetCause(record *wire.JobRecord, reason string, cause wire.StopCause) string {
	if ResolveStopCause(record, cause) != cause {
		return fmt.Sprintf("the monthly budget lowered the cap from %v, and %s", units.Money(getUnloweredCap(record)), reason)
	}
	return reason
}

// describeNextStep says what the user can do about the stopped job that view shows.
func (j *Job) describeNextStep(view *hopcopyv1.Job) string {
	required := units.Money(view.RequiredCostNanodollars)
	cause := ResolveStopCause(j.Record, j.Record.StopCause)
	needsMoney := required > 0 && (cause == causeCap || cause == causeMonthlyBudget)
	step := describeUserAction(view, cause, needsMoney)
	if strings.Contains(view.Reason, StagedDataWarning) {
		step += " This cluster's next job to the same destinations removes the staged data."
	}
	if needsMoney && (cause == causeMonthlyBudget || required > j.ComputeBudgetLimit()) {
		return "The monthly budget limits this job: wait for other jobs to end or for the next month, " +
			"or raise --monthly-budget. " + step
	}
	return step
}

func describeUserAction(view *hopcopyv1.Job, cause wire.StopCause, needsMoney bool) string {
	resumeCommand := "hopcopy job resume " + view.Id
	switch state := view.State; {
	case state == statePaused && needsMoney:
		return fmt.Sprintf("Run '%s --max-cost %s'.", resumeCommand, units.Money(view.RequiredCostNanodollars).String()[1:])
	case state == statePaused && cause == causeRequest:
		return fmt.Sprintf("Run '%s'.", resumeCommand)
	case state == statePaused:
		return fmt.Sprintf("Fix the cause, then run '%s'.", resumeCommand)
	case view.GetVerification().GetHasFindings() && state == stateFailed:
		return fmt.Sprintf("'hopcopy job report %s' lists the problems.", view.Id)
	case view.Spec.GetVerification() != nil && state == stateRefused && needsMoney:
		return "Run the same verify with a sufficient --max-cost."
	case view.Spec.GetVerification() != nil && (state == stateFailed || state == stateRefused):
		return "Fix the cause, then run the same verify."
	case view.Spec.GetVerification() != nil:
		return ""
	case state == stateRefused && view.IsRequiredCostPartial:
		return "For the full cost, run the same cp with --dry-run, and with --deadline instead of --max-cost."
	case state == stateRefused && needsMoney:
		return "Run the same cp with a sufficient --max-cost."
	case state == stateRefused && view.MaxThroughputGbps > 0:
		return "Run the same cp with a lower --min-gbps or a longer --deadline."
	case state == stateFailed && view.ObjectsFailed > 0:
		return fmt.Sprintf("Fix the objects that 'hopcopy job report %s' lists, then run the same cp.", view.Id)
	case state == stateFailed || state == stateRefused:
		return "Fix the cause, then run the same cp."
	case state == stateCanceled:
		return "The same cp copies the remaining objects."
	default:
		return ""
	}
}
