package verification

import (
	"fmt"
	"testing"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/scan/scantest"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const keyCount = 40

func formatKey(index int) string { return fmt.Sprintf("key-%02d\xff", index) }

// newDamagedCopy has files of eight receipts. The second file is corrupt, every third object has other content under its
// version, and every seventh is missing.
func newDamagedCopy(t *testing.T) *fakestore.Store {
	destination := fakestore.New()
	var receipts []receipt.Receipt
	for index := range keyCount {
		stored := receipt.Receipt{Key: formatKey(index), Size: 4, Checksum: checksum.HashObject([]byte("data"))}
		content := "data"
		if index%3 == 0 {
			content = "evil"
		}
		if stored.DestinationVersion = "lost"; index%7 != 0 {
			stored.DestinationVersion = destination.PutObject(stored.Key, content).Version
		}
		if receipts = append(receipts, stored); len(receipts) == 8 {
			id := receipt.FileID{JobID: "copy", Pass: &wire.Pass{Number: 1}, SegmentIndex: uint64(index)}
			require.NoError(t, receipt.WriteFile(t.Context(), destination, id, receipts))
			receipts = nil
		}
	}
	require.NoError(
		t,
		destination.WriteMetadata(t.Context(), destination.GetMetadataNames("receipts")[1], []byte("corrupt")),
	)
	return destination
}

// runJob runs each task on a new gateway. It commits no result of a task without a limit, which RunScan has discarded.
func runJob(t *testing.T, destination, work *fakestore.Store, sliceKeyCount int64, beforeTask func()) error {
	var taskID uint64
	writerIDs := roaring64.New()
	return scantest.RunScan(sliceKeyCount, true, func(task *wire.ScanTask) (*wire.ScanProgress, error) {
		beforeTask()
		taskID++
		encodedIDs, err := writerIDs.MarshalBinary()
		require.NoError(t, err)
		verifier := Verifier{JobID: "job", Tree: receipt.NewTree(destination, nil), Work: work, ReaderCount: 4}
		result, err := verifier.RunTask(t.Context(), &wire.Task{
			Id: taskID, Kind: &wire.Task_Verify{Verify: &wire.VerifyTask{Scan: task, WriterTaskIds: encodedIDs}},
		})
		if result.GetVerify().GetHasFindings() && task.SliceKeyCount > 0 {
			writerIDs.Add(taskID)
		}
		return result.GetScan(), err
	})
}

func readReceipts(t *testing.T, destination *fakestore.Store) (receipts []receipt.Receipt) {
	table, err := receipt.OpenTable(t.Context(), destination)
	require.NoError(t, err)
	for stored, err := range table.Iterate(t.Context(), "", "") {
		require.NoError(t, err)
		receipts = append(receipts, stored)
	}
	return receipts
}

func collectResults(lines *[]string) func(receipt.Result) error {
	return func(result receipt.Result) error {
		if !result.Status.IsRoutine() {
			*lines = append(*lines, fmt.Sprint(result.Key, result.Status, result.Cause))
		}
		return nil
	}
}

func TestJobHasTheFindingsAndTheInvalidationsOfALocalVerification(t *testing.T) {
	local := newDamagedCopy(t)
	var expected []string
	expectedSummary, err := receipt.Verify(t.Context(), local, receipt.Scope{}, 4, collectResults(&expected))
	require.NoError(t, err)
	require.EqualValues(t, []int64{5, 9, 1},
		[]int64{expectedSummary.ObjectsMissing, expectedSummary.ObjectsAltered, expectedSummary.CorruptMetadataFiles})
	require.NotEqual(t, readReceipts(t, newDamagedCopy(t)), readReceipts(t, local))

	for _, sliceKeyCount := range []int64{1, 3, 8, 1 << 20} {
		destination, work := newDamagedCopy(t), fakestore.New()
		require.NoError(t, runJob(t, destination, work, sliceKeyCount, func() {}))
		var actual []string
		summary, _, err := ReadResult(t.Context(), work, "job", 0, collectResults(&actual))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.Equal(t, expectedSummary, summary)
		require.Equal(t, readReceipts(t, local), readReceipts(t, destination))
	}
}

func TestJobFailsIfTheWorkStoreLosesFindings(t *testing.T) {
	work := fakestore.New()
	err := runJob(t, newDamagedCopy(t), work, 3, func() {
		require.NoError(t, work.DeleteMetadata(t.Context(), formatFindingsDirectory("job")))
	})
	require.ErrorIs(t, err, recordfile.ErrCorrupt)
}
