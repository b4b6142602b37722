package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// run-a-large ends the segment that sends run and deletes run-a. The segment that deletes run/reads waits for that one,
// because it also sends run-a/reads.
func TestFileReplacesADirectoryThatALaterSegmentDeletes(t *testing.T) {
	f := newSingleDestinationFixture(t)
	f.StartCluster()
	f.writeSourceKeys("run-a", "run/reads")
	f.runCopy(0, "--max-cost", "1")
	f.removeMatches(f.source, "run*")
	f.writeSourceKeys("run", "run-a/reads")
	f.writeSourceFile("run-a-large", generateBytes(largeSentinelBytes))
	job := f.runCopy(0, "--max-cost", "1", "--delete")
	f.requireDone(job)
	statuses := f.getStatuses(job, 0)
	require.Equal(t, "copied", statuses["run"])
	require.Equal(t, "deleted", statuses["run/reads"])
}

func TestNameThatNoDeletionFreesFailsAfterTheDeletions(t *testing.T) {
	f := newSingleDestinationFixture(t)
	f.StartCluster()
	f.writeSourceKeys("run/reads")
	f.runCopy(0, "--max-cost", "1")
	f.editCopy("run/notes", "partner")
	require.NoError(t, os.RemoveAll(filepath.Join(f.source, "run")))
	f.writeSourceKeys("run")
	job := f.runCopy(1, "--max-cost", "1", "--delete")
	require.Equal(t, map[string]string{"run": "failed", "run/reads": "deleted"}, f.getStatuses(job, 0))
	requireContent(t, "partner", f.destinations[0], "run/notes")
	require.Empty(t, job.FindEvents("relisting"), "another pass would send the file again")
}

func TestDeletionKeepsTheTimeOfADeliveredEmptyDirectory(t *testing.T) {
	f := newSingleDestinationFixture(t)
	f.StartCluster()
	f.writeSourceKeys("kept", "run/DONE", "run/lane/reads", "run/reads")
	flags := []string{"--max-cost", "1", "--publish-last", "DONE"}
	f.runCopy(0, flags...)
	f.removeMatches(f.source, "run/*")
	modTime := time.Unix(1e9, 0)
	require.NoError(t, os.Chtimes(filepath.Join(f.source, "run"), time.Time{}, modTime))
	f.runCopy(0, flags...)
	f.runCopy(0, append(flags, "--delete")...)
	require.NoDirExists(t, filepath.Join(f.destinations[0], "run/lane"))
	info, err := os.Stat(filepath.Join(f.destinations[0], "run"))
	require.NoError(t, err)
	require.WithinDuration(t, modTime, info.ModTime(), 0)
}
