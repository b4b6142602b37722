package machine

import (
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/rollback"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// recordMissingMark follows the restore of a job that has no mark. If the job has spent from one, the directory may
// lack its mount, and the records may be those of a backup.
func recordMissingMark(j *job) {
	_, isDirectory := storeurl.GetDirectory(j.cluster.config.WorkStoreURL)
	if isDirectory && !j.isIdle() && j.ledger.Committed() > 0 {
		j.rollback.MissingMark = &rollback.MissingMark{CommandCount: j.record.CommandCount}
	}
}

// resolveMissingMark reports whether the job may write marks, and so spend. After recordMissingMark, that takes a
// command or the confirmation of its gateways. Without either, it pauses the job.
func resolveMissingMark(j *job) bool {
	missing := j.rollback.MissingMark
	if missing == nil {
		return true
	}
	isStopping := j.record.Outcome == statePaused || j.record.Outcome.IsTerminal()
	if !isStopping && j.record.CommandCount == missing.CommandCount {
		isDecided, isConfirmed := j.rollback.GetConfirmation()
		if !isDecided {
			return false
		}
		if !isConfirmed {
			j.pause(
				causeOther,
				"the work store has no spend mark of this job; mount it, unless it is lost, and then resume the job",
			)
		}
	}
	j.rollback.MissingMark = nil
	return true
}
