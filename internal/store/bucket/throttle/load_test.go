package throttle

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
	// startSenderCount of a gateway's senders run from its start, and the others from warmupDuration. Zero means all.
	startSenderCount int
	// Responses are counted for duration, by default three minutes, after warmupDuration.
	warmupDuration, duration time.Duration
	seed                     uint64
}

// A sender draws its own random numbers, and wakes at instants that no other sender has. The order of goroutines
// therefore affects no result.
type sender struct {
	index  int
	random *rand.Rand
}

func newSender(seed uint64, index int) sender {
	return sender{index, rand.New(rand.NewPCG(seed, uint64(index)))}
}

// sleepAbout sleeps for half to one and a half times mean.
func (s sender) sleepAbout(mean time.Duration) {
	const period = 1 << 16 * time.Nanosecond
	endTime := time.Now().Add(time.Duration((0.5 + s.random.Float64()) * float64(mean)))
	time.Sleep(time.Until(endTime.Truncate(period).Add(period + time.Duration(s.index))))
}

// measureLoad returns the successes as a share of the most that s allows, and the throttled share of the responses.
func (s loadScenario) measureLoad(t *testing.T) (efficiency, throttledShare float64) {
	duration := cmp.Or(s.duration, 3*time.Minute)
	gatewayCount, errorLatency := max(1, s.gatewayCount), cmp.Or(s.errorLatency, s.latency)
	var successCount, throttledCount float64
	synctest.Test(t, func(t *testing.T) {
		limiter := rate.NewLimiter(rate.Limit(s.rateLimit), int(s.rateLimit*cmp.Or(s.burstSeconds, 0.2)))
		startTime := time.Now()
		var mutex sync.Mutex
		sendRequest := func(sender sender) (isThrottled bool) {
			mutex.Lock()
			defer mutex.Unlock()
			elapsed := time.Since(startTime)
			isThrottled = sender.random.Float64() < s.errorShare && (s.errorDuration == 0 || elapsed < s.errorDuration) ||
				s.rateLimit > 0 && !limiter.Allow()
			count := &successCount
			if isThrottled {
				count = &throttledCount
			}
			if elapsed >= s.warmupDuration && elapsed < s.warmupDuration+duration {
				*count++
			}
			return isThrottled
		}
		runSender := func(gateway *Throttle, sender sender) {
			for sender.sleepAbout(0); time.Since(startTime) < s.warmupDuration+duration; {
				slot, err := gateway.AcquireSlot(t.Context(), "name", false)
				assert.NoError(t, err)
				sender.sleepAbout(0)
				isThrottled, latency := sendRequest(sender), s.latency
				if isThrottled {
					latency = errorLatency
				}
				sender.sleepAbout(latency)
				slot.Release(isThrottled)
			}
		}
		var senders sync.WaitGroup
		for gatewayIndex := range gatewayCount {
			gateway := New()
			for index := range s.senderCount {
				senders.Go(func() {
					if s.startSenderCount > 0 && index >= s.startSenderCount {
						time.Sleep(time.Until(startTime.Add(s.warmupDuration)))
					}
					runSender(gateway, newSender(s.seed, gatewayIndex*s.senderCount+index))
				})
			}
			time.Sleep(s.startInterval)
		}
		senders.Wait()
	})
	secondsPerSuccess := s.latency.Seconds()
	if s.errorDuration == 0 {
		secondsPerSuccess += errorLatency.Seconds() * s.errorShare / (1 - s.errorShare)
	}
	maxRate := float64(gatewayCount*s.senderCount) / secondsPerSuccess
	efficiency = successCount / duration.Seconds() / min(maxRate, cmp.Or(s.rateLimit, maxRate))
	throttledShare = throttledCount / (throttledCount + successCount)
	t.Logf("%.1f%% of the possible rate, %.1f%% throttled", 100*efficiency, 100*throttledShare)
	return efficiency, throttledShare
}
