package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/test/harness"
)

func TestReportTellsApartTwoServersWithOneBucketName(t *testing.T) {
	f := newFixture(t)
	first, _ := f.startBucketServer("s3", "west")
	second, _ := f.startBucketServer("s3", "west")
	f.writeRemotes(first.FormatRemoteSection("first", "region = gcp:west"),
		second.FormatRemoteSection("second", "region = gcp:west"))
	f.writeSourceKeys("private/patient", "shared/reads")
	job := f.copyLocations(0, sourceRegion+"="+f.source, "first:data/run", "second:data/run",
		"--destination-filter", "2="+f.writeList("- private/\n"))

	for selector, expectedCount := range map[string]int{"first:data/run": 2, "second:data/run": 1} {
		report := harness.RequireDocument[jobReport](f, 0, "job", "report", job.ID, "--destination", selector)
		require.Len(t, report.Objects, expectedCount, selector)
	}
	ambiguous := f.RequireExitCode(2, "job", "report", job.ID, "--destination", "s3://data/run")
	require.Contains(t, ambiguous.Stderr, "matches 2 destinations")
	require.Regexp(t, `gcp:west +2 .*\ngcp:west +1 `, f.readOutput(0, "job", "report", job.ID))
}

// pauseOnceAndResume pauses a slow job once condition holds, and runs the same cp again after edit.
func (f *fixture) pauseOnceAndResume(
	condition func() bool,
	edit func(),
	expectedExitCode int,
	flags ...string,
) harness.Job {
	f.StartCluster()
	job := f.runCopy(0, append(flags, "--detach", "--strategy", "direct")...)
	f.WaitUntil("the job reaches the point of its pause", condition)
	f.RunJobCommand(0, "job", "pause", job.ID)
	f.RunJobCommand(4, "job", "wait", job.ID)
	edit()
	return f.runCopy(expectedExitCode, flags...)
}

func (f *fixture) isPublished(key string) bool {
	_, err := os.Lstat(filepath.Join(f.destinations[0], key))
	return err == nil
}

func TestReportHasTheDeletionsOfEveryPass(t *testing.T) {
	f := newFixture(t)
	f.destinations = f.destinations[:1]
	f.writeSourceKeys("early", "kept", "late")
	f.runCopy(0, "--max-cost", "1")
	require.NoError(t, os.Remove(filepath.Join(f.source, "early")))
	f.generateSource(30*units.MB, 100)

	job := f.pauseOnceAndResume(func() bool { return !f.isPublished("early") },
		func() { require.NoError(t, os.Remove(filepath.Join(f.source, "late"))) }, 0, "--max-cost", "1", "--delete")
	var deletedKeys []string
	for _, object := range harness.RequireDocument[jobReport](f, 0, "job", "report", job.ID).Objects {
		if object.Status == "deleted" {
			deletedKeys = append(deletedKeys, object.Key)
		}
	}
	require.Equal(t, []string{"early", "late"}, deletedKeys)
	require.Regexp(t, `no longer has 2 delivered objects.*\s+"early"\s+"late"`, f.readOutput(0, "job", "status", job.ID))
}

func TestReportDoesNotProveASentinelThatTheJobWithdrew(t *testing.T) {
	f := newFixture(t)
	f.destinations = f.destinations[:1]
	f.writeSourceKeys("z/DONE")
	f.writeSourceFile("z/reads", make([]byte, 8*units.MB))
	f.generateSource(30*units.MB, 100)

	job := f.pauseOnceAndResume(func() bool { return f.isPublished("z/DONE") }, func() {
		f.writeSourceKeys("z/new")
		require.NoError(t, syscall.Mkfifo(filepath.Join(f.source, "z/pipe"), 0o644))
	}, 1, "--max-cost", "1", "--publish-last", "DONE")
	require.False(t, f.isPublished("z/DONE"))
	require.Equal(t, "deferred", f.getStatuses(job, 0)["z/DONE"])
}

func TestReportOfAFinishedJobIgnoresLaterDeliveries(t *testing.T) {
	f := newFixture(t)
	f.destinations = f.destinations[:1]
	f.writeSourceKeys("calls", "reads")
	f.runCopy(0, "--max-cost", "1")
	require.NoError(t, os.Remove(filepath.Join(f.source, "calls")))
	f.runCopy(0, "--max-cost", "1")
	job := f.runCopy(0, "--max-cost", "1")
	expected := f.readOutput(0, "job", "report", job.ID, "--format", "csv")

	f.writeSourceFile("calls", []byte("second analysis"))
	f.runCopy(0, "--max-cost", "1")
	require.Equal(t, expected, f.readOutput(0, "job", "report", job.ID, "--format", "csv"))
}

func TestReportDoesNotProveACopyThatVerifyInvalidated(t *testing.T) {
	f := newFixture(t)
	f.destinations = f.destinations[:1]
	f.writeSourceKeys("altered", "intact")
	job := f.runCopy(0, "--max-cost", "1")

	// A test cannot corrupt a file without changing its version, so this writes what verify would.
	destination, err := backend.Open(f.Ctx, f.destinations[0], store.Options{})
	require.NoError(t, err)
	defer destination.Close()
	require.NoError(t, receipt.ListFiles(destination)(f.Ctx, func(name string) error {
		content, err := destination.ReadMetadata(f.Ctx, name)
		require.NoError(t, err)
		receipts, err := receipt.Decode(content)
		require.NoError(t, err)
		receipts[0].DestinationVersion = ""
		return destination.WriteMetadata(f.Ctx, name, receipt.Encode(receipts))
	}))
	require.Equal(t, map[string]string{"altered": "unproven", "intact": "copied"}, f.getStatuses(job, 0))
}

func TestReportOpensTheWorkStoreWithItsRemote(t *testing.T) {
	f := newFixture(t)
	f.destinations = f.destinations[:1]
	f.writeSourceKeys("reads")
	b := f.startProxiedBucket("s3")
	f.writeRemotes(b.FormatRemoteSection("lab", "url = s3://data"))
	f.StartCluster("--work-store", "s3://data/work")
	f.copyLocations(0, sourceRegion+"="+f.source, destinationRegions[0]+"="+f.destinations[0])
	job := f.ListJobs()[0]

	client := *f
	client.CLI.Environment = append(
		slices.Clone(f.CLI.Environment),
		"AWS_ENDPOINT_URL=http://127.0.0.1:1",
		"AWS_ENDPOINT_URL_S3=",
	)
	require.Equal(t, map[string]string{"reads": "copied"}, client.getStatuses(job, 0))
}
