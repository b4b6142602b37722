package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFollowedLinkExposesNoFileOfAPrivateDirectory(t *testing.T) {
	f := newSingleDestinationFixture(t)
	f.writeSourceKeys("private/file", "private/open/file", "public/file", "team/file")
	for link, target := range map[string]string{
		"public/to-private": "../private/file", "public/to-directory": "../private/open",
		"public/to-team": "../team/file", "public/to-public": "file", "private/to-private": "file",
	} {
		require.NoError(t, os.Symlink(target, filepath.Join(f.source, link)))
	}
	for key, mode := range map[string]fs.FileMode{"..": 0o700, "private": 0o700, "team": 0o750} {
		require.NoError(t, os.Chmod(filepath.Join(f.source, key), mode))
	}
	f.runCopy(0, "--max-cost", "1", "--copy-links")
	for key, expected := range map[string]fs.FileMode{
		"public/to-private": 0o600, "public/to-directory/file": 0o600, "public/to-team": 0o600,
		"public/to-public": 0o644, "private/to-private": 0o644, "private/open/file": 0o644,
	} {
		requirePermissions(t, expected, f.destinations[0], key)
	}
}

func TestPartnersLinkAtTheDestinationRootIsRefused(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("chown needs root")
	}
	f := newSingleDestinationFixture(t)
	f.writeSourceKeys("file")
	otherCopy := t.TempDir()
	require.NoError(t, os.RemoveAll(f.destinations[0]))
	require.NoError(t, os.Symlink(otherCopy, f.destinations[0]))
	require.NoError(t, os.Lchown(f.destinations[0], 4242, 4242))
	result := f.RunCommand(f.buildCopyArguments("--max-cost", "1")...)
	require.NotZero(t, result.ExitCode)
	require.Contains(t, result.Stderr, "of user 4242")
	require.NoFileExists(t, filepath.Join(otherCopy, "file"))
}
