package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// denyDirectoryWrites makes a directory of the first destination read-only, and returns a function that undoes that.
func (f *fixture) denyDirectoryWrites(relativePath string) (allowWrites func()) {
	path := filepath.Join(f.destinations[0], relativePath)
	require.NoError(f.t, os.Chmod(path, 0o555))
	allowWrites = func() { _ = os.Chmod(path, 0o755) } // A job may have deleted the directory.
	f.t.Cleanup(allowWrites)
	return allowWrites
}

func TestFileThatCannotBeDeletedIsKeptAndNamed(t *testing.T) {
	runInUserNamespace(t, 1000, func(f *fixture) {
		f.writeSourceKeys("held/file", "held/kept", "removed")
		require.NoError(f.t, os.Mkdir(filepath.Join(f.source, "held/empty"), 0o755))
		f.runCopy(0, "--max-cost", "1")
		allowWrites := f.denyDirectoryWrites("held")
		for _, key := range []string{"held/file", "held/empty", "removed"} {
			f.removeMatches(f.source, key)
		}
		f.writeSourceKeys("new")

		warnings := f.deleteAndListWarnings()
		require.Len(f.t, warnings, 1)
		require.Contains(f.t, warnings[0], "could not be deleted")
		require.FileExists(f.t, filepath.Join(f.destinations[0], "held/file"))
		require.NoFileExists(f.t, filepath.Join(f.destinations[0], "removed"))
		f.requireCopiesExist("new")

		allowWrites()
		f.requireDone(f.runCopy(0, "--max-cost", "1", "--delete"))
		require.NoDirExists(f.t, filepath.Join(f.destinations[0], "held/empty"))
	})
}

func TestSentinelFileThatCannotBeWithdrawnFailsOnlyTheChangesOfItsDirectory(t *testing.T) {
	runInUserNamespace(t, 1000, func(f *fixture) {
		flags := []string{"--max-cost", "1", "--publish-last", "DONE"}
		f.writeSourceKeys("run/DONE", "run/lane/first")
		f.runCopy(0, flags...)
		allowWrites := f.denyDirectoryWrites("run")
		f.writeSourceKeys("run/lane/second", "week2/data")

		require.Equal(f.t, "failed", f.runCopy(1, flags...).State)
		require.FileExists(f.t, filepath.Join(f.destinations[0], "run/DONE"))
		require.NoFileExists(f.t, filepath.Join(f.destinations[0], "run/lane/second"))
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
		require.NoFileExists(f.t, filepath.Join(f.destinations[0], "nested/second"))
	})
}

func TestJobNamesASentinelThatStaysOverADeferredObject(t *testing.T) {
	runInUserNamespace(t, 1000, func(f *fixture) {
		f.writeSourceKeys("run/DONE", "run/first")
		f.runCopy(0, "--max-cost", "1", "--publish-last", "DONE")
		f.denyDirectoryWrites("run")
		f.writeSourceKeys("run/late")

		warnings := f.deleteAndListWarnings("--publish-last", "DONE", "--min-age", "1h")
		require.Len(f.t, warnings, 1)
		require.Contains(f.t, warnings[0], "sentinel")
		require.Contains(f.t, warnings[0], `"run/DONE"`)
	})
}
