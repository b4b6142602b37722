package destination

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A treeFixture runs jobs that copy one source tree to root, or a subdirectory of it to the same one of root.
type treeFixture struct {
	t        *testing.T
	root     string
	jobCount int
}

// A treeJob has the root subdirectory, which is empty for the whole tree.
type treeJob struct {
	subdirectory, include, clusterID string
	directories                      []string
}

func (f *treeFixture) startJob(job treeJob) *testGateway {
	f.jobCount++
	jobID := fmt.Sprintf("%s-%d", cmp.Or(job.clusterID, "a"), f.jobCount)
	g := startGateway(f.t, filepath.Join(f.root, job.subdirectory), jobID, "gateway")
	config := g.config
	spec := config.Assignment.Spec
	spec.Source = &hopcopyv1.Location{Url: filepath.Join("/source", job.subdirectory)}
	spec.Selection = &hopcopyv1.Selection{Directories: selection.NewDirectories(job.directories...)}
	if job.include != "" {
		spec.Selection.Rules = []*hopcopyv1.FilterRule{{Glob: job.include}}
	}
	require.NoError(f.t, g.Close())
	var err error
	g.Destination, err = New(config)
	require.NoError(f.t, err)
	g.publishTopology(1, "source")
	require.NoError(f.t, g.startListing())
	if job.subdirectory == "" {
		require.NoError(f.t, g.recordNestedRoot(f.t.Context(), "run1/"))
	}
	return g
}

// runJob writes key, unless that is empty, and ends the job with task.
func (f *treeFixture) runJob(job treeJob, key string, task *wire.FinishTask) *testGateway {
	g := f.startJob(job)
	if key != "" {
		g.writeObject(key)
	}
	require.NoError(f.t, g.FinishJob(f.t.Context(), &wire.Pass{Number: 1}, task))
	return g
}

func (f *treeFixture) completeJob(job treeJob, key string) *testGateway {
	return f.runJob(job, key, &wire.FinishTask{Complete: true})
}

func (f *treeFixture) cancelJob(job treeJob, key string) { f.runJob(job, key, &wire.FinishTask{}) }

func (f *treeFixture) locateMarker(subdirectory string) string {
	return filepath.Join(f.root, subdirectory, receipt.MarkerPath)
}

func TestJobThatCoversACanceledOneRestoresTheSuspendedMarker(t *testing.T) {
	whole, run1 := treeJob{}, treeJob{directories: []string{"run1"}}
	for _, jobs := range [][2]treeJob{
		{run1, whole}, {whole, run1}, {{directories: []string{"run1", "run2"}}, run1}, {{include: "key"}, whole},
	} {
		f := &treeFixture{t: t, root: t.TempDir()}
		f.completeJob(treeJob{subdirectory: "run1"}, "first")
		f.cancelJob(jobs[0], "run1/key")
		f.completeJob(treeJob{directories: []string{"run2"}}, "run2/key")
		require.NoFileExists(t, f.locateMarker("run1"), jobs)
		f.completeJob(jobs[1], "")
		require.FileExists(t, f.locateMarker("run1"), jobs)
	}
}

func TestJobThatCoversPartOfACanceledOneLeavesTheMarkerSuspended(t *testing.T) {
	f := &treeFixture{t: t, root: t.TempDir()}
	f.completeJob(treeJob{}, "first")
	f.cancelJob(treeJob{subdirectory: "run1", directories: []string{"a", "b"}}, "a/key")
	f.completeJob(treeJob{subdirectory: "run1", directories: []string{"a", "b"}, include: "other"}, "")
	f.runJob(treeJob{subdirectory: "run1"}, "", &wire.FinishTask{Complete: true, HasDeferrals: true})
	f.completeJob(treeJob{subdirectory: "run1/a"}, "")
	require.NoFileExists(t, f.locateMarker(""))
	f.completeJob(treeJob{subdirectory: "run1/b"}, "")
	require.FileExists(t, f.locateMarker(""))
}

func TestJobThatDefersAKeyLeavesTheMarkerSuspended(t *testing.T) {
	nested := treeJob{subdirectory: "run1"}
	for _, isRerun := range []bool{false, true} {
		f := &treeFixture{t: t, root: t.TempDir()}
		f.completeJob(treeJob{}, "first")
		if isRerun {
			f.cancelJob(nested, "key")
		}
		f.runJob(nested, "other", &wire.FinishTask{Complete: true, HasDeferrals: true})
		require.NoFileExists(t, f.locateMarker(""), "isRerun=%t", isRerun)
		f.completeJob(nested, "")
		require.FileExists(t, f.locateMarker(""), "isRerun=%t", isRerun)
	}
}

func TestNestedJobDoesNotRestoreAMarkerThatAConsumerHasDeleted(t *testing.T) {
	nested := treeJob{subdirectory: "run1"}
	for _, isReplaced := range []bool{false, true} {
		f := &treeFixture{t: t, root: t.TempDir()}
		f.completeJob(treeJob{}, "first")
		if isReplaced {
			f.cancelJob(nested, "key")
			f.completeJob(treeJob{}, "")
		} else {
			f.completeJob(nested, "key")
		}
		require.NoError(t, os.Remove(f.locateMarker("")))
		for _, key := range []string{"", "second"} {
			f.completeJob(nested, key)
			require.NoFileExists(t, f.locateMarker(""), "isReplaced=%v, key=%q", isReplaced, key)
		}
	}
}

func TestKnownBug662MarkerAppearsBesideANestedJobOfAnotherCluster(t *testing.T) {
	f := &treeFixture{t: t, root: t.TempDir()}
	f.startJob(treeJob{subdirectory: "run1"}).writeObject("key")
	f.completeJob(treeJob{clusterID: "b", directories: []string{"run2"}}, "run2/key")
	require.FileExists(t, filepath.Join(f.root, "run1", receipt.OwnerPath))
	require.FileExists(t, f.locateMarker(""))
}
