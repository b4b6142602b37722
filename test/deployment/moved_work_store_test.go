package deployment

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/harness"
)

func TestJobThatWasPausedInItsListingContinuesOnAMovedWorkStore(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, harness.ChooseAddresses(1)...)
	f.generateSource(units.MB)
	coordinator := f.startCoordinator(0, "--bootstrap")
	f.startHosts("source", "west")
	f.waitForIdleHosts(2)
	// The destination's parent is missing, so the job pauses in its listing.
	job := f.RunJobCommand(harness.ExitPaused,
		"cp", "source="+f.JoinPath("source"), "west="+f.JoinPath("parent/copy"), "--max-cost", "1")
	f.waitForIdleHosts(2)
	coordinator.killAndWait()

	require.NoError(t, os.Rename(f.JoinPath("work"), f.JoinPath("moved")))
	require.NoError(t, os.Mkdir(f.JoinPath("parent"), 0o755))
	f.startCoordinator(0, "--work-store", f.JoinPath("moved"))
	f.waitForIdleHosts(2)
	require.Equal(t, "done", f.RunJobCommand(0, "job", "resume", job.ID).State)
}
