package cloud

import (
	"bufio"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/fakecloud"
)

func TestCopyOnATerminalAsksWhileAnotherJobIsActive(t *testing.T) {
	t.Parallel()
	f, _ := newThrottledFixture(t)
	f.startJob()
	arguments := []string{"cp", "s3://bucket/run42", "gs://bucket/other", "--max-cost", "500", "--detach"}
	declined := f.runOnTerminal("n", arguments...)
	require.Contains(t, declined.Stdout, "Quote for all 60 objects")
	require.Contains(t, declined.Stdout, "spend up to $500")
	require.Len(t, f.ListJobs(), 1)

	attached := f.runOnTerminal("n", f.buildCopyArguments("--detach", "--compress", "off")...)
	require.Zero(t, attached.ExitCode, attached.Stdout)
	require.Zero(t, f.runOnTerminal("y", arguments...).ExitCode)
	require.Len(t, f.ListJobs(), 2)
}

func TestJobsOfOtherWorkStoresAreVisibleWhileACoordinatorRuns(t *testing.T) {
	t.Parallel()
	f, _ := newThrottledFixture(t)
	f.runRclone("copy", f.JoinPath("profile"), "gs:bucket/small")
	first := f.RunJobCommand(0, "cp", "gs://bucket/small", "s3://bucket/small", "--max-cost", "20")
	second := f.startJob()
	jobs := f.ListJobs()
	require.Len(t, jobs, 2)
	require.Equal(t, []string{first.ID, second.ID}, []string{jobs[0].ID, jobs[1].ID})
	require.Equal(t, "done", f.GetJob(first.ID).State)
	require.Contains(t, f.RunCommand("job", "resume", first.ID).Stderr, "is done")
}

func TestCopyDoesNotPayForTheCoordinatorThatAnotherCopyHasRented(t *testing.T) {
	t.Parallel()
	var isUploading atomic.Bool
	mayUpload := make(chan struct{})
	f := newFixture(t, fakecloud.Config{ObserveStoreRequest: func(request *http.Request) {
		if request.Method == http.MethodPut && strings.Contains(request.URL.Path, "/.hopcopy/lists/") {
			isUploading.Store(true)
			select {
			case <-mayUpload:
			case <-t.Context().Done():
			}
		}
	}}, units.MB, "gs")
	f.runInit("")
	f.runRclone("touch", "s3:bucket/small/object")
	require.NoError(t, os.WriteFile(f.JoinPath("list"), []byte("object\n"), 0o600))
	renter := f.StartCommand("cp", "s3://bucket/small", "gs://bucket/first", "--max-cost", "500",
		"--files-from", f.JoinPath("list"))
	f.WaitUntil("the first cp uploads its list", isUploading.Load)

	other := f.CLI.BuildCommand(f.Ctx, "cp", "s3://bucket/small", "gs://bucket/second", "--max-cost", "3")
	pipe, err := other.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, other.Start())
	stderr := bufio.NewReader(pipe)
	firstLine, _ := stderr.ReadString('\n')
	close(mayUpload)
	otherLines, _ := io.ReadAll(stderr)
	require.NoError(t, other.Wait(), "%s%s", firstLine, otherLines)
	require.Contains(t, firstLine, "Waiting for the command that has rented")
	result := renter.WaitForResult()
	require.Zero(t, result.ExitCode, result.Stderr)
	require.Equal(t, 1, f.countCoordinators())
}

func TestRejectedCopyDoesNotKeepAnIdleCoordinator(t *testing.T) {
	t.Parallel()
	f, _ := newThrottledFixture(t)
	job := f.startJob()
	f.runRclone("copy", f.JoinPath("profile"), "gs:bucket/small")
	result := f.RunCommand("cp", "gs://bucket/small", "s3://bucket/small", "--max-cost", "20")
	require.Contains(t, result.Stderr, "the coordinator runs jobs from "+sourceRegion)
	limited := f.CLI
	limited.Environment = slices.Concat(f.CLI.Environment, []string{"HOPCOPY_MONTHLY_BUDGET=100"})
	require.Contains(t, limited.RunCommand(f.Ctx, f.buildCopyArguments()...).Stderr, "rented before the monthly budget")

	require.Equal(t, "paused", f.RunJobCommand(0, "job", "pause", job.ID).State)
	require.Empty(t, f.listExistingVMs())
}

func TestQueuedJobTakesOverTheVMsOfAFinishedJob(t *testing.T) {
	t.Parallel()
	mayWrite := make(chan struct{})
	f := newFixture(t, fakecloud.Config{ObserveStoreRequest: func(request *http.Request) {
		if request.Method != http.MethodGet && strings.Contains(request.URL.String(), "first") {
			select {
			case <-mayWrite:
			case <-t.Context().Done():
			}
		}
	}}, units.MB, "gs")
	f.runInit("")
	var ids []string
	for _, destination := range []string{"gs://bucket/first", f.locations[1]} {
		ids = append(ids, f.RunJobCommand(0,
			"cp", f.locations[0], destination, "--max-cost", "500", "--strategy", "direct", "--detach").ID)
	}
	close(mayWrite)
	var spentUSD float64
	for _, id := range slices.Backward(ids) {
		spentUSD += f.RunJobCommand(0, "job", "wait", id).SpentUSD
	}
	require.NoError(t, bucketserver.CompareCopy(f.Ctx, f.rcloneEnvironment, f.locations[0], f.locations[1]))
	f.WaitUntil("all VMs are deleted", func() bool { return len(f.listExistingVMs()) == 0 })
	gatewayVMs := slices.DeleteFunc(f.cloud.ListVMs(),
		func(vm fakecloud.VM) bool { return !strings.HasPrefix(vm.Name, "gw-") })
	require.Less(t, len(gatewayVMs), 4, "the source VM is passed on only if the first job finishes soon after it")
	require.LessOrEqual(t, f.computeVMInvoice(), spentUSD)
}
