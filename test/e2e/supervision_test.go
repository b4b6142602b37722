package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/harness"
)

func (f *fixture) signalLeader(signal syscall.Signal) (pid int) {
	f.WaitUntil("a leader is known", func() bool {
		for _, node := range f.GetStatus().Nodes {
			if node.Leader {
				pid = node.PID
			}
		}
		return pid > 0
	})
	require.NoError(f.T, syscall.Kill(pid, signal))
	return pid
}

func TestConcurrentJobsUnderKillsStayWithinTheMonthlyBudget(t *testing.T) {
	const budgetUSD = 0.013 // Each job costs about $0.004.
	f := newFixture(t)
	f.generateSource(40*units.MB, 100)
	f.StartCluster("--coordinators", "3", "--monthly-budget", fmt.Sprint(budgetUSD))
	submitJobs := func() {
		for range 4 {
			f.destinations = []string{filepath.Join(t.TempDir(), "west")}
			f.RunCommand(f.buildCopyArguments("--max-cost", "0.0055", "--detach")...)
		}
	}
	var jobs []harness.Job
	waitForJobs := func() {
		f.WaitUntil("all jobs stop", func() bool {
			jobs = f.ListJobs()
			return !slices.ContainsFunc(jobs, func(job harness.Job) bool { return !job.HasStopped() })
		})
	}
	readInvoice := func() float64 { return harness.RequireDocument[harness.Invoice](f, 0, "cluster", "invoice").TotalUSD }
	submitJobs()
	for index, region := range []string{sourceRegion, destinationRegions[0]} {
		f.WaitUntil("the jobs spend", func() bool { return readInvoice() > 0.002*float64(index+1) })
		require.NoError(t, syscall.Kill(f.findGateway(region).PID, syscall.SIGKILL))
		if index == 0 {
			f.signalLeader(syscall.SIGKILL)
		}
	}
	waitForJobs()
	submitJobs()
	waitForJobs()
	require.Len(t, jobs, 8)
	t.Logf("invoice $%v of a budget of $%v", readInvoice(), budgetUSD)
	require.LessOrEqual(t, readInvoice(), budgetUSD)
	require.Greater(t, readInvoice(), budgetUSD/2)
	require.Equal(t, "refused", jobs[7].State)
	require.Contains(t, f.RunCommand("job", "status", jobs[7].ID).Stdout, "raise --monthly-budget")
}

func TestLocalClusterAppliesTheBudgetOfTheEnvironmentAndTheConfigurationFile(t *testing.T) {
	const lowBudget, highBudget = "HOPCOPY_MONTHLY_BUDGET=0.0005", "HOPCOPY_MONTHLY_BUDGET=5"
	f := newFixture(t)
	f.generateSource(10*units.MB, 10)
	configPath := filepath.Join(t.TempDir(), "hopcopy.conf")
	require.NoError(t, os.WriteFile(configPath, []byte(lowBudget+"\n"), 0o600))
	require.Contains(t, f.runCopy(harness.ExitRefused, "--max-cost=1", "--config", configPath).Reason, "monthly budget")

	f.StartCluster()
	f.CLI.Environment = []string{lowBudget}
	rejected := f.RequireExitCode(2, f.buildCopyArguments("--max-cost=1")...)
	require.Regexp(t, "HOPCOPY_MONTHLY_BUDGET is .*cluster down", rejected.Stderr)
	jobs := f.ListJobs()
	require.Len(t, jobs, 1)
	require.NotContains(t, f.RunCommand("job", "cancel", jobs[0].ID).Stderr, "HOPCOPY_MONTHLY_BUDGET")
	require.NoError(t, f.CLI.StopCluster())

	f.StartCluster("--monthly-budget=2")
	require.Contains(t, f.runCopy(harness.ExitRefused, "--max-cost=1").Reason, "monthly budget")
	require.NoError(t, f.CLI.StopCluster())

	f.CLI.Environment = []string{highBudget}
	job := f.runCopy(0, "--max-cost=3")
	f.requireDone(job)
	require.LessOrEqual(t, job.MaxCostUSD, 2.0)
}

func TestLocalClusterCallsTheConfiguredWebhookBeforeItStops(t *testing.T) {
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) == 1 {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	t.Cleanup(server.Close)
	f := newFixture(t)
	f.writeSourceKeys("sample")
	f.CLI.Environment = []string{"HOPCOPY_WEBHOOK=" + server.URL}
	f.runCopy(0, "--max-cost=1")
	require.GreaterOrEqual(t, requestCount.Load(), int64(2))

	f.CLI.Environment = nil
	f.StartCluster()
	f.CLI.Environment = []string{"HOPCOPY_WEBHOOK=" + server.URL}
	result := f.RequireExitCode(0, f.buildCopyArguments("--max-cost=1")...)
	require.Contains(t, result.Stderr, "HOPCOPY_WEBHOOK is ignored")
}

func TestLocalClusterReportsTheCoordinatorSettingsThatItDoesNotApply(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("sample")
	for variable, expectedExitCode := range map[string]int{
		"HOPCOPY_ALLOW_REGION": 2, "HOPCOPY_DENY_REGION": 2, "HOPCOPY_WORK_STORE": 0,
	} {
		f.CLI.Environment = []string{variable + "=value"}
		result := f.RequireExitCode(expectedExitCode, f.buildCopyArguments("--max-cost=1")...)
		require.Contains(t, result.Stderr, variable)
	}
}

func TestWebhookIsRetriedByTheNextLeader(t *testing.T) {
	type notification struct {
		ID, Event string
		JobID     string `json:"job_id"`
		Labels    map[string]string
	}
	var status atomic.Int64
	var notificationsByStatus sync.Map
	status.Store(http.StatusServiceUnavailable)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var received notification
		code := int(status.Load())
		if json.NewDecoder(request.Body).Decode(&received) == nil {
			notificationsByStatus.Store(code, received)
		}
		writer.WriteHeader(code)
	}))
	t.Cleanup(server.Close)
	f := newFixture(t)
	waitForNotification := func(code int) (received any) {
		f.WaitUntil("the webhook is called", func() (exists bool) {
			received, exists = notificationsByStatus.Load(code)
			return exists
		})
		return received
	}
	f.writeSourceFile("sample", []byte("content"))
	f.StartCluster("--coordinators", "3", "--webhook", server.URL)
	job := f.runCopy(0, "--max-cost", "1", "--label", "partner=west")
	rejected := waitForNotification(http.StatusServiceUnavailable).(notification)
	f.signalLeader(syscall.SIGKILL)
	status.Store(http.StatusOK)
	expected := notification{rejected.ID, "done", job.ID, map[string]string{"partner": "west"}}
	require.Equal(t, expected, waitForNotification(http.StatusOK))
}

func TestSpendIsReportedByMonthAndLabel(t *testing.T) {
	type spendDocument struct {
		Rows []struct {
			Labels   map[string]string
			SpentUSD float64 `json:"spent_usd"`
		}
	}
	f := newFixture(t)
	f.writeSourceFile("sample", []byte("content"))
	f.StartCluster()
	first := f.runCopy(0, "--max-cost", "1", "--label", "partner=a", "--label", "week=1")
	second := f.runCopy(0, "--max-cost", "1", "--label", "partner=a", "--label", "week=2")
	f.runCopy(0, "--max-cost", "1", "--label", "partner=b", "--dry-run")
	listing := f.RunCommand("job", "list", "--label", "partner=b").Stdout
	require.Regexp(t, `LABELS\njob-\w+ +done \(dry run\) .* gcp:west=/.* 20\d\d-\d\d-\d\d .* partner=b\n$`, listing)
	require.Len(t, harness.RequireDocument[spendDocument](f, 0, "cluster", "spend").Rows, 3)
	require.Empty(t, harness.RequireDocument[spendDocument](f, 0, "cluster", "spend", "--month", "2001-01").Rows)
	rows := harness.RequireDocument[spendDocument](f, 0, "cluster", "spend", "--by", "partner").Rows
	require.Len(t, rows, 2)
	require.Equal(t, map[string]string{"partner": "a"}, rows[0].Labels)
	require.InDelta(t, first.SpentUSD+second.SpentUSD, rows[0].SpentUSD, 1e-12)
	require.Equal(t, 2, f.RunCommand(f.buildCopyArguments("--max-cost", "1", "--label", "a b=c")...).ExitCode)
}

func TestKilledCommandReservesNoBudgetFromTheNextOne(t *testing.T) {
	f := newFixture(t)
	f.CLI.Environment = []string{"HOPCOPY_MONTHLY_BUDGET=1"}
	f.generateSource(80*units.MB, 400)
	source := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(source, "sample"), []byte("content"), 0o600))
	process, _ := f.startCopy("--max-cost", "1")
	require.NoError(t, process.Process.Kill())
	// The command holds its locks until it has exited. Its cluster may still run then.
	require.NoError(t, unix.Waitid(unix.P_PID, process.Process.Pid, nil, unix.WEXITED|unix.WNOWAIT, nil))
	f.source, f.destinations = source, []string{t.TempDir()}
	f.requireDone(f.runCopy(0, "--max-cost", "0.5"))
	process.WaitForResult()
}
