package destination

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// startRangeGateway is startGateway for a job for directories. The other jobs of its cluster are unfinished, except for
// endedJobIDs.
func startRangeGateway(t *testing.T, root, jobID string, directories []string, endedJobIDs ...string) *testGateway {
	g := startGateway(t, root, jobID, "gateway")
	config := g.config
	config.Assignment.HistoryStartUnixSeconds, config.Assignment.EndedJobIds = 0, endedJobIDs
	config.Assignment.Spec.Selection = &hopcopyv1.Selection{Directories: directories}
	var err error
	g.Destination, err = New(config)
	require.NoError(t, err)
	g.publishTopology(1, "source")
	return g
}

// startRangeWriter returns a gateway that has published one object in directory.
func startRangeWriter(t *testing.T, root, jobID, directory string) *testGateway {
	g := startRangeGateway(t, root, jobID, []string{directory})
	require.NoError(t, g.startListing())
	g.writeObject(directory + "key")
	return g
}

func requireReleasedRoot(t *testing.T, target store.Store) {
	owner, err := receipt.ReadOwner(t.Context(), target)
	require.NoError(t, err)
	require.Nil(t, owner)
	claims, err := receipt.ListRangeFlags(t.Context(), target)
	require.NoError(t, err)
	require.Empty(t, claims)
}

func TestLastWriterOfASharedRootWritesItsMarker(t *testing.T) {
	root := t.TempDir()
	first, second := startRangeWriter(t, root, "a-1", "run1/"), startRangeWriter(t, root, "a-2", "run2/")
	reader := startRangeGateway(t, root, "a-3", []string{"run3/"})
	require.NoError(t, reader.startListing())
	require.NoError(t, first.completeJob())
	require.Nil(t, first.readMarker())
	second.writeObject("run2/later")
	storetest.RequireObject(t, second.target, storetest.NewObject("run2/later", nil))
	require.NoError(t, second.completeJob())
	require.Equal(t, "a-2", second.readMarker().JobID)
	require.FileExists(t, filepath.Join(root, receipt.OwnerPath))

	require.NoError(t, reader.FinishJob(t.Context(), &wire.Pass{Number: 1}, &wire.FinishTask{ReleaseOnly: true}))
	require.Equal(t, "a-2", reader.readMarker().JobID)
	requireReleasedRoot(t, reader.target)
}

func TestJobThatStartsWhileTheLastOneClosesTheRootFencesIt(t *testing.T) {
	for _, stall := range [][2]string{{"put", "complete.json"}, {"delete", "owner.json"}} {
		for _, writes := range []bool{false, true} {
			root := t.TempDir()
			first := startRangeWriter(t, root, "a-1", "run1/")
			second := startRangeGateway(t, root, "a-2", []string{"run2/"})
			first.stallAt(stall[0], stall[1], func() {
				if require.NoError(t, second.startListing()); writes {
					second.writeObject("run2/key")
				}
			})
			require.NoError(t, first.completeJob())
			require.Equal(t, writes, first.readMarker() == nil, stall)
			require.FileExists(t, filepath.Join(root, receipt.OwnerPath), stall)
			require.NoError(t, second.completeJob())
			require.Equal(t, "a-2", second.readMarker().JobID)
			requireReleasedRoot(t, second.target)
		}
	}
}

func TestFirstWriteFencesTheMarkerOfAJobThatHasNotSeenIt(t *testing.T) {
	root := t.TempDir()
	first := startRangeWriter(t, root, "a-1", "run1/")
	second := startRangeGateway(t, root, "a-2", []string{"run2/"})
	require.NoError(t, second.startListing())
	first.stallAt("put", "complete.json", func() { second.writeObject("run2/key") })
	require.NoError(t, first.completeJob())
	require.Nil(t, first.readMarker())
}

func TestJobThatClaimsItsRangeAgainInALaterPassRemainsAWriter(t *testing.T) {
	root := t.TempDir()
	first, second := startRangeWriter(t, root, "a-1", "run1/"), startRangeWriter(t, root, "a-2", "run2/")
	require.NoError(t, first.target.FinishJob(t.Context(), "a-1")) // The completion of pass 1 has begun.
	first.publishTopology(2, "source")
	require.NoError(t, first.startListing())
	require.NoError(t, second.completeJob())
	require.Nil(t, second.readMarker())
	require.NoError(t, first.FinishJob(t.Context(), &wire.Pass{Number: 2}, &wire.FinishTask{}))
	unfinished, err := receipt.ListUnfinished(t.Context(), first.target)
	require.NoError(t, err)
	require.Len(t, unfinished, 1)
	requireReleasedRoot(t, first.target)
}

func TestRangeExcludesOverlappingJobsAndOtherClusters(t *testing.T) {
	root := filepath.Join(t.TempDir(), "root")
	owner := startRangeWriter(t, root, "a-1", "runs/1/")
	for index, other := range []struct {
		path, cluster string
		directories   []string
	}{
		{".", "a", nil},
		{".", "a", []string{"runs/"}},
		{".", "a", []string{"runs/1/lane/"}},
		{".", "b", []string{"runs/2/"}},
		{"runs/1", "a", nil},
		{"..", "b", nil},
		{"..", "b", []string{"root/runs/1/"}},
	} {
		jobID := other.cluster + "-other" + string(rune('0'+index))
		g := startRangeGateway(t, filepath.Join(root, other.path), jobID, other.directories)
		err := g.startListing()
		require.NoError(t, g.FinishJob(t.Context(), &wire.Pass{Number: 1}, &wire.FinishTask{}))
		require.ErrorIs(t, err, receipt.ErrOwned, other)
		require.ErrorContains(t, err, ".hopcopy/ranges/a-1", other)
	}
	require.NoError(t, startRangeGateway(t, filepath.Join(root, "runs/2"), "a-2", nil).startListing())
	require.NoError(t, owner.completeJob())
	requireReleasedRoot(t, owner.target)
}

func TestWholeRootExcludesARange(t *testing.T) {
	root := t.TempDir()
	startGateway(t, root, "a-1", "gateway").writeObject("key")
	other := startRangeGateway(t, root, "a-2", []string{"run/"})
	require.ErrorIs(t, other.startListing(), receipt.ErrOwned)
	claims, err := receipt.ListRangeFlags(t.Context(), other.target)
	require.NoError(t, err)
	require.Empty(t, claims)
}

// Each earlier build refuses a document of any version but 1.
func TestSharedRecordHasANewVersionAndNamesNoDirectory(t *testing.T) {
	root := t.TempDir()
	startRangeWriter(t, root, "a-1", "run1/")
	content, err := os.ReadFile(filepath.Join(root, receipt.OwnerPath))
	require.NoError(t, err)
	var fields map[string]any
	require.NoError(t, json.Unmarshal(content, &fields))
	require.EqualValues(t, 2, fields["format_version"])
	require.NotContains(t, string(content), "run1")
}

func TestNextJobEndsTheClaimOfAnEndedJobAndSparesARunningOne(t *testing.T) {
	for _, directories := range [][]string{{"run3/"}, nil} {
		root := t.TempDir()
		ended, running := startRangeWriter(t, root, "a-1", "run1/"), startRangeWriter(t, root, "a-2", "run2/")
		if directories == nil {
			require.NoError(t, running.completeJob())
		}
		next := startRangeGateway(t, root, "a-3", directories, "a-1")
		require.NoError(t, next.startListing())
		ended.writeObject("run1/late")
		require.NoFileExists(t, filepath.Join(root, "run1/late"))
		unfinished, err := receipt.ListUnfinished(t.Context(), next.target)
		require.NoError(t, err)
		require.Len(t, unfinished, 1)
		require.Equal(t, "a-1", unfinished[0].JobID)
		if directories != nil {
			running.writeObject("run2/later")
			require.FileExists(t, filepath.Join(root, "run2/later"))
			require.NoError(t, running.completeJob())
		}
		require.NoError(t, next.completeJob())
		require.Equal(t, directories != nil, slices.ContainsFunc(next.readMarker().Unfinished,
			func(origin receipt.Origin) bool { return origin.JobID == "a-1" }))
		requireReleasedRoot(t, next.target)
	}
}

func TestRangeReplacesTheRecordOfAnEndedJobForTheWholeRoot(t *testing.T) {
	root := t.TempDir()
	ended := startGateway(t, root, "a-1", "gateway")
	ended.writeObject("key")
	next := startRangeGateway(t, root, "a-2", []string{"run/"}, "a-1")
	require.NoError(t, next.startListing())
	ended.writeObject("run/late")
	require.NoFileExists(t, filepath.Join(root, "run/late"))
	require.NoError(t, next.completeJob())
	require.Len(t, next.readMarker().Unfinished, 1)
	requireReleasedRoot(t, next.target)
}

func TestDestinationSeesOnlyTheDirectoriesThatItsFilterIncludes(t *testing.T) {
	g := startRangeGateway(t, t.TempDir(), "a-1", []string{"private/run/", "shared/run/"})
	g.config.getLocation().Rules = []*hopcopyv1.FilterRule{{Glob: "/shared/"}}
	require.EqualValues(t, []string{"shared/run/"}, describeOrigin(g.config).Directories)
	g.config.getLocation().Rules[0].Glob = "/other/"
	require.False(t, describeOrigin(g.config).Directories.Overlaps(nil))
}
