package e2e

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func requireMode(t *testing.T, expected fs.FileMode, path string) {
	t.Helper()
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, expected.String(), (info.Mode() &^ fs.ModeDir).String(), path)
}

func TestDirectoriesKeepGroupAndOtherPermissions(t *testing.T) {
	f := newFixture(t)
	f.writeSourceFile("private/public/small", []byte("content"))
	f.writeSourceFile("group/large", generateBytes(5e6))
	f.writeSourceFile("writable/small", nil)
	require.NoError(t, os.MkdirAll(filepath.Join(f.source, "search/empty"), 0o755))
	modes := map[string]fs.FileMode{
		"": 0o711, "private": 0o700, "private/public": 0o755, "group": 0o775, "writable": 0o777, "search": 0o711,
	}
	for key, mode := range modes {
		require.NoError(t, os.Chmod(filepath.Join(f.source, key), mode))
	}
	existing := f.destinations[1]
	require.NoError(t, os.MkdirAll(filepath.Join(existing, "private"), 0o755))
	require.NoError(t, os.Chmod(filepath.Join(existing, "private"), fs.ModeSticky|0o755))
	require.NoError(t, os.Chmod(existing, 0o755))

	result := f.RequireExitCode(0, f.buildCopyArguments("--max-cost", "1")...)
	for key, mode := range modes {
		requireMode(t, mode, filepath.Join(f.destinations[0], key))
	}
	requireMode(t, fs.ModeSticky|0o700, filepath.Join(existing, "private"))
	requireMode(t, 0o711, existing)
	require.Contains(t, result.Stdout+result.Stderr, "its mode is now 0711")
	requireMode(t, 0o700, filepath.Join(f.CLI.StateDirectory, "work"))
}

func TestRerunCopiesAChangeOfOnlyADirectoryMode(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("a/deleted", "a/first", "a/second", "b/inner/first", "b/second", "c/first", "c/inner/first",
		"d/first", "e/first")
	require.NoError(t, os.Chmod(filepath.Join(f.source, "d"), 0o700))
	require.NoError(t, os.Chmod(filepath.Join(f.source, "e"), 0o711))
	require.NoError(t, os.MkdirAll(filepath.Join(f.source, "f/empty"), 0o755))
	f.runCopy(0, "--max-cost", "1")
	require.NoError(t, os.Remove(filepath.Join(f.source, "a/deleted")))
	modes := map[string]fs.FileMode{"a": 0o700, "b": 0o775, "c/inner": 0o711, "d": 0o755, "f": 0o700}
	for key, mode := range modes {
		require.NoError(t, os.Chmod(filepath.Join(f.source, key), mode))
	}

	for _, expectedKeys := range [][]string{{"a/first", "b/inner/first", "c/inner/first", "d/first", "f/empty/"}, nil} {
		job := f.runCopy(0, "--max-cost", "1")
		for index, destination := range f.destinations {
			for key, mode := range modes {
				requireMode(t, mode, filepath.Join(destination, key))
			}
			statuses := f.getStatuses(job, index)
			require.Equal(t, expectedKeys != nil, statuses["a/deleted"] == "removed_at_source")
			delete(statuses, "a/deleted")
			maps.DeleteFunc(statuses, func(_, status string) bool { return status == "unchanged" })
			require.Equal(t, expectedKeys, slices.Sorted(maps.Keys(statuses)))
			require.Zero(t, job.Destinations[index].BytesNeeded)
		}
	}
}

func TestRerunRemovesOnlyExposingBitsFromARootWhoseModeTheUserSet(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("directory/object")
	require.NoError(t, os.Chmod(f.source, 0o755))
	f.runCopy(0, "--max-cost", "1")
	require.NoError(t, os.Chmod(f.destinations[1], 0o775))
	steps := []struct{ source, expected, expectedForUser fs.FileMode }{
		{0o755, 0o755, 0o775}, {0o731, 0o711, 0o731}, {0o770, 0o700, 0o700},
	}
	for _, step := range steps {
		require.NoError(t, os.Chmod(f.source, step.source))
		f.RequireExitCode(0, f.buildCopyArguments("--max-cost", "1")...)
		requireMode(t, step.expected, f.destinations[0])
		requireMode(t, step.expectedForUser, f.destinations[1])
	}
}

func TestRootOfAJobThatPublishedNothingIsRestrictedByTheNext(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, os.Chmod(f.source, 0o700))
	f.runCopy(0, "--max-cost", "1")
	f.writeSourceKeys("object")
	f.runCopy(0, "--max-cost", "1")
	requireMode(t, 0o700, f.destinations[0])
}

func TestHardLinkedCopiesGetTheirOwnModes(t *testing.T) {
	f := newFixture(t)
	modes := map[string]fs.FileMode{"private": 0o600, "public": 0o644}
	for key, mode := range modes {
		require.NoError(t, os.Chmod(f.writeSourceFile(key, []byte("content")), mode))
	}
	private := filepath.Join(f.destinations[0], "private")
	require.NoError(t, os.Mkdir(f.destinations[0], 0o755))
	require.NoError(t, os.WriteFile(private, []byte("content"), 0o600))
	require.NoError(t, os.Link(private, filepath.Join(f.destinations[0], "public")))
	f.runCopy(0, "--max-cost", "1")
	for key := range modes {
		requireMode(t, 0o600, filepath.Join(f.destinations[0], key))
	}
	f.runCopy(0, "--max-cost", "1", "--existing", "replace")
	for key, mode := range modes {
		requireMode(t, mode, filepath.Join(f.destinations[0], key))
	}
}

func TestHardLinkedCopiesWithAnotherTimeAreAdopted(t *testing.T) {
	f := newFixture(t)
	f.destinations = f.destinations[:1]
	require.NoError(t, os.Mkdir(f.destinations[0], 0o755))
	for index, root := range []string{f.source, f.destinations[0]} {
		first := filepath.Join(root, "first")
		require.NoError(t, os.WriteFile(first, []byte("content"), 0o600))
		require.NoError(t, os.Chtimes(first, time.Time{}, time.Unix(int64(1+index), 0)))
		require.NoError(t, os.Link(first, filepath.Join(root, "second")))
	}
	job := f.runCopy(0, "--max-cost", "1")
	f.requireDone(job)
	require.Zero(t, job.Destinations[0].BytesNeeded)
}

func TestStateDirectoryInsideDestinationIsRejected(t *testing.T) {
	f := newFixture(t)
	f.CLI.StateDirectory = filepath.Join(f.destinations[1], "state")
	result := f.RequireExitCode(2, f.buildCopyArguments("--max-cost", "1")...)
	require.Contains(t, result.Stderr, "--state-dir")
	require.NoDirExists(t, f.destinations[1])
}
