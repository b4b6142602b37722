package pki

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCreateFilesAddsRegionsAndNeverReplacesTheAuthority(t *testing.T) {
	directory := t.TempDir()
	_, err := CreateFiles(directory, "west")
	require.NoError(t, err)
	paths, err := CreateFiles(directory, "west", "east")
	require.NoError(t, err)
	require.Equal(t, []string{filepath.Join(directory, "join-east.pem")}, paths)
	info, err := os.Stat(paths[0])
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode())

	join, err := ReadCredentials(paths[0], RoleHost)
	require.NoError(t, err)
	require.Equal(t, "east", join.Identity().Name)
	client, err := ReadCredentials(filepath.Join(directory, ClientFile), RoleClient)
	require.NoError(t, err)
	require.Equal(t, client.AuthorityPEM(), join.AuthorityPEM())

	require.NoError(t, os.Remove(filepath.Join(directory, AuthorityFile)))
	_, err = CreateFiles(directory, "north")
	require.ErrorIs(t, err, fs.ErrNotExist)
}
