package transport

// Senders that each give a whole link to one peer at a time collide at the ingress of those peers. A paced link
// over a network therefore sends to all of its peers at once, each at the rate that it allows. See journal/pacing.md.

import (
	"cmp"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/pacing"
)

const (
	// maxSmoothedChunkTime bounds the time that smoothing gives to the largest chunk.
	maxSmoothedChunkTime = 2500 * time.Millisecond
	// The demand is at most maxDemandFactor times the moving average of the rate.
	maxDemandFactor    = 1.08
	demandSampleWeight = 0.15
	// The few sessions that still send at the end of a job share minPlannedShare of the planned rate.
	minPlannedShare = 0.6
)

func (l *link) isSmoothed() bool {
	return l.crossesNetwork && l.pacer.GetBytesPerSecond() > 0
}

// recordSmoothedWrite paces s at its limit, and the link at its demand unless chunks are queued.
func (l *link) recordSmoothedWrite(s *outboundSession, size units.Bytes, now time.Time) {
	rate := l.pacer.GetBytesPerSecond()
	sessionCount := max(l.countSendingSessions(), 1)
	if queuedBytes, _ := l.sumBacklog(); queuedBytes == 0 {
		sessionRate := max(l.estimateDemand()/float64(l.countShares()), l.computeMinSessionRate())
		if smoothRate := max(sessionCount*sessionRate,
			minPlannedShare*min(l.plannedRate.BytesPerSecond(), rate)); smoothRate < rate {
			rate = smoothRate
			l.smoothing.PostponeWrites(units.ConvertSeconds(float64(size)/rate), now)
		}
	}
	// Until its receiver has set a limit, a session gets an equal share.
	limit := cmp.Or(s.limitBytesPerSecond, rate/sessionCount)
	s.limitSchedule.PostponeWrites(units.ConvertSeconds(float64(size)/limit), now)
}

// estimateDemand returns the planned bytes per second, corrected by what the link has recently sent.
func (l *link) estimateDemand() float64 {
	if l.recentBytesPerSecond == 0 {
		return l.plannedRate.BytesPerSecond()
	}
	return min(max(l.plannedRate.BytesPerSecond(), l.recentBytesPerSecond), maxDemandFactor*l.recentBytesPerSecond)
}

func (l *link) recordDemand(sample pacing.Sample) {
	if sample.SentBytes == 0 || time.Now().Before(l.slowStartEnd) {
		l.recentBytesPerSecond = 0
		return
	}
	previous := cmp.Or(l.recentBytesPerSecond, l.plannedRate.BytesPerSecond())
	l.recentBytesPerSecond = previous + demandSampleWeight*(float64(sample.SentBytes)/sample.Duration.Seconds()-previous)
}

// admitsParallelChunk reports whether the pacer's rate suffices for one more sending session.
func (l *link) admitsParallelChunk() bool {
	return l.isSmoothed() && (l.countSendingSessions()+1)*l.computeMinSessionRate() <= l.pacer.GetBytesPerSecond()
}

func (l *link) computeMinSessionRate() float64 {
	return float64(l.egress.maxChunkBytes) / maxSmoothedChunkTime.Seconds()
}

func (l *link) countSendingSessions() (count float64) {
	for _, p := range l.peers {
		if p.outbound != nil && p.outbound.assigningCount > 0 {
			count++
		}
	}
	return count
}

func (l *link) computeParallelBytes() units.Bytes {
	if !l.isSmoothed() {
		return 0
	}
	return units.Bytes(l.countActivePeers()) * l.egress.maxChunkBytes
}
