package storage

import (
	"strings"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// MigrateJobRecord converts the sentences by which format version 1 marked a stale listing and the cause of a stop.
// It also adds the completed destinations of a done job, which that version did not store.
func MigrateJobRecord(record *wire.JobRecord) {
	record.StopCause = MigrateStopCause(record.StopCause, record.Job.Reason)
	if record.StateLoss == "the source or a destination may have changed while the job was stopped" {
		record.StateLoss = ""
		record.IsListingStale = true
	}
	if job := record.Job; job.State == hopcopyv1.JobState_JOB_STATE_DONE && !job.Spec.GetDryRun() {
		record.CompletedMask = 1<<len(job.Spec.GetDestinations()) - 1
	}
}

// MigrateStopCause derives the cause from reason for format version 1, which stored only the sentence.
func MigrateStopCause(stored wire.StopCause, reason string) wire.StopCause {
	switch {
	case stored != wire.StopCause_STOP_CAUSE_UNSPECIFIED || reason == "":
		return stored
	case reason == "paused on request":
		return wire.StopCause_STOP_CAUSE_REQUEST
	case strings.Contains(reason, "the cap "):
		return wire.StopCause_STOP_CAUSE_CAP
	default:
		return wire.StopCause_STOP_CAUSE_OTHER
	}
}
