package destination

import (
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/scan/scantest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// writeReceiptFile gives receiptCount keys with keyPrefix the checksum {pass.Number}, and returns that number by key.
func (g *testGateway) writeReceiptFile(pass *wire.Pass, segmentIndex uint64, keyPrefix string, receiptCount int,
) map[string]byte {
	passByKey := map[string]byte{}
	var receipts []receipt.Receipt
	for index := range receiptCount {
		key := fmt.Sprintf("%s%04d", keyPrefix, index)
		passByKey[key] = byte(pass.Number)
		receipts = append(
			receipts,
			receipt.Receipt{Key: key, JobID: g.config.JobID, Checksum: checksum.Digest{passByKey[key]}},
		)
	}
	id := receipt.FileID{JobID: g.config.JobID, Pass: pass, SegmentIndex: segmentIndex}
	require.NoError(g.t, receipt.WriteFile(g.t.Context(), g.target, id, receipts))
	return passByKey
}

func (g *testGateway) requireRecord(expectedPassByKey map[string]byte) {
	delivery, err := receipt.ReadDelivery(g.t.Context(), g.target, g.config.JobID)
	require.NoError(g.t, err)
	record, err := receipt.OpenDelivery(g.t.Context(), g.target, delivery)
	require.NoError(g.t, err)
	passByKey := map[string]byte{}
	for stored, err := range record.Iterate(g.t.Context(), "", "") {
		require.NoError(g.t, err)
		passByKey[stored.Key] = stored.Checksum[0]
	}
	require.True(g.t, maps.Equal(expectedPassByKey, passByKey),
		"the record has %d receipts, expected %d, or an outdated one", len(passByKey), len(expectedPassByKey))
}

func TestLaterPassKeepsTheRecordOfMergedRuns(t *testing.T) {
	const copiedReceiptCount = 2048
	for _, completesLastPass := range []bool{true, false} {
		root := t.TempDir()
		expected := map[string]byte{}
		// Each element has the receipt count of each segment of one pass.
		for index, receiptCounts := range [][]int{{copiedReceiptCount, 3}, {}, {1, copiedReceiptCount}, {2}, {0, 1}} {
			pass := &wire.Pass{Number: uint32(index + 1), StartUnixNanos: int64(index + 1)}
			g := startRangeGateway(t, root, "a-1", []string{"run/"})
			g.publishTopology(pass.Number, "source")
			require.NoError(t, g.startListing())
			g.writeObject(fmt.Sprint("run/object", index))
			for segmentIndex, count := range receiptCounts {
				maps.Copy(expected, g.writeReceiptFile(pass, uint64(segmentIndex), fmt.Sprint("run/", segmentIndex), count))
			}
			require.NoError(
				t,
				scantest.RunScan(copiedReceiptCount, false, func(task *wire.ScanTask) (*wire.ScanProgress, error) {
					return g.RunFinishTask(
						t.Context(),
						pass,
						&wire.FinishTask{Complete: completesLastPass || pass.Number < 5, Scan: task},
					)
				}),
			)
			g.requireRecord(expected)
			if pass.Number != 3 { // A merge deletes runs like this, and may leave an older one.
				run := fmt.Sprintf("receipts/%019d-000000-a-1.%d", pass.StartUnixNanos, pass.Number)
				require.NoError(t, g.target.DeleteMetadata(t.Context(), run))
			}
		}
	}
}
