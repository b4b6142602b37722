package cloud

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/fakecloud"
)

func TestOneEmptyListingDoesNotEndAHealthySuccessor(t *testing.T) {
	t.Parallel()
	var isNextListingEmpty atomic.Bool
	readGate := newRequestGate(t, isSourceRead)
	config := installGates(fakecloud.Config{}, readGate)
	config.InterceptRequest = func(request *http.Request) int {
		if request.FormValue("Action") == "DescribeInstances" && !isFromVM(request) && isNextListingEmpty.Swap(false) {
			request.Form.Set("Filter.1.Value.1", "no-such-cluster")
		}
		return 0
	}
	f := newFixture(t, config, 3*units.MB, "gs")
	f.runInit("coordinator_lifetime = 2m")
	job := f.RunJobCommand(0, f.buildCopyArguments("--detach", "--strategy", "direct")...)
	f.WaitUntil("the first coordinator has handed over", func() bool { return f.cloud.ListVMs()[0].IsDeleted })
	successor := f.findVM(sourceRegion, "coordinator-")
	f.waitForStandby(successor)

	isNextListingEmpty.Store(true)
	result := f.RunCommand("job", "status", job.ID)
	require.NotEmpty(t, f.listExistingVMs(), "job status has deleted every VM:\n%s%s", result.Stderr, result.Stdout)
	require.Equal(t, "running", f.GetJob(job.ID).State)
}
