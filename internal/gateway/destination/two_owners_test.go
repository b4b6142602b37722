package destination

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestLateClaimListsAgainAfterAJobUnderAnotherNameClaimedASubdirectory(t *testing.T) {
	root := t.TempDir()
	outer := startGateway(t, root, "a-1", "outer")
	outer.config.Assignment.HistoryStartUnixSeconds = 0
	require.NoError(t, outer.startListing())
	inner := startGateway(t, filepath.Join(root, "sub"), "a-2", "inner")
	inner.config.Assignment.UnfinishedJobIds = []string{"a-1"} // The coordinator knows no enclosing job.
	inner.writeObject("key")

	outer.writeObject("sub/other")
	require.NoFileExists(t, filepath.Join(root, "sub/other"))
	_, err := outer.writers.claimDestination(t.Context(), false)
	require.Equal(t, outcome.StateLost, outcome.ClassifyError(err))

	outer.publishTopology(2, "source")
	page, err := outer.listInventory(t.Context(), outer.target, compare.BuildFirstRequest(2, nil))
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("sub/")}, page.DelegatedPrefixes)
	outer.writeObject("key")
	require.FileExists(t, filepath.Join(root, "key"))
}

func TestLateClaimAcceptsAJobThatKnowsItAsEnclosing(t *testing.T) {
	root := t.TempDir()
	outer := startGateway(t, root, "a-1", "outer")
	outer.config.Assignment.HistoryStartUnixSeconds = 0
	require.NoError(t, outer.startListing())
	inner := startGateway(t, filepath.Join(root, "sub"), "a-2", "inner")
	inner.config.Assignment.EnclosingJobs = []*wire.EnclosingJob{{JobId: "a-1", Prefix: "sub/"}}
	require.NoError(t, inner.startListing())
	outer.writeObject("key")
	require.FileExists(t, filepath.Join(root, "key"))
}

func TestRecentJobThatTheAssignmentLacksKeepsItsClaim(t *testing.T) {
	root := t.TempDir()
	startGateway(t, root, "a-1", "running").writeObject("key")
	for _, url := range []string{root, filepath.Join(root, "sub")} {
		other := startGateway(t, url, "a-2", "other")
		other.config.Assignment.HistoryStartUnixSeconds = 0
		_, err := other.writers.claimDestination(t.Context(), true)
		require.ErrorIs(t, err, receipt.ErrOwned)
	}
}

func TestClusterRecognizesItsJobsUnderAnEarlierClusterID(t *testing.T) {
	root := t.TempDir()
	startGateway(t, filepath.Join(root, "sub"), "earlier-1", "inner").writeObject("key")
	outer := startGateway(t, root, "current-2", "outer")
	outer.config.Assignment.UnfinishedJobIds = []string{"earlier-1"}
	require.NoError(t, outer.startListing())

	url := t.TempDir()
	startGateway(t, url, "earlier-3", "canceled").writeObject("key")
	next := startGateway(t, url, "current-4", "next")
	next.config.Assignment.EndedJobIds = []string{"earlier-3"}
	require.NoError(t, next.startListing())
}

func TestClaimFencesAJobWhoseOwnerRecordWasDeleted(t *testing.T) {
	root := t.TempDir()
	first := startGateway(t, root, "a-1", "first")
	first.writeObject("before")
	require.NoError(t, os.Remove(filepath.Join(root, receipt.OwnerPath)))
	require.NoError(t, startGateway(t, root, "b-1", "second").startListing())

	first.writeObject("after")
	require.NoFileExists(t, filepath.Join(root, "after"))
}
