package machine

import (
	"fmt"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/rollback"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// recordMissingMark follows the restore of a job that has no mark. If the job has spent from one, the directory may
// lack its mount, and the records may be those of a backup. See journal/bug-356-spend-on-a-mount-point.md.
func recordMissingMark(j *job) {
	_, isDirectory := storeurl.GetDirectory(j.cluster.config.WorkStoreURL)
	view := j.record.Job
	// The committed amount is no evidence, because a restart also forfeits a first mark that was never written.
	hasRentedVM := len(j.fleet.Gateways()) > 0 || j.progress.LastTaskId > 0 || j.record.IsAdmitted ||
		len(view.Bill.GetVms()) > 0
	if isDirectory && hasRentedVM && !view.State.IsTerminal() {
		maxCost := units.Money(max(view.MaxCostNanodollars, j.record.UnloweredMaxCost))
		j.rollback.MissingMark = &rollback.MissingMark{MaxSpend: max(maxCost, j.ledger.Committed())}
		j.checkpoint.Durable.MaxCost = units.Money(view.MaxCostNanodollars) // The status omits an unmarked derived cap.
	}
}

// resolveMissingMark reports whether the job may write marks, and so spend. After recordMissingMark, that takes the
// confirmation of its gateways or forfeitMissingMark. Without either, it pauses the job, and each later term finds
// the mark missing again.
func resolveMissingMark(j *job) bool {
	if j.rollback.MissingMark == nil {
		return true
	}
	isDecided, isConfirmed := j.rollback.GetConfirmation()
	rentsNoMoreVMs := j.record.Outcome.IsTerminal() && (j.isIdle() || j.record.Phase == phaseRelease || j.getSpec().DryRun)
	if isConfirmed || rentsNoMoreVMs {
		j.rollback.MissingMark = nil
		return true
	}
	if isDecided && j.record.Outcome != statePaused {
		j.pause(causeOther, describeMissingMark(j))
	}
	return false
}

func describeMissingMark(j *job) string {
	const cause = "the work store has no spend mark of this job"
	if j.getSpec().DryRun || j.isCleaningUp() { // Neither can be resumed.
		return cause
	}
	return fmt.Sprintf(cause+"; mount it, and then resume the job; if it is lost, "+
		"run `hopcopy job resume` with a --max-cost above %v, which then counts as spent", j.rollback.MissingMark.MaxSpend)
}

// reportMissingMark replaces an earlier cause of a pause in view, whose next step could be to raise, and so forfeit,
// the cap.
func reportMissingMark(j *job, view *hopcopyv1.Job) {
	if view.State == statePaused && rejectMissingMark(j) != nil {
		view.Reason = describeMissingMark(j)
		view.NextStep = fmt.Sprintf("Mount the work store, then run 'hopcopy job resume %s'.", j.id)
	}
}

// rejectMissingMark fails if the job's mark is missing and its gateways have not confirmed the records.
func rejectMissingMark(j *job) error {
	if isDecided, isConfirmed := j.rollback.GetConfirmation(); j.rollback.MissingMark != nil && isDecided && !isConfirmed {
		return fmt.Errorf("%w: job %s: %s", ErrConflict, j.id, describeMissingMark(j))
	}
	return nil
}

// forfeitMissingMark lets a job without its mark continue. All that it may have spent under the cap of its restored
// records then counts as spent, unless its gateways confirm them.
func forfeitMissingMark(j *job) {
	if missing := j.rollback.MissingMark; missing != nil {
		amount := min(missing.MaxSpend, j.cap.GetAmount())
		j.ledger.WithholdUpTo(amount)
		j.AddEvent("recovered", "the work store has no spend mark of this job, so it may have spent its cap of %v", amount)
		j.rollback.MissingMark = nil
	}
}
