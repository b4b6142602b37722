package deployment

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/harness"
)

func readUnit(t *testing.T, name string) string {
	content, err := os.ReadFile("../../deploy/systemd/" + name)
	require.NoError(t, err)
	return strings.ReplaceAll(string(content), "/usr/local/bin/hopcopy", binaryPath)
}

func TestWeeklyServiceCopiesUnderTheClustersBudget(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, harness.ChooseAddresses(1)...)
	f.startCoordinator(0, "--bootstrap", "--monthly-budget", "2")
	f.startHosts("source", "west", "east")
	f.waitForIdleHosts(3)
	f.generateSource(units.MB)
	service := readUnit(t, "hopcopy-weekly.service")
	commandLine := regexp.MustCompile(`ExecStart=(.*)`).FindStringSubmatch(service)[1]
	command := exec.CommandContext(f.Ctx, "sh", "-c", commandLine)
	command.Env = append(os.Environ(),
		"HOPCOPY_SERVER="+f.addresses[0], "HOPCOPY_CREDENTIALS="+f.JoinPath("keys/client.pem"), "MAX_COST=5",
		"SOURCE=source="+f.JoinPath("source"), "DESTINATIONS=west="+f.JoinPath("west")+" east="+f.JoinPath("east"))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	jobs := f.ListJobs("--label", "schedule=weekly")
	require.Len(t, jobs, 1)
	require.EqualValues(t, 2, f.requireDone(jobs[0]).MaxCostUSD)

	t.Run("systemd accepts the units", func(t *testing.T) {
		harness.SkipWithoutPrograms(t, "systemd-analyze")
		output, err := exec.Command("systemd-analyze", "verify", f.writeFile("hopcopy-weekly.service", service),
			f.writeFile("hopcopy-weekly.timer", readUnit(t, "hopcopy-weekly.timer"))).CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.NotRegexp(t, `hopcopy-weekly\.\w+:\d+:`, string(output))
	})
}
