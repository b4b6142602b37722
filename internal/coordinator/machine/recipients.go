package machine

import (
	"errors"
	"fmt"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/finished"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/ownership"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// indexRecipients follows the restore of all jobs.
func (c *cluster) indexRecipients() {
	c.recipients = ownership.NewRecipients(c.finished.table.IterateRecipientSummaries, c.iterateRecords,
		finished.SummaryRetention, c.clock.Now)
	for _, j := range c.jobs {
		j.needsWithdrawalCheck, j.isWithdrawalAnnounced = true, ownership.IsAdmitted(j.record)
	}
}

// checkFilters returns a selection.MistakeError, and the cause to stop with, if a new job with spec could disclose keys
// that earlier jobs kept from a recipient.
func (c *cluster) checkFilters(spec *hopcopyv1.JobSpec) (wire.StopCause, error) {
	if err := c.recipients.CheckWithdrawals(spec); err != nil {
		return causeOther, err
	}
	err := c.recipients.CheckFilters(spec)
	if _, isListConflict := errors.AsType[ownership.ListConflictError](err); isListConflict {
		return causeFilterChange, err
	}
	return causeOther, err
}

// rejectWithdrawnKeys fails if a command would continue a job whose rules a later withdrawal has outdated.
func (j *job) rejectWithdrawnKeys() error {
	if err := j.cluster.recipients.CheckLaterWithdrawals(j.record.Job, false); err != nil {
		return fmt.Errorf("%w: job %s precedes a withdrawal, and must be canceled: %w", ErrConflict, j.id, err)
	}
	return nil
}

// announceWithdrawal makes the active jobs check their rules once the listing of j has accepted those of a withdrawal,
// or once j is queued: the jobs for whose VMs or keys it waits would otherwise send the withdrawn keys first.
func announceWithdrawal(j *job) {
	if j.isWithdrawalAnnounced || !j.getSpec().GetSelection().GetDeleteExcluded() {
		return
	}
	if isQueued(j) {
		j.cluster.recipients.RecordWait(j.id)
	} else if !ownership.IsAdmitted(j.record) {
		return
	}
	j.isWithdrawalAnnounced = true
	for _, other := range j.cluster.listActiveJobs() {
		other.needsWithdrawalCheck, other.needsReconcile = true, true
	}
}

// stopIfWithdrawn fails an active job that could still send keys which a later job has withdrawn.
func stopIfWithdrawn(j *job) {
	if !j.needsWithdrawalCheck || j.isIdle() || j.record.Outcome.IsTerminal() || j.record.Outcome == statePaused {
		return
	}
	j.needsWithdrawalCheck = false
	if err := j.cluster.recipients.CheckLaterWithdrawals(j.record.Job, true); err != nil && !j.getSpec().DryRun {
		j.end(stateFailed, causeOther, err.Error())
	}
}
