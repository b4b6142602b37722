package server

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/job/workstore"
	"github.com/hopcopy/hopcopy/internal/store"
)

func TestSaltIsFoundOnceTheWorkStoreIsMounted(t *testing.T) {
	const rotated tokenSalt = "1.rotated"
	share, mountPoint := createWorkStore(t), filepath.Join(t.TempDir(), "work")
	require.NoError(t, (&savedSalt{workStoreURL: share}).writeSalt(t.Context(), rotated, store.Store.WriteMetadata))
	saved := &savedSalt{workStoreURL: mountPoint}
	_, err := saved.readSalt(t.Context())
	require.ErrorIs(t, err, workstore.ErrNoIdentity)
	require.ErrorIs(t, saved.writeSalt(t.Context(), rotated, store.Store.WriteMetadata), workstore.ErrNoIdentity)

	require.NoError(t, os.CopyFS(mountPoint, os.DirFS(share)))
	salt, err := saved.readSalt(t.Context())
	require.NoError(t, err)
	require.Equal(t, rotated, salt)
}
