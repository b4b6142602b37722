package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

const watchFlagLines = "publish_last = [\"done\"]\nwatch = \"200ms\""

// waitForRun waits until the partners of mask have the sentinel of run, and the cluster has no active job.
func (f *fixture) waitForRun(run string, destinationIndexes ...int) (jobs []harness.Job) {
	f.T.Helper()
	f.WaitUntil(run+" is delivered", func() bool {
		for _, index := range destinationIndexes {
			if _, err := os.Stat(filepath.Join(f.destinations[index], run, "done")); err != nil {
				return false
			}
		}
		jobs = f.ListJobs()
		return !slices.ContainsFunc(jobs, func(job harness.Job) bool { return !job.HasStopped() })
	})
	return jobs
}

func (f *fixture) stopWatch(watch *harness.Process) harness.Result {
	f.T.Helper()
	require.NoError(f.T, watch.Process.Signal(syscall.SIGTERM))
	result := watch.WaitForResult()
	require.Zero(f.T, result.ExitCode, result.Stderr)
	f.T.Log(result.Stderr)
	return result
}

func TestWatchNeedsABudgetAndASentinel(t *testing.T) {
	f := newFixture(t)
	for flagLines, expected := range map[string]string{
		watchFlagLines:                     "needs a monthly budget",
		`watch = "1m"`:                     "need --publish-last",
		watchFlagLines + "\ndetach = true": "cannot be combined with --detach",
	} {
		result := f.RequireExitCode(2, "cp", "--delivery", f.writeDeliveryFile(flagLines, `["+ **"]`))
		require.Contains(t, result.Stderr, expected)
	}
}

func TestRestartedWatchNeitherMissesNorRepeatsARun(t *testing.T) {
	f := newFixture(t)
	f.CLI.Environment = []string{"HOPCOPY_MONTHLY_BUDGET=0.5"} // It is below the cap of one job.
	f.writeSourceKeys("2027/a/S1/reads", "2027/a/S2/reads", "2027/a/done", "b/S1/reads")
	path := f.writeDeliveryFile(watchFlagLines, `["+ S1/", "+ done", "- **"]`)
	watch := f.StartCommand("cp", "--delivery", path)
	require.Len(t, f.waitForRun("2027/a", 0, 1), 1)
	require.NoDirExists(t, filepath.Join(f.destinations[0], "b"))
	require.NoDirExists(t, filepath.Join(f.destinations[1], "2027/a/S2"))
	require.NoError(t, watch.Process.Kill())
	watch.WaitForResult()

	// The partner empties its inbox, so only the sender knows of the delivery.
	require.NoError(t, os.RemoveAll(filepath.Join(f.destinations[0], "2027")))
	f.writeSourceKeys("b/done")
	watch = f.StartCommand("cp", "--delivery", path)
	require.Len(t, f.waitForRun("b", 0, 1), 2)
	f.stopWatch(watch)

	watch = f.StartCommand("cp", "--delivery", f.writeDeliveryFile(watchFlagLines, `["+ **"]`))
	f.WaitUntil("the wider filter applies to the earlier run", func() bool {
		_, err := os.Stat(filepath.Join(f.destinations[1], "2027/a/S2/reads"))
		return err == nil
	})
	for _, job := range f.waitForRun("2027/a", 1)[2:] {
		require.Equal(t, "done", job.State, job.Reason)
		require.Len(t, job.Destinations, 1)
	}
	f.stopWatch(watch)
	require.NoDirExists(t, filepath.Join(f.destinations[0], "2027"))
}

func TestWatchExitsAfterAnEditOfItsFile(t *testing.T) {
	f := newFixture(t)
	f.StartCluster("--monthly-budget", "5")
	f.writeSourceKeys("a/S1/reads", "a/done", "b/S1/reads")
	watch := f.StartCommand("cp", "--delivery", f.writeDeliveryFile(watchFlagLines, `["+ **"]`))
	f.waitForRun("a", 0, 1)
	f.writeDeliveryFile(watchFlagLines, `["- S1/", "+ **"]`)
	f.writeSourceKeys("b/done")
	result := watch.WaitForResult()
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, "has changed: the watch submits nothing more")
	require.Len(t, f.waitForRun("a", 0, 1), 1)
}

func TestFailingRunHoldsUpNoOtherRunOrPartner(t *testing.T) {
	f := newFixture(t)
	f.StartCluster("--monthly-budget", "5")
	f.writeSourceKeys("a/reads", "a/done", "b/reads", "b/done")
	foreignPath := filepath.Join(f.destinations[1], "a/reads")
	require.NoError(t, os.MkdirAll(filepath.Dir(foreignPath), 0o755))
	require.NoError(t, os.WriteFile(foreignPath, []byte("the partner's own file"), 0o644))
	watch := f.StartCommand("cp", "--delivery", f.writeDeliveryFile(watchFlagLines, `["+ **"]`))
	f.waitForRun("b", 0, 1)
	f.waitForRun("a", 0)
	require.NoFileExists(t, filepath.Join(f.destinations[1], "a/done"))
	require.NoError(t, os.Remove(foreignPath))
	f.waitForRun("a", 1)
	require.Regexp(
		t,
		`has not delivered "a/" to seoul, which is retried in .*"a/reads": partner seoul has`,
		f.stopWatch(watch).Stderr,
	)
	for _, destination := range f.destinations {
		require.Zero(t, f.RunCommand("verify", destination).ExitCode, destination)
	}
}
