package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/localcloud/dataset"
	"github.com/hopcopy/hopcopy/test/harness"
)

var runFlags = []string{"--max-cost", "1", "--publish-last", "DONE"}

func (f *fixture) writeRuns(count int) {
	for run := 1; run <= count; run++ {
		for index, size := range []int{700_000 * run, 1000, 10} {
			f.writeSourceFile(fmt.Sprintf("run%d/lane/%d", run, index), generateBytes(size+run))
		}
		f.writeSourceFile(fmt.Sprintf("run%d/DONE", run), nil)
	}
}

func (f *fixture) submitRunJob(flags ...string) string {
	return f.runCopy(0, append(append(flags, "--detach"), runFlags...)...).ID
}

// runSharedRootJobs runs jobs for run1 and run2 at once, and kills their gateways and the coordinator. A job for the
// subdirectory run3 and one for the root follow them. It returns the last one.
func (f *fixture) runSharedRootJobs(listMetadata func(directory string) string) harness.Job {
	f.StartCluster()
	// The listings claim the first destination, and wait for the second.
	f.changeRegionLinks(destinationRegions[1], "--cut")
	ids := []string{f.submitRunJob("--directory", "run1"), f.submitRunJob("--directory", "run2/")}
	nested := *f
	nested.source, nested.destinations = f.source+"/run3", []string{
		f.destinations[0] + "/run3",
		f.destinations[1] + "/run3",
	}
	ids = append(ids, nested.submitRunJob(), f.submitRunJob())
	f.WaitUntil("both jobs own their directories", func() bool {
		return strings.Count(listMetadata("ranges"), "owner.json") == 2
	})
	require.Contains(f.T, f.GetJob(ids[3]).Reason, "waiting for job "+ids[2])
	require.Zero(f.T, f.getInvoice(f.GetJob(ids[3])).TotalUSD)

	f.changeRegionLinks(destinationRegions[1], "--heal")
	f.WaitUntil("a job writes", func() bool { return listMetadata("receipts") != "" })
	require.NoError(f.T, f.CLI.KillCluster(f.Ctx))
	f.StartCluster()
	var job harness.Job
	for _, id := range ids {
		job = f.RunJobCommand(0, "job", "wait", id)
		f.requireWithinCap(job)
	}
	for index, destination := range f.destinations {
		require.EqualValues(f.T, 4, job.Destinations[index].ObjectsNeeded, "the root job sends only run4")
		verified := harness.RequireDocument[verification](f, 0, "verify", destination)
		require.True(f.T, verified.Complete)
		require.False(f.T, verified.Marker.Partial)
		require.EqualValues(f.T, 16, verified.ObjectsVerified)
	}
	require.Empty(f.T, listMetadata("ranges"))
	return job
}

func TestJobsForRunsAndForTheRootShareADirectoryUnderKills(t *testing.T) {
	f := newFixture(t)
	f.writeRuns(4)
	job := f.runSharedRootJobs(func(directory string) string {
		paths, err := filepath.Glob(filepath.Join(f.destinations[0], ".hopcopy", directory, "*", "*"))
		require.NoError(t, err)
		return strings.Join(paths, "\n")
	})
	for _, destination := range f.destinations {
		require.NoError(t, os.RemoveAll(destination+"/run3/.hopcopy"))
	}
	f.requireDone(job)
}

func TestJobsForRunsAndForTheRootShareABucketUnderKills(t *testing.T) {
	f := newBucketFixture(t)
	f.writeRuns(4)
	f.uploadSource()
	job := f.runSharedRootJobs(func(directory string) string {
		return f.runRclone("lsf", "-R", "--files-only", "gs:data", "--include", "/copy/.hopcopy/"+directory+"/**")
	})
	for _, scheme := range []string{"gs", "az"} {
		f.runRclone("delete", scheme+":data", "--include", "/copy/run3/.hopcopy/**")
	}
	f.requireBucketsDone(job)
}

func TestJobForADirectoryChangesNothingOutsideIt(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("run1/old", "run1/kept", "run10/old", "run2/edited")
	f.StartCluster()
	f.runCopy(0, "--max-cost", "1")
	require.NoError(t, os.Remove(filepath.Join(f.source, "run1/old")))
	require.NoError(t, os.RemoveAll(filepath.Join(f.source, "run10")))
	f.writeSourceFile("run2/edited", []byte("edited"))
	f.writeSourceKeys("run1/new")

	job := f.runCopy(0, "--max-cost", "1", "--directory", "run1", "--delete")
	require.EqualValues(t, 2, job.ObjectsTotal)
	require.Regexp(t, `Directories +run1/`, f.RunCommand("job", "status", job.ID).Stdout)
	for _, destination := range f.destinations {
		require.NoError(t, dataset.CompareTrees(f.source+"/run1", destination+"/run1"))
		require.FileExists(t, destination+"/run10/old")
		require.Error(t, dataset.CompareTrees(f.source+"/run2", destination+"/run2"))
		verified := harness.RequireDocument[verification](f, 0, "verify", destination)
		require.True(t, verified.Marker.Partial)
		require.EqualValues(t, 4, verified.ObjectsVerified)
	}
	require.Contains(t, f.runCopy(2, "--max-cost", "1", "--directory", "run3").Reason, "none of the job's directories")
	require.Equal(t, 2, f.RunCommand(f.buildCopyArguments("--max-cost", "1", "--directory", "../x")...).ExitCode)
}

func TestJobForADirectoryFailsInsteadOfChangingItUnderASentinel(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("run/DONE", "run/lane/a")
	f.StartCluster()
	f.runCopy(0, runFlags...)
	f.writeSourceKeys("run/lane/b")
	require.Contains(t, f.runCopy(1, append(runFlags, "--directory", "run/lane")...).Reason, `copy all of "/run/"`)
	for _, destination := range f.destinations {
		require.FileExists(t, destination+"/run/DONE")
		require.NoFileExists(t, destination+"/run/lane/b")
	}
	f.requireDone(f.runCopy(0, append(runFlags, "--directory", "run")...))
}
