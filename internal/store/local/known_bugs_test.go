package local

// Each of these tests passes only while the bug that it describes exists.

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestKnownBug121EditThroughAMemoryMappingKeepsTheVersion(t *testing.T) {
	s := openTestStore(t)
	writeTestFile(t, s, "key", "a")
	file, err := os.OpenFile(s.resolvePath("key"), os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()

	// Only the first write to a clean page sets the timestamps, and a writeback may clean the page at any time.
	isMissed := false
	for attempt := 0; attempt < 100 && !isMissed; attempt++ {
		mapping[0] = 'b'
		listed := statTestKey(t, s, "key")
		_, readErr := s.ReadRange(t.Context(), listed, 0, make([]byte, 1))
		mapping[0] = 'c'
		isMissed = readErr == nil && statTestKey(t, s, "key").Version == listed.Version
	}
	require.True(t, isMissed)
}
