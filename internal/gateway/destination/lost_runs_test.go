package destination

import (
	"fmt"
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
