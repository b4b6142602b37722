package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEmptyDirectoryOfAMissingMountKeepsItsReceipt(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		f.writeSourceKeys("kept", "share/first")
		require.NoError(f.T, os.Mkdir(filepath.Join(f.source, "share/logs"), 0o755))
		mount := f.moveBehindMount(filepath.Join(f.source, "share"))
		f.runCopy(0, "--max-cost", "1")
		mount.detach()
		f.writeSourceKeys("share/stray")
		require.Len(f.T, f.deleteAndListWarnings(), 1)
		mount.attach()
		require.NoError(f.T, os.Remove(filepath.Join(f.source, "share/logs")))
		require.DirExists(f.T, filepath.Join(f.destinations[0], "share/logs"))
		require.Empty(f.T, f.deleteAndListWarnings())
		require.NoDirExists(f.T, filepath.Join(f.destinations[0], "share/logs"))
	})
}
