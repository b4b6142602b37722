package local

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
)

func TestRemovalIsSyncedBeforeItReturns(t *testing.T) {
	s := openTestStore(t)
	writer := storetest.OpenWriter(t, s, "gateway")
	version := storetest.PutObjects(t, writer, storetest.NewObject("run/key", nil))[0].Version
	require.NoError(t, writer.WriteMetadata(t.Context(), "complete.json", nil))
	for relativePath, remove := range map[string]func() error{
		"run/key": func() error {
			return writer.DeleteObject(t.Context(), store.Deletion{Key: "run/key", Version: version, KeptDepth: 1})
		},
		metadataPrefix + "complete.json": func() error { return writer.DeleteMetadata(t.Context(), "complete.json") },
	} {
		removedPath := s.resolvePath(relativePath)
		isSynced := false
		s.syncPath = func(path string) error {
			_, err := os.Lstat(removedPath)
			isSynced = isSynced || path == filepath.Dir(removedPath) && os.IsNotExist(err)
			return nil
		}
		require.NoError(t, remove())
		require.True(t, isSynced, relativePath)
	}
}

func TestWriterThatIsFencedWhileItOpensIsRefused(t *testing.T) {
	s := openTestStore(t)
	require.NoError(t, os.Remove(s.root))
	// The sync of the new root lies between the first check of the tombstones and the creation of the directory.
	interceptNextSync(s, func(string) error { return s.FenceWriter(t.Context(), storetest.JobID, "gateway") })
	_, err := s.OpenWriter(t.Context(), storetest.JobID, "gateway")
	require.ErrorIs(t, err, store.ErrFenced)
	require.NoDirExists(t, s.resolvePath(locateWriter(storetest.JobID, "gateway")))
}
