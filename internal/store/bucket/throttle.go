package bucket

import (
	"context"
	"sync"
	"time"

	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	maxRequestCount     = store.MaxRequestConcurrency
	initialRequestCount = 256
	// The ceiling is the concurrency that would reach ceilingRequestRate, per second, at the lowest latency seen.
	// A mean latency would include the queueing that the concurrency itself causes.
	ceilingRequestRate = 100_000
	// toleratedExcess is the throttled share above the baseline that does not lower the limit.
	toleratedExcess = 0.02
	// An excess above certainExcess is no sampling error, so the unused part of the limit is dropped as well.
	certainExcess = 0.1
	// From overloadShare, throttling is never taken for a baseline. Halving the load ends any smaller overload.
	overloadShare = 0.5
	// A round lowers the limit by at most maxDecrease, because quick rejections overstate the excess of concurrency.
	// From outageShare it halves the limit, which then grows as that of a new throttle.
	maxDecrease = 0.25
	outageShare = 0.9
	// A request from after a decrease counts as laterResponseWeight of an earlier one, so no request is awaited forever.
	laterResponseWeight = 1.0 / 32
	// minRoundSize keeps one throttled response from being a large share.
	minRoundSize = 16
	// The limit doubles per round until its first decrease. After that it grows by growthIncrement, and by a share that
	// rises by growthStep with each round, up to laterGrowthShare.
	initialGrowthShare = 1
	laterGrowthShare   = 0.1
	growthStep         = 0.002
	growthIncrement    = 0.02
	// A baseline is measured again at the next multiple of a period on the wall clock, which doubles with each probe.
	// Gateways that share a request limit thus lower their load together; one alone would not change the throttled share.
	minProbePeriod = 16 * time.Second
	maxProbePeriod = 64 * time.Second
	// A probe ends after at least minProbeSize responses, or after maxProbeDuration and minRoundSize responses.
	minProbeSize     = 100
	maxProbeDuration = 5 * time.Second
)

// A throttle limits concurrent requests. Its baseline is the share of responses that are throttled at any load. After
// each round of responses, the limit falls by the share in excess of that, or else grows.
// If the limit halves after the first decrease and the excess persists, a probe measures the baseline at half the
// load. See journal/bucket-throttle-baseline.md.
type throttle struct {
	freeSlots chan struct{}

	mutex              sync.Mutex
	limit, growthShare float64
	// slotCount counts the free and the acquired slots. It follows limit as slots are released.
	slotCount  int
	minLatency time.Duration
	round      throttleRound
	// Responses are ignored until staleCount more of the requests from before decreaseTime have ended.
	staleCount   float64
	decreaseTime time.Time

	baseline       float64
	baselineExpiry time.Time
	probePeriod    time.Duration
	// sufficientLimit is the result of the first decrease that the limit has not regained, or zero.
	sufficientLimit float64
	// limitBeforeProbe is zero unless the round is a probe.
	limitBeforeProbe float64
}

type throttleRound struct {
	responseCount, throttledCount, maxBusyCount int
	startTime                                   time.Time
	totalLatency                                time.Duration
}

func (r throttleRound) getThrottledShare() float64 {
	return float64(r.throttledCount) / float64(r.responseCount)
}

// getSampleSize returns the number of responses that measure share with a standard error of toleratedExcess.
func getSampleSize(share float64) int {
	return int(share * (1 - share) / (toleratedExcess * toleratedExcess))
}

func newThrottle() *throttle {
	t := &throttle{
		freeSlots: make(chan struct{}, maxRequestCount),
		limit:     initialRequestCount, growthShare: initialGrowthShare, minLatency: time.Hour,
		round: throttleRound{startTime: time.Now()}, probePeriod: minProbePeriod,
	}
	t.adjustSlots()
	return t
}

func (t *throttle) adjustSlots() {
	for ; t.slotCount < int(t.limit); t.slotCount++ {
		t.freeSlots <- struct{}{}
	}
	for ; t.slotCount > int(t.limit); t.slotCount-- {
		select {
		case <-t.freeSlots:
		default:
			return
		}
	}
}

func (t *throttle) acquireSlot(ctx context.Context) (release func(isThrottled bool), err error) {
	select {
	case <-t.freeSlots:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	startTime := time.Now()
	return func(isThrottled bool) { t.releaseSlot(startTime, isThrottled) }, nil
}

func (t *throttle) releaseSlot(startTime time.Time, isThrottled bool) {
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.staleCount > 0 {
		if startTime.After(t.decreaseTime) {
			t.staleCount -= laterResponseWeight
		} else {
			t.staleCount--
		}
		t.round.startTime = now
	} else {
		t.recordResponse(now, now.Sub(startTime), isThrottled)
	}
	t.slotCount--
	t.adjustSlots()
}

func (t *throttle) getBusyCount() int { return t.slotCount - len(t.freeSlots) }

func (t *throttle) recordResponse(now time.Time, latency time.Duration, isThrottled bool) {
	t.round.responseCount++
	t.round.totalLatency += latency
	t.round.maxBusyCount = max(t.round.maxBusyCount, t.getBusyCount())
	if isThrottled {
		t.round.throttledCount++
	} else {
		t.minLatency = min(t.minLatency, latency)
	}
	isProbe := t.limitBeforeProbe > 0
	switch {
	case t.round.responseCount < max(minRoundSize, min(t.round.maxBusyCount, int(t.limit))):
		return
	case isProbe && t.isProbeComplete(now):
		t.finishProbe(now)
	case !isProbe && t.baseline > 0 && now.After(t.baselineExpiry):
		t.sufficientLimit = 0
		t.startProbe(now)
	case !isProbe && t.isRoundComplete():
		t.finishRound(now)
	default:
		return
	}
	t.round = throttleRound{startTime: now}
	// A request that failed before it reached the server must not set the minimum for good.
	t.minLatency = min(t.minLatency+time.Millisecond, time.Hour)
}

// isRoundComplete reports whether the round can tell an excess from the baseline.
func (t *throttle) isRoundComplete() bool {
	size := getSampleSize(t.baseline)
	return t.round.responseCount >= size || float64(t.round.throttledCount) >= minRoundSize+t.baseline*float64(size)
}

func (t *throttle) finishRound(now time.Time) {
	share := t.round.getThrottledShare()
	excess := (share - t.baseline) / (1 - t.baseline)
	if excess <= toleratedExcess {
		t.raiseLimit()
		return
	}
	if excess > certainExcess {
		t.limit = min(t.limit, float64(t.round.maxBusyCount))
	}
	if share >= outageShare {
		t.limit, t.growthShare, t.sufficientLimit = max(1, t.limit/2), initialGrowthShare, 0
		return
	}
	t.growthShare = 0
	t.lowerLimit(now, t.limit*(1-min(excess, maxDecrease)))
	switch {
	case share >= overloadShare:
		t.sufficientLimit = 0
	case t.sufficientLimit == 0:
		t.sufficientLimit = t.limit
	case t.limit <= max(1, t.sufficientLimit/2):
		t.startProbe(now)
	}
}

func (t *throttle) raiseLimit() {
	usedCeiling := max(t.limit, 2*float64(t.round.maxBusyCount)) // An unused limit does not grow.
	ceiling := max(initialRequestCount, min(ceilingRequestRate*t.minLatency.Seconds(), usedCeiling, maxRequestCount))
	t.growthShare = max(t.growthShare, min(t.growthShare+growthStep, laterGrowthShare))
	t.limit = min(t.limit*(1+t.growthShare)+growthIncrement, ceiling)
	if t.limit >= min(t.sufficientLimit, ceiling) {
		t.sufficientLimit = 0
	}
}

// lowerLimit waits for only three quarters of the requests in flight, because the others may have stalled.
func (t *throttle) lowerLimit(now time.Time, limit float64) {
	t.limit, t.staleCount, t.decreaseTime = max(1, limit), float64(t.getBusyCount()*3/4), now
}

// startProbe halves the mean concurrency of the round. Idle time cannot lower that mean below an eighth of the peak.
func (t *throttle) startProbe(now time.Time) {
	peak := min(t.limit, float64(t.round.maxBusyCount))
	mean := float64(t.round.totalLatency) / float64(max(1, now.Sub(t.round.startTime)))
	t.limitBeforeProbe = t.limit
	t.lowerLimit(now, min(peak, max(mean, peak/8))/2)
}

func (t *throttle) isProbeComplete(now time.Time) bool {
	return t.round.responseCount >= minProbeSize+getSampleSize(t.round.getThrottledShare()) ||
		now.Sub(t.round.startTime) >= maxProbeDuration
}

func (t *throttle) finishProbe(now time.Time) {
	share := t.round.getThrottledShare()
	followsDecreases := t.sufficientLimit > 0
	switch {
	case share >= overloadShare:
		share = 0
	case followsDecreases && share > t.baseline+toleratedExcess:
		// The decreases were not due to the load.
		t.limit, t.growthShare = t.sufficientLimit, laterGrowthShare
	default:
		t.limit = t.limitBeforeProbe
	}
	t.probePeriod = min(2*t.probePeriod, maxProbePeriod)
	if followsDecreases {
		t.probePeriod = minProbePeriod
	}
	// The margin covers the sampling error: a baseline that is too low would keep lowering the limit.
	t.baseline = share + min(share/5, toleratedExcess)
	t.baselineExpiry = now.Truncate(t.probePeriod).Add(t.probePeriod)
	t.limitBeforeProbe, t.sufficientLimit = 0, 0
}
