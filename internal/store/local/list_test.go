package local

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/base/extsort"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
)

// openTestStore returns an empty store whose syncs all pass through syncPath and do not reach the disk.
func openTestStore(t *testing.T) *Store {
	s, err := Open(t.TempDir(), SyncFiles)
	require.NoError(t, err)
	s.syncPath = func(string) error { return nil }
	s.syncFileSystem = func(int) error { return errors.ErrUnsupported }
	return s
}

func writeTestFile(t *testing.T, s *Store, key, content string) {
	require.NoError(t, os.MkdirAll(filepath.Dir(s.resolvePath(key)), 0o755))
	require.NoError(t, os.WriteFile(s.resolvePath(key), []byte(content), 0o644))
}

func statTestKey(t *testing.T, s *Store, key string) store.Object {
	object, err := s.Stat(t.Context(), key)
	require.NoError(t, err)
	return object
}

// listOutcomes returns each listed key, followed by " failed" if it was yielded with an error.
func listOutcomes(t *testing.T, s *Store, startAfter string) (outcomes []string) {
	for object, err := range s.List(t.Context(), store.KeyRange{StartAfter: startAfter}) {
		if err != nil {
			storetest.RequireObjectError(t, err, object.Key)
			object.Key += " failed"
		}
		outcomes = append(outcomes, object.Key)
	}
	return outcomes
}

func TestListingResumesAfterAnyString(t *testing.T) {
	s := openTestStore(t)
	random := rand.New(rand.NewPCG(1, 2))
	s.runLimitBytes = 100
	keySet := map[string]bool{}
	for range 150 {
		key := ""
		for range random.IntN(4) {
			key += []string{"a/", "a-/", "a0/"}[random.IntN(3)]
		}
		key += []string{"a.", "a-b", "a00", "b", "a+/"}[random.IntN(5)]
		if key[len(key)-1] == '/' {
			require.NoError(t, os.MkdirAll(s.resolvePath(key), 0o755))
		} else {
			writeTestFile(t, s, key, "")
		}
		keySet[key] = true
	}
	keys := slices.Sorted(maps.Keys(keySet))
	require.Equal(t, keys, storetest.ListKeys(t, s, ""))
	s.runLimitBytes = extsort.DefaultRunBytes
	for _, key := range keys {
		for _, startAfter := range []string{key, key + "/", key[:random.IntN(len(key))]} {
			expected := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return key <= startAfter })
			require.Equal(t, expected, storetest.ListKeys(t, s, startAfter), "startAfter %q", startAfter)
		}
	}
}

func TestListingDoesNotResumeInADanglingLink(t *testing.T) {
	s := openTestStore(t)
	s.FollowsLinks = true
	writeTestFile(t, s, "next", "")
	require.NoError(t, os.Symlink("missing", s.resolvePath("link")))
	var listErr error
	for _, listErr = range s.List(t.Context(), store.KeyRange{StartAfter: "link/key"}) {
		break
	}
	require.ErrorIs(t, listErr, store.ErrLookupFailed)
	require.False(t, store.IsObjectError(listErr))

	require.NoError(t, os.WriteFile(s.resolvePath("missing"), nil, 0o644))
	require.Equal(t, []string{"missing", "next"}, listOutcomes(t, s, "link/key"))
}

func TestDirectoryBeyondPrefetchAndRunLimitsIsListedInOrder(t *testing.T) {
	s := openTestStore(t)
	s.runLimitBytes = 32 << 10
	keys := []string{"large/file"}
	writeTestFile(t, s, keys[0], "")
	for i := range maxPrefetchEntries {
		keys = append(keys, fmt.Sprint("large/", i))
		require.NoError(t, os.Link(s.resolvePath(keys[0]), s.resolvePath(keys[i+1])))
	}
	slices.Sort(keys)
	require.Equal(t, keys, storetest.ListKeys(t, s, ""))
	require.Equal(t, keys[1001:], storetest.ListKeys(t, s, keys[1000]))

	t.Setenv("TMPDIR", s.resolvePath("missing"))
	var listErr error
	for _, err := range s.List(t.Context(), store.KeyRange{}) {
		listErr = err
	}
	require.ErrorIs(t, listErr, store.ErrUnavailable)
}

func TestTwoMillionNamesAreSortedInBoundedMemory(t *testing.T) {
	const nameCount = 2_000_000
	requireBoundedHeap := func(index int) {
		if index%(nameCount/4) == nameCount/4-1 {
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			require.Less(t, memory.HeapAlloc, uint64(2*extsort.DefaultRunBytes))
		}
	}
	sorter := extsort.New(extsort.DefaultRunBytes)
	defer sorter.Close()
	for i := range nameCount {
		if err := sorter.AddValue(strconv.Itoa(1e9 - i)); err != nil {
			t.Fatal(err)
		}
		requireBoundedHeap(i)
	}
	require.NoError(t, sorter.FinishInput())
	visitedCount := 0
	previousName := ""
	require.NoError(t, sorter.VisitValues(func(name string) error {
		if name <= previousName {
			return fmt.Errorf("name %q follows %q", name, previousName)
		}
		requireBoundedHeap(visitedCount)
		visitedCount++
		previousName = name
		return nil
	}))
	require.Equal(t, nameCount, visitedCount)
}

func TestListingNamesSpecialFilesAndDoesNotFollowSymlinks(t *testing.T) {
	s := openTestStore(t)
	writeTestFile(t, s, "directory/file", "content")
	writeTestFile(t, s, ".hopcopy/owner", "metadata")
	require.NoError(t, unix.Mkfifo(s.resolvePath("fifo"), 0o644))
	require.NoError(t, os.Symlink("directory", s.resolvePath("link")))
	require.Equal(t, []string{"directory/file", "fifo failed", "link"}, listOutcomes(t, s, ""))
	require.Equal(t, store.KindSymlink,
		storetest.RequireObject(t, s, storetest.NewObject("link", []byte("directory"))).Kind)
	storetest.RequireMissing(t, s, "link/file")
	storetest.RequireMissing(t, s, "directory")
}

// restrictPermissions changes the mode of key until the test ends.
func restrictPermissions(t *testing.T, s *Store, key string, mode os.FileMode) {
	if os.Geteuid() == 0 {
		t.Skip("permission bits do not restrict the root user")
	}
	require.NoError(t, os.Chmod(s.resolvePath(key), mode))
	t.Cleanup(func() { require.NoError(t, os.Chmod(s.resolvePath(key), 0o755)) })
}

func TestUnreadablePathsFailByName(t *testing.T) {
	s := openTestStore(t)
	for _, key := range []string{"a", "b/file", "c"} {
		writeTestFile(t, s, key, "")
	}
	restrictPermissions(t, s, "a", 0)
	restrictPermissions(t, s, "b", 0)
	require.Equal(t, []string{"a", "b/ failed", "c"}, listOutcomes(t, s, ""))
	require.Equal(t, []string{"c"}, listOutcomes(t, s, "b/"))
	_, err := s.ReadRange(t.Context(), statTestKey(t, s, "a"), 0, nil)
	storetest.RequireObjectError(t, err, "a")
}

func TestReadDetectsChangesAfterListing(t *testing.T) {
	modTime := time.Unix(1e9, 123)
	for name, modify := range map[string]func(path string) error{
		"truncated": func(path string) error { return os.Truncate(path, 1) },
		"deleted":   os.Remove,
		"rewritten with the same size and mtime": func(path string) error {
			storetest.WaitForTimestampTick(t)
			return errors.Join(os.WriteFile(path, []byte("new"), 0o644), os.Chtimes(path, modTime, modTime))
		},
		"replaced by a FIFO": func(path string) error { return errors.Join(os.Remove(path), unix.Mkfifo(path, 0o644)) },
		"parent replaced by a symlink": func(path string) error {
			parent := filepath.Dir(path)
			return errors.Join(os.Rename(parent, parent+"-moved"), os.Symlink(parent+"-moved", parent))
		},
	} {
		t.Run(name, func(t *testing.T) {
			const key = "directory/file"
			s := openTestStore(t)
			writeTestFile(t, s, key, "old")
			require.NoError(t, os.Chtimes(s.resolvePath(key), modTime, modTime))
			object := storetest.RequireObject(t, s, storetest.NewObject(key, []byte("old")))
			require.NoError(t, modify(s.resolvePath(key)))
			_, err := s.ReadRange(t.Context(), object, 0, make([]byte, 3))
			require.ErrorIs(t, err, store.ErrChanged)
			storetest.RequireObjectError(t, err, key)
		})
	}
}

func TestMissingRootDoesNotCountAsDeletedObject(t *testing.T) {
	s := openTestStore(t)
	writeTestFile(t, s, "file", "")
	object := statTestKey(t, s, "file")
	require.NoError(t, os.Rename(s.root, s.root+"-unmounted"))
	_, err := s.ReadRange(t.Context(), object, 0, nil)
	require.ErrorIs(t, err, errRoot)
	require.NotErrorIs(t, err, store.ErrNotFound)
	require.NoError(t, os.Rename(s.root+"-unmounted", s.root))
	_, err = s.ReadRange(t.Context(), object, 0, nil)
	require.NoError(t, err)
}
