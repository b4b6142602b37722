package cloud

import (
	"errors"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/identity"
	"github.com/hopcopy/hopcopy/test/fakecloud"
	"github.com/hopcopy/hopcopy/test/harness"
)

const otherCleanupMessage = "another machine's cleanup is deleting"

// A twoMachineFixture has a second copy of the configuration, and suspends commands at a listing of the work bucket.
type twoMachineFixture struct {
	*fixture
	second harness.CLI
	// observeListing, if set, precedes each listing.
	observeListing atomic.Pointer[func(prefix string)]
}

func newTwoMachineFixture(t *testing.T) *twoMachineFixture {
	f := &twoMachineFixture{}
	f.fixture = newFixture(t, fakecloud.Config{ObserveStoreRequest: func(request *http.Request) {
		if observe := f.observeListing.Load(); observe != nil {
			(*observe)(request.URL.Query().Get("prefix"))
		}
	}}, units.MB, "gs")
	f.runInit("")
	require.NoError(t, exec.Command("cp", "-aT", f.JoinPath(".config"), f.JoinPath("second")).Run())
	f.second = f.buildSecondCLI()
	return f
}

// suspendProcess returns once all threads have stopped. Until one of them handles the signal, the others keep running.
func suspendProcess(process *os.Process) error {
	if err := process.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	for {
		err := unix.Waitid(unix.P_PID, process.Pid, &unix.Siginfo{}, unix.WSTOPPED|unix.WNOWAIT, nil)
		if !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

// startSuspendedCommand returns once the command has been stopped at its listing of the metadata directory.
func (f *twoMachineFixture) startSuspendedCommand(
	cli harness.CLI, directory string, arguments ...string,
) *harness.Process {
	processes, signalErrors := make(chan *harness.Process, 1), make(chan error, 1)
	suspend := sync.OnceFunc(func() { signalErrors <- suspendProcess((<-processes).Process) })
	f.observeListing.Store(new(func(prefix string) {
		if strings.HasPrefix(prefix, ".hopcopy/"+directory) {
			suspend()
		}
	}))
	process := cli.StartCommand(f.Ctx, arguments...)
	processes <- process
	select {
	case err := <-signalErrors:
		require.NoError(f.T, err)
	case <-f.Ctx.Done():
		require.FailNow(f.T, "the command has not listed "+directory, process.WaitForResult().Stderr)
	}
	return process
}

// startSuspendedCleanup stops the first machine's cleanup after its checks, and before it deletes rented-v1/.
func (f *twoMachineFixture) startSuspendedCleanup() *harness.Process {
	return f.startSuspendedCommand(f.CLI, identity.MountDirectory, "cleanup", "--work-bucket", "--discard-history")
}

func (f *twoMachineFixture) resumeCommand(process *harness.Process) harness.Result {
	require.NoError(f.T, process.Process.Signal(syscall.SIGCONT))
	return process.WaitForResult()
}

func TestNoMachineRentsACoordinatorDuringTheDeletionOfTheWorkBucket(t *testing.T) {
	t.Parallel()
	f := newTwoMachineFixture(t)
	cleanup := f.startSuspendedCleanup()
	require.Contains(t, f.second.RunCommand(f.Ctx, f.buildCopyArguments()...).Stderr, otherCleanupMessage)
	require.Empty(t, f.cloud.ListVMs())
	require.Contains(t, f.second.RunCommand(f.Ctx, "cleanup", "--work-bucket", "--discard-history").Stderr,
		otherCleanupMessage)

	result := f.resumeCommand(cleanup)
	require.Zero(t, result.ExitCode, result.Stderr)
	require.Equal(t, "bucket/\n", f.runRclone("lsf", "s3:"))
}

func TestRentalIsAbortedIfACleanupHasStartedBeforeItsVMExists(t *testing.T) {
	t.Parallel()
	f := newTwoMachineFixture(t)
	copyProcess := f.startSuspendedCommand(f.second, "rented-v1/profiles", f.buildCopyArguments()...)
	cleanup := f.startSuspendedCleanup()
	require.Contains(t, f.resumeCommand(copyProcess).Stderr, otherCleanupMessage)
	require.Len(t, f.cloud.ListVMs(), 1)
	require.Empty(t, f.listExistingVMs())

	result := f.resumeCommand(cleanup)
	require.Zero(t, result.ExitCode, result.Stderr)
	require.Equal(t, "bucket/\n", f.runRclone("lsf", "s3:"))
}

func TestMarkerOfAKilledCleanupIsDeleted(t *testing.T) {
	t.Parallel()
	f := newTwoMachineFixture(t)
	killCleanup := func() {
		cleanup := f.startSuspendedCleanup()
		require.NoError(t, cleanup.Process.Kill())
		cleanup.WaitForResult()
		require.Contains(t, f.runRclone("lsf", "-R", "--files-only", "s3:"), "/cleanups/")
	}
	killCleanup()
	f.requireDone(f.RunJobCommand(0, f.buildCopyArguments()...))
	require.NotContains(t, f.runRclone("lsf", "-R", "--files-only", "s3:"), "/cleanups/")

	killCleanup()
	killCleanup()
	require.Equal(t, 1, strings.Count(f.runRclone("lsf", "-R", "--files-only", "s3:"), "/cleanups/"))
	f.WithCLI(f.second).RunJSONCommand(0, "cleanup", "--work-bucket", "--discard-history", "--force")
	require.Equal(t, "bucket/\n", f.runRclone("lsf", "s3:"))
}

func TestRefusedCleanupLeavesNoMarker(t *testing.T) {
	t.Parallel()
	f, _ := newThrottledFixture(t)
	f.startJob()
	require.Contains(t, f.RunCommand("cleanup", "--work-bucket").Stderr, "a job is running")
	require.NotContains(t, f.runRclone("lsf", "-R", "--files-only", "s3:"), "/cleanups/")
}
