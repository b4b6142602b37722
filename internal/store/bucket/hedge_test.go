package bucket

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/store"
)

const usualLatency, stallDuration = 100 * time.Millisecond, 10 * time.Second

// A stallingBucket counts the requests that it receives, and those that are paid.
type stallingBucket struct {
	t                        *testing.T
	requester                *Requester
	receivedCount, paidCount int
}

func newStallingBucket(t *testing.T) *stallingBucket {
	b := &stallingBucket{t: t}
	b.requester = newRequester(store.Options{Admit: func(context.Context, store.Usage) error {
		b.paidCount++
		return nil
	}})
	b.requester.ClassifyError = func(error) error { return nil }
	for range waitSampleCount {
		b.timeRequest(t.Context(), http.MethodGet, usualLatency)
	}
	return b
}

// timeRequest sends a request whose attempts take latencies, of which the last repeats.
func (b *stallingBucket) timeRequest(ctx context.Context, method string, latencies ...time.Duration) time.Duration {
	request, startTime := DescribeRead("name", 0), time.Now()
	if method != http.MethodGet {
		request = DescribeWrite("name")
	}
	require.NoError(b.t, b.requester.RunRequest(ctx, request, func(ctx context.Context) error {
		return b.requester.RunExchange(ctx, method, func() (int, error) {
			b.receivedCount++
			latency := latencies[0]
			latencies = latencies[min(1, len(latencies)-1):]
			return http.StatusOK, concurrent.Sleep(ctx, latency)
		})
	}))
	require.Equal(b.t, b.receivedCount, b.paidCount)
	return time.Since(startTime)
}

func TestReadIsHedgedOnlyAfterAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newStallingBucket(t)
		require.Equal(t, 2*time.Second, b.timeRequest(t.Context(), http.MethodGet, 2*time.Second, usualLatency))
		b = newStallingBucket(t)
		require.Greater(t, b.timeRequest(t.Context(), http.MethodGet, stallDuration, usualLatency), minStallTimeout)
		require.Less(t, b.timeRequest(t.Context(), http.MethodGet, stallDuration, usualLatency), 5*usualLatency)
		time.Sleep(stallMemory)
		require.Equal(t, 2*time.Second, b.timeRequest(t.Context(), http.MethodGet, 2*time.Second, usualLatency))
	})
}

func TestOnlyRepeatableWritesAreHedged(t *testing.T) {
	for _, method := range []string{http.MethodPut, http.MethodPost, http.MethodDelete} {
		synctest.Test(t, func(t *testing.T) {
			b := newStallingBucket(t)
			b.timeRequest(t.Context(), http.MethodGet, stallDuration, usualLatency)
			require.Equal(t, 3*time.Second, b.timeRequest(t.Context(), method, 3*time.Second, usualLatency))
			repeatableCtx := store.WithRepeatableWrites(t.Context())
			require.Less(t, b.timeRequest(repeatableCtx, method, 3*time.Second, usualLatency), 2*initialHedgeTimeout)
		})
	}
}

func TestBucketThatSlowsDownGetsFewHedges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 200
		b := newStallingBucket(t)
		b.timeRequest(t.Context(), http.MethodGet, stallDuration, usualLatency)
		earlierCount := b.receivedCount
		for range requestCount {
			b.timeRequest(t.Context(), http.MethodGet, 3*time.Second)
		}
		require.LessOrEqual(t, float64(b.receivedCount-earlierCount), maxHedgeBurst+(1+hedgeShare)*requestCount)
	})
}

func TestHedgeTimeoutFollowsABucketThatHasBecomeSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency = 5 * time.Second
		b := newStallingBucket(t)
		b.timeRequest(t.Context(), http.MethodGet, latency)
		require.Equal(t, latency, b.timeRequest(t.Context(), http.MethodGet, latency))
		b.timeRequest(t.Context(), http.MethodGet, usualLatency)
		require.Less(t, b.timeRequest(t.Context(), http.MethodGet, stallDuration, usualLatency), 5*usualLatency)
	})
}

func TestStallBesideAnsweredRequestsRaisesOnlyItsOwnTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newStallingBucket(t)
		for _, latencies := range [][]time.Duration{{stallDuration, stallDuration, 0}, {stallDuration, 0}} {
			answers := time.AfterFunc(time.Second, func() { b.requester.writeHealth.recordResponse(usualLatency) })
			laterAnswers := time.AfterFunc(6*time.Second, func() { b.requester.writeHealth.recordResponse(usualLatency) })
			duration := b.timeRequest(t.Context(), http.MethodPut, latencies...)
			expected := minStallTimeout<<(len(latencies)-1) - minStallTimeout
			require.InDelta(t, expected.Seconds(), duration.Seconds(), 0.1)
			answers.Stop()
			laterAnswers.Stop()
		}
	})
}
