package cloud

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/fakecloud"
	"github.com/hopcopy/hopcopy/test/harness"
)

func TestMonthlyBudgetCoversAllSourceRegionsAndTheWebhookGetsEachOutcome(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fakecloud.Config{}, units.MB, "gs")
	var (
		mutex        sync.Mutex
		requestCount int
		events       []string
	)
	webhookAddress := f.cloud.StartServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		requestCount++
		var body struct{ Event string }
		if requestCount%3 != 0 || json.NewDecoder(request.Body).Decode(&body) != nil {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		events = append(events, body.Event)
	}))
	const webhookSecret = "webhook-secret"
	initialized := f.runInit("", "--monthly-budget", "10", "--webhook", "http://"+webhookAddress+"/"+webhookSecret)
	first := f.RunJobCommand(0, f.buildCopyArguments()...)
	f.requireDone(first)
	require.InDelta(t, 10, first.MaxCostUSD, 1e-6)

	f.locations = []string{"gs://bucket/run42", "s3://bucket/returned"}
	second := f.RunJobCommand(0, f.buildCopyArguments()...)
	f.requireDone(second)
	require.InDelta(t, 10-first.SpentUSD, second.MaxCostUSD, 1e-6)
	requireEvents := func(expected ...string) {
		mutex.Lock()
		defer mutex.Unlock()
		require.Equal(t, expected, events)
	}
	requireEvents("done", "done")
	requireNoSecret(t, "the records", fmt.Sprint(f.readRecords(initialized)), webhookSecret)

	vmCount := len(f.cloud.ListVMs())
	f.CLI.Environment = append(f.CLI.Environment, "HOPCOPY_MONTHLY_BUDGET=0.3")
	result := f.RequireExitCode(harness.ExitRefused, f.buildCopyArguments()...)
	require.Contains(t, result.Stderr, "the monthly budget of $0.3000 does not cover")
	requireEvents("done", "done", "refused")
	require.Len(t, f.cloud.ListVMs(), vmCount)
}

func TestLaterCommandRepeatsARefusalThatTheWebhookHasMissed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fakecloud.Config{}, units.MB, "gs")
	var isAvailable atomic.Bool
	bodies := make(chan string, 10)
	address := f.cloud.StartServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !isAvailable.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		body, _ := io.ReadAll(request.Body)
		bodies <- string(body)
	}))
	f.runInit("", "--webhook", "http://"+address)
	f.RunJSONCommand(harness.ExitRefused, f.buildCopyArguments("--max-cost", "0.01")...)
	isAvailable.Store(true)
	for range 2 {
		f.RunJSONCommand(0, "job", "list")
		require.Len(t, bodies, 1)
	}
	require.Contains(t, <-bodies, `"event":"refused"`)
}

func TestLostJobCountsAgainstTheMonthlyBudgetAndCanBeCanceledWithoutMoney(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fakecloud.Config{}, 30*units.MB, "gs")
	f.runInit("")
	jobID := f.RunJobCommand(0, f.buildCopyArguments("--detach", "--strategy", "direct")...).ID
	process := f.StartCommand("job", "wait", jobID, "--json")
	f.WaitForDelivery(jobID, 0)
	unlimitedCLI := f.CLI
	f.CLI.Environment = append(f.CLI.Environment, "HOPCOPY_MONTHLY_BUDGET=1")
	require.Contains(t, f.RunCommand(f.buildCopyArguments()...).Stderr, "rented before the monthly budget")

	f.applyToCoordinators((*fakecloud.Cloud).DestroyVM)
	lost := f.WaitForJob(process, harness.ExitPaused)
	require.Empty(t, f.listExistingVMs())
	require.Contains(t, f.RunCommand("cluster", "page").Stderr, "only while a job is active")
	require.Empty(t, f.GetStatus().Nodes)

	vmCount := len(f.cloud.ListVMs())
	f.RunJSONCommand(harness.ExitPaused, "job", "resume", lost.ID)
	require.Equal(t, "canceled", f.RunJobCommand(0, "job", "cancel", lost.ID).State)
	require.Len(t, f.cloud.ListVMs(), vmCount)

	f.CLI = unlimitedCLI
	next := f.RunJobCommand(0, f.buildCopyArguments()...)
	require.NoError(t, bucketserver.CompareCopy(f.Ctx, f.rcloneEnvironment, f.locations[0], f.locations[1]))
	canceled := f.GetJob(lost.ID)
	require.Equal(t, "canceled", canceled.State)
	require.InDelta(t, lost.SpentUSD, canceled.SpentUSD, 0.001)
	require.NotEqual(t, lost.ID, next.ID)
}

func TestStateDirectoryVariableSelectsALocalCluster(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fakecloud.Config{}, units.MB)
	f.runInit("")
	f.CLI.Environment = append(f.CLI.Environment, "HOPCOPY_STATE_DIR="+f.JoinPath("state"))
	f.locations = []string{sourceRegion + "=" + f.JoinPath("data"), gcpRegion + "=" + f.JoinPath("copy")}
	f.RunJSONCommand(0, f.buildCopyArguments()...)
	require.DirExists(t, f.JoinPath("state"))
	require.Empty(t, f.cloud.ListVMs())
}

func TestMonthlyBudgetCoversAJobThatAnotherMachineRunsDuringARental(t *testing.T) {
	t.Parallel()
	var holdsRental, isRentalHeld atomic.Bool
	mayRent := make(chan struct{})
	f := newFixture(t, fakecloud.Config{InterceptRequest: func(request *http.Request) int {
		// The first request of a rental on AWS.
		if request.FormValue("Filter.1.Name") == "tag-key" && holdsRental.Load() {
			isRentalHeld.Store(true)
			select {
			case <-mayRent:
			case <-request.Context().Done():
			}
		}
		return 0
	}}, units.MB, "gs")
	f.runInit("", "--monthly-budget", "10")
	f.RunJSONCommand(0, "init", "--region", gcpRegion)
	require.NoError(t, exec.Command("cp", "-aT", f.JoinPath(".config"), f.JoinPath("second")).Run())
	f.runRclone("touch", "gs:bucket/small/object")
	holdsRental.Store(true)
	process := f.StartCommand(f.buildCopyArguments("--json", "--detach")...)
	f.WaitUntil("the first machine has read the work stores", isRentalHeld.Load)
	other := f.WithCLI(f.buildSecondCLI()).RunJobCommand(0,
		"cp", "gs://bucket/small", "gs://bucket/copy", "--max-cost", "20", "--strategy", "direct")
	close(mayRent)
	job := f.WaitForJob(process, 0)
	require.InDelta(t, 10-other.SpentUSD, job.MaxCostUSD, 0.001)
}

func TestRotatedReadTokenAppliesInAnotherSourceRegion(t *testing.T) {
	t.Parallel()
	f, _ := newThrottledFixture(t)
	type pageDocument struct{ Token string }
	job := f.startJob()
	rotated := harness.RequireDocument[pageDocument](f, 0, "cluster", "page", "--rotate-token")
	require.NotEmpty(t, rotated.Token)
	f.RunJSONCommand(0, "job", "pause", job.ID)
	f.runRclone("copy", f.JoinPath("data"), "gs:bucket/run42")
	f.RunJSONCommand(0, "cp", "gs://bucket/run42", "s3://bucket/returned", "--max-cost", "20", "--detach")
	require.Equal(t, rotated, harness.RequireDocument[pageDocument](f, 0, "cluster", "page"))
}
