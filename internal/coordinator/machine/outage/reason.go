package outage

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

// Short names for the causes, which wait.proto documents.
const (
	Store     = hopcopyv1.WaitCause_WAIT_CAUSE_STORE
	WorkStore = hopcopyv1.WaitCause_WAIT_CAUSE_WORK_STORE
	VMs       = hopcopyv1.WaitCause_WAIT_CAUSE_VMS
	Network   = hopcopyv1.WaitCause_WAIT_CAUSE_NETWORK
	OtherJobs = hopcopyv1.WaitCause_WAIT_CAUSE_OTHER_JOBS
	Stall     = hopcopyv1.WaitCause_WAIT_CAUSE_STALL
)

// Reason says why a job waits or pauses. The zero value means that it does not.
type Reason struct {
	Cause hopcopyv1.WaitCause
	Text  string
	// Region is where one VM can show that the cause has ended. It is empty if that takes a VM in each region.
	Region string
	// LocationIndex is that of a Store in JobSpec.ListLocations.
	LocationIndex int
	IsCapTooLow   bool
}

// Observation is the state of a job that needs gateways.
type Observation struct {
	Clock  *policy.Clock
	Timers policy.Timers
	// LastProgress and LastDurableProgress are as in dispatch.Dispatcher.
	LastProgress, LastDurableProgress time.Time
	// WorkCount changes whenever a gateway starts a store request or receives data.
	WorkCount int64

	// LimitRecordFailure is the error of the last write of a spend limit record.
	LimitRecordFailure error
	// Each of these is empty unless a task is being retried, the plan must wait or a separation was refused.
	TaskFailure, PlanWait Reason
	SeparationRefusal     string
	TaskFailureTime       time.Time
	Cuts                  []profile.LinkKey
	AreLinksStalled       bool
	// SilentRegion is a needed endpoint region without an active gateway, or empty.
	SilentRegion string
	// IsQueued is set while the job waits, at no cost, for other jobs to release their VMs. IsBlockedByJobs is also set
	// while it does so with VMs of its own.
	IsQueued, IsBlockedByJobs bool

	PlannedDuration time.Duration
	// RetryForSeconds is nil unless the job has --retry-for.
	RetryForSeconds *float64
	// IsCleaningUp is set for a canceled or failed job.
	IsCleaningUp bool
	// IsStopped is set for a job that has only the limit record of its stop left to write.
	IsStopped bool
	Job       Job
}

// Job answers the questions that arise only during a wait.
type Job interface {
	// HasAnswered reports whether the store or the region of reason is known to exist.
	HasAnswered(reason Reason) bool
	// IsFleetIdle reports whether the job's VMs have cost more since its last progress than replacing them would.
	IsFleetIdle() bool
	// IsProviderDown reports whether the provider states that it can start no VM in region, or does not answer.
	IsProviderDown(region string) bool
	// CountAffordableProbes returns the number of probes that the cap's slack pays for, each with one VM in region or,
	// if that is empty, in each region of the job.
	CountAffordableProbes(region string) float64
}

func describeLimitRecordFailure(err error) Reason {
	return Reason{
		Cause: WorkStore, Text: "the work store is not writable: " + err.Error(),
		IsCapTooLow: errors.Is(err, funding.ErrLimitRecordUnaffordable),
	}
}

// findReason returns the zero value unless o, or what the monitor was told, shows a reason to wait.
func (m *Monitor) findReason(o *Observation) Reason {
	if o.LimitRecordFailure != nil {
		return describeLimitRecordFailure(o.LimitRecordFailure)
	}
	taskFailure := o.TaskFailure
	if m.getStage() == retrying && o.TaskFailureTime.Before(m.getStageStart()) {
		taskFailure = Reason{} // The present attempt has not failed.
	}
	reason := cmp.Or(taskFailure, m.vmReason, m.crashes.describeCrashLoop(o))
	if reason.Text == "" && o.Clock.Since(o.LastProgress) >= o.Timers.Suspicion {
		reason = findNetworkReason(o)
	}
	if reason.Text == "" {
		reason = m.hang.detectHang(o)
	} else {
		m.hang = hangDetector{}
		reason.Text = cmp.Or(o.SeparationRefusal, reason.Text)
	}
	if reason.Text != "" && reason.Cause != Store && (o.IsQueued || o.IsBlockedByJobs) {
		reason.Cause = OtherJobs
	}
	if reason.Cause == Network || reason.Cause == Stall {
		reason.Region = o.SilentRegion
	}
	return reason
}

func findNetworkReason(o *Observation) Reason {
	switch {
	case o.SeparationRefusal != "":
		return Reason{Cause: Network, Text: o.SeparationRefusal}
	case len(o.Cuts) > 0:
		text := fmt.Sprintf("link %v is unreachable", o.Cuts[0])
		if o.PlanWait.Text != "" {
			text += ", and " + o.PlanWait.Text
		}
		return Reason{Cause: Network, Text: text, IsCapTooLow: o.PlanWait.IsCapTooLow}
	case o.AreLinksStalled:
		return Reason{Cause: Network, Text: "no link delivers anything"}
	default:
		return o.PlanWait
	}
}
