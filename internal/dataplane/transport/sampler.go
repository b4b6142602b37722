package transport

import (
	"cmp"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/meter"
	"github.com/hopcopy/hopcopy/internal/dataplane/pacing"
)

const (
	// A link doubles its connections after wideningSampleCount consecutive samples in which they were its limit,
	// up to maxWideningFactor times the planned count or to minWideningLimit, whichever is more.
	wideningSampleCount = 4
	maxWideningFactor   = 2
	minWideningLimit    = 128
	// minBackloggedShare is the part of a sample that a link must be network-limited to count as backlogged.
	minBackloggedShare = 0.8
	// A host is busy if busyHostFraction of its ticks wait for a processor.
	busyHostFraction = 0.2
	// A peer has a queue of its own if its delay exceeds that of the link's other peers by minPeerDelay.
	minPeerDelay = 12 * time.Millisecond
)

// An observationTable sums the counts of each session's connections, and keeps their least delay.
type observationTable map[*outboundSession]meter.PathObservation

func (t observationTable) addObservation(s *outboundSession, observation meter.PathObservation) {
	if sum, exists := t[s]; exists {
		observation.SentBytes += sum.SentBytes
		observation.SegmentCount += sum.SegmentCount
		observation.RetransmissionCount += sum.RetransmissionCount
		observation.QueueDelay = min(observation.QueueDelay, sum.QueueDelay)
	}
	t[s] = observation
}

func (t observationTable) removeJitter(filter *pacing.JitterFilter) {
	var total pacing.Signals
	for _, observation := range t {
		total.SegmentCount += float64(observation.SegmentCount)
		total.RetransmissionCount += float64(observation.RetransmissionCount)
	}
	filter.ApplyCounts(total)
	for s, observation := range t {
		observation.QueueDelay = filter.FilterDelay(observation.QueueDelay)
		t[s] = observation
	}
}

// A sampler feeds the pacers with the kernel's view of the data connections.
type sampler struct {
	*components
	peers  *peerTable
	jitter *pacing.JitterFilter
}

func (s sampler) runSamples() {
	for startTime := time.Now(); concurrent.Sleep(s.ctx, pacing.SampleInterval) == nil; {
		observations := observationTable{}
		for session, conns := range s.listDataConnections() {
			for _, conn := range conns {
				if observation := conn.ObservePath(); observation.SegmentCount > 0 {
					observations.addObservation(session, observation)
				}
			}
		}
		observations.removeJitter(s.jitter)
		now := time.Now()
		s.applyObservations(observations, now.Sub(startTime), now)
		startTime = now
	}
}

// listDataConnections locks the mutex.
func (s sampler) listDataConnections() map[*outboundSession][]*meter.Conn {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	conns := map[*outboundSession][]*meter.Conn{}
	for _, p := range s.peers.byID {
		if p.outbound == nil {
			continue
		}
		for _, w := range p.outbound.writers {
			if w.connection != nil {
				conns[p.outbound] = append(conns[p.outbound], w.connection.socket.Conn)
			}
		}
	}
	return conns
}

// applyObservations locks the mutex.
func (s sampler) applyObservations(observations observationTable, duration time.Duration, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.cpu.busyFraction > busyHostFraction {
		s.egress.queue.pacer.RecordBusyHost(now)
		for _, l := range s.egress.links {
			l.pacer.RecordBusyHost(now)
		}
	}
	var samples []pacing.Sample
	for _, l := range s.egress.links {
		sample := l.takeSample(observations, duration)
		l.recordDemand(sample)
		samples = append(samples, sample)
		isConnectionLimited := l.pacer.ApplySample(sample, now)
		l.adaptConnectionCount(isConnectionLimited && sample.SegmentCount > 0)
		s.logSample(l.region, sample, &l.pacer)
	}
	sample := pacing.CombineSamples(samples)
	sample.IsBacklogged = s.egress.queue.isSaturated()
	s.egress.queue.pacer.ApplySample(sample, now)
	s.logSample("", sample, &s.egress.queue.pacer)
}

func (s sampler) logSample(region string, sample pacing.Sample, pacer *pacing.Pacer) {
	if sample.SegmentCount > 0 {
		s.logger.Debug("pacing", "region", region, "sent", units.ComputeRate(sample.SentBytes, sample.Duration), "backlogged",
			sample.IsBacklogged, "retransmissions", sample.RetransmissionCount, "queue_delay", sample.QueueDelay, "next_rate",
			units.ComputeRate(units.Bytes(pacer.GetBytesPerSecond()), time.Second))
	}
}

// takeSample summarizes the interval since the last call. A link without observations shows no congestion.
func (l *link) takeSample(observations observationTable, duration time.Duration) pacing.Sample {
	limitedTime := l.networkLimitedTime - l.sampledLimitedTime
	sample := pacing.Sample{
		Duration:     duration,
		IsBacklogged: limitedTime.Seconds() >= minBackloggedShare*duration.Seconds(),
		IsBlocked:    l.blockedTime >= duration/4,
	}
	var sessions []*outboundSession
	for _, p := range l.peers {
		if _, exists := observations[p.outbound]; exists {
			sessions = append(sessions, p.outbound)
		}
	}
	if len(sessions) == 0 {
		sample.SentBytes = l.assignedBytes
	} else {
		slices.SortFunc(sessions, func(a, b *outboundSession) int {
			return cmp.Compare(observations[a].QueueDelay, observations[b].QueueDelay)
		})
		sample.QueueDelay = observations[sessions[len(sessions)/4]].QueueDelay
	}
	for _, s := range sessions {
		observation := observations[s]
		sample.SentBytes += observation.SentBytes
		// The losses of a peer with a queue of its own say nothing about the link.
		if observation.QueueDelay-sample.QueueDelay < minPeerDelay {
			sample.SegmentCount += float64(observation.SegmentCount)
			sample.RetransmissionCount += float64(observation.RetransmissionCount)
		}
	}
	l.sampledLimitedTime = l.networkLimitedTime
	l.assignedBytes = 0
	l.blockedTime = 0
	return sample
}

// adaptConnectionCount adds connections when random loss or small socket buffers limit each of them.
func (l *link) adaptConnectionCount(isConnectionLimited bool) {
	if !isConnectionLimited {
		l.connectionLimitedCount = 0
		return
	}
	l.connectionLimitedCount++
	if l.connectionLimitedCount >= wideningSampleCount {
		l.connectionLimitedCount = 0
		l.widenedConnectionCount = min(2*l.countConnectionsPerPeer()*l.countShares(),
			max(maxWideningFactor*l.connectionCount, minWideningLimit))
	}
}
