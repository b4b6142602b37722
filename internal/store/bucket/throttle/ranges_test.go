package throttle

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

// A rangeScenario is a bucket whose key ranges each allow rateLimit requests per second, and one gateway that writes
// batches of adjacent keys to it, in virtual time.
type rangeScenario struct {
	// keyCounts holds the size of each range, in key order.
	keyCounts []int
	rateLimit float64
	latency   time.Duration
	// openBatchCount batches are in progress, which are drawn at random.
	openBatchCount int
}

// A rangeLoad is what one range has received.
type rangeLoad struct {
	limiter                      *rate.Limiter
	successCount, throttledCount int
	// bulkDuration is the time of the first bulkShare of the successes. The last ones share a batch with another range.
	bulkDuration, duration time.Duration
}

const bulkShare = 0.8

func (s rangeScenario) measureLoads(t *testing.T, seed uint64) (loads []rangeLoad) {
	const batchSize, workersPerBatch = 1000, 256
	var rangeIndexes []int
	for index, count := range s.keyCounts {
		loads = append(loads, rangeLoad{limiter: rate.NewLimiter(rate.Limit(s.rateLimit), int(s.rateLimit/5))})
		rangeIndexes = append(rangeIndexes, slices.Repeat([]int{index}, count)...)
	}
	synctest.Test(t, func(t *testing.T) {
		throttle, startTime, random := New(), time.Now(), rand.New(rand.NewPCG(seed, 0))
		var mutex sync.Mutex
		sendRequest := func(keyIndex int) (isThrottled bool) {
			mutex.Lock()
			defer mutex.Unlock()
			load := &loads[rangeIndexes[keyIndex]]
			if !load.limiter.Allow() {
				load.throttledCount++
				return true
			}
			load.successCount++
			load.duration = time.Since(startTime)
			if float64(load.successCount) <= bulkShare*float64(s.keyCounts[rangeIndexes[keyIndex]]) {
				load.bulkDuration = load.duration
			}
			return false
		}
		writeKey := func(keyIndex int) {
			sender := newSender(seed, keyIndex)
			for attemptCount := 0; ; attemptCount++ {
				sender.sleepAbout(min(2*time.Millisecond<<(2*min(attemptCount, 5)), 1500*time.Millisecond))
				slot, err := throttle.AcquireSlot(t.Context(), fmt.Sprintf("%08d", keyIndex), attemptCount > 0)
				assert.NoError(t, err)
				sender.sleepAbout(s.latency / 2)
				isThrottled := sendRequest(keyIndex)
				sender.sleepAbout(s.latency / 2)
				if slot.Release(isThrottled); !isThrottled {
					return
				}
			}
		}
		batchIndexes := random.Perm(len(rangeIndexes) / batchSize)
		visitConcurrently(len(batchIndexes), s.openBatchCount, func(index int) {
			visitConcurrently(batchSize, workersPerBatch, func(offset int) { writeKey(batchIndexes[index]*batchSize + offset) })
		})
	})
	return loads
}

func visitConcurrently(count, workerCount int, visit func(index int)) {
	var workers sync.WaitGroup
	var claimedCount atomic.Int64
	for range workerCount {
		workers.Go(func() {
			for index := int(claimedCount.Add(1)) - 1; index < count; index = int(claimedCount.Add(1)) - 1 {
				visit(index)
			}
		})
	}
	workers.Wait()
}

func TestBusiestRangeReachesItsLimitAndSlowsNoOther(t *testing.T) {
	scenario := rangeScenario{
		keyCounts: []int{2100, 2100, 2100, 1700, 12_000}, rateLimit: 300, latency: 60 * time.Millisecond, openBatchCount: 20,
	}
	for seed := range uint64(3) {
		loads := scenario.measureLoads(t, seed)
		busiest := loads[len(loads)-1]
		efficiency := float64(busiest.successCount) / busiest.duration.Seconds() / scenario.rateLimit
		t.Logf("seed %d: the busiest range has %.0f%% of its limit", seed, 100*efficiency)
		require.Greater(t, efficiency, 0.9)
		for index, load := range loads[:len(loads)-1] {
			// One limit for all names would make them all end together.
			require.Less(t, load.bulkDuration, busiest.bulkDuration/2, "seed %d, range %d", seed, index)
		}
	}
}

func TestBatchesUnderOneLimitAreRarelyThrottled(t *testing.T) {
	scenario := rangeScenario{
		keyCounts:      []int{40_000},
		rateLimit:      1000,
		latency:        100 * time.Millisecond,
		openBatchCount: 10,
	}
	load := scenario.measureLoads(t, 0)[0]
	require.Greater(t, float64(load.successCount)/load.duration.Seconds(), 0.9*scenario.rateLimit)
	require.Less(t, float64(load.throttledCount), 0.05*float64(load.successCount))
}

func TestCanceledRequestTakesNoSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttle := New()
		var slots []Slot
		for range initialRequestCount {
			slot, err := throttle.AcquireSlot(t.Context(), "name", false)
			require.NoError(t, err)
			slots = append(slots, slot)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := throttle.AcquireSlot(ctx, "name", false)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		slots[0].Release(false)
		_, err = throttle.AcquireSlot(t.Context(), "name", false)
		require.NoError(t, err)
	})
}
