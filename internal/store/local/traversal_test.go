package local

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
)

// generateNestedObjects returns objects in key order. Their ParentModes often disagree, and some are incomplete.
func generateNestedObjects(random *rand.Rand) (objects []store.WholeObject) {
	for index := range 40 {
		prefix, modes := "", []byte{0o55}
		for range random.IntN(6) {
			prefix += []string{"a/", "ab/"}[random.IntN(2)]
			modes = append(modes, []byte{0o55, 0o55, 0o55, 0o11, 0}[random.IntN(5)])
		}
		if random.IntN(8) == 0 {
			modes = modes[:random.IntN(len(modes))]
		}
		object := storetest.NewObject(fmt.Sprint(prefix, "key", index), nil)
		object.Source.ParentModes = store.DirectoryModes(modes)
		objects = append(objects, object)
	}
	slices.SortFunc(objects, func(a, b store.WholeObject) int { return strings.Compare(a.Source.Key, b.Source.Key) })
	return objects
}

func TestResumedTraversalSetsAndReadsTheModesOfAFullOne(t *testing.T) {
	for seed := range uint64(10) {
		objects := generateNestedObjects(rand.New(rand.NewPCG(seed, 0)))
		resumed, full := parentCache{store: openTestStore(t)}, parentCache{store: openTestStore(t)}
		for _, object := range objects {
			var modes [2]store.DirectoryModes
			for index, parents := range []*parentCache{&resumed, &full} {
				if prefix, _ := splitKey(object.Source.Key); parents == &full && prefix != full.prefix {
					full.close()
				}
				fd, name, err := parents.createParent(object.Source)
				require.NoError(t, err)
				require.NoError(t, confinedPath{fd, name}.writeFile(nil, stagingMode))
				modes[index] = statTestKey(t, parents.store, object.Source.Key).ParentModes
			}
			require.Equal(t, modes[1], modes[0], "seed %d, key %q", seed, object.Source.Key)
		}
		resumed.close()
		full.close()
		listedCount := 0
		for listed, err := range resumed.store.List(t.Context(), store.KeyRange{}) {
			require.NoError(t, err)
			require.Equal(t, statTestKey(t, resumed.store, listed.Key), listed, "seed %d", seed)
			listedCount++
		}
		require.Len(t, objects, listedCount)
	}
}

func TestResumedTraversalFollowsNoLink(t *testing.T) {
	s := openTestStore(t)
	parents := parentCache{store: s}
	defer parents.close()
	_, _, err := parents.createParent(store.Object{Key: "a/b/c/key"})
	require.NoError(t, err)
	outside := moveBehindLink(t, s, "a")
	expected := describeTree(t, outside)
	_, _, err = parents.createParent(store.Object{Key: "a/b/d/key"})
	require.Error(t, err)
	require.Equal(t, expected, describeTree(t, outside))
}

func TestClosedDirectoryExemptsOnlyItsDescendants(t *testing.T) {
	openWithMode := func(mode fs.FileMode) int {
		path := filepath.Join(t.TempDir(), "directory")
		require.NoError(t, os.Mkdir(path, mode))
		require.NoError(t, os.Chmod(path, mode))
		fd, err := unix.Open(path, directoryFlags, 0)
		require.NoError(t, err)
		t.Cleanup(func() { unix.Close(fd) })
		return fd
	}
	closedFD, publicFD := openWithMode(0o700), openWithMode(0o755)
	var exposure exposureCheck
	require.NoError(t, exposure.checkDirectory(0, publicFD, 0o55))
	require.NoError(t, exposure.checkDirectory(1, closedFD, 0))
	require.NoError(t, exposure.checkDirectory(2, publicFD, 0))
	require.NoError(t, exposure.checkDirectory(2, publicFD, 0))
	require.ErrorIs(t, exposure.checkDirectory(1, publicFD, 0), errExposed)
}
