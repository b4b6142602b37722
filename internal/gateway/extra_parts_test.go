package gateway

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/chunk"
	"github.com/hopcopy/hopcopy/internal/store"
)

func TestConsecutivePartsShareAChunk(t *testing.T) {
	j := startJob(t)
	j.extraPartCount = chunk.MaxExtraPartCount
	for _, size := range []int{chunkBytes + 1, 4 * chunkBytes, 4*chunkBytes + 1, 23*chunkBytes - 1} {
		j.writeSource(fmt.Sprint(size), size)
	}
	var readCount atomic.Int64
	j.interceptCalls(func(_ context.Context, call storeCall) error {
		if call.method == "ReadRange" {
			readCount.Add(1)
		}
		return nil
	})
	j.requireCompleteCopy(j.transferSegments(j.listSegments(), false))
	require.EqualValues(t, 1+1+2+6, readCount.Load())
	require.EqualValues(t, 2*(32*chunkBytes+1), j.writtenBytes.Load())
}

func TestOnlyTheRejectedPartOfAChunkIsSentAgain(t *testing.T) {
	j := startJob(t)
	j.extraPartCount = chunk.MaxExtraPartCount
	j.writeSource("object", 4*chunkBytes)
	var hasFailed atomic.Bool
	var putCount atomic.Int64
	j.interceptCalls(func(_ context.Context, call storeCall) error {
		if call.method != "PutPart" {
			return nil
		}
		putCount.Add(1)
		if call.storeName == "west" && call.offset == chunkBytes && !hasFailed.Swap(true) {
			return store.ErrCorrupt
		}
		return nil
	})
	j.requireCompleteCopy(j.transferSegments(j.listSegments(), false))
	require.EqualValues(t, 2*4+1, putCount.Load())
}
