package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

// denyDirectoryWrites makes a directory of the first destination read-only, and returns a function that undoes that.
func (f *fixture) denyDirectoryWrites(relativePath string) (allowWrites func()) {
	path := filepath.Join(f.destinations[0], relativePath)
	require.NoError(f.T, os.Chmod(path, 0o555))
	allowWrites = func() { _ = os.Chmod(path, 0o755) } // A job may have deleted the directory.
	f.T.Cleanup(allowWrites)
	return allowWrites
}

func TestFileThatCannotBeDeletedIsKeptAndNamed(t *testing.T) {
	runInUserNamespace(t, 1000, func(f *fixture) {
		f.writeSourceKeys("held/file", "held/kept", "removed")
		require.NoError(f.T, os.Mkdir(filepath.Join(f.source, "held/empty"), 0o755))
		f.runCopy(0, "--max-cost", "1")
		allowWrites := f.denyDirectoryWrites("held")
		for _, key := range []string{"held/file", "held/empty", "removed"} {
			f.removeMatches(f.source, key)
		}
		f.writeSourceKeys("new")

		warnings := f.deleteAndListWarnings()
		require.Len(f.T, warnings, 1)
		require.Contains(f.T, warnings[0], "could not be deleted")
		require.FileExists(f.T, filepath.Join(f.destinations[0], "held/file"))
		require.NoFileExists(f.T, filepath.Join(f.destinations[0], "removed"))
		f.requireCopiesExist("new")

		allowWrites()
		f.requireDone(f.runCopy(0, "--max-cost", "1", "--delete"))
		require.NoDirExists(f.T, filepath.Join(f.destinations[0], "held/empty"))
	})
}

func TestSentinelFileThatCannotBeWithdrawnFailsOnlyTheChangesOfItsDirectory(t *testing.T) {
	runInUserNamespace(t, 1000, func(f *fixture) {
		flags := []string{"--max-cost", "1", "--publish-last", "DONE"}
		f.writeSourceKeys("run/DONE", "run/lane/first")
		f.runCopy(0, flags...)
		allowWrites := f.denyDirectoryWrites("run")
		f.writeSourceKeys("run/lane/second", "week2/data")

		require.Equal(f.T, "failed", f.runCopy(1, flags...).State)
		require.FileExists(f.T, filepath.Join(f.destinations[0], "run/DONE"))
		require.NoFileExists(f.T, filepath.Join(f.destinations[0], "run/lane/second"))
		f.requireCopiesExist("week2/data")

		allowWrites()
		f.requireDone(f.runCopy(0, flags...))
	})
}

func TestNestedCopyDoesNotChangeWhileItsMarkerCannotBeWithdrawn(t *testing.T) {
	runInUserNamespace(t, 1000, func(f *fixture) {
		f.writeSourceKeys("nested/.hopcopy/complete.json", "nested/first")
		f.runCopy(0, "--max-cost", "1")
		f.denyDirectoryWrites("nested/.hopcopy")
		f.writeSourceKeys("nested/second")
		f.runCopy(4, "--max-cost", "1")
		require.NoFileExists(f.T, filepath.Join(f.destinations[0], "nested/second"))
	})
}

func TestSentinelThatStaysOverADeferredObjectFailsByName(t *testing.T) {
	runInUserNamespace(t, 1000, func(f *fixture) {
		flags := []string{"--max-cost", "1", "--publish-last", "DONE"}
		f.writeSourceKeys("run/DONE", "run/first")
		f.runCopy(0, flags...)
		allowWrites := f.denyDirectoryWrites("run")
		otherKeys := []string{"earlier/DONE", "earlier/data", "week2/DONE", "week2/data"}
		f.writeSourceKeys(otherKeys...)
		modTime := time.Now().Add(-2 * time.Hour)
		for _, key := range otherKeys {
			require.NoError(f.T, os.Chtimes(filepath.Join(f.source, key), modTime, modTime))
		}
		f.writeSourceKeys("run/late")
		flags = append(flags, "--min-age", "1h")

		for _, jobFlags := range [][]string{flags, append(flags, "--delete")} {
			job := harness.RequireDocument[struct {
				State, Reason string
				Warnings      []string
				ObjectsFailed int `json:"objects_failed"`
			}](f, 1, f.buildCopyArguments(jobFlags...)...)
			require.Equal(f.T, "failed", job.State)
			require.Zero(f.T, job.ObjectsFailed, "its row is deferred")
			require.Contains(f.T, job.Reason, `"run/DONE"`)
			require.Len(f.T, job.Warnings, 1)
			require.Contains(f.T, job.Warnings[0], "sentinel")
			require.Contains(f.T, job.Warnings[0], `"run/DONE"`)
			f.requireCopiesExist(otherKeys...)
			require.FileExists(f.T, filepath.Join(f.destinations[0], "run/DONE"))
		}

		allowWrites()
		require.Equal(f.T, "done", f.runCopy(0, flags...).State)
		require.NoFileExists(f.T, filepath.Join(f.destinations[0], "run/DONE"))
	})
}
