package deployment

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/harness"
)

// replaceState replaces the coordinator's directory and the work store in target by copies of those in origin.
func (f *fixture) replaceState(origin, target string) {
	require.NoError(f.T, os.MkdirAll(target, 0o700))
	for _, name := range []string{"state", "work"} {
		require.NoError(f.T, os.RemoveAll(filepath.Join(target, name)))
		output, err := exec.CommandContext(f.Ctx, "cp", "-a", filepath.Join(origin, name), target).CombinedOutput()
		require.NoError(f.T, err, "%s", output)
	}
}

// The job's own completion has fenced the pass that the backup continues.
func TestJobThatIsRestoredAfterItsEndDeliversChangesUnderItsOwnCap(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0.04, harness.ChooseAddresses(1)...)
	f.generateSource(10 * units.MB)
	coordinator := f.startCoordinator(0, "--bootstrap")
	f.startHosts("source", "west", "east")
	f.waitForIdleHosts(3)
	restartCoordinator := func(origin, target string) {
		f.waitForIdleHosts(3)
		coordinator.killAndWait()
		f.replaceState(origin, target)
		coordinator = f.startCoordinator(0)
		f.waitForIdleHosts(3)
	}
	job := f.runCopy(0, "--max-cost", "5", "--detach")
	f.WaitForDelivery(job.ID, 0.1)
	require.Equal(t, "paused", f.RunJobCommand(0, "job", "pause", job.ID).State)
	restartCoordinator(f.Root, f.JoinPath("backup"))
	f.requireDone(f.runCopy(0, "--max-cost", "5"))

	restartCoordinator(f.JoinPath("backup"), f.Root)
	require.Equal(t, "paused", f.GetJob(job.ID).State)
	f.writeFile("source/added", "added after the restore")
	restored := f.runCopy(0, "--max-cost", "5")
	require.Equal(t, job.ID, restored.ID)
	f.requireDone(restored)
}
