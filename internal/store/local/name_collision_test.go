package local

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
)

// probeWithAlias runs the probe in a directory in which alias resolves.
func probeWithAlias(t *testing.T, s *Store, alias string) {
	probePath := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(probePath, alias), nil, 0o600))
	require.NoError(t, s.nameCollisions.probeFileSystem(confinedPath{unix.AT_FDCWD, probePath}))
}

// modelFolding gives the names in aliases the behaviour of other spellings on a folding file system:
// they resolve, but a directory scan does not return them. It returns the number of scans.
func modelFolding(t *testing.T, s *Store, aliases ...string) (scanCount *int) {
	probeWithAlias(t, s, lowerCaseProbeName)
	scanCount = new(int)
	s.nameCollisions.scanDirectory = func(directoryFD int, visit func(string)) error {
		*scanCount++
		return scanDirectory(directoryFD, func(name string) {
			if !slices.Contains(aliases, name) {
				visit(name)
			}
		})
	}
	return scanCount
}

func requireKeyFailure(t *testing.T, err error, key string, expectedCause error) {
	var objectErr *store.ObjectError
	require.ErrorAs(t, err, &objectErr, key)
	require.Equal(t, key, objectErr.Key)
	require.ErrorIs(t, err, expectedCause)
}

func putObject(t *testing.T, writer store.Writer, key, content string) error {
	results, err := writer.PutObjects(t.Context(), []store.WholeObject{storetest.NewObject(key, []byte(content))})
	require.NoError(t, err)
	return results[0].Err
}

func TestKeyThatFoldsToAnotherNameFailsAndReplacesNothing(t *testing.T) {
	s := openTestStore(t)
	writer := storetest.OpenWriter(t, s, "gateway")
	storedKeys := []string{"README", "cafe\u0301", "Lane/tile"}
	collidingKeys := []string{"readme", "CAFE\u0301", "lane/tile", ".HOPCOPY/owner"}
	for _, key := range slices.Concat(storedKeys, collidingKeys) {
		writeTestFile(t, s, key, "first")
	}
	modelFolding(t, s, "readme", "CAFE\u0301", "lane", ".HOPCOPY")

	for _, key := range append(collidingKeys, "lane/new") {
		requireKeyFailure(t, putObject(t, writer, key, "second"), key, errNameCollision)
		multipart := generateMultipart(key)
		multipart.PutParts(t, writer, 0, 1, 2, 3)
		_, _, err := writer.CompleteUpload(t.Context(), multipart.Upload)
		requireKeyFailure(t, err, key, errNameCollision)
		// A job that found equal content under the key would write a receipt without a copy.
		_, err = s.Stat(t.Context(), key)
		require.ErrorIs(t, err, store.ErrNotFound)
	}
	requireKeyFailure(t, putObject(t, writer, "lane/", ""), "lane/", errNameCollision)
	require.NoFileExists(t, s.resolvePath("lane/new"))
	for _, key := range collidingKeys {
		require.Zero(t, findContentIndex(t, s, key, []byte("first")))
	}
	for _, key := range storedKeys {
		replacement := storetest.NewObject(key, []byte("second"))
		storetest.PutObjects(t, writer, replacement)
		storetest.RequireObject(t, s, replacement)
	}
}

func TestDirectoryWithAnotherSpellingIsNotFoundWithoutAWriter(t *testing.T) {
	s := openTestStore(t)
	writeTestFile(t, s, "LANE/tile", "")
	writeTestFile(t, s, "lane/tile", "")
	modelFolding(t, s, "lane")
	s.nameCollisions.foldsNames.Store(false)
	_, err := s.Stat(t.Context(), "lane/")
	require.ErrorIs(t, err, store.ErrNotFound)
	require.Equal(t, store.KindDirectory, statTestKey(t, s, "LANE/").Kind)
}

func TestFoldingDirectoryIsScannedOnceAndOnlyForExistingNames(t *testing.T) {
	s := openTestStore(t)
	writer := storetest.OpenWriter(t, s, "gateway")
	scanCount := modelFolding(t, s)
	for expectedCount := range 2 {
		for _, key := range []string{"a/b/1", "a/b/2", "a/b/3"} {
			require.NoError(t, putObject(t, writer, key, "content"))
		}
		require.Equal(t, expectedCount, *scanCount)
	}
}

func TestKeyThatTheFileSystemWouldDecomposeFails(t *testing.T) {
	s := openTestStore(t)
	writer := storetest.OpenWriter(t, s, "gateway")
	probeWithAlias(t, s, decomposedProbeName)
	requireKeyFailure(t, putObject(t, writer, "caf\u00e9", "composed"), "caf\u00e9", errNotDecomposed)
	require.NoError(t, putObject(t, writer, "cafe\u0301", "decomposed"))
}

// The result depends on the file system of TMPDIR, so this test also covers one that really folds case.
func TestKeysThatDifferInCaseAreNeverMerged(t *testing.T) {
	s := openTestStore(t)
	writer := storetest.OpenWriter(t, s, "gateway")
	require.NoError(t, putObject(t, writer, "Lane/Tile", "first"))
	_, err := os.Lstat(s.resolvePath("lane"))
	foldsCase := err == nil
	t.Log("the file system folds case:", foldsCase)
	for _, key := range []string{"Lane/tile", "lane/Tile"} {
		if err := putObject(t, writer, key, "second"); foldsCase {
			requireKeyFailure(t, err, key, errNameCollision)
		} else {
			require.NoError(t, err)
		}
	}
	require.Zero(t, findContentIndex(t, s, "Lane/Tile", []byte("first")))
}
