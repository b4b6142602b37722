package cloud

import (
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/fakecloud"
	"github.com/hopcopy/hopcopy/test/harness"
)

// newThrottledFixture returns an initialized fixture whose source takes three minutes to read, until removeThrottle.
func newThrottledFixture(t *testing.T) (_ *fixture, removeThrottle func()) {
	return newThrottledFixtureWithConfig(t, fakecloud.Config{})
}

func newThrottledFixtureWithConfig(t *testing.T, config fakecloud.Config) (_ *fixture, removeThrottle func()) {
	readLimiter := rate.NewLimiter(rate.Every(3*time.Second), 1)
	observeRequest := config.ObserveStoreRequest
	config.ObserveStoreRequest = func(request *http.Request) {
		if observeRequest != nil {
			observeRequest(request)
		}
		key, isObject := strings.CutPrefix(request.URL.Path, "/bucket/run42/")
		if isObject && request.Method == http.MethodGet && !strings.HasPrefix(key, ".hopcopy") {
			for !readLimiter.Allow() && request.Context().Err() == nil {
				time.Sleep(pollInterval)
			}
		}
	}
	f := newFixture(t, config, 3*units.MB, "gs")
	f.runInit("")
	return f, func() { readLimiter.SetLimit(rate.Inf) }
}

// startJob returns once a detached job has a gateway at each end.
func (f *fixture) startJob() harness.Job {
	job := f.RunJobCommand(0, f.buildCopyArguments("--detach", "--compress", "off")...)
	f.WaitUntil("the job is running", func() bool { return f.GetJob(job.ID).State == "running" })
	return job
}

// blockCoordinatorPort rejects the connections of this machine, but not those of the VMs.
func (f *fixture) blockCoordinatorPort() (unblock func()) {
	address := f.findVM(sourceRegion, "coordinator-").Address
	table := "table ip firewall_" + strings.ReplaceAll(address, ".", "_")
	require.NoError(f.T, exec.Command("nft", fmt.Sprintf("%s { chain output { type filter hook output priority 0; "+
		"ip daddr %s tcp dport 7400 reject with tcp reset; }; }", table, address)).Run())
	return func() { require.NoError(f.T, exec.Command("nft", "delete "+table).Run()) }
}

// countCoordinators counts those that commands have rented. The name of a standby extends that of its first coordinator.
func (f *fixture) countCoordinators() int {
	return len(slices.DeleteFunc(f.listCoordinators(), isStandby))
}

// applyToCoordinators applies fault to the coordinator and its standby, the latter first so that it cannot take over.
func (f *fixture) applyToCoordinators(fault coordinatorFault) {
	for _, vm := range slices.Backward(f.listCoordinators()) {
		fault(f.cloud, vm.Name)
	}
}

// buildSecondCLI returns a CLI with the same credentials, and the configuration directory "second" of f.Root.
func (f *fixture) buildSecondCLI() harness.CLI {
	second := f.CLI
	second.Environment = append(slices.Clone(f.CLI.Environment), "XDG_CONFIG_HOME="+f.JoinPath("second"))
	return second
}

func TestUnreachableCoordinatorIsNeitherReportedAsLostNorDeleted(t *testing.T) {
	t.Parallel()
	f, removeThrottle := newThrottledFixture(t)
	job := f.startJob()
	unblock := f.blockCoordinatorPort()
	for _, arguments := range [][]string{{"job", "pause", job.ID}, {"cleanup"}, f.buildCopyArguments()} {
		result := f.RunCommand(arguments...)
		require.Equal(t, 1, result.ExitCode, "%v: %s", arguments, result.Stdout)
		require.Contains(t, result.Stderr, "unreachable from this machine")
	}
	unblock()
	removeThrottle()
	f.requireDone(f.RunJobCommand(0, "job", "wait", job.ID))
	require.Equal(t, 1, f.countCoordinators())
}

func TestCopiedConfigurationUsesTheRunningCoordinator(t *testing.T) {
	t.Parallel()
	f, removeThrottle := newThrottledFixture(t)
	require.NoError(t, exec.Command("cp", "-aT", f.JoinPath(".config"), f.JoinPath("second")).Run())
	job := f.startJob()
	f.CLI = f.buildSecondCLI()
	require.Equal(t, "running", f.GetJob(job.ID).State)
	require.Equal(t, job.ID, f.startJob().ID)
	removeThrottle()
	f.requireDone(f.RunJobCommand(0, "job", "wait", job.ID))
	require.Equal(t, 1, f.countCoordinators())
}

func TestCopiedConfigurationFindsACoordinatorInARegionWithoutItsWorkStore(t *testing.T) {
	t.Parallel()
	f, removeThrottle := newThrottledFixture(t)
	require.NoError(t, exec.Command("cp", "-aT", f.JoinPath(".config"), f.JoinPath("second")).Run())
	f.runRclone("copy", f.JoinPath("data"), "gs:bucket/run42")
	f.locations = []string{"gs://bucket/run42", "s3://bucket/returned"}
	job := f.startJob()
	restoreEntry := f.clearRegistryEntry()
	for _, arguments := range [][]string{
		{"cleanup"}, {"cp", "s3://bucket/run42", "gs://bucket/other", "--max-cost", "20", "--detach"},
	} {
		result := f.buildSecondCLI().RunCommand(f.Ctx, arguments...)
		require.Equal(t, 1, result.ExitCode, "%v: %s", arguments, result.Stderr)
		require.Contains(t, result.Stderr, "has no work store for that region")
	}
	restoreEntry()
	require.Contains(t, f.buildSecondCLI().RunCommand(f.Ctx, "cleanup").Stderr, "a job is running")
	removeThrottle()
	f.requireDone(f.RunJobCommand(0, "job", "wait", job.ID))
	require.Equal(t, 1, f.countCoordinators())
}

func TestHungCoordinatorIsDeletedWithItsGatewaysEvenIfNoOtherIsRented(t *testing.T) {
	t.Parallel()
	f, _ := newThrottledFixture(t)
	f.startJob()
	f.applyToCoordinators((*fakecloud.Cloud).HangVM)
	f.RunJSONCommand(harness.ExitPaused, f.buildCopyArguments("--max-cost", "0.5")...)
	require.Empty(t, f.listExistingVMs())
}

func TestLostJobStaysPausedUntilItsOwnCopy(t *testing.T) {
	t.Parallel()
	f, removeThrottle := newThrottledFixture(t)
	job := f.startJob()
	f.RunJSONCommand(0, "cleanup", "--force")
	removeThrottle()
	lost := f.GetJob(job.ID)
	require.Equal(t, "paused", lost.State)

	f.RunJSONCommand(0, "cp", "s3://bucket/run42", "gs://bucket/other", "--max-cost", "20")
	later := f.GetJob(job.ID)
	require.Equal(t, "paused", later.State)
	require.InDelta(t, lost.SpentUSD, later.SpentUSD, 0.001)

	resumed := f.RunJobCommand(0, f.buildCopyArguments()...)
	require.Equal(t, job.ID, resumed.ID)
	f.requireDone(resumed)
}
