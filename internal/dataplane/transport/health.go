package transport

import (
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// Health says whether the chunks that wait for a link should take another.
type Health uint8

const (
	// Flowing links drain at a substantial part of their usual rate, or have a short backlog.
	Flowing Health = iota
	// Slow links need more than slowDrainTime for their backlog.
	Slow
	// Stalled links need more than stalledDrainTime even for the chunks that are dispatched.
	Stalled
)

const (
	slowRateShare    = 0.25
	slowDrainTime    = 2 * time.Second
	stalledDrainTime = 10 * time.Second
	// healthTickCount covers the reports of several stripes, even at a low planned rate.
	healthTickCount = int(2 * time.Second / tickInterval)
)

// A drainMeter measures a link's rate over the last ticks in which it had chunks to send.
type drainMeter struct {
	// usualBytesPerSecond is the highest planned or measured rate.
	usualBytesPerSecond float64
	// deliveredTotals holds the link's cumulative delivered bytes at each of those ticks.
	deliveredTotals []units.Bytes
}

func (m *drainMeter) recordBusyTick(deliveredBytes units.Bytes) {
	m.deliveredTotals = append(m.deliveredTotals, deliveredBytes)
	if len(m.deliveredTotals) > healthTickCount+1 {
		m.deliveredTotals = m.deliveredTotals[1:]
	}
	m.usualBytesPerSecond = max(m.usualBytesPerSecond, m.computeRate(healthTickCount))
}

// computeRate returns the bytes per second over tickCount ticks, or the usual rate if there were fewer.
func (m *drainMeter) computeRate(tickCount int) float64 {
	last := len(m.deliveredTotals) - 1
	if last < tickCount {
		return m.usualBytesPerSecond
	}
	return float64(m.deliveredTotals[last]-m.deliveredTotals[last-tickCount]) /
		(float64(tickCount) * tickInterval.Seconds())
}

func (m *drainMeter) assessHealth(queuedBytes, inFlightBytes units.Bytes) Health {
	rate := m.computeRate(healthTickCount)
	// The shorter interval shows a recovery sooner. It cannot measure a low rate, because only whole fragments count,
	// and those of several connections may complete together.
	recoveryRate := max(rate, m.computeRate(healthTickCount/4))
	switch {
	case len(m.deliveredTotals) <= healthTickCount || recoveryRate > slowRateShare*m.usualBytesPerSecond:
		return Flowing
	case float64(inFlightBytes) > rate*stalledDrainTime.Seconds():
		return Stalled
	case float64(queuedBytes+inFlightBytes) > rate*slowDrainTime.Seconds():
		return Slow
	}
	return Flowing
}

// sumBacklog returns the bytes of the undispatched chunks, and the undelivered bytes of the dispatched ones.
func (l *link) sumBacklog() (queuedBytes, inFlightBytes units.Bytes) {
	for _, queue := range l.lanes {
		queuedBytes += queue.queuedBytes
	}
	for _, p := range l.peers {
		if p.outbound != nil {
			inFlightBytes += p.outbound.undeliveredBytes
		}
	}
	return queuedBytes, inFlightBytes
}

// recordTick updates the link's statistics, for a tick in which the node had money.
func (l *link) recordTick(now time.Time) {
	if l.waitsOnlyForVM(now) {
		l.isLimited = false
		return
	}
	queuedBytes, inFlightBytes := l.sumBacklog()
	if inFlightBytes > 0 || queuedBytes > 0 && l.isUnreachable() {
		l.drain.recordBusyTick(l.deliveredBytes)
	}
	isPaced := l.isWaitingForPacer || l.isSmoothed() && queuedBytes > 0 && !l.lacksCredit && l.countSendingSessions() > 0
	isBlocked := l.areSessionsCongested(now)
	if isBlocked {
		l.blockedTime += tickInterval
	}
	l.isLimited = !now.Before(l.slowStartEnd) && (isPaced || isBlocked)
	if l.isLimited {
		l.networkLimitedTime += tickInterval
	}
}

// waitsOnlyForVM reports whether the link is idle because older transfers of other links take the VM's whole rate.
func (l *link) waitsOnlyForVM(now time.Time) bool {
	hasFragments := func(p *peer) bool {
		return p.outbound != nil &&
			slices.ContainsFunc(p.outbound.writers, func(w *fragmentWriter) bool { return w.outstandingBytes > 0 })
	}
	return l.isWaitingForPacer && l.pacer.ComputeDelay(now) == 0 && !slices.ContainsFunc(l.peers, hasFragments)
}

// areSessionsCongested reports whether most sessions in use wait for the network. One slow or frozen peer among
// several says nothing about the link, and neither does a saturated CPU at either end, unless the link is stalled.
func (l *link) areSessionsCongested(now time.Time) bool {
	isStalled := l.drain.assessHealth(l.sumBacklog()) == Stalled
	var usedCount, congestedCount int
	for _, s := range l.listReadySessions() {
		if s.peer.isDraining {
			continue
		}
		if s.inFlightBytes > 0 || now.Sub(s.lastDispatchTime) < laneIdleTimeout {
			usedCount++
		}
		mayWaitForCPU := !isStalled && (l.egress.cpu.isSaturated || s.isPeerCPUSaturated)
		if s.waitsForNetwork(now) && !mayWaitForCPU && s.sincePeerRead < 2*heartbeatInterval {
			congestedCount++
		}
	}
	return 2*congestedCount > usedCount
}

func (s *outboundSession) waitsForNetwork(now time.Time) bool {
	isFull := s.inFlightBytes > s.lastChunkBytes && s.isCongested(s.lastChunkBytes)
	// The last fragment may follow a window of others, which takes another transit time.
	isOverdue := s.inFlightBytes > 0 && now.Sub(s.lastAssignTime) > 2*s.deliveryRate.transitTime
	if s.assigningCount > 0 {
		return isOverdue || slices.ContainsFunc(s.writers, (*fragmentWriter).isBlocked)
	}
	return isFull || isOverdue
}
