package estimator

import (
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

const (
	// A link is busy, or saturated, if its senders wait for it for these parts of a window.
	busyShare      = 0.5
	saturatedShare = 0.8
	// A link that delivers less than onPlanShare of its planned rate is short of its plan.
	onPlanShare = 0.97
	// A rate below outageShare of the estimate is an outage, which leaves the estimate unchanged.
	outageShare = 0.5
	// Down to profileErrorShare of an estimate that only the profile supports, the profile is taken to be wrong.
	profileErrorShare = 0.25
	// unprovenDivisor shortens the wait before a slowdown that does not look like a passing fault may change the fleet.
	unprovenDivisor = 8
	// rampWindowCount is the number of windows in which a newly loaded link may still be in TCP's slow start.
	rampWindowCount = 1
	// recoveryWindowCount consecutive windows prove a recovery. Delayed confirmations can make fewer look fast.
	recoveryWindowCount = 3
	// unlimitedRecoveryShare is the part of its recoveryRate that a link must deliver while it is not the limit.
	unlimitedRecoveryShare = 0.75
	// minOutageMemory is the least time for which an outage that can no longer be observed is assumed to last.
	minOutageMemory = 10 * time.Second
)

// outage is a period in which a link is slow or cut.
type outage struct {
	start, lastSeen time.Time
	rate            units.Gbps
}

// hasExpired reports whether the outage has gone unobserved for minMemory plus twice the time that it had lasted.
func (o *outage) hasExpired(now time.Time, minMemory time.Duration) bool {
	return now.Sub(o.lastSeen) > minMemory+2*o.lastSeen.Sub(o.start)
}

// link estimates one direction between two regions.
type link struct {
	capacity
	// slowdown is nil while the link is healthy.
	slowdown *outage
	// failingSince is the start of the first slowdown since the link last proved healthy.
	failingSince time.Time
	wasHealthy   bool
	// recoveryRate is positive from the start of a slowdown until the link has proved its recovery by delivering that.
	// It stems from the time before the fault, because the slowdown lowers the plan and can lower the estimate.
	recoveryRate units.Gbps
	// unlimitedRecoveryRate suffices too in a window in which the link is not the limit, as in a job that runs below its
	// plan for another reason. It is at least twice the rate at the start of each slowdown.
	unlimitedRecoveryRate units.Gbps
	// fastWindowCount counts the consecutive loaded windows that satisfy isFast.
	fastWindowCount int
	// loadedWindowCount counts the consecutive windows in which the plan used the link.
	loadedWindowCount                   int
	previousPlannedRate, maxPlannedRate units.Gbps
	// unexplainedWindowCount counts the consecutive windows in which it was saturated while its VMs were below their peaks.
	unexplainedWindowCount int
	// unconfirmedRate is a drop that only the previous window has shown.
	unconfirmedRate *units.Gbps
	// missingBytes is how far the consecutive windows of that drop have fallen behind the estimate.
	missingBytes units.Bytes
}

// linkEvidence is one window of a link, per sending VM.
type linkEvidence struct {
	rate, plannedRate units.Gbps
	// measuredRate is rate before any discount for congestion. Only it can prove a recovery.
	measuredRate units.Gbps
	limitedShare float64
	chunkBytes   units.Bytes
	// isSettled is false if a silent or new gateway may have caused the waits.
	isSettled bool
	// hasFullVM is set if a VM at either end is at its limit, and isStarved if another link of a route has an outage.
	hasFullVM, isStarved bool
	// hasVMAtPeak is set if such a VM also carries about the most that it has shown.
	hasVMAtPeak bool
	// hasSubsets is as in Observation.
	hasSubsets bool
}

// isLimit reports whether the link was what limited its rate.
func (e linkEvidence) isLimit() bool {
	// Links share a full VM about evenly, so it cannot explain why one of them is far below its plan.
	minShare := units.Gbps(commonShortfallShare)
	if e.hasSubsets {
		minShare = outlierShare
	}
	isFarBelowPlan := e.rate < minShare*e.plannedRate && !e.isStarved
	return e.isSettled && e.limitedShare >= saturatedShare && (!e.hasFullVM || isFarBelowPlan)
}

// computeUpperBound returns the rate while the link was busy. A saturated link had no more to give.
func (e linkEvidence) computeUpperBound() units.Gbps {
	if e.limitedShare >= saturatedShare {
		return e.rate
	}
	return e.rate / units.Gbps(max(e.limitedShare, 1e-6))
}

// isFast reports whether a window counts toward the proof of a recovery.
func (l *link) isFast(e linkEvidence) bool {
	isUnlimited := e.limitedShare < saturatedShare || e.hasFullVM
	return e.measuredRate >= l.recoveryRate || isUnlimited && e.measuredRate >= l.unlimitedRecoveryRate
}

func (l *link) applyEvidence(now time.Time, e linkEvidence) {
	previousDrop := l.unconfirmedRate
	if previousDrop == nil {
		l.missingBytes = 0
	}
	l.unconfirmedRate = nil
	l.loadedWindowCount++
	l.fastWindowCount++
	if !l.isFast(e) {
		l.fastWindowCount = 0
	}
	plannedRate := e.plannedRate
	if l.loadedWindowCount > 1 && l.slowdown == nil {
		e.plannedRate = min(plannedRate, l.previousPlannedRate) // The window may have begun under the previous plan.
	}
	l.previousPlannedRate = plannedRate
	l.maxPlannedRate = max(l.maxPlannedRate, plannedRate)
	l.unexplainedWindowCount++
	if e.hasVMAtPeak || e.isStarved || !e.isSettled || e.limitedShare < saturatedShare || l.slowdown != nil {
		l.unexplainedWindowCount = 0
	}
	e.hasFullVM = e.hasFullVM && l.unexplainedWindowCount < maxRampWindowCount
	upperBound := e.computeUpperBound()
	isLimit := e.isLimit() && l.loadedWindowCount > rampWindowCount
	isShort := e.rate < onPlanShare*e.plannedRate
	// Behind a full VM, a slow link gets only its planned rate, which is more than it carried during the slowdown.
	if upperBound >= outageShare*l.rate || l.slowdown != nil && e.hasFullVM && !isShort {
		l.recordHealth()
	}
	switch {
	case l.slowdown != nil:
		if isLimit {
			l.slowdown.rate = (l.slowdown.rate + upperBound) / 2
			l.slowdown.lastSeen = now
		}
	case isLimit && isShort && upperBound < (1-stepChange)*l.rate:
		l.unconfirmedRate = &upperBound
		l.missingBytes += (l.rate - upperBound).BytesIn(WindowDuration)
		// Links take turns by chunks, so a shorter lag is no evidence.
		if previousDrop != nil && l.missingBytes >= e.chunkBytes {
			l.applyDrop(now, *previousDrop, upperBound)
		}
	case isLimit && upperBound >= (1-stepChange)*l.rate:
		l.recordLimit(upperBound)
	default:
		l.recordLoad(e.rate)
	}
}

// applyDrop applies two consecutive windows below the estimate. If they disagree, a fault began or ended in one.
func (l *link) applyDrop(now time.Time, first, second units.Gbps) {
	threshold := outageShare * l.rate
	// A link that has yet to recover stays in a slowdown, which expires. A low estimate would never be tested again.
	if l.rate == l.prior && l.recoveryRate == 0 {
		threshold = profileErrorShare * l.rate
	}
	switch {
	case max(first, second) < threshold:
		if l.failingSince.IsZero() {
			l.failingSince = now
		}
		l.slowdown = &outage{start: l.failingSince, lastSeen: now, rate: second}
		l.fastWindowCount = 0
		if l.recoveryRate == 0 {
			l.recoveryRate = min(outageShare*l.rate, onPlanShare*l.maxPlannedRate)
			l.unlimitedRecoveryRate = unlimitedRecoveryShare * l.recoveryRate
		}
		l.unlimitedRecoveryRate = max(l.unlimitedRecoveryRate, second/outageShare)
	case min(first, second) >= outageShare*l.rate, computeDeviation(first, second) <= 2*stepChange:
		l.recordLimit((first + second) / 2)
	}
}

func (l *link) recordHealth() {
	l.slowdown = nil
	l.failingSince = time.Time{}
	l.wasHealthy = true
}

// isPersistentlySlow reports whether the slowdown may change the fleet.
// A link that was never healthy is more likely wrong in the profile than in a fault.
func (l *link) isPersistentlySlow(now time.Time, fleetChangeDelay time.Duration) bool {
	if !l.wasHealthy {
		fleetChangeDelay /= unprovenDivisor
	}
	return l.slowdown != nil && now.Sub(l.slowdown.start) >= fleetChangeDelay
}
