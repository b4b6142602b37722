package e2e

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

func TestJobNamesTheCrashOfAGatewayAndContinues(t *testing.T) {
	f := newFixture(t)
	f.generateSource(30*units.MB, 30)
	f.startSlowCluster()
	process, _ := f.startCopy("--max-cost", "0.10")
	require.NoError(t, syscall.Kill(f.findGateway(sourceRegion).PID, syscall.SIGABRT))
	process.WaitForResult()
	job := f.ListJobs()[0]
	f.requireDone(job)
	require.Contains(t, fmt.Sprint(job.FindEvents("gateway_lost")), `crashed with "SIGABRT: abort`)
}
