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
	fetchDocument[harness.Job](f, harness.ExitPaused, copyArguments...)
	f.waitForIdleHosts(2)
	coordinator.killAndWait()
	require.NoError(f.t, os.CopyFS(f.joinPath("backup"), os.DirFS(f.joinPath("state"))))

	require.NoError(f.t, os.Mkdir(f.joinPath("parent"), 0o755))
	coordinator = f.startCoordinator(0)
	f.waitForIdleHosts(2)
	job := fetchDocument[harness.Job](f, 0, copyArguments...)
	f.waitForIdleHosts(2)
	coordinator.killAndWait()

	require.NoError(f.t, os.Rename(f.joinPath("work"), f.joinPath("share")))
	require.NoError(f.t, os.RemoveAll(f.joinPath("state")))
	require.NoError(f.t, os.Rename(f.joinPath("backup"), f.joinPath("state")))
	require.NoError(f.t, os.Mkdir(f.joinPath("work"), 0o755))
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
				"source=" + f.joinPath("source"),
				"west=" + f.joinPath("parent/copy"),
				"--max-cost",
				"1",
			}
			finished := f.restoreWithoutWorkStore(copyArguments...)
			for _, arguments := range [][]string{copyArguments, {"job", "status", finished.ID}} {
				require.Contains(t, fetchDocument[map[string]any](f, 1, arguments...)["error"], "mount the work store")
			}
			if isLost {
				fetchDocument[any](f, 0, "work-store", "init", f.joinPath("work"), "--lost")
				f.waitForIdleHosts(2)
				require.Equal(t, finished.MaxCostUSD, fetchDocument[harness.Job](f, 0, "job", "status", finished.ID).SpentUSD)
				// The job's identity file is lost too, which pauses it once.
				job := fetchDocument[harness.Job](f, harness.ExitPaused, "job", "resume", finished.ID, "--max-cost", "2")
				require.Contains(t, job.Reason, "is not shared")
				job = fetchDocument[harness.Job](f, 0, "job", "resume", finished.ID)
				require.GreaterOrEqual(t, job.SpentUSD, finished.MaxCostUSD)
				return
			}
			require.NoError(t, os.Remove(f.joinPath("work")), "the mount point must stay empty")
			require.NoError(t, os.Rename(f.joinPath("share"), f.joinPath("work")))
			f.waitForIdleHosts(2)
			job := fetchDocument[harness.Job](f, 0, "job", "status", finished.ID)
			require.GreaterOrEqual(t, job.SpentUSD, finished.SpentUSD)
			require.Less(t, job.SpentUSD, finished.MaxCostUSD)
		})
	}
}
