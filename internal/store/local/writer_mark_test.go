package local

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
)

func TestWriterMarkOfVersion1IsAccepted(t *testing.T) {
	destination, err := Open(t.TempDir(), SyncFiles)
	require.NoError(t, err)
	defer destination.Close()
	path := destination.resolvePath("key")
	require.NoError(t, os.WriteFile(path, nil, 0o644))
	require.False(t, destination.hasWriterMark("key"))
	pathHash := checksum.HashObject([]byte(path))
	if err := unix.Setxattr(path, writerMarkName, append([]byte{1}, pathHash[:11]...), 0); err != nil {
		t.Skipf("%s has no extended attributes: %v", path, err)
	}
	require.True(t, destination.hasWriterMark("key"))
}
