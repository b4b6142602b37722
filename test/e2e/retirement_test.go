package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newSingleDestinationFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.destinations = f.destinations[:1]
	f.StartCluster()
	return f
}

func TestDeleteRemovesDirectoriesThatWereDeliveredEmpty(t *testing.T) {
	f := newSingleDestinationFixture(t)
	f.writeSourceKeys("other")
	for _, directory := range []string{"empty/logs", "filled", "kept", "shared"} {
		require.NoError(t, os.MkdirAll(filepath.Join(f.source, directory), 0o755))
	}
	f.runCopy(0, "--max-cost", "1", "--delete")
	f.writeSourceKeys("filled/reads", "kept/reads")
	f.editCopy("shared/foreign", "foreign")
	f.runCopy(0, "--max-cost", "1", "--delete")
	for _, directory := range []string{"empty", "filled", "shared"} {
		require.NoError(t, os.RemoveAll(filepath.Join(f.source, directory)))
	}
	f.runCopy(0, "--max-cost", "1", "--delete")
	require.NoDirExists(t, filepath.Join(f.destinations[0], "empty"))
	require.NoDirExists(t, filepath.Join(f.destinations[0], "filled"))
	require.FileExists(t, filepath.Join(f.destinations[0], "kept/reads"))
	requireContent(t, "foreign", f.destinations[0], "shared/foreign")
	f.readOutput(0, "verify", f.destinations[0])
}

func TestDeleteComparesTheContentOfACopyWithANewVersion(t *testing.T) {
	f := newSingleDestinationFixture(t)
	for _, key := range []string{"run/DONE", "run/edited", "run/linked"} {
		f.writeSourceFile(key, []byte("old"))
	}
	flags := []string{"--max-cost", "1", "--delete", "--publish-last", "DONE"}
	f.runCopy(0, flags...)
	require.NoError(t, os.Link(filepath.Join(f.destinations[0], "run/linked"), filepath.Join(t.TempDir(), "snapshot")))
	f.editCopy("run/edited", "new")
	f.removeMatches(f.source, "run/*ed")
	f.runCopy(0, flags...)
	require.NoFileExists(t, filepath.Join(f.destinations[0], "run/linked"))
	require.Zero(t, f.runCopy(0, flags...).Destinations[0].ObjectsNeeded, "the kept copy must not republish the sentinel")
	requireContent(t, "new", f.destinations[0], "run/edited")
}

func TestSentinelIsWithheldIfASiblingSentinelFails(t *testing.T) {
	for _, directory := range []string{"", "run/"} {
		t.Run(directory, func(t *testing.T) {
			f := newSingleDestinationFixture(t)
			f.writeSourceKeys(directory+"a.done", directory+"b.done", directory+"reads")
			listPath := filepath.Join(t.TempDir(), "MD5SUMS")
			line := "00000000000000000000000000000000  " + directory + "b.done\n"
			require.NoError(t, os.WriteFile(listPath, []byte(line), 0o644))
			f.runCopy(1, "--max-cost", "1", "--checksums", listPath, "--publish-last", "*.done")
			require.FileExists(t, filepath.Join(f.destinations[0], directory, "reads"))
			require.NoFileExists(t, filepath.Join(f.destinations[0], directory, "a.done"))
		})
	}
}

func TestEarlierSentinelIsWithdrawnWhileItsDirectoryIsIncomplete(t *testing.T) {
	for expectedExitCode, flags := range [][]string{{"--min-age", "1h"}, {"--existing", "fail"}} {
		t.Run(flags[0], func(t *testing.T) {
			f := newSingleDestinationFixture(t)
			f.writeSourceKeys("run/reads")
			require.NoError(t, os.Chtimes(f.writeSourceFile("run/DONE", nil), time.Time{}, time.Now().Add(-2*time.Hour)))
			common := []string{"--max-cost", "1", "--publish-last", "DONE"}
			f.runCopy(0, common...)
			f.writeSourceFile("run/reads", []byte("being rewritten"))
			f.runCopy(expectedExitCode, append(flags, common...)...)
			require.NoFileExists(t, filepath.Join(f.destinations[0], "run/DONE"))
			f.runCopy(0, common...)
			require.FileExists(t, filepath.Join(f.destinations[0], "run/DONE"))
		})
	}
}

func TestDeleteKeepsADeliveredDirectoryThatItEmpties(t *testing.T) {
	for _, flags := range [][]string{{"--exclude", "*.tmp"}, {"--include", "reads"}} {
		t.Run(flags[0], func(t *testing.T) {
			f := newSingleDestinationFixture(t)
			f.writeSourceKeys("reads")
			require.NoError(t, os.MkdirAll(filepath.Join(f.source, "run/logs"), 0o755))
			f.runCopy(0, "--max-cost", "1")
			f.writeSourceKeys("run/logs/reads")
			f.runCopy(0, "--max-cost", "1")
			f.writeSourceKeys("run/logs/lock.tmp")
			f.removeMatches(f.source, "run/logs/reads")
			f.runCopy(0, append(flags, "--max-cost", "1", "--delete")...)
			require.NoFileExists(t, filepath.Join(f.destinations[0], "run/logs/reads"))
			f.readOutput(0, "verify", f.destinations[0])
		})
	}
}

func TestDeleteRemovesADirectoryThatAnEarlierJobEmptied(t *testing.T) {
	f := newSingleDestinationFixture(t)
	f.writeSourceKeys("kept", "run/reads")
	for _, root := range []string{f.source, f.destinations[0]} {
		require.NoError(t, os.MkdirAll(filepath.Join(root, "foreign"), 0o755))
	}
	f.runCopy(0, "--max-cost", "1", "--delete")
	for _, pattern := range []string{"run/reads", "[fr]*"} {
		f.removeMatches(f.source, pattern)
		f.runCopy(0, "--max-cost", "1", "--delete")
	}
	require.NoDirExists(t, filepath.Join(f.destinations[0], "run"))
	require.DirExists(t, filepath.Join(f.destinations[0], "foreign"))
}

func TestLostObjectStaysMissingAfterAJobThatIncludesOtherKeys(t *testing.T) {
	f := newSingleDestinationFixture(t)
	f.writeSourceKeys("week1/reads", "week2/lost", "week2/reads")
	f.runCopy(0, "--max-cost", "1")
	f.removeMatches(f.destinations[0], "week2/lost")
	f.runCopy(0, "--max-cost", "1", "--include", "/week1/")
	require.Contains(t, f.readOutput(1, "verify", f.destinations[0]), `missing: "week2/lost"`)
}

func TestDeleteKeepsACopyWhoseReceiptIsLost(t *testing.T) {
	f := newSingleDestinationFixture(t)
	f.writeSourceKeys("kept", "removed")
	f.runCopy(0, "--max-cost", "1")
	f.removeMatches(f.destinations[0], ".hopcopy")
	f.removeMatches(f.source, "removed")
	f.runCopy(0, "--max-cost", "1", "--delete")
	require.FileExists(t, filepath.Join(f.destinations[0], "removed"))
}
