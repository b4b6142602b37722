package cloud

import (
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/fakecloud"
)

// findRegistryEntry returns rclone's path of the Google work bucket's entry in the registry in S3.
func (f *fixture) findRegistryEntry() string {
	bucketName := strings.TrimSpace(f.runRclone("lsf", "s3:", "--include", "hopcopy-*/"))
	return "s3:" + bucketName + ".hopcopy/rented-v1/regions/gcp.europe-west1"
}

// clearRegistryEntry removes the URL of the Google work bucket from the registry in S3, so that no machine adopts it.
// An earlier release has written such entries.
func (f *fixture) clearRegistryEntry() (restoreEntry func()) {
	entryPath := f.findRegistryEntry()
	writeEntry := func(content string) {
		require.NoError(f.T, os.WriteFile(f.JoinPath("entry"), []byte(content), 0o600))
		f.runRclone("copyto", f.JoinPath("entry"), entryPath)
	}
	url := f.runRclone("cat", entryPath)
	require.Contains(f.T, url, "gs://hopcopy-")
	writeEntry("")
	return func() { writeEntry(url) }
}

func TestCopiedConfigurationDoesNotIgnoreANewerWorkStore(t *testing.T) {
	t.Parallel()
	var isFailing atomic.Bool
	f := newFixture(t, fakecloud.Config{InterceptRequest: func(request *http.Request) int {
		if isFailing.Load() && strings.HasSuffix(request.URL.Path, "/aggregated/instances") {
			return http.StatusForbidden
		}
		return 0
	}}, units.MB, "gs")
	f.runInit("", "--monthly-budget", "10")
	copyConfiguration := func() {
		require.NoError(t, exec.Command("cp", "-aT", f.JoinPath(".config"), f.JoinPath("second")).Run())
	}
	copyConfiguration()
	f.runRclone("copy", f.JoinPath("data"), "gs:bucket/first")
	first := f.RunJobCommand(0, "cp", "gs://bucket/first", "s3://bucket/first", "--max-cost", "20")

	f.clearRegistryEntry()
	f.CLI = f.buildSecondCLI()
	require.Contains(t, f.RunCommand(f.buildCopyArguments()...).Stderr, "has no work store for that region")
	require.Contains(t, f.RunCommand("history", "**").Stderr, "has no work store for that region")
	isFailing.Store(true)
	require.Contains(t, f.RunCommand("cleanup").Stderr, "cleanup needs --force")
	isFailing.Store(false)
	require.Equal(t, 1, f.countCoordinators())

	copyConfiguration()
	require.InDelta(t, 10-first.SpentUSD, f.RunJobCommand(0, f.buildCopyArguments()...).MaxCostUSD, 1e-6)
	f.RunJSONCommand(0, "cleanup", "--work-bucket", "--discard-history")
	require.Equal(t, "bucket/\n", f.runRclone("lsf", "s3:"))
}

func TestCopiedConfigurationAdoptsTheWorkBucketOfAVerification(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fakecloud.Config{}, units.MB, "gs")
	f.runInit("", "--monthly-budget", "10")
	require.NoError(t, exec.Command("cp", "-aT", f.JoinPath(".config"), f.JoinPath("second")).Run())
	f.RunJobCommand(0, f.buildCopyArguments()...)
	f.WithCLI(f.buildSecondCLI()).RequireExitCode(0, "verify", f.locations[1], "--max-cost", "20")
	unspentUSD := 10.0
	jobs := f.WithCLI(f.buildSecondCLI()).ListJobs()
	require.Len(t, jobs, 2)
	for _, job := range jobs {
		unspentUSD -= job.SpentUSD
	}
	f.RequireExitCode(0, "history", "**")
	require.InDelta(t, unspentUSD, f.RunJobCommand(0, f.buildCopyArguments()...).MaxCostUSD, 1e-6)
}

// createSecondWorkBucket runs a job from Google, and returns a machine whose configuration precedes that work bucket.
func createSecondWorkBucket(t *testing.T) *fixture {
	f := newFixture(t, fakecloud.Config{}, units.MB, "gs")
	f.runInit("")
	require.NoError(t, exec.Command("cp", "-aT", f.JoinPath(".config"), f.JoinPath("second")).Run())
	f.runRclone("copy", f.JoinPath("profile"), "gs:bucket/small")
	f.RunJobCommand(0, "cp", "gs://bucket/small", "s3://bucket/small", "--max-cost", "20")
	f.waitForNoVM()
	f.CLI = f.buildSecondCLI()
	return f
}

func TestUnwritableConfigurationAdoptsAWorkBucketWithAWarning(t *testing.T) {
	t.Parallel()
	f := createSecondWorkBucket(t)
	// Even root cannot replace a file with the longest name, because the temporary file's name is longer.
	path, target := f.JoinPath("second/hopcopy/hopcopy.conf"), f.JoinPath(strings.Repeat("c", 255))
	require.NoError(t, os.Rename(path, target))
	require.NoError(t, os.Symlink(target, path))
	require.Contains(t, f.RequireExitCode(0, f.buildCopyArguments()...).Stderr, "were not saved to work_stores")
}

func TestCopiedConfigurationAdoptsNoDeletedWorkBucket(t *testing.T) {
	t.Parallel()
	f := createSecondWorkBucket(t)
	f.runRclone("purge", strings.Replace(f.runRclone("cat", f.findRegistryEntry()), "gs://", "gs:", 1))
	f.RunJobCommand(0, f.buildCopyArguments()...)
	require.Len(t, f.ListJobs(), 1)
}

func TestWriteOutageOfAnotherWorkStoreBlocksNoRental(t *testing.T) {
	t.Parallel()
	var failsGoogleWrites, failsS3Writes atomic.Bool
	f := newFixture(t, fakecloud.Config{ObserveStoreRequest: func(request *http.Request) {
		isGoogle := strings.Contains(request.URL.Path, "/storage/v1/")
		isFailing := isGoogle && failsGoogleWrites.Load() ||
			failsS3Writes.Load() && strings.HasPrefix(request.Header.Get("Authorization"), "AWS4")
		if isFailing && request.Method != http.MethodGet && request.Method != http.MethodHead {
			panic(http.ErrAbortHandler)
		}
	}}, units.MB, "gs")
	f.runInit("")
	f.runRclone("copy", f.JoinPath("profile"), "gs:bucket/small")
	f.RunJSONCommand(0, "cp", "gs://bucket/small", "s3://bucket/small", "--max-cost", "20")

	failsGoogleWrites.Store(true)
	f.RunJSONCommand(0, "cp", "s3://bucket/small", "s3://bucket/copy", "--max-cost", "20")
	failsGoogleWrites.Store(false)
	failsS3Writes.Store(true)
	f.RunJSONCommand(0, "cp", "gs://bucket/small", "gs://bucket/copy", "--max-cost", "20")
}

func TestReadOutageOfAnotherWorkStoreBlocksOnlyRentalsWithAMonthlyBudget(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fakecloud.Config{}, units.MB, "gs")
	_, bucketName, _ := strings.Cut(f.runInit("").WorkStores[0], "=s3://")
	f.runRclone("copy", f.JoinPath("profile"), "gs:bucket/small")
	arguments := []string{"cp", "gs://bucket/small", "gs://bucket/copy", "--max-cost", "20"}
	f.RunJSONCommand(0, arguments...)
	f.runRclone("purge", "s3:"+bucketName)
	job := f.RunJobCommand(0, arguments...)
	require.Equal(t, "done", f.GetJob(job.ID).State)
	require.Contains(t, f.RunCommand("job", "list").Stderr, "read the work store")

	f.CLI.Environment = append(f.CLI.Environment, "HOPCOPY_MONTHLY_BUDGET=10")
	require.Contains(t, f.RunCommand(arguments...).Stderr, "read the work store")
	require.Equal(t, 2, f.countCoordinators())
}
