package deployment

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/harness"
)

// restoreWithoutWorkStore takes a backup of a coordinator with a paused job, and lets the job finish. It then starts
// the coordinator from that backup, with the work store moved to "share". It returns the job as it finished.
func (f *fixture) restoreWithoutWorkStore(copyArguments ...string) harness.Job {
	f.generateSource(units.MB)
	coordinator := f.startCoordinator(0, "--bootstrap")
	f.startHosts("source", "west")
	f.waitForIdleHosts(2)
	// The destination's parent is missing, so the job pauses.
	f.RunJobCommand(harness.ExitPaused, copyArguments...)
	f.waitForIdleHosts(2)
	coordinator.killAndWait()
	require.NoError(f.T, os.CopyFS(f.JoinPath("backup"), os.DirFS(f.JoinPath("state"))))

	require.NoError(f.T, os.Mkdir(f.JoinPath("parent"), 0o755))
	coordinator = f.startCoordinator(0)
	f.waitForIdleHosts(2)
	job := f.RunJobCommand(0, copyArguments...)
	f.waitForIdleHosts(2)
	coordinator.killAndWait()

	require.NoError(f.T, os.Rename(f.JoinPath("work"), f.JoinPath("share")))
	require.NoError(f.T, os.RemoveAll(f.JoinPath("state")))
	require.NoError(f.T, os.Rename(f.JoinPath("backup"), f.JoinPath("state")))
	require.NoError(f.T, os.Mkdir(f.JoinPath("work"), 0o755))
	f.startCoordinator(0)
	return job
}

func TestRestoredJobIsNotResumedUnderItsCapWithoutTheWorkStore(t *testing.T) {
	t.Parallel()
	for name, isLost := range map[string]bool{"mounted late": false, "lost": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, 1, harness.ChooseAddresses(1)...)
			copyArguments := []string{
				"cp",
				"source=" + f.JoinPath("source"),
				"west=" + f.JoinPath("parent/copy"),
				"--max-cost",
				"1",
			}
			finished := f.restoreWithoutWorkStore(copyArguments...)
			for _, arguments := range [][]string{copyArguments, {"job", "status", finished.ID}} {
				require.Contains(t, harness.RequireDocument[map[string]any](f, 1, arguments...)["error"], "mount the work store")
			}
			if isLost {
				f.RunJSONCommand(0, "work-store", "init", f.JoinPath("work"), "--lost")
				f.waitForIdleHosts(2)
				require.Equal(t, finished.MaxCostUSD, f.GetJob(finished.ID).SpentUSD)
				// The job's identity file is lost too, which pauses it once.
				job := f.RunJobCommand(harness.ExitPaused, "job", "resume", finished.ID, "--max-cost", "2")
				require.Contains(t, job.Reason, "is not shared")
				job = f.RunJobCommand(0, "job", "resume", finished.ID)
				require.GreaterOrEqual(t, job.SpentUSD, finished.MaxCostUSD)
				return
			}
			require.NoError(t, os.Remove(f.JoinPath("work")), "the mount point must stay empty")
			require.NoError(t, os.Rename(f.JoinPath("share"), f.JoinPath("work")))
			f.waitForIdleHosts(2)
			job := f.GetJob(finished.ID)
			require.GreaterOrEqual(t, job.SpentUSD, finished.SpentUSD)
			require.Less(t, job.SpentUSD, finished.MaxCostUSD)
		})
	}
}
