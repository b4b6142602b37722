package cloud

import (
	"net/http"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/fakecloud"
)

func TestForcedCleanupDeletesACoordinatorAtAProviderThatTheMachineLacks(t *testing.T) {
	t.Parallel()
	f, _ := newThrottledFixture(t)
	require.NoError(t, exec.Command("cp", "-aT", f.JoinPath(".config"), f.JoinPath("second")).Run())
	second := f.buildSecondCLI()
	result := second.RunCommand(f.Ctx, "init", "--provider", "gcp")
	require.Zero(t, result.ExitCode, result.Stderr)
	f.startJob()

	f.CLI = second
	f.RunJSONCommand(0, "cleanup", "--force")
	require.Empty(t, f.listExistingVMs())
}

func TestMachineWithoutTheCoordinatorsProviderDoesNotTakeItForLost(t *testing.T) {
	t.Parallel()
	f, _ := newThrottledFixture(t)
	require.NoError(t, exec.Command("cp", "-aT", f.JoinPath(".config"), f.JoinPath("second")).Run())
	second := f.buildSecondCLI()
	result := second.RunCommand(f.Ctx, "init", "--provider", "gcp")
	require.Zero(t, result.ExitCode, result.Stderr)
	job := f.startJob()
	gateway := f.findVM(gcpRegion, "gw-")

	f.CLI = second
	require.Equal(t, "running", f.GetJob(job.ID).State)
	f.findVM(gcpRegion, gateway.Name)
}

func TestCleanupExcludesOtherCommandsWhileItUsesTheWorkBucket(t *testing.T) {
	t.Parallel()
	var lockPath atomic.Pointer[string]
	var lockedCount, unlockedCount atomic.Int32
	f := newFixture(t, fakecloud.Config{ObserveStoreRequest: func(request *http.Request) {
		if lockPath.Load() == nil || !strings.HasPrefix(request.URL.Path, "/hopcopy-cluster-") {
			return
		}
		lock := flock.New(*lockPath.Load())
		defer lock.Close()
		if isAcquired, err := lock.TryLock(); assert.NoError(t, err) && isAcquired {
			unlockedCount.Add(1)
		} else {
			lockedCount.Add(1)
		}
	}}, units.MB)
	f.runInit("")
	lockPath.Store(new(f.JoinPath(".config/hopcopy/cluster/rental.lock")))
	f.RunJSONCommand(0, "cleanup", "--work-bucket", "--discard-history")
	require.Positive(t, lockedCount.Load())
	require.Zero(t, unlockedCount.Load())
}
