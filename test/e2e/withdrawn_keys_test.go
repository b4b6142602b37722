package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

func TestDestinationsRecordKeepsAnotherClusterFromSendingWithdrawnKeys(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("inbox/run/S1/reads", "inbox/run/S2/reads")
	f.StartCluster()
	f.copyLocations(0, f.formatRootPair("inbox")...)
	withdrawal := f.copyLocations(
		0,
		append(f.formatRootPair("inbox"), "--exclude", "S2/", "--delete", "--delete-excluded")...)
	require.NoError(t, f.CLI.StopCluster())
	f.CLI.StateDirectory = t.TempDir()
	f.StartCluster()
	for _, prefix := range []string{"inbox", "inbox/run", ""} {
		require.Contains(t, f.copyLocations(1, f.formatRootPair(prefix)...).Reason, "exclude rule 1 of job "+withdrawal.ID)
		require.NoDirExists(t, filepath.Join(f.destinations[0], "inbox/run/S2"))
	}
	f.copyLocations(0, append(f.formatRootPair("inbox"), "--resend-withdrawn", "1")...)
	require.FileExists(t, filepath.Join(f.destinations[0], "inbox/run/S2/reads"))
	f.copyLocations(0, f.formatRootPair("inbox")...)
}

func TestWatchWithAnOutdatedFileSendsNoWithdrawnKey(t *testing.T) {
	f := newFixture(t)
	f.StartCluster("--monthly-budget", "5")
	f.writeSourceKeys("a/S1/reads", "a/S2/reads", "a/done")
	path := f.writeDeliveryFile(watchFlagLines, `["- S2/", "+ **"]`)
	withdrawal := f.copyLocations(0, "--delivery", path, "--watch", "0", "--delete", "--delete-excluded")
	require.NoError(t, os.RemoveAll(filepath.Join(f.destinations[1], ".hopcopy")))
	f.writeSourceKeys("b/S2/reads", "b/done")
	watch := f.StartCommand("cp", "--delivery", f.writeDeliveryFile(watchFlagLines, `["+ **"]`))
	jobs := f.waitForRun("b", 0)
	f.stopWatch(watch)
	index := slices.IndexFunc(jobs, func(job harness.Job) bool { return job.State == "failed" })
	require.NotEqual(t, -1, index)
	require.Contains(t, jobs[index].Reason, "withdrawn from partner seoul: job "+withdrawal.ID+" excluded 'S2/'")
	require.NoDirExists(t, filepath.Join(f.destinations[1], "a/S2"))
	require.NoDirExists(t, filepath.Join(f.destinations[1], "b"))

	result := f.RunCommand("cp", "--delivery", path, "--resend-withdrawn", "seoul")
	require.Contains(t, result.Stderr, "--watch cannot be combined with --resend-withdrawn")
	result = f.RunCommand("cp", "--delivery", f.writeDeliveryFile(`resend_withdrawn = ["seoul"]`, `["+ **"]`))
	require.Contains(t, result.Stderr, "resend_withdrawn would also undo later withdrawals")
}
