package cloud

import (
	"context"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/fakecloud"
	"github.com/hopcopy/hopcopy/test/harness"
)

func TestInterruptDuringTheCreationOfTheCoordinatorLeavesNoVM(t *testing.T) {
	t.Parallel()
	var hasPendingRequest atomic.Bool
	f := newFixture(t, fakecloud.Config{InterceptRequest: func(request *http.Request) int {
		if request.Method == http.MethodPost && strings.HasSuffix(request.URL.Path, "/europe-west1-b/instances") {
			hasPendingRequest.Store(true)
			time.Sleep(3 * time.Second)
		}
		return 0
	}}, units.MB, "gs")
	f.runInit("")
	f.runRclone("copy", f.JoinPath("data"), "gs:bucket/run42")
	process := f.StartCommand("cp", "gs://bucket/run42", "s3://bucket/returned", "--max-cost", "20")
	f.WaitUntil("the coordinator is requested", hasPendingRequest.Load)
	require.NoError(t, process.Process.Signal(syscall.SIGINT))
	process.WaitForResult()
	f.cloud.WaitForRequests()
	require.Equal(t, 1, f.countCoordinators())
	require.Empty(t, f.listExistingVMs())
}

func TestInitDropsAProviderOnlyAfterDeletingItsVMs(t *testing.T) {
	t.Parallel()
	f, _ := newThrottledFixture(t)
	f.startJob()
	require.Contains(t, f.RunCommand("init", "--provider", "aws").Stderr, "cannot drop")
	f.applyToCoordinators((*fakecloud.Cloud).DestroyVM)
	f.findVM(gcpRegion, "gw-")
	f.RunJSONCommand(0, "init", "--provider", "aws")
	f.RunJSONCommand(0, "cleanup")
	require.Empty(t, f.listExistingVMs())
	require.Empty(t, f.cloud.ListResources())
}

func TestCleanupDeletesAtTheOtherProvidersIfALoginIsMissing(t *testing.T) {
	t.Parallel()
	f, _ := newThrottledFixture(t)
	f.startJob()
	require.NoError(t, os.Remove(f.JoinPath(".config/linode-cli")))
	result := f.RunCommand("cleanup", "--force")
	require.NotZero(t, result.ExitCode)
	require.Contains(t, result.Stderr, "credentials for akamai")
	require.Empty(t, f.listExistingVMs())
}

func TestDeletionStopsARunningAzureDeployment(t *testing.T) {
	var isHeld atomic.Bool
	var pollCount atomic.Int64
	isHeld.Store(true)
	config := fakecloud.Config{IsDeploymentHeld: func() bool {
		pollCount.Add(1)
		return isHeld.Load()
	}}
	testDriver(t, azureRegion, config, func(t *testing.T, f driverFixture) {
		ctx := harness.NewTestContext(t)
		createCtx, cancel := context.WithCancel(ctx)
		go func() { _, _ = f.CreateVM(createCtx, f.request) }() // It fails, because it is canceled.
		harness.WaitUntil(ctx, t, pollInterval, "the deployment is running", func() bool { return pollCount.Load() > 0 })
		cancel()
		require.NoError(t, f.DeleteVM(ctx, f.request.Region, f.request.Name))
		isHeld.Store(false)
		require.Never(t, func() bool {
			return slices.ContainsFunc(f.cloud.ListVMs(), func(vm fakecloud.VM) bool { return !vm.IsDeleted })
		}, time.Second, pollInterval)
	})
}

func TestRefusalAfterAPauseIsNotCharged(t *testing.T) {
	t.Parallel()
	var hasPendingRequest atomic.Bool
	f := newFixture(t, fakecloud.Config{
		ForeignVCPUs: map[string]int{fullRegion: 250},
		InterceptRequest: func(request *http.Request) int {
			if request.Method == http.MethodPost && strings.Contains(request.URL.Path, "/zones/us-east4") {
				hasPendingRequest.Store(true)
				time.Sleep(4 * time.Second)
			}
			return 0
		},
	}, 30*units.MB, "gs")
	f.runInit("")
	job := f.RunJobCommand(0, f.buildCopyArguments("--detach")...)
	f.WaitUntil("a VM is requested in "+fullRegion, hasPendingRequest.Load)
	require.Equal(t, "paused", f.RunJobCommand(0, "job", "pause", job.ID).State)
	bill := f.RunCommand("job", "report", job.ID, "--format", "bill").Stdout
	require.Contains(t, bill, "VMs in "+sourceRegion)
	require.NotRegexp(t, "VMs in "+fullRegion+" +[1-9]", bill)
}
