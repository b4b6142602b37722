// Package hopcopyv1 holds the protobuf messages of the public job API.
package hopcopyv1

import (
	"cmp"
	"strings"

	timestamppb "google.golang.org/protobuf/types/known/timestamppb"
)

// Name returns the state as users see it, such as "running".
func (x JobState) Name() string { return strings.ToLower(strings.TrimPrefix(x.String(), "JOB_STATE_")) }

// IsActive reports whether a job in this state may rent VMs.
func (x JobState) IsActive() bool {
	return x == JobState_JOB_STATE_LISTING || x == JobState_JOB_STATE_RUNNING
}

// IsUnfinished reports whether a job in the state is active or can be resumed.
func (x JobState) IsUnfinished() bool { return x.IsActive() || x == JobState_JOB_STATE_PAUSED }

// ListUnfinishedStates returns the states for which IsUnfinished holds.
func ListUnfinishedStates() []JobState {
	return []JobState{JobState_JOB_STATE_LISTING, JobState_JOB_STATE_RUNNING, JobState_JOB_STATE_PAUSED}
}

// IsTerminal reports whether a job in this state has ended and cannot be resumed.
func (x JobState) IsTerminal() bool {
	return x == JobState_JOB_STATE_DONE || x == JobState_JOB_STATE_FAILED || x == JobState_JOB_STATE_REFUSED ||
		x == JobState_JOB_STATE_CANCELED
}

// HasPendingNotification reports whether the webhook has yet to accept an event of the job.
func (x *Job) HasPendingNotification() bool { return x.GetPendingNotificationCount() > 0 }

// GetStartTime returns a time after the end of all earlier jobs with the same keys, and before the job's first listing.
func (x *Job) GetStartTime() *timestamppb.Timestamp {
	return cmp.Or(x.GetWaitEndTime(), x.GetSubmitTime())
}
