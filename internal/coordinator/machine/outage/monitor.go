// Package outage names what keeps a job from making progress, decides which VMs it keeps meanwhile, and when it has
// waited for too long. See journal/waiting-out-outages.md.
package outage

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// minDefaultTimeout applies to stores and regions that have answered.
	minDefaultTimeout = 6 * time.Hour
	// minAnnouncementDelay keeps the faults that the controller repairs from the webhook.
	minAnnouncementDelay = 30 * time.Second
)

// Decision is the result of one observation.
type Decision struct {
	// HasStartedWaiting is set if the job had no reason to wait before.
	HasStartedWaiting bool
	// IsAnnounced is set once for each wait that lasts, and HasContinued at the progress that ends such a wait.
	IsAnnounced, HasContinued bool
	// HasWoken is set at the end of a WaitUntil.
	HasWoken bool
	Pause    Reason
}

// Monitor follows the waits of one phase of a job.
type Monitor struct {
	record *wire.JobRecord
	// isChanged is set by a change of record.Wait that a new leader needs.
	isChanged bool
	// reason is that of the last observation. An outage has been the reason since reasonStart.
	reason                                Reason
	reasonStart, lastUpdate, lastProgress time.Time
	// isExempt is set while the wait does not count toward the timeout.
	isExempt bool
	vmReason Reason
	hang     hangDetector
	// crashes has all losses, and faults those that the gateways have caused themselves.
	crashes, faults crashDetector
	probe           probeState
}

// NewMonitor returns a monitor that continues record.Wait, and updates it in place.
func NewMonitor(record *wire.JobRecord) *Monitor {
	m := &Monitor{record: record}
	if !m.isWaitDurable() {
		record.Wait = nil
	}
	return m
}

// isWaitDurable reports whether the end of the wait is stored at once. A short wait causes no write.
func (m *Monitor) isWaitDurable() bool { return m.record.Wait.GetIsAnnounced() || m.HasReleasedVMs() }

// Reset forgets the wait and all observations.
func (m *Monitor) Reset() {
	m.record.Wait = nil
	*m = Monitor{record: m.record}
}

// TakeChange reports whether the record has changed since the last call.
func (m *Monitor) TakeChange() (isChanged bool) {
	isChanged, m.isChanged = m.isChanged, false
	return isChanged
}

// Reason returns what the job waits for. Once it has released its VMs, only progress ends that.
func (m *Monitor) Reason() Reason {
	if !m.HasReleasedVMs() {
		return m.reason
	}
	return m.getRecordedReason()
}

func (m *Monitor) getRecordedReason() Reason {
	wait := m.record.Wait
	return Reason{
		Cause: wait.Cause, Text: wait.Text, Region: wait.Region, LocationIndex: int(wait.LocationIndex),
		IsCapTooLow: wait.IsCapTooLow,
	}
}

// IsWaiting reports whether the job has a Reason.
func (m *Monitor) IsWaiting() bool { return m.Reason().Text != "" }

// DescribeWait returns nil unless the job waits.
func (m *Monitor) DescribeWait(o *Observation) *hopcopyv1.Wait {
	if !m.IsWaiting() {
		return nil
	}
	wait := m.record.Wait
	view := &hopcopyv1.Wait{
		Cause: wait.Cause, Reason: wait.Text, Region: wait.Region, StartTime: timestamppb.New(m.getStart()),
	}
	if !m.isExempt && !wait.IsScheduled {
		view.PauseTime = timestamppb.New(m.computeDeadline(o))
	}
	if wait.Stage == released && wait.NextProbeUnixNanos != 0 {
		view.NextProbeTime = timestamppb.New(time.Unix(0, wait.NextProbeUnixNanos))
	}
	return view
}

// ComputeMaxWaitTime returns for how long a waiting job would wait again after a resumption.
// It is zero if the job waits only for a higher cap or for other jobs.
func (m *Monitor) ComputeMaxWaitTime(o *Observation) time.Duration {
	if !m.IsWaiting() || m.Reason().IsCapTooLow || o.IsQueued || m.record.Wait.IsScheduled {
		return 0
	}
	return m.computeTimeout(o)
}

// ComputeWaitPeriod returns the start and the timeout of a waiting job's wait.
func (m *Monitor) ComputeWaitPeriod(o *Observation) (start time.Time, timeout time.Duration) {
	return m.getStart(), m.computeTimeout(o)
}

// ComputeHangTime returns for how long a job without a Reason has started no store request and received no data.
func (m *Monitor) ComputeHangTime(now time.Time) time.Duration {
	if m.hang.lastWork.IsZero() {
		return 0
	}
	return now.Sub(m.hang.lastWork)
}

// SetVMReason records why the job lacks a VM that it needs in region. An empty text means that it lacks none.
func (m *Monitor) SetVMReason(region, text string) {
	m.vmReason = Reason{}
	if text != "" {
		m.vmReason = Reason{Cause: VMs, Region: region, Text: text}
	}
}

// RecordLoss counts loss toward a crash loop, unless the job has made progress since the region's previous loss.
func (m *Monitor) RecordLoss(loss Loss, lastProgress time.Time) {
	m.crashes.addLoss(loss, lastProgress)
}

// RecordFault counts a loss that the gateway has caused itself toward a pause, unless the job has finished some work
// since the region's previous one.
func (m *Monitor) RecordFault(loss Loss, lastDurableProgress time.Time) {
	m.faults.addLoss(loss, lastDurableProgress)
}

// Update advances the wait, and pauses the job if its outage needs an operator or has lasted too long.
func (m *Monitor) Update(o *Observation) (decision Decision) {
	now := o.Clock.Now()
	if m.record.Wait.GetIsScheduled() {
		return m.updateScheduledWait(now)
	}
	if decision.Pause = m.faults.describeFaultLoop(o); decision.Pause.Text != "" {
		return decision
	}
	wasWaiting := m.IsWaiting()
	if m.isExempt {
		m.record.Wait.ExemptNanos += int64(now.Sub(m.lastUpdate))
	}
	if !m.lastUpdate.IsZero() && o.LastProgress.After(m.lastProgress) && m.record.Wait != nil {
		decision.HasContinued = m.record.Wait.IsAnnounced
		m.isChanged = m.isChanged || m.isWaitDurable()
		m.record.Wait = nil
	}
	m.lastUpdate, m.lastProgress = now, o.LastProgress
	if !m.IsDormant() {
		m.setReason(o, m.findReason(o))
	}
	m.isExempt = m.IsWaiting() && o.IsQueued
	if !m.IsWaiting() {
		return decision
	}
	decision.HasStartedWaiting = !wasWaiting
	if decision.Pause = m.checkTimeout(o); decision.Pause.Text != "" || o.IsCleaningUp {
		return decision
	}
	if wait := m.record.Wait; !wait.IsAnnounced && wait.Cause != OtherJobs &&
		now.Sub(m.getStart())-time.Duration(wait.ExemptNanos) >= max(o.Timers.FleetChangeDelay, minAnnouncementDelay) {
		wait.IsAnnounced, decision.IsAnnounced = true, true
	}
	if !o.IsStopped {
		m.advanceStage(o)
	}
	return decision
}

// setReason starts a wait if there is none. A new attempt that fails again does not restart it.
func (m *Monitor) setReason(o *Observation, reason Reason) {
	if m.reason.Text == "" || reason.Cause == OtherJobs {
		m.reasonStart = o.Clock.Now()
	}
	if m.reason = reason; reason.Text == "" {
		return
	}
	if m.record.Wait == nil {
		start := o.Clock.Now()
		if !m.hang.lastWork.IsZero() && reason.Cause == Stall {
			start = m.hang.getStart(o)
		}
		m.record.Wait = &wire.WaitRecord{StartUnixNanos: start.UnixNano()}
	}
	wait := m.record.Wait
	if wait.Cause != reason.Cause || wait.Region != reason.Region || int(wait.LocationIndex) != reason.LocationIndex {
		wait.HasAnswered = false
	}
	wait.Cause, wait.Region, wait.LocationIndex = reason.Cause, reason.Region, uint32(reason.LocationIndex)
	wait.Text, wait.IsCapTooLow = strings.ToValidUTF8(reason.Text, "\uFFFD"), reason.IsCapTooLow
	wait.HasAnswered = wait.HasAnswered || !o.IsCleaningUp && o.Job.HasAnswered(reason)
}

func (m *Monitor) getStart() time.Time { return time.Unix(0, m.record.Wait.StartUnixNanos) }

// checkTimeout returns the reason for a pause once the wait has timed out.
func (m *Monitor) checkTimeout(o *Observation) Reason {
	if errors.Is(o.LimitRecordFailure, funding.ErrLimitRecordUnaffordable) ||
		errors.Is(o.LimitRecordFailure, store.ErrUnavailable) && !errors.Is(o.LimitRecordFailure, store.ErrOutage) {
		if o.Clock.HasElapsed(m.reasonStart, o.Timers.Replacement) {
			return describeLimitRecordFailure(o.LimitRecordFailure)
		}
		return Reason{}
	}
	timeout := m.computeTimeout(o)
	switch {
	case o.IsQueued, o.Clock.Now().Before(m.computeDeadline(o)):
	case m.getStage() == retrying && m.reason.Text == "" && o.Clock.Since(m.getStageStart()) < computeAttemptTime(o.Timers):
	case o.Clock.HasElapsed(time.Time{}, min(timeout, computeAttemptTime(o.Timers))): // A new leader makes its own.
		reason := m.Reason()
		reason.Text = fmt.Sprintf("no progress for %v: %s", timeout.Round(time.Second), reason.Text)
		return reason
	}
	return Reason{}
}

func (m *Monitor) computeDeadline(o *Observation) time.Time {
	return m.getStart().Add(m.computeTimeout(o)).Add(time.Duration(m.record.Wait.ExemptNanos))
}

// computeTimeout returns how long the job waits without progress before it pauses.
// A canceled or failed job has only its cleanup to lose, which the next job repeats.
func (m *Monitor) computeTimeout(o *Observation) time.Duration {
	timeout := o.Timers.ComputeMinRetryTime()
	switch {
	case o.RetryForSeconds != nil:
		timeout = units.ConvertSeconds(*o.RetryForSeconds)
	case m.record.Wait.HasAnswered:
		timeout = max(o.PlannedDuration, minDefaultTimeout)
	}
	switch {
	case !o.IsCleaningUp:
		return timeout
	case m.vmReason.Text != "":
		return min(timeout, o.Timers.FleetChangeDelay)
	default:
		return min(timeout, o.Timers.ComputeMinRetryTime())
	}
}
