package local

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
)

func readFileSystemType(t *testing.T, path string) uint32 {
	var fileSystem unix.Statfs_t
	require.NoError(t, unix.Statfs(path, &fileSystem))
	return uint32(fileSystem.Type)
}

func openSourceStore(t *testing.T, root string) *Store {
	s, err := Open(root, SyncFiles)
	require.NoError(t, err)
	s.IsSource = true
	return s
}

func createTmpfsDirectory(t *testing.T) string {
	root, err := os.MkdirTemp("/dev/shm", "hopcopy-test-")
	if err != nil {
		t.Skip("no tmpfs:", err)
	}
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(root)) })
	if readFileSystemType(t, root) != unix.TMPFS_MAGIC {
		t.Skip("/dev/shm is no tmpfs")
	}
	return root
}

// createMappedFile creates "key" with size zero bytes, and returns a writable mapping of it.
func createMappedFile(t *testing.T, s *Store, size int) []byte {
	writeTestFile(t, s, "key", string(make([]byte, size)))
	file, err := os.OpenFile(s.resolvePath("key"), os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	mapping, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(mapping)) })
	return mapping
}

// detectMappedEdit reports whether a write to a mapped page, which was dirty before a read, changes the version.
func detectMappedEdit(t *testing.T, root string) bool {
	s := openSourceStore(t, root)
	mapping := createMappedFile(t, s, 1)
	mapping[0] = 'b'
	listed := statTestKey(t, s, "key")
	_, err := s.ReadRange(t.Context(), listed, 0, make([]byte, 1))
	require.NoError(t, err)
	mapping[0] = 'c'
	return statTestKey(t, s, "key").Version != listed.Version
}

func TestEditThroughAMemoryMappingAfterAReadChangesTheVersion(t *testing.T) {
	root := t.TempDir()
	switch readFileSystemType(t, root) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC:
		require.True(t, detectMappedEdit(t, root))
	default:
		t.Skip("the temporary directory is not on a disk")
	}
}

func TestEditThroughAMemoryMappingOnTmpfsChangesTheVersion(t *testing.T) {
	require.True(t, detectMappedEdit(t, createTmpfsDirectory(t)))
}

func TestVersionOnTmpfsHasTheCRCOfTheListedContent(t *testing.T) {
	s := openSourceStore(t, createTmpfsDirectory(t))
	mapping := createMappedFile(t, s, int(2*crcRangeBytes+1))
	mapping[0], mapping[len(mapping)-1] = 1, 2
	listed := storetest.CollectItems(t, s.List(t.Context(), store.KeyRange{}))[0]
	require.Equal(t, listed, statTestKey(t, s, "key"))
	expected := contentCRCAlgorithm.NewHash()
	expected.Write(mapping)
	crc, err := s.ReadProviderCRC(t.Context(), listed)
	require.NoError(t, err)
	require.Equal(t, contentCRCAlgorithm.DecodeSum(expected.Sum(nil)), crc)

	content := make([]byte, len(mapping))
	_, err = s.ReadRange(t.Context(), listed, 0, content)
	require.NoError(t, err)
	mapping[0] = 3
	_, err = s.ReadRange(t.Context(), listed, 0, content)
	require.ErrorIs(t, err, store.ErrChanged)
}

// Outside tmpfs, content is assumed to change only with the status of its file.
func TestVersionOnADiskDependsOnlyOnTheFileStatus(t *testing.T) {
	s := openSourceStore(t, t.TempDir())
	if readFileSystemType(t, s.root) == unix.TMPFS_MAGIC {
		t.Skip("the temporary directory is not on a disk")
	}
	writeTestFile(t, s, "key", "content")
	var status unix.Stat_t
	require.NoError(t, unix.Stat(s.resolvePath("key"), &status))
	require.Equal(t, s.computeVersion("key", &status), statTestKey(t, s, "key").Version)
}
