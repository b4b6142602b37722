package cloud

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/fakecloud"
	"github.com/hopcopy/hopcopy/test/harness"
)

func TestWatchRentsACoordinatorOnlyWhileARunIsInFlight(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fakecloud.Config{}, 10*units.MB, "gs")
	f.runInit("", "--monthly-budget", "15")
	f.locations = []string{"s3://bucket", "gs://bucket"}
	arguments := f.buildCopyArguments("--watch", "500ms", "--publish-last", "done", "--strategy", "direct")
	watch := f.StartCommand(arguments...)
	f.runRclone("touch", "s3:bucket/run42/done")
	f.waitForSubmission()
	require.NoError(t, watch.Process.Kill())
	t.Log(watch.WaitForResult().Stderr)

	f.runRclone("touch", "s3:bucket/run43/done")
	watch = f.StartCommand(arguments...)
	var jobs []harness.Job
	waitForJobs := func(count int) {
		f.WaitUntil("the last job is done and no VM is left", func() bool {
			if len(f.listExistingVMs()) > 0 {
				return false
			}
			jobs = f.ListJobs()
			return len(jobs) >= count && jobs[count-1].State == "done" && len(f.listExistingVMs()) == 0
		})
	}
	waitForJobs(2)
	f.runRclone("touch", "s3:bucket/run44/done")
	f.WaitUntil("the third job has a gateway", func() bool {
		return slices.ContainsFunc(f.listExistingVMs(),
			func(vm fakecloud.VM) bool { return strings.HasPrefix(vm.Name, "gw-") })
	})
	f.applyToCoordinators((*fakecloud.Cloud).DestroyVM)
	waitForJobs(3)
	require.NoError(t, watch.Process.Signal(syscall.SIGTERM))
	result := watch.WaitForResult()
	t.Log(result.Stderr)
	require.Zero(t, result.ExitCode)

	require.Len(t, jobs, 3)
	var spentUSD float64
	for _, job := range jobs {
		require.Equal(t, "done", job.State, job.Reason)
		spentUSD += job.SpentUSD
	}
	require.LessOrEqual(t, f.computeVMInvoice(), spentUSD)
	require.NoError(t, bucketserver.CompareCopy(f.Ctx, f.rcloneEnvironment, f.locations[0], f.locations[1]))
}
