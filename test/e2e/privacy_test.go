package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// requireReceiptBits checks the group's and others' access to receipts, relative to that of the metadata directory.
func requireReceiptBits(t *testing.T, destination string, deniedBits fs.FileMode) {
	t.Helper()
	info, err := os.Stat(filepath.Join(destination, ".hopcopy"))
	require.NoError(t, err)
	for _, directory := range []string{"receipts", "deliveries", "tmp"} {
		requireMode(t, info.Mode().Perm()&^deniedBits, filepath.Join(destination, ".hopcopy", directory))
	}
}

func TestReceiptsAreReadableOnlyByUsersWhoCanReadAllObjects(t *testing.T) {
	f := newFixture(t)
	f.destinations = f.destinations[:1]
	f.writeSourceKeys("patients/name", "public")
	modes := map[string]fs.FileMode{"": 0o755, "patients": 0o755, "patients/name": 0o644, "public": 0o644}
	for key, mode := range modes {
		require.NoError(t, os.Chmod(filepath.Join(f.source, key), mode))
	}
	for _, step := range []struct{ mode, deniedBits fs.FileMode }{{0o755, 0}, {0o751, 0o077}, {0o700, 0o077}} {
		require.NoError(t, os.Chmod(filepath.Join(f.source, "patients"), step.mode))
		f.requireDone(f.runCopy(0, "--max-cost", "1"))
		requireReceiptBits(t, f.destinations[0], step.deniedBits)
	}

	// A job that writes no receipt also restricts those of earlier jobs.
	receipts := filepath.Join(f.destinations[0], ".hopcopy/receipts")
	require.NoError(t, os.Chmod(receipts, 0o755))
	f.runCopy(0, "--max-cost", "1")
	requireMode(t, 0o700, receipts)
}

func TestFirstJobHidesTheKeysOfAPrivateDirectory(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("patients/name")
	require.NoError(t, os.Chmod(f.source, 0o755))
	require.NoError(t, os.Chmod(filepath.Join(f.source, "patients"), 0o700))
	f.runCopy(0, "--max-cost", "1")
	requireReceiptBits(t, f.destinations[0], 0o077)
}

func TestStickyRootThatWouldExposeTheSourceGetsNoObject(t *testing.T) {
	f := newFixture(t)
	f.destinations = f.destinations[:1]
	f.writeSourceKeys("secret")
	require.NoError(t, os.Chmod(f.source, 0o700))
	require.NoError(t, os.Mkdir(f.destinations[0], 0o777))
	require.NoError(t, os.Chmod(f.destinations[0], fs.ModeSticky|0o777))

	result := f.RunCommand(f.buildCopyArguments("--max-cost", "1")...)
	require.NotZero(t, result.ExitCode)
	require.Contains(t, result.Stdout+result.Stderr, "copy into a new subdirectory")
	require.NoFileExists(t, filepath.Join(f.destinations[0], "secret"))
	requireMode(t, fs.ModeSticky|0o777, f.destinations[0])
}
