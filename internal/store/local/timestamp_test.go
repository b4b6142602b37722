package local

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestReadEndsAfterTheTimestampTickOfTheLastWrite(t *testing.T) {
	s, err := Open(t.TempDir(), SyncHedged)
	require.NoError(t, err)
	path := filepath.Join(s.root, "file")
	require.NoError(t, os.WriteFile(path, []byte("a"), 0o644))
	object, err := s.Stat(t.Context(), "file")
	require.NoError(t, err)
	_, err = s.ReadRange(t.Context(), object, 0, make([]byte, 1))
	require.NoError(t, err)
	var status unix.Stat_t
	require.NoError(t, unix.Stat(path, &status))
	require.GreaterOrEqual(t, time.Since(time.Unix(status.Ctim.Unix())), 10*time.Millisecond)
}
