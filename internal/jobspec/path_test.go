package jobspec

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParentOfSymbolicLinkResolvesAsInTheKernel(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(root+"/volume/run", 0o755))
	require.NoError(t, os.Symlink(root+"/volume/run", root+"/link"))
	t.Chdir(root + "/link")
	for _, path := range []string{"../new/copy", root + "/link/../new/copy/", "./..//new/./copy"} {
		resolved, err := ResolvePath(path)
		require.NoError(t, err)
		require.Equal(t, root+"/volume/new/copy", resolved)
	}
}
