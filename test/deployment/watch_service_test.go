package deployment

import (
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

func TestWatchServiceContinuesOnAnotherMachine(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, harness.ChooseAddresses(1)...)
	f.startCoordinator(0, "--bootstrap", "--monthly-budget", "2")
	f.startHosts("source", "west")
	f.waitForIdleHosts(2)
	path := f.writeFile("delivery.toml", fmt.Sprintf(`source = "source=%s"
max_cost = 5
publish_last = ["done"]
partners.ghent = {destination = "west=%s", filter = ["+ **"]}`, f.JoinPath("source"), f.JoinPath("west")))
	service := readUnit(t, "hopcopy-watch.service")
	commandLine := regexp.MustCompile(`ExecStart=(.*)`).FindStringSubmatch(service)[1]
	for runCount := 1; runCount <= 2; runCount++ {
		f.writeFile(fmt.Sprintf("source/run%d/done", runCount), "")
		watch := f.startMachine(append([]string{
			"env",
			"HOME=" + t.TempDir(),
			"HOPCOPY_SERVER=" + f.addresses[0],
			"HOPCOPY_CREDENTIALS=" + f.JoinPath("keys/client.pem"),
		}, strings.Fields(strings.Replace(commandLine, "/etc/hopcopy/delivery.toml", path, 1))...)...)
		var jobs []harness.Job
		f.WaitUntil("the run's job has stopped", func() bool {
			jobs = f.ListJobs()
			return len(jobs) >= runCount && jobs[runCount-1].HasStopped()
		})
		watch.sendSignal(syscall.SIGTERM)
		require.NoError(t, watch.Wait())
		require.Len(t, jobs, runCount)
		require.Equal(t, "done", jobs[runCount-1].State)
		require.EqualValues(t, 1, jobs[runCount-1].ObjectsTotal)
		require.FileExists(t, f.JoinPath(fmt.Sprintf("west/run%d/done", runCount)))
	}

	t.Run("systemd accepts the unit", func(t *testing.T) {
		harness.SkipWithoutPrograms(t, "systemd-analyze")
		output, err := exec.Command("systemd-analyze", "verify", f.writeFile("hopcopy-watch.service", service)).
			CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.NotRegexp(t, `hopcopy-watch\.service:\d+:`, string(output))
	})
}
