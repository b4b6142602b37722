package outage

import (
	"math"
	"time"

	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	holding  = wire.WaitStage_WAIT_STAGE_UNSPECIFIED
	released = wire.WaitStage_WAIT_STAGE_RELEASED
	probing  = wire.WaitStage_WAIT_STAGE_PROBING
	retrying = wire.WaitStage_WAIT_STAGE_RETRYING

	// The interval between probes is the age of the wait divided by probeIntervalDivisor, up to maxProbeInterval.
	// A small slack lengthens it, up to that age.
	probeIntervalDivisor = 20
	maxProbeInterval     = 15 * time.Minute
)

// probeState is what is known of the present probe.
type probeState int

const (
	probePending probeState = iota
	probeSucceeded
	probeFailed
	// retryRequested skips the probe.
	retryRequested
)

func (m *Monitor) getStage() wire.WaitStage { return m.record.Wait.GetStage() }

func (m *Monitor) getStageStart() time.Time { return time.Unix(0, m.record.Wait.StageStartUnixNanos) }

// HasReleasedVMs reports whether the job has released its VMs since its last progress.
func (m *Monitor) HasReleasedVMs() bool { return m.getStage() != holding }

// IsDormant reports whether the job does none of its work, and has no VM other than that of a probe.
func (m *Monitor) IsDormant() bool { return m.getStage() == released || m.getStage() == probing }

// IsProbing reports whether one VM tests the region or the store of the Reason.
func (m *Monitor) IsProbing() bool { return m.getStage() == probing }

// NeedsProbeResult reports whether the job is probing, and RecordProbe has not been called.
func (m *Monitor) NeedsProbeResult() bool { return m.IsProbing() && m.probe == probePending }

// RecordProbe applies the result of the present probe.
func (m *Monitor) RecordProbe(hasSucceeded bool) {
	if !m.NeedsProbeResult() {
		return
	}
	if m.probe = probeFailed; hasSucceeded {
		m.probe = probeSucceeded
	}
}

// RetryNow makes a dormant job attempt its work.
func (m *Monitor) RetryNow() { m.probe = retryRequested }

// WaitUntil makes the job release its VMs now, and continue its phase at wakeTime or after RetryNow.
func (m *Monitor) WaitUntil(reason Reason, now, wakeTime time.Time) {
	m.Reset()
	m.record.Wait = &wire.WaitRecord{
		Cause: reason.Cause, Text: reason.Text, Region: reason.Region, StartUnixNanos: now.UnixNano(), IsScheduled: true,
	}
	m.setStage(released, now)
	m.record.Wait.NextProbeUnixNanos = wakeTime.UnixNano()
}

func (m *Monitor) updateScheduledWait(now time.Time) Decision {
	wait := m.record.Wait
	if now.UnixNano() >= wait.NextProbeUnixNanos || m.probe == retryRequested {
		m.Reset()
		m.isChanged = true
		return Decision{HasContinued: true, HasWoken: true}
	}
	isNew := !wait.IsAnnounced
	wait.IsAnnounced = true
	return Decision{IsAnnounced: isNew}
}

// computeHoldTime returns for how long a reason must last before VMs are released. It leaves time to separate a
// destination, and for new VMs to boot and connect.
func computeHoldTime(timers policy.Timers) time.Duration {
	return timers.FleetChangeDelay + 3*timers.Handshake
}

// computeProbeTimeout returns the time after which a probe whose VM has not answered has failed.
func computeProbeTimeout(timers policy.Timers) time.Duration {
	return policy.MaxBootTimeouts * policy.ComputeBootTimeout(timers.Boot)
}

// computeAttemptTime returns the time in which a probe and a retry succeed after an outage.
func computeAttemptTime(timers policy.Timers) time.Duration {
	return policy.ComputeBootTimeout(timers.Boot) + computeHoldTime(timers)
}

// isCauseVisible reports whether the coordinator itself sees that the recorded cause lasts.
func (m *Monitor) isCauseVisible(o *Observation) bool {
	return o.LimitRecordFailure != nil || o.Job.IsProviderDown(m.record.Wait.Region)
}

func (m *Monitor) advanceStage(o *Observation) {
	wait, now := m.record.Wait, o.Clock.Now()
	// The last attempt lasts until the deadline, so that an outage that ends before it pauses nothing.
	lastProbeTime := m.computeDeadline(o).Add(-computeAttemptTime(o.Timers))
	mayRelease := now.Before(lastProbeTime)
	switch {
	case !m.IsDormant():
		hasLasted := m.reason.Text != "" && o.Clock.HasElapsed(m.reasonStart, computeHoldTime(o.Timers))
		if hasLasted && mayRelease && o.Job.IsFleetIdle() {
			m.releaseVMs(o, lastProbeTime)
		}
	case m.probe == retryRequested || m.probe == probeSucceeded:
		m.setStage(retrying, now)
	case wait.Stage == probing:
		if o.IsQueued {
			wait.StageStartUnixNanos = now.UnixNano()
		}
		hasFailed := m.probe == probeFailed || o.Clock.HasElapsed(m.getStageStart(), computeProbeTimeout(o.Timers))
		if hasFailed && mayRelease {
			m.releaseVMs(o, lastProbeTime)
		} else if hasFailed {
			m.setStage(retrying, now)
		}
	case now.UnixNano() < wait.NextProbeUnixNanos:
	case m.isCauseVisible(o):
		if o.LimitRecordFailure != nil {
			m.setReason(o, describeLimitRecordFailure(o.LimitRecordFailure))
		}
		wait.NextProbeUnixNanos = 0
	case wait.NextProbeUnixNanos == 0 || wait.Region == "" || o.Job.CountAffordableProbes(wait.Region) < 1:
		// Without slack, the plan of a retry shows whether the job can still finish.
		m.setStage(retrying, now)
	default:
		m.setStage(probing, now)
	}
}

func (m *Monitor) setStage(stage wire.WaitStage, now time.Time) {
	wait := m.record.Wait
	wait.Stage, wait.StageStartUnixNanos, wait.NextProbeUnixNanos = stage, now.UnixNano(), 0
	m.isChanged = true
	m.probe, m.reason, m.vmReason, m.hang = probePending, Reason{}, Reason{}, hangDetector{}
	m.reasonStart = now
}

func (m *Monitor) releaseVMs(o *Observation, lastProbeTime time.Time) {
	now, region := o.Clock.Now(), m.record.Wait.Region
	if m.getStage() == retrying {
		region = "" // The next probe may succeed too, and then be followed by another retry.
	}
	m.setStage(released, now)
	if !m.isCauseVisible(o) {
		interval := computeProbeInterval(now.Sub(m.getStart()), lastProbeTime.Sub(m.getStart()),
			o.Job.CountAffordableProbes(region))
		interval = max(interval, o.Timers.Replacement+o.Timers.Boot)
		m.record.Wait.NextProbeUnixNanos = min(now.Add(interval).UnixNano(), lastProbeTime.UnixNano())
	}
}

// computeProbeInterval returns the time until the next probe of a wait that has lasted for age. If probeCount probes at
// the usual intervals would end before maxAge, it spaces them geometrically up to maxAge.
func computeProbeInterval(age, maxAge time.Duration, probeCount float64) time.Duration {
	growth := min(math.Pow(float64(maxAge)/float64(max(age, 1)), 1/max(probeCount, 1)), 2)
	return max(min(age/probeIntervalDivisor, maxProbeInterval), time.Duration(float64(age)*(growth-1)))
}

// EstimateMinProbeCount returns the number of probes in a wait of maxWaitTime without slack.
func EstimateMinProbeCount(timers policy.Timers, maxWaitTime time.Duration) float64 {
	return math.Ceil(math.Log2(1 + float64(maxWaitTime)/float64(computeHoldTime(timers))))
}

// EstimateProbeDuration returns for how long a failing probe or retry keeps its VMs.
func EstimateProbeDuration(timers policy.Timers) time.Duration {
	return max(computeProbeTimeout(timers), timers.Boot+computeHoldTime(timers))
}
