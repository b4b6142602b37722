package destination

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestPartialReceiptsKeepThoseOfAnEarlierTaskAndAreCountedByTheCleanup(t *testing.T) {
	g := startGateway(t, t.TempDir(), "cluster-1", "gateway")
	pass := &wire.Pass{Number: 1, StartUnixNanos: 1}
	writeReceipts := func(segmentIndex uint64, keys ...string) int64 {
		var receipts []receipt.Receipt
		for _, key := range keys {
			g.writeObject(key)
			receipts = append(receipts, receipt.Receipt{Key: key, JobID: "cluster-1", DestinationVersion: "version"})
		}
		counts, err := g.decodeAndWriteReceipts(t.Context(), g.target, pass, &wire.WriteReceiptsRequest{
			SegmentIndex: segmentIndex, Receipts: receipt.Encode(receipts), OldestKey: []byte(keys[0]), IsPartial: true,
		})
		require.NoError(t, err)
		return counts.GetCopied()
	}
	require.EqualValues(t, 2, writeReceipts(0, "a", "c"))
	require.EqualValues(t, 3, writeReceipts(0, "b", "c"))
	require.EqualValues(t, 1, writeReceipts(1, "d"))

	cleanup := &wire.FinishTask{InterruptedSegmentIndexes: []uint64{0, 2}}
	require.NoError(t, g.FinishJob(t.Context(), pass, cleanup))
	require.EqualValues(t, 3, g.CountInterruptedSegments(t.Context(), pass, cleanup)[0].GetCopied())
}
