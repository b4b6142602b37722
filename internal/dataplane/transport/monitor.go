package transport

import (
	"runtime/metrics"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/system"
	"github.com/hopcopy/hopcopy/internal/dataplane/meter"
)

const (
	tickInterval = 50 * time.Millisecond
	// maxTickLatency is the scheduling delay above which a tick counts as a sample of CPU saturation.
	maxTickLatency = 5 * time.Millisecond
	// minBusyShare is the part of its cores that a process uses when it saturates them by itself.
	minBusyShare = 0.5
	// saturationSmoothing is the weight of one sample in the moving average of CPU saturation.
	saturationSmoothing = 0.1
	// Each change of state costs a frame to every peer, so the thresholds have hysteresis.
	saturationOnFraction  = 0.6
	saturationOffFraction = 0.3
)

// A tick is one period of the monitor.
type tick struct {
	now time.Time
	// timeoutStep is tickInterval, or zero while the meter blocks: a lack of money is no fault of the network.
	timeoutStep time.Duration
}

// A monitor drives everything periodic: heartbeats, timeouts, redials, windows and statistics.
type monitor struct {
	*components
	peers             *peerTable
	meter             *meter.Meter
	areProcessorsBusy func() bool
}

func (m monitor) runTicks() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-m.ctx.Done():
			return
		case scheduledTime := <-ticker.C:
			m.handleTick(scheduledTime)
		}
	}
}

// handleTick locks the mutex.
func (m monitor) handleTick(scheduledTime time.Time) {
	t := tick{now: time.Now(), timeoutStep: tickInterval}
	isBusy := t.now.Sub(scheduledTime) > maxTickLatency || m.areProcessorsBusy()
	if m.meter.Snapshot().Blocked > 0 {
		t.timeoutStep = 0
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.cpu.recordSample(isBusy)
	for _, p := range m.peers.byID {
		p.handleTick(t)
	}
	m.egress.handleTick(t)
	m.ingress.limitSenders(m.peers, t.now)
	m.ingress.pool.rebalanceCredit(t.now)
}

// A cpuMonitor tracks whether goroutines of this process mostly wait for a processor.
type cpuMonitor struct {
	busyFraction float64
	isSaturated  bool
}

func (m *cpuMonitor) recordSample(isBusy bool) {
	m.busyFraction *= 1 - saturationSmoothing
	if isBusy {
		m.busyFraction += saturationSmoothing
	}
	m.isSaturated = m.busyFraction > saturationOnFraction || m.isSaturated && m.busyFraction > saturationOffFraction
}

// A processorProbe observes this process. Contention with other processes shows as tick latency instead.
type processorProbe struct{ cpuTime time.Duration }

// areProcessorsBusy is called at every tick, and reports whether goroutines are waiting for a processor. Those of other
// timers that fire with the tick wait too, although only briefly, so the process must also have used minBusyShare.
func (p *processorProbe) areProcessorsBusy() bool {
	previousTime := p.cpuTime
	p.cpuTime = system.ReadCPUTime()
	if (p.cpuTime - previousTime).Seconds() < minBusyShare*float64(system.CountCores())*tickInterval.Seconds() {
		return false
	}
	samples := []metrics.Sample{
		{Name: "/sched/goroutines/runnable:goroutines"},
		{Name: "/sched/goroutines/running:goroutines"},
	}
	metrics.Read(samples)
	return samples[0].Value.Uint64()+samples[1].Value.Uint64() > uint64(system.CountCores())
}

func (p *peer) handleTick(t tick) {
	hasProgress := p.inbound != nil && p.inbound.pollProgress()
	if p.outbound != nil && p.outbound.pollControlProgress() {
		hasProgress = true
	}
	if hasProgress {
		p.markAnswering()
	}
	if s := p.outbound; s != nil {
		if err := s.handleTick(t, hasProgress); err != nil {
			s.end(err)
		}
	}
	if s := p.inbound; s != nil {
		if err := s.advanceTimers(t, hasProgress); err != nil {
			s.end(err)
		}
	}
	p.closeIfIdle()
	p.startProbeIfDue(t.now)
	p.flushMessages()
}
