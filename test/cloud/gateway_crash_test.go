package cloud

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/fakecloud"
)

func TestBootScriptReportsTheCrashOfItsGateway(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fakecloud.Config{}, 20*units.MB, "gs")
	f.runInit("")
	arguments := f.buildCopyArguments()
	job := f.RunJobCommand(0, append(arguments, "--detach")...)
	f.WaitForDelivery(job.ID, 0.1)
	f.cloud.CrashGateway(f.findVM(sourceRegion, "gw-").Name)
	job = f.RunJobCommand(0, "job", "wait", job.ID)
	require.Contains(t, fmt.Sprint(job.FindEvents("gateway_lost")), `crashed with "SIGABRT: abort`)
	f.requireDone(job)
}
