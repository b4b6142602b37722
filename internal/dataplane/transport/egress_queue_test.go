package transport

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
)

func TestSmoothedLinkSendsOlderChunksOfOnePeerBeforeNewerOnesOfOthers(t *testing.T) {
	runSimulation(t, func(t *testing.T, job *testJob) {
		const olderCount, newerCountPerPeer = 12, 3
		job.plannedRate /= 5
		job.capacity = job.plannedRate
		sender, receivers := startMesh(job)
		time.Sleep(time.Second)
		sender.mutex.Lock()
		link := sender.egress.links["b"]
		link.crossesNetwork = true
		for _, p := range link.peers {
			p.outbound.limitBytesPerSecond = job.capacity.BytesPerSecond()
		}
		sender.mutex.Unlock()

		var sends sync.WaitGroup
		sendChunks := func(receiver *testGateway, count int) {
			for range count {
				sends.Go(func() {
					payload := buffer.Get(job.chunkBytes)
					defer payload.Release()
					chunk := Chunk{Lane: 1, Header: encodeChecksum(payload.Bytes()), Payload: payload, TargetID: receiver.id}
					assert.NoError(t, sender.SendChunk(t.Context(), "b", chunk, nil))
				})
			}
			time.Sleep(time.Millisecond)
		}
		sendChunks(receivers[0], olderCount)
		for _, receiver := range receivers[1:] {
			sendChunks(receiver, newerCountPerPeer)
		}
		receivers[0].waitUntilConsumed(olderCount)
		for _, receiver := range receivers[1:] {
			require.LessOrEqual(t, receiver.consumedCount.Load(), int64(1), receiver.id)
		}
		sends.Wait()
	})
}
