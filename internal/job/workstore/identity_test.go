package workstore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
)

func TestOnlyADeclaredLossReplacesAnIdentity(t *testing.T) {
	directory := t.TempDir()
	initialize := func(isLost bool) Identity {
		identity, err := Initialize(t.Context(), directory, isLost)
		require.NoError(t, err)
		return identity
	}
	first := initialize(false)
	require.Equal(t, first, initialize(false))
	second, third := initialize(true), initialize(true)
	require.Equal(t, third, initialize(false))
	require.NoError(t, second.CheckAgainst(first, directory))
	require.NoError(t, third.CheckAgainst(second, directory))
	require.ErrorIs(t, second.CheckAgainst(third, directory), ErrOtherIdentity)
	require.ErrorIs(t, NewIdentity().CheckAgainst(first, directory), ErrOtherIdentity)
}

func TestCorruptIdentityNeedsADeclaredLossAndALaterFormatIsKept(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, store.MetadataDirectory, IdentityName)
	require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	_, err := Initialize(t.Context(), directory, false)
	require.ErrorIs(t, err, errCorruptIdentity)
	_, err = Initialize(t.Context(), directory, true)
	require.NoError(t, err)

	require.NoError(t, os.WriteFile(path, []byte(`{"version":2}`), 0o600))
	_, err = Initialize(t.Context(), directory, true)
	require.ErrorContains(t, err, "format version 2")
}
