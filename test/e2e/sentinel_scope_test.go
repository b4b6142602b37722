package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailureWithdrawsNoSentinelAtAnUnaffectedDestination(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("edited/DONE", "edited/sheet", "filtered/DONE", "lacking/DONE", "lacking/sheet")
	flags := []string{
		"--max-cost", "1", "--publish-last", "DONE", "--existing", "fail",
		"--destination-filter", "2=" + f.writeList("- pipe\n"),
	}
	f.writeSourceKeys("pipe")
	f.runCopy(0, flags...)
	f.editCopy("edited/sheet", "partner")
	f.editCopy("lacking/sheet", "partner")
	require.NoError(t, os.Remove(filepath.Join(f.destinations[1], "lacking/sheet")))
	require.NoError(t, syscall.Mkfifo(filepath.Join(f.source, "filtered/pipe"), 0o644))
	f.runCopy(1, flags...)
	for _, key := range []string{"edited/DONE", "filtered/DONE"} {
		require.NoFileExists(t, filepath.Join(f.destinations[0], key))
		require.FileExists(t, filepath.Join(f.destinations[1], key))
	}
	require.NoFileExists(t, filepath.Join(f.destinations[1], "lacking/DONE"))
}

func TestDeleteKeepsADirectoryThatHoldsOnlyExcludedFiles(t *testing.T) {
	f := newSingleDestinationFixture(t)
	f.writeSourceKeys("run/reads")
	require.NoError(t, os.Mkdir(filepath.Join(f.source, "run/logs"), 0o755))
	flags := []string{"--max-cost", "1", "--delete", "--exclude", "*.tmp"}
	f.runCopy(0, flags...)
	f.writeSourceKeys("run/logs/lock.tmp")
	f.runCopy(0, flags...)
	require.DirExists(t, filepath.Join(f.destinations[0], "run/logs"))
	f.removeMatches(f.source, "run/logs")
	f.runCopy(0, flags...)
	require.NoDirExists(t, filepath.Join(f.destinations[0], "run/logs"))
}
