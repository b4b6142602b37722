package linerate

import (
	"context"
	"flag"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/test/model/membucket"
)

// The order of goroutines changes these results, so they are measurements and not assertions. Package
// internal/store/bucket tests the mechanisms.
var faultRunsFlag = flag.Int("fault-runs", 0, "number of jobs per case in the TestMeasure functions")

func skipUnlessMeasuring(t *testing.T) {
	if *faultRunsFlag == 0 {
		t.Skip("-fault-runs is not set")
	}
}

// pacedScenario plans 108 objects/s.
var pacedScenario = scenario{
	vmRate: 0.013, storeLatency: 100 * time.Millisecond, roundTripTime: 100 * time.Millisecond,
	objectCount: 4000, objectBytes: 15_000,
}

// measureDelays logs how much longer jobs take if share of the requests to each choice of buckets get inject.
func measureDelays(t *testing.T, share float64, inject func(context.Context) error) {
	skipUnlessMeasuring(t)
	baseline := runScenario(t, pacedScenario).duration
	for _, bucketNames := range [][]string{{"destination"}, {"source"}, {"source", "destination", "work"}} {
		var delays []time.Duration
		for seed := range *faultRunsFlag {
			var mutex sync.Mutex
			random, faulty := rand.New(rand.NewPCG(uint64(seed), 0)), pacedScenario
			faulty.injectFault = func(ctx context.Context, request *membucket.Request) error {
				mutex.Lock()
				isFaulty := random.Float64() < share && slices.Contains(bucketNames, request.Bucket.Name)
				mutex.Unlock()
				if isFaulty {
					return inject(ctx)
				}
				return nil
			}
			delays = append(delays, (runScenario(t, faulty).duration - baseline).Round(time.Second))
		}
		t.Logf("faults at %v add %v to %v", bucketNames, slices.Sorted(slices.Values(delays)), baseline.Round(time.Second))
	}
}

func TestMeasureStalls(t *testing.T) {
	measureDelays(t, 0.02, func(ctx context.Context) error { return concurrent.Sleep(ctx, 10*time.Second) })
}

func TestMeasureIndependentErrors(t *testing.T) {
	measureDelays(t, 0.1, func(context.Context) error { return membucket.StatusError(http.StatusServiceUnavailable) })
}

// A limitedBucket throttles the writes to each key range above writesPerSecond.
type limitedBucket struct {
	// rangeEnds holds the index of the first key after each range.
	rangeEnds       []int
	writesPerSecond float64

	mutex                        sync.Mutex
	limiters                     map[int]*rate.Limiter
	startTime, endTime           time.Time
	requestCount, throttledCount int
}

func (b *limitedBucket) limitRequest(_ context.Context, request *membucket.Request) error {
	indexText, isData := strings.CutPrefix(request.Name, keyPrefix)
	if !isData || request.Operation != membucket.OperationPublish {
		return nil
	}
	keyIndex, _ := strconv.Atoi(indexText)
	rangeIndex, _ := slices.BinarySearch(b.rangeEnds, keyIndex+1)
	time.Sleep(rand.N(30 * time.Millisecond))
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.requestCount++; b.requestCount == 1 {
		b.startTime, b.limiters = time.Now(), map[int]*rate.Limiter{}
	}
	if b.limiters[rangeIndex] == nil {
		b.limiters[rangeIndex] = rate.NewLimiter(rate.Limit(b.writesPerSecond), int(b.writesPerSecond/5))
	}
	if !b.limiters[rangeIndex].Allow() {
		b.throttledCount++
		return membucket.StatusError(http.StatusServiceUnavailable)
	}
	b.endTime = time.Now()
	return nil
}

func TestMeasureUnevenKeyRanges(t *testing.T) {
	skipUnlessMeasuring(t)
	for writesPerSecond, keyCounts := range map[float64][]int{
		200: {6000, 1000, 1000, 1000, 1000}, 500: {5000, 5000, 5000, 5000, 30_000},
		700: {10_000, 25_000, 5000, 5000, 15_000}, 1000: {30_000},
	} {
		for range *faultRunsFlag {
			limited, keyCount := &limitedBucket{writesPerSecond: writesPerSecond}, 0
			for _, count := range keyCounts {
				keyCount += count
				limited.rangeEnds = append(limited.rangeEnds, keyCount)
			}
			runScenario(t, scenario{
				vmRate: 10, storeLatency: 50 * time.Millisecond, roundTripTime: 50 * time.Millisecond,
				objectCount: keyCount, objectBytes: 4000, injectFault: limited.limitRequest,
			})
			idealSeconds := float64(slices.Max(keyCounts)) / writesPerSecond
			t.Logf("ranges of %v keys at %v writes/s: %.0f%% of the busiest range's limit, %.0f%% throttled", keyCounts,
				writesPerSecond, 100*idealSeconds/limited.endTime.Sub(limited.startTime).Seconds(),
				100*float64(limited.throttledCount)/float64(limited.requestCount))
		}
	}
}
