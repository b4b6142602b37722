package destination

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/wire"
)

var firstPass = &wire.Pass{Number: 1, StartUnixNanos: 1}

// deliverSegment publishes keys, which ascend, and writes their receipts as a segment of firstPass.
func (g *testGateway) deliverSegment(segmentIndex uint64, keys ...string) error {
	var receipts []receipt.Receipt
	for _, key := range keys {
		g.writeObject(key)
		object, err := g.target.Stat(g.t.Context(), key)
		require.NoError(g.t, err)
		receipts = append(receipts, receipt.Receipt{Key: key, DestinationVersion: object.Version})
	}
	receipt.SetJobFields(receipts, g.config.JobID, g.config.Assignment.GetSpec())
	return g.writeReceipts(g.t.Context(), g.target, firstPass, &wire.WriteReceiptsRequest{
		SegmentIndex: segmentIndex, Receipts: receipt.Encode(receipts), OldestKey: []byte(keys[0]),
	}, receipts)
}

func TestSuccessorDetectsAnEmptiedDestination(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, startGateway(t, root, "a-1", "lost").deliverSegment(1, "early"))
	require.NoError(t, os.Remove(filepath.Join(root, "early")))
	successor := startGateway(t, root, "a-1", "successor")
	successor.publishTopology(1, "source", "lost")
	require.NoError(t, successor.deliverSegment(0, "delayed"))

	err := successor.FinishJob(t.Context(), firstPass, &wire.FinishTask{
		Complete: true, Total: &wire.Volume{Objects: 2}, ReceiptFileCount: 2, SampleKey: []byte("delayed"),
	})
	require.ErrorContains(t, err, `"early" was deleted`)
	require.Equal(t, outcome.ObjectsDeleted, outcome.ClassifyError(err))
	require.Nil(t, successor.readMarker())
}

func TestDestinationThatIsEmptiedWhileItFinishesNeedsRepair(t *testing.T) {
	root := t.TempDir()
	g := startGateway(t, root, "a-1", "gateway")
	g.stallAt("put", "complete.json", func() {
		require.NoError(t, os.RemoveAll(root))
		require.NoError(t, os.Mkdir(root, 0o755))
	})
	require.NoError(t, g.deliverSegment(0, "key"))
	err := g.FinishJob(t.Context(), firstPass,
		&wire.FinishTask{Complete: true, Total: &wire.Volume{Objects: 1}, ReceiptFileCount: 1})
	require.Error(t, err)
	require.Equal(t, outcome.StateLost, outcome.ClassifyError(err), err)
}
