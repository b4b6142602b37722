// Package outage names what keeps a job from making progress, and decides when it has waited for too long.
package outage

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/store"
)

// Observation is the state of a job that needs gateways.
type Observation struct {
	Clock        *policy.Clock
	Timers       policy.Timers
	LastProgress time.Time
	// WorkCount changes whenever a gateway starts a store request or receives data.
	WorkCount int64

	// MarkFailure is the error of the last write of a spend mark.
	MarkFailure error
	// Each of these is empty unless a task is being retried, a separation was refused or the plan must wait.
	RetryCause, SeparationRefusal string
	PlanWait                      Reason
	Cuts                          []profile.LinkKey
	AreLinksStalled               bool
	// IsQueued is set while the job waits, at no cost, for other jobs to release their VMs.
	IsQueued bool

	PlannedDuration time.Duration
	// RetryForSeconds is nil unless the job has --retry-for.
	RetryForSeconds *float64
	// IsCleaningUp is set for a canceled or failed job.
	IsCleaningUp bool
}

// Reason says why a job waits or pauses. The zero value means that it does not.
type Reason struct {
	Text        string
	IsCapTooLow bool
}

// Decision is the result of one observation.
type Decision struct {
	// HasStartedWaiting is set if the job had no reason to wait before.
	HasStartedWaiting bool
	Pause             Reason
}

// Monitor follows the outages of one phase of a job. The zero value knows of none.
type Monitor struct {
	reason    Reason
	start     time.Time
	vmReason  string
	wasQueued bool
	hang      hangDetector
	crashes   crashDetector
}

// Reason returns what the job waits for.
func (m *Monitor) Reason() Reason { return m.reason }

// IsWaiting reports whether the job has a Reason.
func (m *Monitor) IsWaiting() bool { return m.reason.Text != "" }

// ComputeMaxWaitTime returns for how long a waiting job would wait again after a resumption.
// It is zero if the job waits only for a higher cap or for other jobs.
func (m *Monitor) ComputeMaxWaitTime(o *Observation) time.Duration {
	if m.reason.IsCapTooLow || o.IsQueued {
		return 0
	}
	return m.computeRetryTimeout(o)
}

// ComputeHangTime returns for how long a job without a Reason has started no store request and received no data.
func (m *Monitor) ComputeHangTime(now time.Time) time.Duration {
	if m.hang.lastWork.IsZero() {
		return 0
	}
	return now.Sub(m.hang.lastWork)
}

// SetVMReason records why the job lacks a VM that it needs. An empty text means that it lacks none.
func (m *Monitor) SetVMReason(text string) { m.vmReason = text }

// RecordLoss counts loss toward a crash loop, unless the job has made progress since the region's previous loss.
func (m *Monitor) RecordLoss(loss Loss, lastProgress time.Time) {
	m.crashes.addLoss(loss, lastProgress)
}

// Update pauses the job if its outage needs an operator or has lasted too long.
func (m *Monitor) Update(o *Observation) Decision {
	wasWaiting := m.IsWaiting()
	m.reason = m.findReason(o)
	if !m.IsWaiting() {
		return Decision{Pause: m.hang.detectHang(o, m.computeRetryTimeout(o))}
	}
	if !wasWaiting {
		m.hang = hangDetector{}
		// A new attempt that fails again does not restart the wait.
		if !m.start.After(o.LastProgress) {
			m.start = o.Clock.Now()
		}
	}
	if m.wasQueued && !o.IsQueued {
		m.start = o.Clock.Now() // The wait for other jobs does not count against the start of a VM.
	}
	m.wasQueued = o.IsQueued
	if o.IsQueued {
		m.start = o.Clock.Now()
		return Decision{HasStartedWaiting: !wasWaiting}
	}
	return Decision{HasStartedWaiting: !wasWaiting, Pause: m.checkTimeout(o)}
}

func (m *Monitor) findReason(o *Observation) Reason {
	if err := o.MarkFailure; err != nil {
		return Reason{"the work store is not writable: " + err.Error(), errors.Is(err, funding.ErrMarkUnaffordable)}
	}
	switch cause := cmp.Or(o.RetryCause, m.vmReason, m.crashes.describeCrashLoop(o)); {
	case cause != "":
		return Reason{Text: cmp.Or(o.SeparationRefusal, cause)}
	case o.Clock.Since(o.LastProgress) < o.Timers.Suspicion:
		return Reason{}
	case o.SeparationRefusal != "":
		return Reason{Text: o.SeparationRefusal}
	case len(o.Cuts) > 0:
		text := fmt.Sprintf("link %v is unreachable", o.Cuts[0])
		if o.PlanWait.Text != "" {
			text += ", and " + o.PlanWait.Text
		}
		return Reason{text, o.PlanWait.IsCapTooLow}
	case o.AreLinksStalled:
		return Reason{Text: "no link delivers anything"}
	default:
		return o.PlanWait
	}
}

// checkTimeout returns the reason for a pause once the wait has timed out.
func (m *Monitor) checkTimeout(o *Observation) Reason {
	switch timeout := m.computeRetryTimeout(o); {
	case errors.Is(o.MarkFailure, funding.ErrMarkUnaffordable),
		errors.Is(o.MarkFailure, store.ErrUnavailable) && !errors.Is(o.MarkFailure, store.ErrOutage):
		if o.Clock.HasElapsed(m.start, o.Timers.Replacement) {
			return m.reason
		}
	case o.Clock.HasElapsed(m.start, timeout) && o.Clock.HasElapsed(o.LastProgress, timeout):
		return Reason{describeTimeout(timeout, m.reason.Text), m.reason.IsCapTooLow}
	}
	return Reason{}
}

// computeRetryTimeout returns how long the job waits without progress before it pauses.
// A canceled or failed job has only its cleanup to lose, which the next job repeats.
func (m *Monitor) computeRetryTimeout(o *Observation) time.Duration {
	timeout := o.Timers.ComputeDefaultRetryTime(o.PlannedDuration)
	if o.RetryForSeconds != nil {
		timeout = units.ConvertSeconds(*o.RetryForSeconds)
	}
	switch {
	case !o.IsCleaningUp:
		return timeout
	case m.vmReason != "":
		return min(timeout, o.Timers.Persistence)
	default:
		return min(timeout, o.Timers.ComputeDefaultRetryTime(0))
	}
}

func describeTimeout(timeout time.Duration, cause string) string {
	return fmt.Sprintf("no progress for %v: %s", timeout.Round(time.Second), cause)
}
