package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/hopcopy/hopcopy/internal/base/units"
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
	require.NoFileExists(t, filepath.Join(f.destinations[0], "lacking/DONE"))
	require.FileExists(t, filepath.Join(f.destinations[1], "lacking/sheet"))
	require.FileExists(t, filepath.Join(f.destinations[1], "lacking/DONE"))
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

func TestOtherContentFailsAKeyOnlyAtItsDestination(t *testing.T) {
	f := newFixture(t)
	f.StartCluster()
	flags := []string{"--max-cost", "1", "--existing", "fail"}
	f.writeSourceKeys("edited")
	f.runCopy(0, flags...)
	f.writeSourceKeys("added")
	f.writeSourceFile("large", make([]byte, 20*units.MB))
	keys := []string{"added", "edited", "large"}
	for _, key := range keys {
		f.editCopy(key, "partner")
	}

	job := f.runCopy(1, flags...)
	statuses := f.getStatuses(job, 0)
	for _, key := range keys {
		require.Equal(t, "failed", statuses[key], key)
		requireContent(t, "partner", f.destinations[0], key)
	}
	require.Equal(t, map[string]string{
		"added": "copied", "edited": "unchanged", "large": "copied",
	}, f.getStatuses(job, 1))
}

func TestOtherContentOfSentinelsFailsThemAndWithholdsTheirSibling(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("run/a.done", "run/b.done", "run/c.done")
	require.NoError(t, os.MkdirAll(filepath.Join(f.destinations[0], "run"), 0o755))
	f.editCopy("run/a.done", "partner")
	f.editCopy("run/b.done", "partner")
	job := f.runCopy(1, "--max-cost", "1", "--existing", "fail", "--publish-last", "*.done")
	require.EqualValues(t, 2, job.ObjectsFailed)
	require.NoFileExists(t, filepath.Join(f.destinations[0], "run/c.done"))
	require.Equal(t, map[string]string{"run/a.done": "copied", "run/b.done": "copied", "run/c.done": "copied"},
		f.getStatuses(job, 1))
}

func TestEditedSentinelOfTheRootStopsOnlyItsDestination(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("DONE", "run/key")
	flags := []string{"--max-cost", "1", "--publish-last", "DONE"}
	f.runCopy(0, flags...)
	f.editCopy("DONE", "partner")
	f.writeSourceFile("run/key", []byte("new"))
	job := f.runCopy(1, flags...)
	require.Equal(t, map[string]string{"DONE": "failed", "run/key": "failed"}, f.getStatuses(job, 0))
	requireContent(t, "partner", f.destinations[0], "DONE")
	requireContent(t, "run/key", f.destinations[0], "run/key")
	requireContent(t, "new", f.destinations[1], "run/key")
	requireContent(t, "DONE", f.destinations[1], "DONE")
}
