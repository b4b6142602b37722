// Package pacing keeps a sender just below the capacity of a link or a VM, because every retransmitted byte is billed.
// It performs no I/O and reads no clock. See journal/pacing.md.
package pacing

import (
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// SampleInterval is the time between two calls of ApplySample. It exceeds the round trip of any link.
const SampleInterval = 400 * time.Millisecond

const (
	// capacityShare is the part of the estimated capacity that a sender uses between probes.
	capacityShare = 0.985
	// maxDrainPause bounds the pause that empties the bottleneck's queue.
	maxDrainPause = 150 * time.Millisecond

	// The rate is probed upward while the sender uses at least probeUtilization of it.
	probeUtilization = 0.93
	// Below the estimated capacity less suffices, because the sources adapt to a slow link and then never fill it.
	recoveryUtilization = 0.7
	// A backlogged sender below maxLimitedUtilization is limited by its connections.
	maxLimitedUtilization = 0.85
	// A probe's step doubles with each sample without congestion. Signals lag by two samples, so it stays at
	// fineProbeStep while the rate is within fineProbeRange of the expected capacity.
	fineProbeStep  = 0.015
	fineProbeRange = 0.08
	minProbeStep   = 0.005
	maxProbeStep   = 0.25
	// The samples between two probes double with each probe that finds no new capacity.
	minHoldCount = 5
	maxHoldCount = 16

	// These bound one reduction. A sender without a backlog delivers only what it is offered, which is no capacity.
	minBackloggedFactor = 0.8
	minIdleFactor       = 0.97
	minOverflowFactor   = 0.5
	// A congestion episode ends with quietSampleCount samples without a signal.
	quietSampleCount = 20
	// The rate stays above minExpectedShare of the expected one, from which probes recover within seconds.
	minExpectedShare = 0.25
	// A busy host causes delay and light loss within the estimated capacity, and a lower rate is no remedy for them.
	// They count again once heavy loss has forced the rate below refutationShare of the estimate.
	refutationShare  = 0.7
	busyHostDuration = 10 * time.Second
	// These halve a rate in about ten minutes, and in half a minute.
	foundRateDecay     = 0.9995
	suggestedRateDecay = 0.99
)

// A Pacer spaces writes at a rate that follows the network. The zero value imposes no limit.
type Pacer struct {
	// The rates are in bytes per second.
	rate float64
	// foundRate is the highest recent capacity. suggestedRate decays much faster once the pacer has seen congestion.
	foundRate, suggestedRate float64
	// estimatedRate follows the highest estimate of the capacity. A lower one may only reflect this pacer's own rate.
	estimatedRate float64
	// isEstimateRefuted is true after losses have forced the rate far below estimatedRate, until it is near it again.
	isEstimateRefuted bool
	// busyTime is when the host was last busy.
	busyTime time.Time
	Schedule

	detector          congestionDetector
	hasSeenCongestion bool
	// isSettling is true for the sample after a reduction, which still shows the signals of the earlier rate.
	isSettling bool
	// The current congestion episode has lowered the rate from uncongestedRate, and what is sent from effectiveRate.
	uncongestedRate, effectiveRate float64
	quietCount                     int

	probeStep float64
	// remainingHoldCount counts down from holdCount, which belongs to the capacity estimate heldRate.
	holdCount, remainingHoldCount int
	heldRate                      float64
}

// SuggestCapacity raises the rate to just below capacity, unless the pacer has found the capacity by itself.
func (p *Pacer) SuggestCapacity(capacity units.Gbps) {
	p.estimatedRate = max(p.estimatedRate, capacityShare*capacity.BytesPerSecond())
	if !p.hasSeenCongestion {
		p.suggestedRate = max(p.suggestedRate, p.estimatedRate)
		p.rate = max(p.rate, p.suggestedRate)
	}
}

// RecordBusyHost records that this host runs its timers late, and so sends and acknowledges in bursts.
func (p *Pacer) RecordBusyHost(now time.Time) { p.busyTime = now }

// GetBytesPerSecond returns the rate, or zero if there is no limit.
func (p *Pacer) GetBytesPerSecond() float64 { return p.rate }

// RecordWrite delays the next write by the time that size takes at the rate.
func (p *Pacer) RecordWrite(size units.Bytes, now time.Time) {
	if p.rate > 0 {
		p.PostponeWrites(units.ConvertSeconds(float64(size)/p.rate), now)
	}
}

// ApplySample adapts the rate. It reports whether the sender's connections were the limit: they waited for TCP, and
// stayed well below the rate without congestion.
func (p *Pacer) ApplySample(sample Sample, now time.Time) (isConnectionLimited bool) {
	if p.rate == 0 || sample.SentBytes == 0 {
		return false
	}
	sentRate := float64(sample.SentBytes) / sample.Duration.Seconds()
	p.foundRate *= foundRateDecay
	if p.hasSeenCongestion {
		p.suggestedRate *= suggestedRateDecay
	}
	if p.isSettling {
		p.isSettling = false
		return false
	}
	p.isEstimateRefuted = p.rate < refutationShare*p.estimatedRate || p.isEstimateRefuted && p.rate < p.estimatedRate
	isHostBusy := now.Sub(p.busyTime) < busyHostDuration
	isTolerant := isHostBusy && p.rate <= p.estimatedRate && !p.isEstimateRefuted
	if p.detector.detectCongestion(sample.Signals, isTolerant) {
		previousRate := p.rate
		p.reduceRate(sample, sentRate, now)
		if isHostBusy && previousRate > p.estimatedRate {
			p.rate = max(p.rate, p.estimatedRate) // The signals of a probe do not refute the estimate.
		}
		return false
	}
	p.quietCount++
	if p.quietCount >= quietSampleCount {
		p.uncongestedRate = 0
	}
	switch {
	case p.remainingHoldCount > 0:
		p.remainingHoldCount--
	case sentRate >= probeUtilization*p.rate, p.rate < p.estimatedRate && sentRate >= recoveryUtilization*p.rate:
		p.raiseRate(sample.Signals)
	default:
		p.probeStep = 0
	}
	return sample.IsBacklogged && sample.IsBlocked && sentRate < maxLimitedUtilization*p.rate
}

func (p *Pacer) getExpectedRate() float64 { return max(p.foundRate, p.suggestedRate) }

func (p *Pacer) raiseRate(signals Signals) {
	p.probeStep = min(max(2*p.probeStep, minProbeStep), maxProbeStep)
	if gap := p.getExpectedRate()/p.rate - 1; gap > -fineProbeRange {
		p.probeStep = min(p.probeStep, max(gap/2, fineProbeStep))
	}
	if p.detector.computeExcessDelay(signals) > maxQueueDelay/2 {
		p.probeStep = min(p.probeStep, fineProbeStep)
	}
	p.rate *= 1 + p.probeStep
}

// reduceRate is also the experiment that tells the sender's own congestion from other loss and delay.
func (p *Pacer) reduceRate(sample Sample, sentRate float64, now time.Time) {
	const pacedUtilization = 0.9
	p.hasSeenCongestion = true
	lastStep := p.probeStep
	p.probeStep = 0
	p.quietCount = 0
	isBelowRate := sample.IsBacklogged && sample.IsBlocked && sentRate < pacedUtilization*p.rate
	if p.uncongestedRate == 0 || isBelowRate {
		p.effectiveRate = 0
		p.detector.startExperiment()
	}
	p.effectiveRate = max(p.effectiveRate, min(p.rate, sentRate))
	p.uncongestedRate = max(p.uncongestedRate, p.rate)
	minRate := minExpectedShare * p.getExpectedRate()
	conclusiveRate := max(p.effectiveRate*(1-p.detector.computeConclusiveReduction(sample.Signals)),
		minRate/pacedUtilization)
	if !isBelowRate && p.rate <= conclusiveRate {
		p.detector.acceptAsBackground(sample.Signals)
		p.rate = max(p.rate, min(p.uncongestedRate, p.getExpectedRate()))
		p.uncongestedRate = 0
		p.remainingHoldCount = minHoldCount
		return
	}
	minFactor := p.computeMinFactor(sample, sentRate)
	// What was sent overstates the capacity by what a probe has queued, and by what was lost.
	maxRate := p.rate * min(1/(1+lastStep), max(1-p.detector.computeExcessLoss(sample.Signals), minBackloggedFactor))
	p.rate = max(min(max(capacityShare*min(sentRate, p.rate), minFactor*p.rate), maxRate), minRate)
	p.foundRate = max(p.foundRate, min(p.rate, sentRate))
	p.suggestedRate = min(p.suggestedRate, (1+fineProbeRange)*p.rate)
	p.isSettling = true
	p.PostponeWrites(min(p.detector.computeExcessDelay(sample.Signals), maxDrainPause), now)
	p.scheduleProbe()
}

// computeMinFactor bounds one reduction of the rate.
func (p *Pacer) computeMinFactor(sample Sample, sentRate float64) float64 {
	const lossWeight = 5
	factor := minIdleFactor
	if sample.IsBacklogged {
		factor = minBackloggedFactor
	}
	// A queue that overflows at a low mean rate shows that the rate is far above the capacity.
	isOverflowing := sample.RetransmissionCount > 0 && p.detector.computeExcessDelay(sample.Signals) > maxQueueDelay
	switch {
	case !isOverflowing || sentRate >= minBackloggedFactor*p.rate:
		return factor
	case sample.IsBacklogged && sample.IsBlocked:
		return minOverflowFactor
	}
	return min(factor, max(1-lossWeight*p.detector.computeHeavyLoss(sample.Signals), minOverflowFactor))
}

// scheduleProbe probes rarely while the capacity is stable, and soon while the rate is below the expected one.
func (p *Pacer) scheduleProbe() {
	const stableRatio = 0.97
	if min(p.rate, p.heldRate) >= stableRatio*max(p.rate, p.heldRate, p.getExpectedRate()) {
		p.holdCount = min(2*p.holdCount, maxHoldCount)
	} else {
		p.holdCount = minHoldCount
	}
	p.heldRate = p.rate
	p.remainingHoldCount = p.holdCount
}
