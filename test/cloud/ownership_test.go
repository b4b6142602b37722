package cloud

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/fakecloud"
	"github.com/hopcopy/hopcopy/test/harness"
)

func TestWorkStoreOfAnotherClusterIsRefusedBeforeAnyWrite(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fakecloud.Config{}, units.MB, "gs")
	const workStoreURL = "s3://bucket/work"
	f.runInit("", "--work-store", workStoreURL)
	second := f.buildSecondCLI()
	initArguments := []string{"init", "--profile", f.JoinPath("profile"), "--work-store", workStoreURL}
	f.WithCLI(second).RunJSONCommand(0, initArguments...) // No cluster has claimed it yet.
	f.requireDone(f.RunJobCommand(0, f.buildCopyArguments()...))
	files := f.runRclone("lsl", "s3:bucket/work")

	requireRefused := func(arguments ...string) {
		result := second.RunCommand(f.Ctx, arguments...)
		require.NotZero(t, result.ExitCode)
		require.Contains(t, result.Stderr, "belongs to another cluster")
	}
	requireRefused("cp", "s3://bucket/run42", "gs://bucket/other", "--max-cost", "20")
	require.NoError(t, os.RemoveAll(f.JoinPath("second")))
	requireRefused(initArguments...)
	require.Equal(t, 1, f.countCoordinators())
	require.ElementsMatch(t, strings.Split(files, "\n"), strings.Split(f.runRclone("lsl", "s3:bucket/work"), "\n"))
}

// The second cluster's cp finds the work store unclaimed, so only its coordinator can detect the owner.
func TestCoordinatorThatBootsAfterAnotherClustersClaimKeepsItsHistory(t *testing.T) {
	t.Parallel()
	var heldToken atomic.Value
	ownerDone := make(chan struct{})
	f := newFixture(t, fakecloud.Config{InterceptRequest: func(request *http.Request) int {
		// Only this zone has capacity. The owner's job can outlast an attempt, so its retries are held too.
		if request.FormValue("NetworkInterface.1.SubnetId") != "b" {
			return 0
		}
		token := request.FormValue("ClientToken")
		if heldToken.CompareAndSwap(nil, token); heldToken.Load() == token {
			select {
			case <-ownerDone:
			case <-request.Context().Done():
				return http.StatusServiceUnavailable
			case <-t.Context().Done():
			}
		}
		return 0
	}}, units.MB, "gs")
	const workStoreURL = "s3://bucket/work"
	f.runInit("", "--work-store", workStoreURL)
	second := f.buildSecondCLI()
	f.WithCLI(second).RunJSONCommand(0,
		"init", "--profile", f.JoinPath("profile"), "--work-store", workStoreURL)
	secondCopy := second.StartCommand(f.Ctx, "cp", "s3://bucket/run42", "gs://bucket/other", "--max-cost", "20")
	f.WaitUntil("the second cluster rents its coordinator", func() bool { return heldToken.Load() != nil })

	job := f.RunJobCommand(0, f.buildCopyArguments()...)
	readBill := func() string { return f.RunCommand("job", "report", job.ID, "--format", "bill").Stdout }
	bill := readBill()
	require.Contains(t, bill, "Rented coordinator-")
	files := f.runRclone("lsl", "s3:bucket/work")
	close(ownerDone)

	f.WaitUntil("the second coordinator has deleted itself", func() bool {
		return f.countCoordinators() == 2 && len(f.listExistingVMs()) == 0
	})
	_ = secondCopy.Process.Signal(os.Interrupt) // It may have exited already.
	require.NotZero(t, secondCopy.WaitForResult().ExitCode)
	require.ElementsMatch(t, strings.Split(files, "\n"), strings.Split(f.runRclone("lsl", "s3:bucket/work"), "\n"))
	require.Equal(t, bill, readBill())
	f.RunJobCommand(0, f.buildCopyArguments()...)
	require.Equal(t, bill, readBill(), "after the owner's next coordinator")
}

func TestInitDoesNotReplaceTheMissingKeysOfAUsedWorkStore(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fakecloud.Config{}, units.MB)
	f.runInit("", "--work-store", "s3://bucket/work")
	f.runRclone("touch", "s3:bucket/work/.hopcopy/claims/cluster-0123456789abcdef.1")
	keys := f.JoinPath(".config/hopcopy/cluster")
	require.NoError(t, os.RemoveAll(keys))
	result := f.RunCommand("init")
	require.NotZero(t, result.ExitCode)
	require.Contains(t, result.Stderr, "restore that directory")
	require.NoDirExists(t, keys)
}

func TestCleanupReportsWhetherItHasDeletedTheWorkBucket(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fakecloud.Config{}, units.MB)
	for _, flags := range [][]string{nil, {"--work-store", "s3://bucket/work"}} {
		f.RunJSONCommand(0, append([]string{"init", "--profile", f.JoinPath("profile")}, flags...)...)
		document := harness.RequireDocument[map[string]any](f, 0, "cleanup", "--work-bucket", "--discard-history")
		require.Equal(t, flags == nil, document["work_bucket_deleted"], "%q", flags)
	}
}

func TestSecondConfigurationFileCannotDeleteTheWorkBucketOfTheFirst(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fakecloud.Config{}, units.MB)
	f.runInit("")
	buckets := f.runRclone("lsf", "s3:")
	trialPath := f.JoinPath(".config/hopcopy/trial.conf")
	require.NoError(t, os.WriteFile(trialPath, nil, 0o600))
	require.Contains(t, f.RunCommand("init", "--config", trialPath).Stderr, "share the cluster")

	content, err := os.ReadFile(f.JoinPath(".config/hopcopy/hopcopy.conf"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(trialPath, content, 0o600))
	require.Contains(t, f.RunCommand("cleanup", "--work-bucket", "--discard-history", "--config", trialPath).Stderr,
		"share the cluster")
	require.Equal(t, buckets, f.runRclone("lsf", "s3:"))

	require.NoError(t, os.Rename(trialPath, f.JoinPath(".config/hopcopy/hopcopy.conf.bak")))
	f.RunJSONCommand(0, "cleanup", "--work-bucket", "--discard-history")
	require.Equal(t, "bucket/\n", f.runRclone("lsf", "s3:"))
}

func TestInitRecreatesADeletedWorkBucket(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fakecloud.Config{}, units.MB)
	_, bucketName, _ := strings.Cut(f.runInit("").WorkStores[0], "=s3://")
	f.runRclone("purge", "s3:"+bucketName)
	require.Contains(t, f.RunCommand("job", "list").Stderr, "hopcopy init")
	f.RunJSONCommand(0, "init")
	require.Empty(t, f.ListJobs())
}

func TestOnlyAnEndedJobReleasesItsDestinationToAnotherSourceRegion(t *testing.T) {
	t.Parallel()
	f, removeThrottle := newThrottledFixture(t)
	job := f.startJob()
	f.WaitUntil("the job has claimed its destination", func() bool {
		return strings.Contains(f.runRclone("lsf", "--recursive", "gs:bucket"), "owner.json")
	})
	f.RunJSONCommand(0, "cleanup", "--force")
	removeThrottle()
	f.runRclone("copy", f.JoinPath("profile"), "gs:bucket/small")
	arguments := []string{"cp", "gs://bucket/small", f.locations[1], "--max-cost", "20"}
	require.Contains(t, f.RunJobCommand(1, arguments...).Reason, "another unfinished job")

	withoutBudget := f.CLI
	withoutBudget.Environment = append(slices.Clone(f.CLI.Environment), "HOPCOPY_MONTHLY_BUDGET=0.1")
	require.Equal(t, "canceled",
		f.WithCLI(withoutBudget).RunJobCommand(0, "job", "cancel", job.ID).State)
	require.Contains(t, f.runRclone("cat", "gs:bucket/run42/.hopcopy/owner.json"), job.ID)
	require.Equal(t, "done", f.RunJobCommand(0, arguments...).State)
}

func TestDestinationMayNotOverlapTheWorkStoreOfAnotherRegion(t *testing.T) {
	t.Parallel()
	f, _ := newThrottledFixture(t)
	f.RunJSONCommand(0, "init", "--region", gcpRegion, "--work-store", "gs://bucket/state/work")
	requireRejected := func(flags ...string) {
		for _, destination := range []string{"gs://bucket/state", "gs://bucket/state/work/inner"} {
			arguments := []string{"cp", "s3://bucket/run42", destination, "--max-cost", "20", "--detach"}
			result := f.RequireExitCode(2, append(arguments, flags...)...)
			require.Contains(t, result.Stderr, "the work store")
		}
	}
	requireRejected()
	require.Empty(t, f.cloud.ListVMs())
	f.startJob()
	requireRejected("--server", f.findVM(sourceRegion, "coordinator-").Address+":7400",
		"--credentials", f.JoinPath(".config/hopcopy/cluster/client.pem"))
}
