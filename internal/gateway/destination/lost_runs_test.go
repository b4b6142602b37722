package destination

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestMarkerShowsLostReceiptsUntilAJobForTheWholeRoot(t *testing.T) {
	const lostRun = "receipts/0000000000000000002-000000-a-2.1"
	for _, isLostDuringJob := range []bool{false, true} {
		root := t.TempDir()
		for number := 1; number <= 12; number++ { // One of these jobs merges the runs before its own.
			directory := fmt.Sprintf("run%d/", number)
			g := startRangeGateway(t, root, fmt.Sprint("a-", number), []string{directory})
			require.NoError(t, g.startListing())
			if isLostDuringJob {
				g.writeObject(directory + "key")
			}
			if number == 3 {
				require.NoError(t, g.target.DeleteMetadata(t.Context(), lostRun))
			}
			pass := &wire.Pass{Number: 1, StartUnixNanos: int64(number)}
			g.writeReceiptFile(pass, 0, directory, 1)
			require.NoError(t, g.FinishJob(t.Context(), pass, &wire.FinishTask{Complete: true}))

			table, err := receipt.OpenFileList(t.Context(), g.target)
			require.NoError(t, err)
			expected := table.CountFiles()
			if number >= 3 {
				expected[lostRun] = 1
			}
			require.Equal(t, expected, g.readMarker().ReceiptFileCounts, number)
		}
		whole := startGateway(t, root, "a-13", "gateway")
		require.NoError(t, whole.startListing())
		require.NoError(t, whole.completeJob())
		require.Less(t, len(whole.readMarker().ReceiptFileCounts), 11)
		next := startRangeWriter(t, root, "a-14", "run14/")
		require.NoError(t, next.completeJob())
		require.NotContains(t, next.readMarker().ReceiptFileCounts, lostRun)
	}
}

// loseReceiptFile completes a job with one receipt file, deletes that, and returns the directory of its run.
func (f *treeFixture) loseReceiptFile() string {
	const lostRun = "receipts/0000000000000000001-000000-a-1.1"
	g := f.startJob(treeJob{directories: []string{"run2"}})
	g.writeObject("run2/key")
	pass := &wire.Pass{Number: 1, StartUnixNanos: 1}
	g.writeReceiptFile(pass, 0, "run2/", 1)
	require.NoError(f.t, g.FinishJob(f.t.Context(), pass, &wire.FinishTask{Complete: true}))
	require.NoError(f.t, g.target.DeleteMetadata(f.t.Context(), lostRun))
	return lostRun
}

func TestMarkerShowsLostReceiptsAfterACanceledJob(t *testing.T) {
	for subdirectory, key := range map[string]string{"": "run1/key", "run1": "key"} {
		f := &treeFixture{t: t, root: t.TempDir()}
		lostRun := f.loseReceiptFile()
		f.cancelJob(treeJob{subdirectory: subdirectory}, key)
		next := f.completeJob(treeJob{directories: []string{"run1"}}, "")
		require.Equal(t, []string{lostRun}, next.readMarker().LostRuns, "subdirectory=%q", subdirectory)
	}
}

func TestSavedFileCountsEndWithAJobForTheWholeRoot(t *testing.T) {
	f, run1 := &treeFixture{t: t, root: t.TempDir()}, treeJob{directories: []string{"run1"}}
	f.loseReceiptFile()
	f.cancelJob(run1, "run1/key")
	f.completeJob(treeJob{}, "")
	require.NoError(t, os.Remove(f.locateMarker(""))) // Otherwise the next job replaces the saved counts.
	require.Empty(t, f.completeJob(run1, "").readMarker().LostRuns)
}
