package cloud

import (
	"bufio"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/fakecloud"
)

func TestJobIsDoneOnlyOnceItsLastLimitRecordIsWrittenAndStaysDone(t *testing.T) {
	t.Parallel()
	// Limit records fail from the first release of the destination.
	var isFailing, hasRecovered atomic.Bool
	f := newFixture(t, fakecloud.Config{ObserveStoreRequest: func(request *http.Request) {
		switch path := request.URL.Path; {
		case request.Method == http.MethodDelete && strings.HasSuffix(path, "run42/.hopcopy/owner.json"):
			isFailing.Store(!hasRecovered.Load())
		case isFailing.Load() && request.Method == http.MethodPut && strings.Contains(path, "/marks/"):
			panic(http.ErrAbortHandler)
		}
	}}, units.MB, "gs")
	f.runInit("")
	job := f.RunJobCommand(0, f.buildCopyArguments("--detach")...)
	f.WaitUntil("the job waits for its last limit record", func() bool {
		job = f.GetJob(job.ID)
		require.Contains(t, []string{"listing", "running"}, job.State, job.Reason)
		return strings.Contains(job.Reason, "once the work store has recorded that it has stopped")
	})
	hasRecovered.Store(true)
	isFailing.Store(false)
	job = f.RunJobCommand(0, "job", "wait", job.ID)
	f.requireDone(job)
	requireUnchanged := func() {
		later := f.GetJob(job.ID)
		require.Equal(t, "done", later.State, later.Reason)
		require.InDelta(t, job.SpentUSD, later.SpentUSD, 0.01)
	}
	requireUnchanged()
	require.NotEqual(t, job.ID, f.RunJobCommand(0, f.buildCopyArguments()...).ID)
	requireUnchanged()
}

func TestCommandKeepsACoordinatorThatWaitsOutAWriteOutage(t *testing.T) {
	t.Parallel()
	// Writes fail from the listing of the claims that follows the last term.
	var hasReleasedDestination, isFailing, hasLastTermEnded atomic.Bool
	f := newFixture(t, fakecloud.Config{ObserveStoreRequest: func(request *http.Request) {
		switch path := request.URL.Path; {
		case request.Method == http.MethodDelete && strings.HasSuffix(path, "run42/.hopcopy/owner.json"):
			hasReleasedDestination.Store(true)
		case hasReleasedDestination.Load() && strings.Contains(request.URL.Query().Get("prefix"), "/claims"):
			if !hasLastTermEnded.Load() {
				isFailing.Store(true)
			}
			hasLastTermEnded.Store(true)
		case isFailing.Load() && request.Method == http.MethodPut && strings.HasPrefix(path, "/hopcopy-cluster-"):
			panic(http.ErrAbortHandler)
		}
	}}, units.MB, "gs")
	f.runInit("")
	job := f.RunJobCommand(0, f.buildCopyArguments("--detach")...)
	f.WaitUntil("the coordinator tries to save its state", hasLastTermEnded.Load)
	// A command classifies a silent coordinator as hung after 20 s.
	defer time.AfterFunc(35*time.Second, func() { isFailing.Store(false) }).Stop()
	saved := f.GetJob(job.ID)
	f.requireDone(saved)
	require.NotEmpty(t, saved.FindEvents("done"))
}

func TestCleanupLetsAnIdleCoordinatorSaveItsState(t *testing.T) {
	t.Parallel()
	var hasRequest atomic.Bool
	f := newFixture(t, fakecloud.Config{}, units.MB, "gs")
	address := f.cloud.StartServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		hasRequest.Store(true)
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	f.runInit("", "--webhook", "http://"+address)
	job := f.RunJobCommand(0, f.buildCopyArguments("--detach")...)
	f.WaitUntil("the done event is sent", hasRequest.Load)
	f.RunJSONCommand(0, "cleanup")
	require.Empty(t, f.listExistingVMs())
	require.NotEmpty(t, f.GetJob(job.ID).FindEvents("done"))
}

func TestForcedCleanupDeletesTheVMsWhileAnotherCommandHoldsTheLock(t *testing.T) {
	t.Parallel()
	f, _ := newThrottledFixture(t)
	f.startJob()
	lock := flock.New(f.JoinPath(".config/hopcopy/cluster/rental.lock"))
	require.NoError(t, lock.Lock())
	defer lock.Close()
	cleanup := f.StartCommand("cleanup", "--force")
	f.WaitUntil("no VM is left", func() bool { return len(f.listExistingVMs()) == 0 })
	require.NoError(t, lock.Unlock())
	result := cleanup.WaitForResult()
	require.Zero(t, result.ExitCode, result.Stderr)
	require.Contains(t, result.Stderr, "Waiting for another hopcopy command")
}

func TestForcedCleanupWaitsForTheLockBeforeItDeletesABootingCoordinator(t *testing.T) {
	t.Parallel()
	f, _ := newThrottledFixture(t)
	f.startJob()
	lock := flock.New(f.JoinPath(".config/hopcopy/cluster/rental.lock"))
	require.NoError(t, lock.Lock())
	defer lock.Close()
	// A command that waits for a boot holds the lock of a record without an address.
	recordPath := f.JoinPath(".config/hopcopy/cluster/rental.json")
	record, err := os.ReadFile(recordPath)
	require.NoError(t, err)
	record = regexp.MustCompile(`"address":"[^"]+"`).ReplaceAll(record, []byte(`"address":""`))
	require.NoError(t, os.WriteFile(recordPath, record, 0o600))

	cleanup := f.CLI.BuildCommand(f.Ctx, "cleanup", "--force")
	stderr, err := cleanup.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, cleanup.Start())
	lines := bufio.NewScanner(stderr)
	for isWaiting := false; !isWaiting; isWaiting = strings.Contains(lines.Text(), "Waiting for another") {
		require.True(t, lines.Scan(), "the cleanup has ended without the lock")
	}
	f.findVM(sourceRegion, "coordinator-")
	require.NoError(t, lock.Unlock())
	output, err := io.ReadAll(stderr)
	require.NoError(t, err)
	require.NoError(t, cleanup.Wait(), "%s", output)
	require.Empty(t, f.listExistingVMs())
}

func TestCleanupRejectsTheFlagsOfAnotherCluster(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fakecloud.Config{}, units.MB)
	f.runInit("")
	buckets := f.runRclone("lsf", "s3:")
	for flag, value := range map[string]string{
		"--state-dir": f.JoinPath("state"), "--server": "127.0.0.1:1", "--credentials": f.JoinPath("authority.pem"),
	} {
		require.Equal(t, 2, f.RunCommand("cleanup", "--work-bucket", flag, value).ExitCode, flag)
	}
	require.Equal(t, buckets, f.runRclone("lsf", "s3:"))
}

func TestLaterCommandRepeatsAFailedDeletionAndTheLossIsReportedOnce(t *testing.T) {
	t.Parallel()
	f, _ := newThrottledFixture(t)
	bodies := make(chan string, 10)
	address := f.cloud.StartServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		bodies <- string(body)
	}))
	f.CLI.Environment = append(f.CLI.Environment, "HOPCOPY_WEBHOOK=http://"+address)
	job := f.startJob()
	f.applyToCoordinators((*fakecloud.Cloud).DestroyVM)
	f.findVM(gcpRegion, "gw-")
	loginPath := f.JoinPath(".config/gcloud/application_default_credentials.json")
	login, err := os.ReadFile(loginPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(loginPath, []byte("{"), 0o600))
	require.Contains(t, f.RunCommand("job", "status", job.ID).Stderr, "VMs may remain")
	f.findVM(gcpRegion, "gw-")

	require.NoError(t, os.WriteFile(loginPath, login, 0o600))
	require.Equal(t, "paused", f.GetJob(job.ID).State)
	require.Empty(t, f.listExistingVMs())
	require.Len(t, bodies, 1)
	require.Regexp(t, `"event":"paused".*`+job.ID+`.*the coordinator was lost`, <-bodies)
}

func TestLaterCommandRepeatsAFailedDeletionAfterTheLostJobHasEnded(t *testing.T) {
	t.Parallel()
	var isFailing atomic.Bool
	f, _ := newThrottledFixtureWithConfig(t, fakecloud.Config{InterceptRequest: func(request *http.Request) int {
		if isFailing.Load() && request.Method == http.MethodDelete && strings.Contains(request.URL.Path, "/instances/gw-") {
			return http.StatusForbidden
		}
		return 0
	}})
	job := f.startJob()
	isFailing.Store(true)
	f.applyToCoordinators((*fakecloud.Cloud).DestroyVM)
	f.CLI.Environment = append(f.CLI.Environment, "HOPCOPY_MONTHLY_BUDGET=0.1") // The cancel then rents no coordinator.
	require.Equal(t, "canceled", f.RunJobCommand(0, "job", "cancel", job.ID).State)
	f.findVM(gcpRegion, "gw-")

	isFailing.Store(false)
	require.Equal(t, "canceled", f.GetJob(job.ID).State)
	require.Empty(t, f.listExistingVMs())
}
