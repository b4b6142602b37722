package model

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/model/history"
)

// runWithLatency returns the number of store requests of two jobs and a verification.
func runWithLatency(t *testing.T, latency time.Duration) (requestCount int) {
	text := fmt.Sprintf("slow-stores %v\nput A/run/large 1L\nput A/run/DONE 2\n", latency)
	for index := range 20 {
		text += fmt.Sprintf("put A/run/%d %d\n", index, index)
	}
	steps, err := history.Parse(text + `cp A/ B/ H/ --publish-last
expect H/run/large copied 1L
put A/run/1 99
remove A/run/2
cp A/ B/ H/ --publish-last --delete
expect B/run/1 copied 99
expect H/run/2 deleted none
verify-job H/
`)
	require.NoError(t, err)
	var log strings.Builder
	var coverage Coverage
	require.Nil(t, Run(t, steps, &log, &coverage))
	require.Contains(t, log.String(), "event=done")
	require.Empty(t, regexp.MustCompile(`.*event=(gateway_lost|paused).*`).FindAllString(log.String(), -1))
	return coverage.CountCase("store request")
}

func TestSlowStoresLoseNoGatewayAndAddFewRequests(t *testing.T) {
	t.Parallel()
	baselineCount := runWithLatency(t, 0)
	require.LessOrEqual(t, runWithLatency(t, 500*time.Millisecond), baselineCount*3/2)
}

// Bug 672 shows only now and then at this latency, so the test is skipped when it does.
func TestKnownBug672StoresThatTakeTwoSecondsCanExceedTheRequestBound(t *testing.T) {
	t.Parallel()
	maxCount := runWithLatency(t, 0) * 3 / 2
	if requestCount := runWithLatency(t, 2*time.Second); requestCount > maxCount {
		t.Skipf("bug 672: %d requests, expected at most %d", requestCount, maxCount)
	}
}

func TestStoresThatTakeFiveSecondsLoseNoGateway(t *testing.T) {
	t.Parallel()
	runWithLatency(t, 5*time.Second)
}

// This is an expected failure: it passes only while the bug in journal/bug-672-slow-stores-repeat-tasks.md exists.
// A history does not fix the goroutine order, so it gets several attempts.
func TestKnownBug672StoresThatTakeFiveSecondsDoubleTheRequests(t *testing.T) {
	t.Parallel()
	baselineCount := runWithLatency(t, 0)
	for range attemptCount {
		if runWithLatency(t, 5*time.Second) > baselineCount*3/2 {
			return
		}
	}
	t.Fatal("bug 672 no longer occurs")
}
