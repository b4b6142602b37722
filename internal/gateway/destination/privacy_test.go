package destination

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestPublicJobKeepsTheRestrictionOfEarlierReceipts(t *testing.T) {
	for _, receiptsMode := range []fs.FileMode{0o700, 0o750, 0o755} {
		root := t.TempDir()
		locateDirectory := func(name string) string { return filepath.Join(root, store.MetadataDirectory, name) }
		for name, mode := range map[string]fs.FileMode{"receipts": receiptsMode, "deliveries": 0o755} {
			require.NoError(t, os.MkdirAll(locateDirectory(name), 0o700))
			require.NoError(t, os.Chmod(locateDirectory(name), mode))
		}
		g := startGateway(t, root, "a-2", "gateway")
		require.NoError(t, g.restrictReceipts(t.Context(), &wire.Pass{}))
		require.NoError(t, g.target.WriteMetadata(t.Context(), "index/ranges", nil))

		index, err := os.Stat(locateDirectory("index"))
		require.NoError(t, err)
		require.Zero(t, index.Mode()&0o055&^receiptsMode)
		deliveries, err := os.Stat(locateDirectory("deliveries"))
		require.NoError(t, err)
		require.Equal(t, receiptsMode, deliveries.Mode().Perm())
	}
}
