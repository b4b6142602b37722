package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

func formatSampleKey(index int) string { return fmt.Sprintf("sample-%03d/reads", index) }

func (f *fixture) writeSamples(count, size int) {
	for index := range count {
		f.writeSourceFile(formatSampleKey(index), generateBytes(size))
	}
}

// readOutput returns the standard output of a command.
func (f *fixture) readOutput(expectedExitCode int, arguments ...string) string {
	f.T.Helper()
	return f.RequireExitCode(expectedExitCode, arguments...).Stdout
}

func (f *fixture) removeMatches(root, pattern string) {
	paths, err := filepath.Glob(filepath.Join(root, pattern))
	require.NoError(f.T, err)
	require.NotEmpty(f.T, paths)
	for _, path := range paths {
		require.NoError(f.T, os.RemoveAll(path))
	}
}

func TestVerifyDetectsTheLossOfTheLastJobsObjectsAndReceipts(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("week1/object")
	f.runCopy(0, "--max-cost", "1")
	f.source = t.TempDir()
	f.writeSourceKeys("week2/object")
	job := f.runCopy(0, "--max-cost", "1")

	f.removeMatches(f.destinations[0], ".hopcopy/receipts/*"+job.ID+"*")
	f.removeMatches(f.destinations[0], "week2")
	require.Regexp(t, "corrupt_metadata: .*"+job.ID, f.readOutput(1, "verify", f.destinations[0]))

	f.removeMatches(f.destinations[1], ".hopcopy/deliveries/"+job.ID)
	require.Regexp(t, "corrupt_metadata: .*"+job.ID, f.readOutput(1, "verify", f.destinations[1]))
}

func TestMarkerNamesItsSourceAndTheUnfinishedDelivery(t *testing.T) {
	f := newFixture(t)
	f.writeSamples(20, 1_000_000)
	f.startSlowCluster()
	process, canceled := f.startCopy("--max-cost", "1")
	f.RunCommand("job", "cancel", canceled.ID)
	require.Equal(t, "canceled", f.WaitForJob(process, 1).State)

	firstSource := f.source
	f.source = t.TempDir()
	f.writeSourceKeys("urgent")
	f.runCopy(0, "--max-cost", "1")
	marker, err := os.ReadFile(filepath.Join(f.destinations[0], ".hopcopy/complete.json"))
	require.NoError(t, err)
	for _, text := range []string{string(marker), f.readOutput(0, "verify", f.destinations[0])} {
		require.Regexp(t, "(?s)"+f.source+".*"+canceled.ID+".*"+firstSource, text)
	}

	f.source = firstSource
	f.runCopy(0, "--max-cost", "1")
	require.NotContains(t, f.readOutput(0, "verify", f.destinations[0]), canceled.ID)
}

func TestReportOutlivesLaterJobsAndTheCluster(t *testing.T) {
	f := newFixture(t)
	f.StartCluster()
	f.writeSourceKeys("a")
	f.runCopy(0, "--max-cost", "1")
	f.writeSourceKeys("b")
	job := f.runCopy(0, "--max-cost", "1")
	expected := f.readOutput(0, "job", "report", job.ID, "--format", "csv")

	for week := range int64(9) {
		for _, key := range []string{"a", "b"} {
			require.NoError(t, os.Chtimes(filepath.Join(f.source, key), time.Time{}, time.Unix(1e9+week, 0)))
		}
		f.runCopy(0, "--max-cost", "1")
	}
	require.Equal(t, expected, f.readOutput(0, "job", "report", job.ID, "--format", "csv"))
	require.Regexp(t, `(?s)unchanged,[0-9a-f]{64},,20.*copied,[0-9a-f]{64},,20`, expected)

	partner := f.addCluster(f.destinations[0])
	list := partner.readOutput(0, "job", "report", job.ID, "--destination", f.destinations[0], "--format", "b3sum")
	require.Equal(t, f.readOutput(0, "job", "report", job.ID, "--destination", destinationRegions[0], "--format", "b3sum"),
		f.readOutput(0, "job", "report", job.ID, "--destination", f.destinations[0], "--format", "b3sum"),
		"a path also selects a destination on the cluster that has the job")
	listPath := filepath.Join(f.destinations[0], ".hopcopy/deliveries", job.ID, "0000000000.b3")
	stored, err := os.ReadFile(listPath)
	require.NoError(t, err)
	require.Equal(t, list, string(stored))
	for _, check := range [][]string{
		{"b3sum", "-c", listPath}, {"rclone", "checksum", "blake3", listPath, ".", "--one-way"},
	} {
		if _, err := exec.LookPath(check[0]); err != nil {
			t.Skip(err)
		}
		command := exec.CommandContext(f.Ctx, check[0], check[1:]...)
		command.Dir = f.destinations[0]
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
}

func TestReportKeepsAnObjectThatTheSourceLostDuringAPause(t *testing.T) {
	f := newFixture(t)
	f.writeSamples(30, 1_000_000)
	f.startSlowCluster()
	process, job := f.startCopy("--max-cost", "1")
	var key string
	f.WaitUntil("an object is at both destinations", func() bool {
		first := f.getStatuses(job, 0)
		second := f.getStatuses(job, 1)
		for key = range first {
			if first[key] == "copied" && second[key] == "copied" {
				return true
			}
		}
		return false
	})
	f.RunCommand("job", "pause", job.ID)
	f.WaitForJob(process, harness.ExitPaused)
	f.removeMatches(f.source, filepath.Dir(key))

	job = f.RunJobCommand(0, "job", "resume", job.ID)
	require.Equal(t, "removed_at_source", f.getStatuses(job, 0)[key])
	require.Equal(t, map[string]int{"copied": 29, "removed_at_source": 1}, f.getCheckedCounts(job)[0].Counts)
	require.Equal(t, 30, strings.Count(f.readOutput(0, "job", "report", job.ID, "--format", "b3sum"), "\n"))
}

func TestObjectsRemovedAtTheSourceAreNamedAndThenDeleted(t *testing.T) {
	f := newFixture(t)
	f.StartCluster()
	f.writeSourceKeys("calls.zarr/0", "calls.zarr/1", "calls.zarr/2", "edited", "old/deep/x", "skipped")
	f.runCopy(0, "--max-cost", "1")
	ownSource := f.source
	f.source = t.TempDir()
	f.writeSourceKeys("other-source")
	f.runCopy(0, "--max-cost", "1")
	f.source = ownSource
	for _, pattern := range []string{"calls.zarr/1", "edited", "old", "skipped"} {
		f.removeMatches(f.source, pattern)
	}

	for _, flags := range [][]string{{"--dry-run"}, {"--dry-run", "--delete"}, nil, {"--dry-run", "--delete"}} {
		output := f.readOutput(0, f.buildCopyArguments(append(flags, "--max-cost", "1", "--json=false")...)...)
		require.Regexp(t, `no longer has 4 delivered objects.*\s+"calls.zarr/1"`, output)
	}
	require.NotContains(t, f.getStatuses(f.runCopy(0, "--max-cost", "1"), 0), "calls.zarr/1")
	require.Regexp(t, `(?s)removed_at_source: "calls.zarr/1".*4 objects are no longer`,
		f.readOutput(0, "verify", f.destinations[0]))

	for _, destination := range f.destinations {
		for _, key := range []string{"edited", "partner-notes"} {
			require.NoError(t, os.WriteFile(filepath.Join(destination, key), []byte(strings.ToUpper(key)), 0o644))
		}
	}
	statuses := f.getStatuses(f.runCopy(0, "--max-cost", "1", "--delete", "--exclude", "skipped"), 0)
	require.Equal(t, map[string]string{
		"calls.zarr/0": "unchanged", "calls.zarr/1": "deleted", "calls.zarr/2": "unchanged",
		"edited": "removed_at_source", "old/deep/x": "deleted",
	}, statuses)
	remaining := []string{"calls.zarr/0", "calls.zarr/2", "edited", "other-source", "partner-notes", "skipped"}
	f.requirePublishedFiles(remaining...)
	require.NoDirExists(t, filepath.Join(f.destinations[0], "old"))

	f.removeMatches(f.source, "*")
	require.NoError(t, os.Mkdir(filepath.Join(f.source, "lost+found"), 0o700))
	require.Contains(t, f.runCopy(1, "--max-cost", "1", "--delete").Reason, "--delete refuses")
	f.requirePublishedFiles(remaining...)
}

func TestKeyDeletedFromBothSidesIsForgottenDespiteLostGateways(t *testing.T) {
	f := newFixture(t)
	f.StartCluster()
	f.writeSourceKeys("z-deleted")
	f.runCopy(0, "--max-cost", "1")
	for _, root := range append([]string{f.source}, f.destinations...) {
		f.removeMatches(root, "z-deleted")
	}
	f.writeSamples(20, 1_000_000)
	job := f.runCopy(0, "--max-cost", "1", "--detach")
	f.WaitUntil("the job runs",
		func() bool { return f.GetJob(job.ID).State != "listing" })
	f.killNodes(func(node harness.Node) bool { return node.Region == destinationRegions[0] })
	f.requireDone(f.RunJobCommand(0, "job", "wait", job.ID))
	require.True(t, harness.RequireDocument[verification](f, 0, "verify", f.destinations[0]).Complete)
}

// killNodes kills the selected processes of the fixture's cluster, of which there must be at least one.
func (f *fixture) killNodes(isSelected func(harness.Node) bool) {
	nodes := slices.DeleteFunc(f.GetStatus().Nodes,
		func(node harness.Node) bool { return node.PID <= 0 || !isSelected(node) })
	require.NotEmpty(f.T, nodes)
	for _, node := range nodes {
		require.NoError(f.T, syscall.Kill(node.PID, syscall.SIGKILL))
	}
}

func TestEmptyMountDoesNotEraseWhatWasDeliveredOnce(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("a", "z")
	flags := []string{"--max-cost", "1", "--deliver-once"}
	f.runCopy(0, flags...)
	f.removeMatches(f.destinations[0], "[az]")
	require.NoError(t, os.Rename(f.source, f.source+".unmounted"))
	require.NoError(t, os.MkdirAll(filepath.Join(f.source, "lost+found"), 0o755))
	f.runCopy(0, flags...)
	require.NoError(t, os.RemoveAll(f.source))
	require.NoError(t, os.Rename(f.source+".unmounted", f.source))
	require.Zero(t, f.runCopy(0, flags...).Destinations[0].ObjectsNeeded)
}

func TestDeletionLetsAFileAndADirectorySwapNames(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("first", "second/inner")
	f.runCopy(0, "--max-cost", "1")
	f.removeMatches(f.source, "*")
	f.writeSourceKeys("first/inner", "second")
	f.runCopy(0, "--max-cost", "1", "--delete", "--dry-run")
	f.requireDone(f.runCopy(0, "--max-cost", "1", "--delete"))
}
