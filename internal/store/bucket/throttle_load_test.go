package bucket

import (
	"cmp"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/time/rate"
)

// A loadScenario is a bucket and the gateways that send requests to it, in virtual time.
type loadScenario struct {
	// latency is the mean for a success, and errorLatency that for a throttled request, which defaults to latency.
	latency, errorLatency time.Duration
	// errorShare of the requests are throttled at any load, until errorDuration if that is set.
	errorShare    float64
	errorDuration time.Duration
	// rateLimit bounds the other requests per second of all gateways, with a burst of burstSeconds, by default 0.2.
	rateLimit, burstSeconds float64
	// gatewayCount gateways, by default one, start at intervals of startInterval, with senderCount senders each.
	gatewayCount, senderCount int
	startInterval             time.Duration
	// A sender pauses for idleTime on average after each success.
	idleTime time.Duration
	// Responses are counted for duration, by default three minutes, after warmupDuration.
	warmupDuration, duration time.Duration
}

// measureLoad returns the successes as a share of the most that s allows, and the throttled share of the responses.
func (s loadScenario) measureLoad(t *testing.T) (efficiency, throttledShare float64) {
	duration := cmp.Or(s.duration, 3*time.Minute)
	gatewayCount, errorLatency := max(1, s.gatewayCount), cmp.Or(s.errorLatency, s.latency)
	var successCount, throttledCount float64
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		limiter := rate.NewLimiter(rate.Limit(s.rateLimit), int(s.rateLimit*cmp.Or(s.burstSeconds, 0.2)))
		startTime := time.Now()
		var mutex sync.Mutex
		sendRequest := func() (isThrottled bool, idleTime time.Duration) {
			mutex.Lock()
			elapsed, latency := time.Since(startTime), s.latency
			isThrottled = random.Float64() < s.errorShare && (s.errorDuration == 0 || elapsed < s.errorDuration) ||
				s.rateLimit > 0 && !limiter.Allow()
			count := &successCount
			if isThrottled {
				count, latency = &throttledCount, errorLatency
			} else {
				idleTime = time.Duration(2 * random.Float64() * float64(s.idleTime))
			}
			if elapsed >= s.warmupDuration && elapsed < s.warmupDuration+duration {
				*count++
			}
			latency = time.Duration((0.5 + random.Float64()) * float64(latency))
			mutex.Unlock()
			time.Sleep(latency)
			return isThrottled, idleTime
		}
		var senders sync.WaitGroup
		for range gatewayCount {
			gateway := newThrottle()
			for range s.senderCount {
				senders.Go(func() {
					for {
						release, err := gateway.acquireSlot(t.Context())
						assert.NoError(t, err)
						if time.Since(startTime) >= s.warmupDuration+duration {
							release(false)
							return
						}
						isThrottled, idleTime := sendRequest()
						release(isThrottled)
						time.Sleep(idleTime)
					}
				})
			}
			time.Sleep(s.startInterval)
		}
		senders.Wait()
	})
	secondsPerSuccess := (s.latency + s.idleTime).Seconds()
	if s.errorDuration == 0 {
		secondsPerSuccess += errorLatency.Seconds() * s.errorShare / (1 - s.errorShare)
	}
	maxRate := float64(gatewayCount*s.senderCount) / secondsPerSuccess
	efficiency = successCount / duration.Seconds() / min(maxRate, cmp.Or(s.rateLimit, maxRate))
	throttledShare = throttledCount / (throttledCount + successCount)
	t.Logf("%.1f%% of the possible rate, %.1f%% throttled", 100*efficiency, 100*throttledShare)
	return efficiency, throttledShare
}
