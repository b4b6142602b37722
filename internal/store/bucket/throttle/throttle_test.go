package throttle

import (
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

const loadSenderCount = 1024

// simulateLoad keeps a throttle busy for a minute. It returns the successes per second and the throttled share.
func simulateLoad(t *testing.T, latency time.Duration, isThrottled func() bool) (successRate, throttledShare float64) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New()
		endTime := time.Now().Add(time.Minute)
		counts := map[bool]float64{}
		var mutex sync.Mutex
		var senders sync.WaitGroup
		for range loadSenderCount {
			senders.Go(func() {
				for time.Now().Before(endTime) {
					slot, err := limiter.AcquireSlot(t.Context(), "name", false)
					assert.NoError(t, err)
					time.Sleep(latency)
					mutex.Lock()
					result := isThrottled()
					if time.Now().Before(endTime) {
						counts[result]++
					}
					mutex.Unlock()
					slot.Release(result)
				}
			})
		}
		senders.Wait()
		successRate = counts[false] / 60
		throttledShare = counts[true] / (counts[true] + counts[false])
	})
	t.Logf("%.0f successes/s, %.1f%% throttled", successRate, 100*throttledShare)
	return successRate, throttledShare
}

func TestSpuriousThrottlingDoesNotLowerConcurrency(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	successRate, _ := simulateLoad(t, 200*time.Millisecond, func() bool { return random.IntN(1000) == 0 })
	require.Greater(t, successRate, 4500.0)
}

func TestConcurrencyFollowsARateLimit(t *testing.T) {
	successRate, throttledShare := simulateLoad(t, 200*time.Millisecond, func(limit *rate.Limiter) func() bool {
		return func() bool { return !limit.Allow() }
	}(rate.NewLimiter(500, 100)))
	require.Greater(t, successRate, 450.0)
	require.Less(t, throttledShare, 0.15)
}

func TestConcurrencyFallsToOneWhileAllRequestsAreThrottled(t *testing.T) {
	requestCount := 0
	simulateLoad(t, time.Second, func() bool {
		requestCount++
		return true
	})
	require.Less(t, requestCount, loadSenderCount+3*initialRequestCount, "each sender also makes one last request")
}

func TestErrorsThatAreIndependentOfTheLoadKeepTheRate(t *testing.T) {
	const millisecond = time.Millisecond
	for name, scenario := range map[string]loadScenario{
		"many senders": {latency: 150 * millisecond, errorShare: 0.1, senderCount: loadSenderCount},
		"few senders":  {latency: 40 * millisecond, errorShare: 0.1, senderCount: 24},
		"rare errors":  {latency: 300 * millisecond, errorShare: 0.06, senderCount: 200},
		"quick errors": {latency: 120 * millisecond, errorLatency: 5 * millisecond, errorShare: 0.2, senderCount: 128},
	} {
		t.Run(name, func(t *testing.T) {
			efficiency, _ := scenario.measureLoad(t)
			require.Greater(t, efficiency, 0.9)
		})
	}
}

func TestErrorsAmongTheFirstRequestsKeepTheLaterRate(t *testing.T) {
	for seed := range uint64(24) {
		scenario := loadScenario{
			latency: 100 * time.Millisecond, errorShare: 0.1, senderCount: 200, startSenderCount: 6,
			warmupDuration: time.Second, duration: 2 * time.Second, seed: seed,
		}
		efficiency, _ := scenario.measureLoad(t)
		require.Greater(t, efficiency, 0.4, "seed %d", seed)
	}
}

func TestOverloadedBucketThrottlesFewRequests(t *testing.T) {
	const millisecond = time.Millisecond
	for name, scenario := range map[string]loadScenario{
		"one gateway":  {latency: 150 * millisecond, rateLimit: 800, senderCount: 300},
		"large burst":  {latency: 80 * millisecond, rateLimit: 600, burstSeconds: 1, senderCount: 200},
		"shared limit": {latency: 150 * millisecond, rateLimit: 2000, senderCount: 200, gatewayCount: 6},
		"after errors": {
			latency: 120 * millisecond, rateLimit: 1500, senderCount: 200, gatewayCount: 4, startInterval: 2 * time.Second,
			errorShare: 0.15, errorDuration: 30 * time.Second, warmupDuration: 100 * time.Second,
		},
	} {
		t.Run(name, func(t *testing.T) {
			efficiency, throttledShare := scenario.measureLoad(t)
			require.Greater(t, efficiency, 0.9)
			require.Less(t, throttledShare, 0.05)
		})
	}
}

func TestRateLimitIsFoundBesideIndependentErrors(t *testing.T) {
	scenario := loadScenario{latency: 150 * time.Millisecond, errorShare: 0.08, rateLimit: 700, senderCount: 400}
	efficiency, throttledShare := scenario.measureLoad(t)
	require.Greater(t, efficiency, 0.9)
	require.Less(t, throttledShare, scenario.errorShare+0.05)
}

func TestLimitFollowsResponsesWhileEarlierRequestsStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stalledCount = 8
		throttle := New()
		for range stalledCount {
			_, err := throttle.AcquireSlot(t.Context(), "name", false)
			require.NoError(t, err)
		}
		limiter := throttle.ranges[0].limiter
		limiter.limit = stalledCount + 2
		for index := range 2000 {
			slot, err := throttle.AcquireSlot(t.Context(), "name", false)
			require.NoError(t, err)
			time.Sleep(time.Millisecond)
			slot.Release(index == 0)
		}
		require.GreaterOrEqual(t, limiter.limit, 2.0*(stalledCount+1), "the limit grows to twice its use")
	})
}

func TestLimitFollowsRateAndLatency(t *testing.T) {
	const requestsPerSecond, latency = 30_000, 200 * time.Millisecond
	scenario := loadScenario{
		latency: latency, senderCount: int(requestsPerSecond * latency.Seconds()),
		warmupDuration: 2 * time.Second, duration: 3 * time.Second,
	}
	efficiency, _ := scenario.measureLoad(t)
	require.Greater(t, efficiency, 0.98)
}
