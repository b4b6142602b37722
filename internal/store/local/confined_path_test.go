package local

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
)

// describeTree returns the mode, size and modification time of each path below directory.
func describeTree(t *testing.T, directory string) map[string]string {
	descriptions := map[string]string{}
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			descriptions[path] = fmt.Sprint(info.Mode(), info.Size(), info.ModTime())
		}
		return err
	}))
	return descriptions
}

// moveBehindLink moves the directory at relativePath out of the store, and puts a symbolic link to it in its place.
func moveBehindLink(t *testing.T, s *Store, relativePath string) (outside string) {
	outside = filepath.Join(t.TempDir(), "outside")
	require.NoError(t, os.Rename(s.resolvePath(relativePath), outside))
	require.NoError(t, os.Symlink(outside, s.resolvePath(relativePath)))
	return outside
}

func TestOpenWriterFollowsNoLinkThatReplacesADirectory(t *testing.T) {
	for _, directory := range []string{
		store.MetadataDirectory, stagingPrefix, locateJob(storetest.JobID), locateWriter(storetest.JobID, "gateway"),
	} {
		t.Run(directory, func(t *testing.T) {
			s := openTestStore(t)
			writer := storetest.OpenWriter(t, s, "gateway")
			version := storetest.PutObjects(t, writer, storetest.NewObject("key", nil))[0].Version
			multipart := generateMultipart("large")
			multipart.PutParts(t, writer, 0, 1, 2, 3)
			outside := moveBehindLink(t, s, directory)
			expected := describeTree(t, outside)

			ctx := t.Context()
			results, err := writer.PutObjects(ctx, []store.WholeObject{storetest.NewObject("new", nil)})
			require.True(t, err != nil || results[0].Err != nil)
			_, _, err = writer.CompleteUpload(ctx, multipart.Upload)
			require.Error(t, err)
			require.Error(t, writer.AbortUpload(ctx, multipart.Upload))
			require.Error(t, writer.WriteMetadata(ctx, "name", nil))
			require.Error(t, writer.DeleteObject(ctx, store.Deletion{Key: "key", Version: version}))
			require.FileExists(t, s.resolvePath("key"))
			require.Equal(t, expected, describeTree(t, outside))
		})
	}
}

func TestMetadataWriteFollowsNoLinkThatAppearsDuringIt(t *testing.T) {
	s := openTestStore(t)
	require.NoError(t, s.WriteMetadata(t.Context(), "receipts/name", []byte("old")))
	var outside string
	interceptNextSync(s, func(string) error {
		outside = moveBehindLink(t, s, metadataPrefix+"receipts")
		return nil
	})
	require.Error(t, s.WriteMetadata(t.Context(), "receipts/name", []byte("new")))
	content, err := os.ReadFile(filepath.Join(outside, "name"))
	require.NoError(t, err)
	require.Equal(t, "old", string(content))
}

func TestCleanupFollowsNoLinkThatAppearsDuringIt(t *testing.T) {
	const fileCount = 2000
	s := openTestStore(t)
	outside := t.TempDir()
	oldTime := time.Now().Add(-time.Hour)
	require.NoError(t, s.createDirectory(temporaryPrefix))
	temporary := s.resolvePath(temporaryPrefix)
	for _, directory := range []string{temporary, outside} {
		for index := range fileCount {
			path := filepath.Join(directory, fmt.Sprint(index))
			require.NoError(t, os.WriteFile(path, nil, 0o644))
			require.NoError(t, os.Chtimes(path, oldTime, oldTime))
		}
	}
	require.NoError(t, os.Chtimes(temporary, oldTime, oldTime))
	var hasEnded atomic.Bool
	var swap sync.WaitGroup
	swap.Go(func() {
		for !hasEnded.Load() {
			if info, err := os.Stat(temporary); err == nil && info.ModTime().After(oldTime.Add(time.Minute)) {
				assert.NoError(t, os.Rename(temporary, temporary+".moved"))
				assert.NoError(t, os.Symlink(outside, temporary))
				return
			}
		}
	})
	err := s.removeStaleTemporaryFiles()
	hasEnded.Store(true)
	swap.Wait()
	require.NoError(t, err)
	require.Equal(t, fileCount, len(listFiles(t, outside)))
}

func TestStoreBelowARootFollowsNoLinkToItself(t *testing.T) {
	outer := openTestStore(t)
	writeTestFile(t, outer, "run/week/key", "")
	nested, err := OpenBelow(outer.root, "run/week", SyncFiles)
	require.NoError(t, err)
	require.NoError(t, nested.WriteMetadata(t.Context(), "owner.json", nil))
	require.FileExists(t, outer.resolvePath("run/week/.hopcopy/owner.json"))

	outside := moveBehindLink(t, outer, "run")
	expected := describeTree(t, outside)
	require.Error(t, nested.DeleteMetadata(t.Context(), "owner.json"))
	require.Error(t, nested.FinishJob(t.Context(), storetest.JobID))
	require.Equal(t, expected, describeTree(t, outside))
}
