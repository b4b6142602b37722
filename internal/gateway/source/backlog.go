package source

import (
	"sync"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/decay"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// The backlog covers baseBacklogDuration, for a coalesced report and the commit of a task, and the inspection of a
	// segment. It also covers supplyLatencyFactor times the round trip to the leader and the read of a segment, so that
	// the rate can grow. maxStepLatency bounds each of those three.
	baseBacklogDuration = 300 * time.Millisecond
	supplyLatencyFactor = 2
	maxStepLatency      = 2 * time.Second
	// rateTimeConstant is that of the moving average of the dispatch rate.
	rateTimeConstant       = time.Second
	minBacklogSegmentCount = 8
	// The work for a leader's absence follows the mean rate over meanTimeConstant.
	meanTimeConstant = 5 * time.Second
	// queueTimeout is how long a segment waits for its dispatch turn before it may be returned to the leader.
	queueTimeout = time.Second
)

// A workload is an amount of segment tasks.
type workload struct {
	bytes        units.Bytes
	segmentCount int64
}

func (w workload) addWorkload(other workload) workload {
	return workload{w.bytes + other.bytes, w.segmentCount + other.segmentCount}
}

func (w workload) reachesLimit(limit workload) bool {
	return w.bytes >= limit.bytes || w.segmentCount >= limit.segmentCount
}

// A backlog decides how many segments to request. Too few leave the links idle. Too many make this gateway
// finish after the others. It therefore follows the measured dispatch rate, and returns segments when that
// rate falls. See journal/segment-return.md.
type backlog struct {
	chunkBytes    units.Bytes
	requestReport func()

	mutex sync.Mutex
	// accepted, dispatched and publishedLimit are cumulative. Work that is returned, yields its turn or needs no chunk
	// counts as dispatched.
	accepted, dispatched, publishedLimit       workload
	plannedRate                                units.Gbps
	roundTripTime, readLatency, inspectLatency time.Duration
	// recentBytes and recentSegments measure the dispatch rate.
	recentBytes, recentSegments decay.Sum
	meanBytes, meanSegments     decay.Sum
	autonomy                    *wire.Autonomy
	// isBelowPlan is set from the return of a segment until the measured rate reaches half of plannedRate.
	isBelowPlan bool
}

func newBacklog(chunkBytes units.Bytes, requestReport func()) *backlog {
	empty := decay.Sum{TimeConstant: rateTimeConstant}
	emptyMean := decay.Sum{TimeConstant: meanTimeConstant}
	return &backlog{
		chunkBytes: chunkBytes, requestReport: requestReport, recentBytes: empty, recentSegments: empty,
		meanBytes: emptyMean, meanSegments: emptyMean,
	}
}

func (b *backlog) setAutonomy(autonomy *wire.Autonomy) {
	b.updateState(func() { b.autonomy = autonomy })
}

// computeMeanWork returns what the gateway dispatches in seconds. Segments vary in size, so their count has a margin.
func (b *backlog) computeMeanWork(now time.Time, seconds uint32) workload {
	const countMargin = 2
	return workload{
		bytes:        units.Bytes(b.meanBytes.ComputePerSecond(now) * float64(seconds)),
		segmentCount: int64(b.meanSegments.ComputePerSecond(now) * float64(seconds) * countMargin),
	}
}

func (b *backlog) setPlannedRate(rate units.Gbps) {
	b.updateState(func() { b.plannedRate = rate })
}

func (b *backlog) setInspectLatency(latency time.Duration) {
	b.updateState(func() { b.inspectLatency = min(latency, maxStepLatency) })
}

func (b *backlog) setSupplyLatency(roundTripTime, readLatency time.Duration) {
	b.updateState(func() {
		b.roundTripTime, b.readLatency = min(roundTripTime, maxStepLatency), min(readLatency, maxStepLatency)
	})
}

func (b *backlog) computeDuration() time.Duration {
	return baseBacklogDuration + supplyLatencyFactor*(b.roundTripTime+b.readLatency) + b.inspectLatency
}

func (b *backlog) recordAccepted(work workload) {
	b.updateState(func() { b.accepted = b.accepted.addWorkload(work) })
}

func (b *backlog) recordDispatched(work workload) {
	b.updateState(func() {
		b.dispatched = b.dispatched.addWorkload(work)
		now := time.Now()
		b.recentBytes.AddSample(now, float64(work.bytes))
		b.recentSegments.AddSample(now, float64(work.segmentCount))
		b.meanBytes.AddSample(now, float64(work.bytes))
		b.meanSegments.AddSample(now, float64(work.segmentCount))
		b.isBelowPlan = b.isBelowPlan && b.recentBytes.ComputePerSecond(now) < b.plannedRate.BytesPerSecond()/2
	})
}

// removeWork is recordDispatched without an effect on the measured rate.
func (b *backlog) removeWork(work workload) {
	b.updateState(func() { b.dispatched = b.dispatched.addWorkload(work) })
}

// removeExcessSegment removes an unstarted segment of payloadBytes, if the others exceed the limit by
// queueTimeout at the measured rate. The removal therefore causes no request for another segment.
func (b *backlog) removeExcessSegment(payloadBytes units.Bytes) (isRemoved bool) {
	b.updateState(func() {
		seconds := (b.computeDuration() + queueTimeout).Seconds()
		retainedBytes := max(units.Bytes(b.recentBytes.ComputePerSecond(time.Now())*seconds), b.chunkBytes)
		retainedBytes += b.computeMeanWork(time.Now(), b.autonomy.GetRetainedSeconds()).bytes
		isRemoved = b.accepted.bytes-b.dispatched.bytes-payloadBytes >= retainedBytes
		if isRemoved {
			b.dispatched = b.dispatched.addWorkload(workload{payloadBytes, 1})
			b.isBelowPlan = true
		}
	})
	return isRemoved
}

// publishLimit returns the cumulative workload to request in a report.
func (b *backlog) publishLimit() (limit workload) {
	b.updateState(func() {
		limit = b.computeLimit()
		b.publishedLimit = limit
	})
	return limit
}

// updateState applies change, and requests a report if the leader has met the published limit but not the current one.
func (b *backlog) updateState(change func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	change()
	if b.accepted.reachesLimit(b.publishedLimit) && !b.accepted.reachesLimit(b.computeLimit()) {
		b.requestReport()
	}
}

func (b *backlog) computeLimit() workload {
	now := time.Now()
	seconds := b.computeDuration().Seconds()
	bytesPerSecond := b.recentBytes.ComputePerSecond(now)
	if !b.isBelowPlan {
		// The plan stands in for the measured rate at the start. A CPU- or disk-bound gateway may never reach it.
		bytesPerSecond = max(bytesPerSecond, b.plannedRate.BytesPerSecond()/2)
	}
	return b.dispatched.addWorkload(b.computeMeanWork(now, b.autonomy.GetRequestedSeconds())).addWorkload(workload{
		bytes:        max(units.Bytes(bytesPerSecond*seconds), b.chunkBytes),
		segmentCount: max(int64(b.recentSegments.ComputePerSecond(now)*seconds), minBacklogSegmentCount),
	})
}
