package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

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
	modes := map[string]fs.FileMode{"": 0o750, "private": 0o700, "private/public": 0o755, "group": 0o750, "writable": 0o777, "search": 0o711}
	for key, mode := range modes {
		require.NoError(t, os.Chmod(filepath.Join(f.source, key), mode))
	}
	existing := f.destinations[1]
	require.NoError(t, os.MkdirAll(filepath.Join(existing, "private"), 0o755))
	require.NoError(t, os.Chmod(filepath.Join(existing, "private"), fs.ModeSticky|0o755))
	require.NoError(t, os.Chmod(existing, 0o755))

	result := f.cli.RunCommand(f.ctx, f.buildCopyArguments("--max-cost", "1")...)
	require.Zero(t, result.ExitCode, result.Stderr)
	for key, mode := range modes {
		requireMode(t, mode, filepath.Join(f.destinations[0], key))
	}
	requireMode(t, fs.ModeSticky|0o700, filepath.Join(existing, "private"))
	requireMode(t, 0o755, existing)
	require.Contains(t, result.Stderr, `east" exists and keeps its mode 0755`)
	requireMode(t, 0o700, filepath.Join(f.cli.StateDirectory, "work"))
}

func TestStateDirectoryInsideDestinationIsRejected(t *testing.T) {
	f := newFixture(t)
	f.cli.StateDirectory = filepath.Join(f.destinations[1], "state")
	result := f.cli.RunCommand(f.ctx, f.buildCopyArguments("--max-cost", "1")...)
	require.Equal(t, 2, result.ExitCode, result.Stderr)
	require.Contains(t, result.Stderr, "--state-dir")
	require.NoDirExists(t, f.destinations[1])
}
