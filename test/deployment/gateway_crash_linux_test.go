package deployment

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/harness"
)

// listChildren returns the PIDs of the child processes of m.
func (m machine) listChildren() (pids []int) {
	paths, _ := filepath.Glob("/proc/[0-9]*/status")
	for _, path := range paths {
		if status, _ := os.ReadFile(path); strings.Contains(string(status), fmt.Sprintf("\nPPid:\t%d\n", m.Process.Pid)) {
			pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
			pids = append(pids, pid)
		}
	}
	return pids
}

func TestHostReportsTheCrashOfItsGateway(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0.015, harness.ChooseAddresses(1)...)
	f.generateSource(20 * units.MB)
	f.startCoordinator(0, "--bootstrap")
	hosts := f.startHosts("source", "relay", "west", "east")
	f.waitForIdleHosts(len(hosts))
	job := f.runCopy(0, "--max-cost", "1", "--detach")
	f.WaitForDelivery(job.ID, 0.05)
	gatewayPIDs := hosts[0].listChildren()
	require.Len(t, gatewayPIDs, 1)
	require.NoError(t, syscall.Kill(gatewayPIDs[0], syscall.SIGABRT))
	require.Contains(t, fmt.Sprint(f.requireDone(job).FindEvents("gateway_lost")), `crashed with "SIGABRT: abort`)
}
