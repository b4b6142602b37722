package transport

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

func (j *testJob) setPairCut(isCut bool) {
	j.network.ensurePath("a1", "b1").isCut.Store(isCut)
	j.network.ensurePath("b1", "a1").isCut.Store(isCut)
}

func TestStallOfThirtySecondsFailsNoChunk(t *testing.T) {
	runSimulation(t, func(t *testing.T, job *testJob) {
		const chunkCount = 60
		sender, receiver, forward := job.startPair()
		receiver.handleChunks(receiver.consumeChunk)
		time.AfterFunc(time.Second, func() { job.setPairCut(true) })
		time.AfterFunc(31*time.Second, func() { job.setPairCut(false) })
		require.Empty(t, sender.sendChunks("b", 1, chunkCount))
		require.InEpsilon(t, chunkCount*testChunkBytes, forward.byteCount.Load(), 0.003)
	})
}

func TestLinkWithoutARateIsUnreachableOnlyWhileItIsCut(t *testing.T) {
	runSimulation(t, func(t *testing.T, job *testJob) {
		job.plannedRate = 0
		sender, _, _ := job.startPair()
		for _, duration := range []time.Duration{6 * time.Second, 33 * time.Second, 2 * time.Minute} {
			job.setPairCut(true)
			time.Sleep(duration)
			require.True(t, sender.Stats().Links["b"].Unreachable, duration)
			job.setPairCut(false)
			time.Sleep(2 * time.Second)
			require.False(t, sender.Stats().Links["b"].Unreachable, duration)
		}
	})
}

func TestHealthFollowsTheLinkRate(t *testing.T) {
	runSimulation(t, func(t *testing.T, job *testJob) {
		sender, receiver, forward := job.startPair()
		receiver.handleChunks(receiver.consumeChunk)
		go sender.sendChunks("b", 1, math.MaxInt)
		time.Sleep(5 * time.Second)
		require.Equal(t, Flowing, sender.Stats().Links["b"].Health)

		forward.linkRate.Store(testLinkRate / 100)
		time.Sleep(time.Second)
		before := sender.Stats().Links["b"]
		time.Sleep(2 * time.Second)
		after := sender.Stats().Links["b"]
		require.Equal(t, Stalled, after.Health)
		require.InDelta(t, 2, (after.NetworkLimitedTime - before.NetworkLimitedTime).Seconds(), 0.5)
		// DeliveredBytes counts whole fragments, of which each connection may have sent most before the interval.
		time.Sleep(8 * time.Second)
		require.LessOrEqual(t, sender.Stats().Links["b"].DeliveredBytes-before.DeliveredBytes,
			units.Bytes(10*testLinkRate/100+testConnectionCount*efficientFragmentBytes))

		forward.linkRate.Store(testLinkRate)
		time.Sleep(5 * time.Second)
		require.Equal(t, Flowing, sender.Stats().Links["b"].Health)
	})
}

func TestStalledLinkStaysStalledWhenSeveralFragmentsCompleteTogether(t *testing.T) {
	const inFlightBytes = 8 * testChunkBytes
	drain := drainMeter{usualBytesPerSecond: testLinkRate}
	for range healthTickCount + 1 {
		drain.recordBusyTick(0)
	}
	drain.recordBusyTick(4 * efficientFragmentBytes)
	require.Equal(t, Stalled, drain.assessHealth(0, inFlightBytes))

	drain.recordBusyTick(testLinkRate / 6) // A third of the usual rate in the last 0.5 s, and a twelfth in the last 2 s.
	require.Equal(t, Flowing, drain.assessHealth(0, inFlightBytes))
}

func TestCanceledChunkSendsNoFurtherFragmentAndReturnsItsCredit(t *testing.T) {
	runSimulation(t, func(t *testing.T, job *testJob) {
		job.chunkBytes = 8 << 20
		job.capacity = job.plannedRate
		sender, receiver, forward := job.startPair()
		receiver.handleChunks(receiver.consumeChunk)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, sender.sendChunk(ctx, "b", 1, 0, job.chunkBytes, nil), ErrOutcomeUnknown)
		receiver.requirePoolEmpty()
		require.Less(t, forward.byteCount.Load(), int64(job.chunkBytes/2))
		require.Equal(t, receiver.Stats().ReceivedBytes, sender.Stats().Links["b"].DeliveredBytes)
		require.Positive(t, receiver.Stats().ReceivedBytes)

		require.Empty(t, sender.sendChunks("b", 1, 2))
		receiver.waitUntilConsumed(2)
		require.EqualValues(t, 1+testConnectionCount, forward.dialCount.Load())
	})
}

func TestSuspectedPeerGetsNoChunkUntilItReturns(t *testing.T) {
	runSimulation(t, func(t *testing.T, job *testJob) {
		sender, receivers := startMesh(job)
		topology := sender.buildTopology(job.gateways, "ab")
		topology.Peers[1].Suspected = true
		sender.Update(topology)
		job.setPairCut(true)
		require.Empty(t, sender.sendChunks("b", 1, 20))
		time.Sleep(30 * time.Second)
		require.Zero(t, receivers[0].consumedCount.Load())

		job.setPairCut(false)
		job.publishTopology("ab")
		require.Empty(t, sender.sendChunks("b", 1, 60))
		require.Greater(t, receivers[0].consumedCount.Load(), int64(8))
	})
}

func TestTrafficIsBilledToTheRegionThatTheTopologyNames(t *testing.T) {
	runSimulation(t, func(t *testing.T, job *testJob) {
		sender := job.startGateway("a1", func(config *Config) { config.Region = "\xff" })
		receiver := job.startGateway("b1")
		topology := receiver.buildTopology(job.gateways)
		topology.Peers[0].Region = "a"
		sender.Update(topology)
		require.Empty(t, sender.sendChunks("b", 1, 1))
		receiver.Update(topology)
		links := receiver.config.Meter.Snapshot().Links
		require.Len(t, links, 1)
		require.Positive(t, links["a"].Bytes)
	})
}

func TestPacedLinkSendsToAllPeersAtOnceOnlyOverANetwork(t *testing.T) {
	runSimulation(t, func(t *testing.T, job *testJob) {
		job.chunkBytes = 512 << 10
		job.plannedRate /= 5
		job.capacity = job.plannedRate
		sender, _ := startMesh(job)
		go sender.sendChunks("b", 1, math.MaxInt)
		countSendingSessions := func() int {
			time.Sleep(1500 * time.Millisecond)
			sender.mutex.Lock()
			defer sender.mutex.Unlock()
			sender.egress.links["b"].crossesNetwork = true
			return len(sender.egress.queue.transfers)
		}
		require.Equal(t, 1, countSendingSessions())
		require.Equal(t, 4, countSendingSessions())
		require.Less(t, sender.Stats().Links["b"].DeliveredBytes, job.capacity.BytesIn(3*time.Second))
	})
}

func TestLinkThatWaitsForItsVMIsNeitherSlowNorLimited(t *testing.T) {
	runSimulation(t, func(t *testing.T, job *testJob) {
		job.chunkBytes = 8 << 20
		sender := job.startGateway("a1")
		receivers := []*testGateway{job.startGateway("b1"), job.startGateway("c1")}
		job.publishTopology("ab", "ac")
		topology := sender.buildTopology(job.gateways, "ab", "ac")
		topology.VmEgressGbps = float64(units.ComputeRate(units.Bytes(job.chunkBytes), 6*time.Second))
		sender.Update(topology)
		for _, receiver := range receivers {
			receiver.handleChunks(receiver.consumeChunk)
			time.Sleep(time.Second)
			go sender.sendChunks(receiver.config.Region, 1, 1)
		}
		time.Sleep(4 * time.Second)
		links := sender.Stats().Links
		require.Equal(t, Flowing, links["c"].Health)
		require.Zero(t, links["c"].NetworkLimitedTime)
		require.Zero(t, links["c"].WrittenBytes)
		require.Greater(t, links["b"].WrittenBytes, links["b"].DeliveredBytes)

		receivers[1].waitUntilConsumed(1)
		time.Sleep(time.Second)
		for _, link := range sender.Stats().Links {
			require.Equal(t, link.DeliveredBytes, link.WrittenBytes)
		}
	})
}
