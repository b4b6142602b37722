package cloud

import (
	"fmt"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/fakecloud"
	"github.com/hopcopy/hopcopy/test/harness"
)

// waitForJob returns the ID of the job that a running cp submits.
func (f *fixture) waitForSubmission() string {
	var list harness.JobList
	f.WaitUntil("a job is submitted", func() bool {
		list = harness.RequireDocument[harness.JobList](f, 0, "job", "list")
		return len(list.Jobs) > 0
	})
	return list.Jobs[0].ID
}

func TestInitAndCopySurviveALostVMAndAnExhaustedQuota(t *testing.T) {
	t.Parallel()
	for relay, flags := range map[string][]string{relayRegion: nil, akamaiRegion: {"--relay-provider", "akamai"}} {
		t.Run(relay, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, fakecloud.Config{ForeignVCPUs: map[string]int{fullRegion: 250}}, 30*units.MB, "gs", "az")
			initialized := f.runInit("")
			require.Equal(t, []string{"aws", "gcp", "azure", "akamai"}, initialized.Providers)
			require.Empty(t, f.cloud.ListVMs())

			process := f.StartCommand(f.buildCopyArguments(append(flags, "--json")...)...)
			f.WaitForDelivery(f.waitForSubmission(), 0.3)
			require.Contains(t, f.RunCommand("cleanup").Stderr, "a job is running")
			f.cloud.DestroyVM(f.findVM(relay, "gw-").Name)
			result := process.WaitForResult()
			job, err := harness.DecodeResult[harness.Job](result, 0)
			require.NoError(t, err)
			f.requireDone(job)
			require.NotEmpty(t, job.FindEvents("gateway_lost"))
			require.Equal(t, job.Events, f.GetJob(job.ID).Events)
			require.Contains(t, f.RunCommand("job", "report", job.ID, "--format", "bill").Stdout, "coordinator-")

			for _, vm := range f.cloud.ListVMs() {
				require.Equal(t, vm.Region == gcpRegion || vm.Region == azureRegion, vm.HasCheapNetwork)
			}
			records := fmt.Sprint(result, f.readRecords(initialized))
			requireNoSecret(t, "the records", records)
			require.True(t, relay == akamaiRegion || strings.Contains(records, "the account's quota is exhausted"))

			vmCount := len(f.cloud.ListVMs())
			deliveries := f.RunCommand("history", "**", "--format", "csv").Stdout
			require.Equal(t, 2*int(job.ObjectsTotal), strings.Count(deliveries, ","+job.ID+","))
			require.Len(t, f.cloud.ListVMs(), vmCount)
			require.Contains(t, harness.RequireDocument[map[string]any](f, 1, "cleanup", "--work-bucket")["error"],
				"--export-history")
			exportDirectory := filepath.Join(t.TempDir(), "export")
			f.RunJSONCommand(0, "cleanup", "--work-bucket", "--export-history", exportDirectory)
			require.Equal(t, deliveries,
				f.RunCommand("history", "**", "--format", "csv", "--work-store", exportDirectory).Stdout)
			require.Empty(t, f.cloud.ListResources())
			require.Equal(t, "bucket/\n", f.runRclone("lsf", "s3:"))
			f.requireDone(job)
		})
	}
}

func TestPauseDeletesEveryVMAndTheSameCommandResumes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fakecloud.Config{}, 30*units.MB, "gs")
	f.runInit("")
	job := f.RunJobCommand(0, f.buildCopyArguments("--detach")...)
	f.WaitForDelivery(job.ID, 0.1)
	paused := f.RunJobCommand(0, "job", "pause", job.ID)
	require.Equal(t, "paused", paused.State)
	require.Empty(t, f.listExistingVMs())
	require.Contains(t, f.RunCommand("cleanup", "--work-bucket").Stderr, "is unfinished")

	vmCount := len(f.cloud.ListVMs())
	f.RunJSONCommand(harness.ExitPaused, "job", "resume", job.ID, "--max-cost", harness.FormatNumber(paused.SpentUSD))
	require.Len(t, f.cloud.ListVMs(), vmCount)

	resumed := f.RunJobCommand(0, f.buildCopyArguments()...)
	f.requireDone(resumed)
	require.Equal(t, job.ID, resumed.ID)
	require.Subset(t, resumed.Events, paused.Events)
	require.Greater(t, resumed.SpentUSD, paused.SpentUSD+0.19, "the second coordinator is charged too")
}

func TestCoordinatorWithoutAStandbyPausesAndDeletesItselfBeforeItsDeadline(t *testing.T) {
	t.Parallel()
	const lifetime = 75 * time.Second
	// The links are not shaped, so the source's store makes the 60 objects take twice the lifetime.
	readLimiter := rate.NewLimiter(rate.Every(lifetime/30), 1)
	config := fakecloud.Config{ObserveStoreRequest: func(request *http.Request) {
		key, isObject := strings.CutPrefix(request.URL.Path, "/bucket/run42/")
		if isObject && request.Method == http.MethodGet && !strings.HasPrefix(key, ".hopcopy") {
			_ = readLimiter.Wait(request.Context()) // It fails only for a request that its client has canceled.
		}
	}}
	f := newFixture(t, config, 30*units.MB, "gs")
	f.runInit(fmt.Sprint("standby = false\ncoordinator_lifetime = ", lifetime))
	job := f.RunJobCommand(0,
		f.buildCopyArguments("--detach", "--strategy", "direct", "--compress", "off")...)
	f.WaitUntil("all VMs are deleted", func() bool { return len(f.listExistingVMs()) == 0 })

	vms := f.cloud.ListVMs()
	require.Less(t, vms[0].ComputeBilledTime(), lifetime)
	require.Len(t, vms, 3, "the coordinator, and a gateway at each end")
	for _, gateway := range vms[1:] {
		require.True(t, gateway.BillingEnd.Before(vms[0].BillingEnd))
	}
	require.Contains(t, f.RunJobCommand(harness.ExitPaused, "job", "wait", job.ID).Reason, "prepaid time")
}

func TestBadJobsRentNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fakecloud.Config{}, units.MB, "gs")
	f.runInit("standby = false", "--provider", "aws")
	require.Contains(t, f.RunCommand(f.buildCopyArguments()...).Stderr, "only the providers [aws]")
	require.Len(t, harness.RequireDocument[initDocument](f, 0, "init").Providers, 4)
	f.RunJSONCommand(harness.ExitRefused, f.buildCopyArguments("--max-cost", "0.5")...)
	require.Contains(t, f.RunCommand(f.buildCopyArguments("--relay-provider", "akamai")...).Stderr,
		"needs the setting standby = true")
	f.locations[1] = gcpRegion + "=" + f.JoinPath("copy")
	require.Contains(t, f.RunCommand(f.buildCopyArguments()...).Stderr, "cannot reach the directory")
	require.Empty(t, f.cloud.ListVMs())
}

// runOnTerminal runs a command whose input is a terminal with the line answer.
func (f *fixture) runOnTerminal(answer string, arguments ...string) harness.Result {
	terminal := f.CLI
	terminal.Wrapper = []string{"sh", "-c", `echo "$0" | script --quiet --return --command "$*" /dev/null`, answer}
	return terminal.RunCommand(f.Ctx, arguments...)
}

func TestCopyOnATerminalShowsTheQuoteAndAsks(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fakecloud.Config{}, units.MB, "gs")
	f.RunJSONCommand(0, "init")
	declined := f.runOnTerminal("", f.buildCopyArguments()...)
	require.Contains(t, declined.Stdout, "Quote for all 60 objects")
	require.Regexp(t, `Coordinator +\$0\.350`, declined.Stdout)
	require.Contains(t, declined.Stdout, "spend up to $20")
	require.Equal(t, 1, declined.ExitCode)
	require.Empty(t, f.cloud.ListVMs())
	require.Empty(t, f.cloud.ListResources())

	accepted := f.runOnTerminal("y", f.buildCopyArguments()...)
	require.Zero(t, accepted.ExitCode, accepted.Stdout)
	f.requireDone(f.ListJobs()[0])
	require.Regexp(t, `Quote +.* for \$0\.[3-9]`, accepted.Stdout, "the coordinator and two billed VM minutes cost $0.30")
	planArguments := []string{"plan", "--from", sourceRegion, "--to", gcpRegion, "--size", "1GB", "--max-cost", "20"}
	require.Regexp(t, `Coordinator +\$0\.350`, f.RunCommand(planArguments...).Stdout)
}

func TestEachSourceRegionGetsItsOwnWorkStoreAndCoordinator(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fakecloud.Config{}, units.MB, "gs", "az")
	f.runInit("")
	f.runRclone("copy", f.JoinPath("data"), "gs:bucket/run42")
	f.locations = []string{"gs://bucket/run42", "az://bucket/run42"}
	f.requireDone(f.RunJobCommand(0, f.buildCopyArguments()...))
	require.Equal(t, gcpRegion, f.cloud.ListVMs()[0].Region)

	f.locations = []string{"az://bucket/run42", "s3://bucket/returned"}
	require.Contains(t, f.RunCommand(f.buildCopyArguments()...).Stderr, "need an existing container")
	f.RunJSONCommand(0, "init", "--region", azureRegion, "--work-store", "az://bucket/work")
	f.requireDone(f.RunJobCommand(0, f.buildCopyArguments()...))
	require.Len(t, f.ListJobs(), 2)
	require.Regexp(t, `Total +\$0\.[4-9]`, f.RunCommand("cluster", "spend").Stdout,
		"two coordinators cost $0.45")

	f.RunJSONCommand(0, "cleanup", "--work-bucket", "--discard-history")
	require.Len(t, f.ListJobs(), 1)
}

func TestStatedCapOfARefusedJobCoversItsCoordinator(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fakecloud.Config{}, 2*units.MB, "gs")
	f.runInit("")
	message := f.RunCommand(f.buildCopyArguments("--max-cost", "0.5")...).Stderr
	minimum := regexp.MustCompile(`expected at least \$([0-9.]+)`).FindStringSubmatch(message)
	require.NotNil(t, minimum, message)
	refused := f.RunJobCommand(harness.ExitRefused, f.buildCopyArguments("--max-cost", minimum[1])...)
	require.NoError(t, refused.CheckBill(f.computeVMInvoice()))
	require.Empty(t, f.listExistingVMs())
	arguments := f.buildCopyArguments("--max-cost", harness.FormatNumber(refused.RequiredCostUSD))
	f.requireDone(f.RunJobCommand(0, arguments...))
}

func TestCopyReportsAJobThatEndedWhileItsMachineSlept(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fakecloud.Config{}, units.MB, "gs")
	f.runInit("")
	process := f.StartCommand(f.buildCopyArguments("--json")...)
	f.WaitUntil("a gateway starts", func() bool { return len(f.cloud.ListVMs()) > 1 })
	require.NoError(t, process.Process.Signal(syscall.SIGSTOP))
	f.WaitUntil("all VMs are deleted", func() bool { return len(f.listExistingVMs()) == 0 })
	require.NoError(t, process.Process.Signal(syscall.SIGCONT))
	job := f.WaitForJob(process, 0)
	f.requireDone(job)
}
