package local

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/store"
)

// openPinnedStore skips the test if the kernel has no openat2.
func openPinnedStore(t *testing.T, root string) *Store {
	fd, err := unix.Openat2(unix.AT_FDCWD, root, &unix.OpenHow{Flags: directoryFlags})
	if err != nil {
		t.Skip("openat2:", err)
	}
	unix.Close(fd)
	s, err := Open(root, SyncHedged)
	require.NoError(t, err)
	mount, err := FindMount(root)
	require.NoError(t, err)
	s.PinMount(mount)
	return s
}

// Each system call with a path allocates, so allocations bound the lookups.
func TestLookupsOfASiblingDirectoryDoNotGrowWithItsDepth(t *testing.T) {
	const depth = 60
	s := openPinnedStore(t, t.TempDir())
	prefix := strings.Repeat("d/", depth)
	keys := []string{prefix + "a/key", prefix + "b/key"}
	modes := store.DirectoryModes(strings.Repeat("\055", depth+2))
	for _, test := range []struct {
		name string
		open func(parents *parentCache, key string) error
	}{
		{"publication", func(parents *parentCache, key string) error {
			_, _, err := parents.createParent(store.Object{Key: key, ParentModes: modes})
			return err
		}},
		{"status", func(parents *parentCache, key string) error {
			_, _, err := parents.openParent(key)
			return err
		}},
		{"entries", func(_ *parentCache, key string) error {
			return s.visitEntries(t.Context(), strings.TrimSuffix(key, "key"), func(string) error { return nil })
		}},
	} {
		parents := parentCache{store: s, readsModes: true}
		allocationCount := testing.AllocsPerRun(10, func() {
			for _, key := range keys {
				require.NoError(t, test.open(&parents, key))
			}
		})
		parents.close()
		require.Less(t, allocationCount, float64(depth), test.name)
	}
}

func TestReadOpensTheRootOnlyIfItsPathHasALink(t *testing.T) {
	directory, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(directory, link))
	for _, root := range []string{directory, link} {
		s := openPinnedStore(t, root)
		writeTestFile(t, s, "a/key", "content")
		object := statTestKey(t, s, "a/key")
		for range 2 {
			content := make([]byte, object.Size)
			require.True(t, s.tryDirectRead(object, rangeRead{length: object.Size, block: content}))
			require.Equal(t, "content", string(content))
		}
		require.Equal(t, root == link, s.needsRootDescriptor.Load())
	}
}

func TestFileOnAnotherMountThanTheExpectedOneIsNotOpened(t *testing.T) {
	s := openPinnedStore(t, t.TempDir())
	writeTestFile(t, s, "a/key", "content")
	statTestKey(t, s, "a/key")
	// This is the state after an unmount has uncovered the directory.
	s.mounts.rootMountID.Add(1)
	s.mounts.expected.Type++
	_, err := s.openWithoutSymlinks("a/key")
	require.ErrorIs(t, err, errUnmounted)
	require.ErrorIs(t, s.visitEntries(t.Context(), "a/", func(string) error { return nil }), errUnmounted)
}

func TestOneLookupDoesNotPassAFormerMountPoint(t *testing.T) {
	s := openPinnedStore(t, t.TempDir())
	writeTestFile(t, s, "a/b/c/key", "content")
	s.mounts.submounts.Store("a/b", nil)
	require.ErrorIs(t, s.visitEntries(t.Context(), "a/b/c/", func(string) error { return nil }), errUnmounted)
}
