package gateway

import (
	"context"
	"io/fs"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/meter"
	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestUnsettledStateIsReplayedToTheNextLeader(t *testing.T) {
	j := startJob(t)
	j.writeSource("object", 10)
	var listCount atomic.Int64
	j.interceptCalls(func(context.Context, storeCall) error { listCount.Add(1); return nil })
	taskID := j.startListing()
	g := j.live["source"]
	j.awaitResult("source", taskID)
	changeLeader := func(leaderID, frozenID string) {
		j.updateState(func() {
			j.leaderID = leaderID
			j.frozenID = frozenID
			g.report = nil
			g.batches = nil
			clear(g.results)
		})
	}

	changeLeader("coordinator-3", "coordinator-1")
	require.Len(t, j.awaitSegments(taskID), 1)
	j.updateState(func() { g.directive.Grant.Sequence++ })
	j.waitUntil(func() bool { return g.report.GetGrant().GetSequence() == 2 })

	changeLeader("coordinator-2", "")
	j.stopGateway("source")
	require.True(t, g.report.GetFinal())
	require.Empty(t, g.results, "a settled result was replayed")
	require.Empty(t, g.batches)
	require.EqualValues(t, 1, listCount.Load(), "a repeated task ID ran again")
}

func TestControlAllowanceOutlastsAPeriodWithoutALeader(t *testing.T) {
	t.Parallel()
	j := createJob(t)
	j.controlAllowance = controlPrice.ComputeCost(32 * units.KiB)
	g := j.startGateway("relay")
	j.waitUntil(func() bool { return g.report.GetGrant().GetSequence() == 1 })
	j.updateState(func() { g.directive.Grant = &wire.Grant{Sequence: 2, Limit: g.report.GetSpent()} })
	j.waitUntil(func() bool { return g.report.GetGrant().GetSequence() == 2 })

	j.updateState(func() {
		j.leaderID = ""
		g.report = nil
	})
	const leaderlessDuration = 4 * time.Second
	time.Sleep(leaderlessDuration)
	j.updateState(func() { j.leaderID = "coordinator-2" })
	j.waitUntil(func() bool { return g.report != nil })
}

func TestGatewayExitsAtItsExtendedLeaseDeadline(t *testing.T) {
	t.Parallel()
	j := createJob(t)
	j.leaseDuration = 8 * time.Second // The gateway has to connect within it.
	g := j.startGateway("relay")
	deadline := time.Now().Add(j.leaseDuration + time.Second).Round(0) // A lease follows the wall clock.
	j.updateState(func() { g.directive.LeaseDeadlineUnixNanos = deadline.UnixNano() })
	require.ErrorIs(t, <-g.exit, meter.ErrLeaseExpired)
	require.False(t, time.Now().Before(deadline))
}

func TestStoreRequestsWaitForAGrant(t *testing.T) {
	j := startJob(t)
	j.writeSource("object", 10)
	var callCount atomic.Int64
	j.interceptCalls(func(context.Context, storeCall) error { callCount.Add(1); return nil })
	g := j.live["source"]
	// A recall leaves the money that sockets hold, which pays for requests once it is released.
	sequence := uint64(2)
	for isExhausted := false; !isExhausted; sequence++ {
		j.updateState(func() { g.directive.Grant = &wire.Grant{Sequence: sequence} })
		j.waitUntil(func() bool {
			isExhausted = g.report.GetGrant().GetLimit() <= g.report.GetSpent()
			return g.report.GetGrant().GetSequence() == sequence
		})
	}
	taskID := j.startListing()
	j.waitUntil(func() bool { return g.report.GetBlocked() >= j.assignment.GetWriteRequestPrice() })
	require.Zero(t, callCount.Load())

	j.updateState(func() { g.directive.Grant = &wire.Grant{Sequence: sequence, Limit: 1e9} })
	j.requireCompleteCopy(j.transferSegments(j.awaitSegments(taskID), false))
	j.stopGateway("source")
	// The listing of the objects, one segment file, and the intent and the outcomes of the sender's record are writes.
	// The segment file and the object are read.
	// If the temporary directory is not on "/", the records of the source's mounts are listed, and one is written.
	mountCount := len(compare.ListMountNames(j.assignment.GetSpec(), []receipt.Receipt{{Key: "object"}}))
	require.Equal(t, int64(4+2*mountCount)*j.assignment.GetWriteRequestPrice()+2*j.assignment.GetReadRequestPrice(),
		g.report.GetRequestSpent())
	require.Greater(t, g.report.GetSpent(), g.report.GetRequestSpent())
}

func TestDrainFinishesChunksInFlightAndCanBeReversed(t *testing.T) {
	j := startJob(t)
	j.writeSource("object", 8*chunkBytes)
	var startedCount atomic.Int64
	resumed := make(chan struct{})
	j.interceptCalls(func(_ context.Context, call storeCall) error {
		if call.method == "ReadRange" {
			startedCount.Add(1)
			<-resumed
		}
		return nil
	})
	segments := j.listSegments()
	g := j.live["source"]
	taskID := j.startSegment(segments[0], false, "")
	j.waitUntil(func() bool { return startedCount.Load() == 3 }) // A fourth chunk would exceed maxInFlightBytes.
	j.updateState(func() {
		g.directive.Mode = wire.GatewayMode_GATEWAY_MODE_DRAIN
		g.directive.Grant.Sequence = 2
	})
	j.waitUntil(func() bool { return g.report.GetGrant().GetSequence() == 2 })
	close(resumed)

	j.requireOutcome(outcomeInterrupted, j.awaitResult("source", taskID))
	j.requireOutcome(outcomeInterrupted, j.awaitResult("source", j.startSegment(segments[0], true, "")))
	j.waitUntil(func() bool { return g.report.GetIdle() })
	require.EqualValues(t, 2*3*chunkBytes, j.writtenBytes.Load())

	j.setMode(g, wire.GatewayMode_GATEWAY_MODE_RUN)
	j.requireCompleteCopy(j.transferSegments(segments, true))
	require.EqualValues(t, 2*8*chunkBytes, j.writtenBytes.Load())
}

// unreadableKey names a source object whose reads fail during drainDuringRead.
const unreadableKey = "b-unreadable"

// drainDuringRead calls startTask, and drains the source gateway while its read of key is blocked and isReady is true.
// It returns the result of the interrupted task.
func (j *testJob) drainDuringRead(key string, startTask func() uint64, isReady func() bool) *wire.TaskResult {
	resumed := make(chan struct{})
	resumeRead := sync.OnceFunc(func() { close(resumed) })
	defer resumeRead()
	j.interceptCalls(func(_ context.Context, call storeCall) error {
		if call.method == "ReadRange" && call.key == key {
			<-resumed
		}
		if call.method == "ReadRange" && call.key == unreadableKey {
			return &store.ObjectError{Key: call.key, Err: fs.ErrPermission}
		}
		return nil
	})
	g := j.live["source"]
	taskID := startTask()
	j.waitUntil(isReady)
	j.updateState(func() {
		g.directive.Mode = wire.GatewayMode_GATEWAY_MODE_DRAIN
		g.directive.Grant.Sequence = 2
	})
	j.waitUntil(func() bool { return g.report.GetGrant().GetSequence() == 2 })
	resumeRead()
	return j.requireOutcome(outcomeInterrupted, j.awaitResult("source", taskID))
}

// drainAfterFirstObject drains a segment that has published only "a-published".
func (j *testJob) drainAfterFirstObject() ([]*wire.Segment, *wire.TaskResult) {
	j.writeSource("a-published", 100)
	// This object overflows the first pack, which is thus dispatched before the blocked parts fill maxInFlightBytes.
	j.writeSource(unreadableKey, chunkBytes)
	j.writeSource("c-unfinished", 8*chunkBytes)
	segments := j.listSegments()
	require.Len(j.t, segments, 1)
	return segments, j.drainDuringRead("c-unfinished", func() uint64 { return j.startSegment(segments[0], false, "") },
		func() bool { return j.writtenBytes.Load() == 2*100 })
}

func TestDrainWritesTheReceiptsOfPublishedObjects(t *testing.T) {
	j := startJob(t)
	segments, _ := j.drainAfterFirstObject()
	j.requireReceipts(0, "a-published")
	j.requireReceipts(1, "a-published")

	j.interceptCalls(func(context.Context, storeCall) error { return nil })
	j.setMode(j.live["source"], wire.GatewayMode_GATEWAY_MODE_RUN)
	j.requireCompleteCopy(j.transferSegments(segments, true))
}
