package deployment

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/harness"
)

// startJobBeforeTheMount returns a paused job whose marks are only on the mount point. The work store is in "share".
func (f *fixture) startJobBeforeTheMount() (harness.Job, machine) {
	f.generateSource(units.MB)
	coordinator := f.startCoordinator(0, "--bootstrap")
	f.waitForIdleHosts(0)
	coordinator.killAndWait()
	require.NoError(f.t, os.Rename(f.joinPath("work"), f.joinPath("share")))
	coordinator = f.startCoordinator(0)
	f.startHosts("source", "west")
	f.waitForIdleHosts(2)
	// The destination's parent is missing, so the job pauses.
	job := fetchDocument[harness.Job](f, harness.ExitPaused,
		"cp", "source="+f.joinPath("source"), "west="+f.joinPath("parent/copy"), "--max-cost", "1")
	f.waitForIdleHosts(2)
	require.NoError(f.t, os.Mkdir(f.joinPath("parent"), 0o755))
	return job, coordinator
}

// exchangeWorkStore exchanges "work" and "share" in one step, as a mount does.
func (f *fixture) exchangeWorkStore() {
	require.NoError(f.t,
		unix.Renameat2(unix.AT_FDCWD, f.joinPath("share"), unix.AT_FDCWD, f.joinPath("work"), unix.RENAME_EXCHANGE))
}

// requireDoneWithoutForfeit allows one pause, because the job's identity file is on the mount point too.
func (f *fixture) requireDoneWithoutForfeit(jobID string) {
	f.cli.RunCommand(f.ctx, "job", "resume", jobID)
	job := fetchDocument[harness.Job](f, 0, "job", "status", jobID)
	if job.State != "done" {
		require.Contains(f.t, job.Reason, "is not shared")
		job = fetchDocument[harness.Job](f, 0, "job", "resume", jobID)
	}
	require.Less(f.t, job.SpentUSD, job.MaxCostUSD/2)
}

// requireMissingMark requires that a resume after a change of the work store leaves the job paused.
func (f *fixture) requireMissingMark(jobID string) {
	f.cli.RunCommand(f.ctx, "job", "resume", jobID)
	require.Contains(f.t, fetchDocument[map[string]any](f, 1, "job", "resume", jobID)["error"], "no spend mark")
}

func TestPausedJobDoesNotContinueAfterAnUnmount(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, harness.ChooseAddresses(1)...)
	job, _ := f.startJobBeforeTheMount()
	require.NoError(t, os.RemoveAll(f.joinPath("share")))
	require.NoError(t, os.Mkdir(f.joinPath("share"), 0o755))
	f.exchangeWorkStore()
	f.requireMissingMark(job.ID)
}

// The test passes only while its bug exists. The expected outcome is that the job continues.
func TestKnownBug410JobThatStartedBeforeTheMountStaysPausedAfterIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, harness.ChooseAddresses(1)...)
	job, _ := f.startJobBeforeTheMount()
	f.exchangeWorkStore()
	f.requireMissingMark(job.ID)
}

// The test passes only while its bug exists. The expected outcome is that the job continues without the copy.
func TestKnownBug410JobThatStartedBeforeTheMountNeedsItsMarksCopiedAfterARestart(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, harness.ChooseAddresses(1)...)
	job, coordinator := f.startJobBeforeTheMount()
	coordinator.killAndWait()
	f.exchangeWorkStore()
	coordinator = f.startCoordinator(0)
	f.waitForIdleHosts(2)
	require.Contains(t, fetchDocument[map[string]any](f, 1, "job", "resume", job.ID)["error"], "no spend mark")

	coordinator.killAndWait()
	marks := "/.hopcopy/marks/" + job.ID
	require.NoError(t, os.CopyFS(f.joinPath("work"+marks), os.DirFS(f.joinPath("share"+marks))))
	f.startCoordinator(0)
	f.waitForIdleHosts(2)
	f.requireDoneWithoutForfeit(job.ID)
}
