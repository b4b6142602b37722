package throttle

import (
	"math"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/decay"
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
	// From overloadShare it halves the limit. From outageShare that then grows as the limit of a new limiter.
	maxDecrease = 0.25
	outageShare = 0.9
	// A request from after a decrease counts as laterResponseWeight of an earlier one, so no request is awaited forever.
	laterResponseWeight = 1.0 / 32
	// Requests that are nearly sequential lower no limit, which would delay the concurrent ones that follow them.
	minReducibleConcurrency = 2
	// minRoundSize keeps one throttled response from being a large share.
	minRoundSize = 16
	// Below a mean of lightConcurrency requests, the first decrease needs minRoundSize throttled responses.
	lightConcurrency = 8
	// The limit doubles per round until its first decrease. After that it grows by growthIncrement, and by a share that
	// rises by growthStep with each round, up to laterGrowthShare.
	initialGrowthShare = 1
	laterGrowthShare   = 0.1
	growthStep         = 0.002
	growthIncrement    = 0.02
	// A limit below collapsedShare of the peak of useful concurrency grows by collapsedGrowthShare after collapsedRoundSize
	// responses without throttling. The next decrease forgets that peak.
	collapsedShare       = 1.0 / 3
	collapsedGrowthShare = 0.3
	collapsedRoundSize   = 32
	// A decrease keeps usefulShare of the concurrency that successful requests have had within about usefulTimeConstant.
	usefulShare        = 0.6
	usefulTimeConstant = time.Second
	// A baseline is measured again at the next multiple of a period on the wall clock, which doubles with each probe.
	// Gateways that share a request limit thus lower their load together; one alone would not change the throttled share.
	minProbePeriod = 16 * time.Second
	maxProbePeriod = 64 * time.Second
	// A probe ends after at least minProbeSize responses, or after maxProbeDuration and minRoundSize responses.
	minProbeSize     = 100
	maxProbeDuration = 5 * time.Second
	// The probe after a series of decreases has firstProbeLoad of the load, and a later one at most maxProbeLoad.
	firstProbeLoad = 0.6
	maxProbeLoad   = 0.75
	// baselineMargin covers the sampling error of a probe: a baseline that is too low would keep lowering the limit.
	baselineMargin = 0.2
)

// A limiter limits concurrent requests. Its baseline is the share of responses that are throttled at any load. After
// each round of responses, the limit falls by the share in excess of that, or else grows.
// If the excess persists at a load that would have ended an overload, a probe measures the baseline at that load.
// See journal/bucket-throttle-baseline.md.
type limiter struct {
	limit, growthShare float64
	busyCount          int
	// usefulSeconds sums the latencies of successful requests.
	usefulSeconds   decay.Sum
	peakUsefulCount float64
	// cleanCount counts the responses since throttledTime.
	cleanCount    int
	throttledTime time.Time
	minLatency    time.Duration
	round         round
	// Responses are ignored until staleCount more of the requests from before decreaseTime have ended.
	staleCount   float64
	decreaseTime time.Time

	baseline       float64
	baselineExpiry time.Time
	probePeriod    time.Duration
	// sufficientLimit is the result of the first decrease that the limit has not regained, or zero.
	sufficientLimit, limitBeforeDecreases float64
	// limitBeforeProbe is zero unless the round is a probe.
	limitBeforeProbe float64
}

type round struct {
	responseCount, throttledCount, maxBusyCount int
	startTime                                   time.Time
	totalLatency                                time.Duration
}

func (r round) getThrottledShare() float64 {
	return float64(r.throttledCount) / float64(r.responseCount)
}

func (r round) computeMeanConcurrency(now time.Time) float64 {
	return float64(r.totalLatency) / float64(max(1, now.Sub(r.startTime)))
}

// getSampleSize returns the number of responses that measure share with a standard error of toleratedExcess.
func getSampleSize(share float64) int {
	return int(share * (1 - share) / (toleratedExcess * toleratedExcess))
}

func newLimiter(limit, growthShare float64) *limiter {
	return &limiter{
		limit: limit, growthShare: growthShare, minLatency: time.Hour,
		round: round{startTime: time.Now()}, probePeriod: minProbePeriod,
		usefulSeconds: decay.Sum{TimeConstant: usefulTimeConstant},
	}
}

func (l *limiter) hasFreeSlot() bool { return l.busyCount < int(l.limit) }

// scaleLimit follows a change of the limiter's names.
func (l *limiter) scaleLimit(factor float64) {
	l.limit = min(max(1, l.limit*factor), maxRequestCount)
	l.sufficientLimit *= factor
	l.limitBeforeProbe *= factor
	l.limitBeforeDecreases *= factor
	l.peakUsefulCount *= factor
}

func (l *limiter) releaseSlot(startTime time.Time, isThrottled bool) {
	now := time.Now()
	if isThrottled {
		l.cleanCount, l.throttledTime = 0, now
	} else {
		l.cleanCount++
		l.usefulSeconds.AddSample(now, now.Sub(startTime).Seconds())
	}
	if l.staleCount > 0 {
		if startTime.After(l.decreaseTime) {
			l.staleCount -= laterResponseWeight
		} else {
			l.staleCount--
		}
		l.round.startTime = now
	} else {
		l.recordResponse(now, now.Sub(startTime), isThrottled)
	}
	l.busyCount--
}

func (l *limiter) recordResponse(now time.Time, latency time.Duration, isThrottled bool) {
	l.round.responseCount++
	l.round.totalLatency += latency
	l.round.maxBusyCount = max(l.round.maxBusyCount, l.busyCount)
	if isThrottled {
		l.round.throttledCount++
	} else {
		l.minLatency = min(l.minLatency, latency)
	}
	isProbe := l.limitBeforeProbe > 0
	switch {
	case l.round.responseCount < max(minRoundSize, min(l.round.maxBusyCount, int(l.limit))):
		return
	case isProbe && l.isProbeComplete(now):
		l.finishProbe(now)
	case !isProbe && l.baseline > 0 && now.After(l.baselineExpiry):
		l.sufficientLimit = 0
		l.startProbe(now, computeProbeLoad(l.baseline))
	case !isProbe && l.isRoundComplete() && !l.awaitsFirstEvidence(now):
		l.finishRound(now)
	default:
		return
	}
	l.round = round{startTime: now}
	// A request that failed before it reached the server must not set the minimum for good.
	l.minLatency = min(l.minLatency+time.Millisecond, time.Hour)
}

// isRoundComplete reports whether the round can tell an excess from the baseline.
func (l *limiter) isRoundComplete() bool {
	size := getSampleSize(l.baseline)
	return l.hasCollapsed() || l.round.responseCount >= size ||
		float64(l.round.throttledCount) >= minRoundSize+l.baseline*float64(size)
}

// awaitsFirstEvidence keeps a few errors among a job's first requests from dropping a limit that its data will need.
func (l *limiter) awaitsFirstEvidence(now time.Time) bool {
	return l.growthShare == initialGrowthShare && 2*float64(l.round.maxBusyCount) < l.limit &&
		l.round.computeMeanConcurrency(now) < lightConcurrency &&
		l.round.throttledCount > 0 && l.round.throttledCount < minRoundSize && l.round.getThrottledShare() < overloadShare
}

func (l *limiter) finishRound(now time.Time) {
	share := l.round.getThrottledShare()
	excess := (share - l.baseline) / (1 - l.baseline)
	// Each false decrease also ends the growth, so chance alone would hold the limit down under a baseline.
	samplingError := math.Sqrt(l.baseline * (1 - l.baseline) / float64(l.round.responseCount))
	if excess <= toleratedExcess+samplingError {
		l.raiseLimit()
		return
	}
	if share < overloadShare && l.round.computeMeanConcurrency(now) < minReducibleConcurrency {
		return
	}
	previousLimit := l.limit
	if excess > certainExcess {
		l.limit = min(l.limit, float64(l.round.maxBusyCount))
	}
	usefulCount := l.usefulSeconds.ComputePerSecond(now)
	if l.growthShare == collapsedGrowthShare {
		l.peakUsefulCount = 0
	}
	l.peakUsefulCount = max(l.peakUsefulCount, usefulCount)
	minLimit := max(1, min(l.limit*(1-toleratedExcess), usefulShare*usefulCount))
	if share >= outageShare {
		l.limit, l.growthShare, l.sufficientLimit = max(minLimit, l.limit/2), initialGrowthShare, 0
		return
	}
	l.growthShare = 0
	decrease := min(excess, maxDecrease)
	if share >= overloadShare {
		decrease = overloadShare
	}
	l.lowerLimit(now, max(minLimit, l.limit*(1-decrease)))
	switch {
	case share >= overloadShare:
		l.sufficientLimit = 0
	case l.sufficientLimit == 0:
		l.sufficientLimit, l.limitBeforeDecreases = l.limit, previousLimit
	case l.limit <= max(1, l.sufficientLimit*firstProbeLoad):
		l.limit = max(1, l.sufficientLimit*firstProbeLoad)
		l.startProbe(now, 1)
	}
}

// computeProbeLoad returns a share of the load that safely ends an overload of which throttledShare is throttled.
func computeProbeLoad(throttledShare float64) float64 {
	return min(max(1-overloadShare, 1-certainExcess-1.5*throttledShare), maxProbeLoad)
}

func (l *limiter) hasCollapsed() bool {
	return l.limit < collapsedShare*l.peakUsefulCount && l.cleanCount >= collapsedRoundSize
}

func (l *limiter) raiseLimit() {
	usedCeiling := max(l.limit, 2*float64(l.round.maxBusyCount)) // An unused limit does not grow.
	ceiling := min(max(initialRequestCount, ceilingRequestRate*l.minLatency.Seconds()), usedCeiling, maxRequestCount)
	l.growthShare = max(l.growthShare, min(l.growthShare+growthStep, laterGrowthShare))
	if l.hasCollapsed() {
		l.growthShare = max(l.growthShare, collapsedGrowthShare)
	}
	l.limit = min(l.limit*(1+l.growthShare)+growthIncrement, ceiling)
	if l.limit >= min(l.sufficientLimit, ceiling) {
		l.sufficientLimit = 0
	}
}

// lowerLimit waits for only three quarters of the requests in flight, because the others may have stalled.
func (l *limiter) lowerLimit(now time.Time, limit float64) {
	l.limit, l.staleCount, l.decreaseTime = max(1, limit), float64(l.busyCount*3/4), now
}

// startProbe allows loadShare of the mean concurrency of the round. Idle time cannot lower that mean below an eighth of
// the peak.
func (l *limiter) startProbe(now time.Time, loadShare float64) {
	peak := min(l.limit, float64(l.round.maxBusyCount))
	l.limitBeforeProbe = l.limit
	l.lowerLimit(now, loadShare*min(peak, max(l.round.computeMeanConcurrency(now), peak/8)))
}

func (l *limiter) isProbeComplete(now time.Time) bool {
	return l.round.responseCount >= minProbeSize+getSampleSize(l.round.getThrottledShare()) ||
		now.Sub(l.round.startTime) >= maxProbeDuration
}

func (l *limiter) finishProbe(now time.Time) {
	share := l.round.getThrottledShare()
	followsDecreases := l.sufficientLimit > 0
	switch {
	case share >= overloadShare:
		share = 0
	case share <= toleratedExcess:
		share, l.limit = 0, l.limitBeforeProbe
	case followsDecreases && share > l.baseline+toleratedExcess:
		// The decreases were not due to the load.
		l.limit, l.growthShare = l.limitBeforeDecreases, laterGrowthShare
	default:
		l.limit = l.limitBeforeProbe
	}
	l.probePeriod = min(2*l.probePeriod, maxProbePeriod)
	if followsDecreases {
		l.probePeriod = minProbePeriod
	}
	l.baseline = share + min(share*baselineMargin, toleratedExcess)
	l.baselineExpiry = now.Truncate(l.probePeriod).Add(l.probePeriod)
	l.limitBeforeProbe, l.sufficientLimit = 0, 0
}
