package local

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
)

func TestWriteDuringAReadFailsThatRead(t *testing.T) {
	s := openTestStore(t)
	writeTestFile(t, s, "key", "first")
	object := statTestKey(t, s, "key")
	_, err := s.ReadBlocks(t.Context(), object, 0, object.Size, func(units.Bytes, []byte) {
		writeTestFile(t, s, "key", "other")
	})
	require.ErrorIs(t, err, store.ErrChanged)
}

func TestReadWaitsForAWriteThatHasSetTheTimestamps(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the inode lock is that of Linux")
	}
	const size = 512 * units.MiB
	s := openTestStore(t)
	file, err := os.Create(s.resolvePath("key"))
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, errors.Join(file.Truncate(int64(size)), os.Chtimes(file.Name(), time.Time{}, time.Unix(1, 0))))
	listed := statTestKey(t, s, "key")
	content := bytes.Repeat([]byte{1}, int(size))
	var write errgroup.Group
	write.Go(func() error { return writeFull(int(file.Fd()), content, 0) })
	require.Eventually(t, func() bool {
		listed = statTestKey(t, s, "key")
		return listed.ModTime.Unix() != 1
	}, time.Minute, time.Millisecond)

	lastByte := make([]byte, 1)
	_, err = s.ReadRange(t.Context(), listed, size-1, lastByte)
	require.NoError(t, write.Wait())
	if !errors.Is(err, store.ErrChanged) {
		require.NoError(t, err)
		require.Equal(t, []byte{1}, lastByte)
	}
}

func TestKeysThatAreDeletedDuringAListingAreOmitted(t *testing.T) {
	s := openTestStore(t)
	const keyCount = 2 * statConcurrency * statBatchSize
	for index := range keyCount {
		writeTestFile(t, s, fmt.Sprint("a", index), "")
	}
	writeTestFile(t, s, "y", "")
	writeTestFile(t, s, "z/nested/file", "")
	listedCount := 0
	for _, err := range s.List(t.Context(), store.KeyRange{}) {
		require.NoError(t, err)
		listedCount++
		if listedCount == 1 {
			require.NoError(t, errors.Join(os.Remove(s.resolvePath("y")), os.RemoveAll(s.resolvePath("z"))))
		}
	}
	require.Equal(t, keyCount, listedCount)
}

func TestSyncErrorDiscardsTheWholeUpload(t *testing.T) {
	s := openTestStore(t)
	writer := storetest.OpenWriter(t, s, "gateway")
	multipart := generateMultipart("key")
	multipart.PutParts(t, writer, 0, 1)
	interceptNextSync(s, func(string) error { return unix.EIO })
	part, content := multipart.GetPart(2)
	require.ErrorIs(t, writer.PutPart(t.Context(), multipart.Upload, part, store.Bytes(content)), unix.EIO)
	require.Empty(t, multipart.ListPartIndexes(t, writer))

	multipart.PutParts(t, writer, 0, 1, 2, 3)
	interceptNextSync(s, func(string) error { return unix.EIO })
	multipart.RequireCompletionError(t, writer, unix.EIO)
	multipart.RequireCompletionError(t, writer, store.ErrIncomplete)
}

func TestUploadContinuesInAPrivateCopyAfterAHardLink(t *testing.T) {
	s := openTestStore(t)
	writer := storetest.OpenWriter(t, s, "gateway")
	multipart := storetest.SplitObject(storetest.GenerateObject("key", 250*units.KiB), 64*units.KiB)
	multipart.PutParts(t, writer, 0, 2)
	directory, err := writer.(*Writer).locateUpload(multipart.Upload)
	snapshotPath := filepath.Join(t.TempDir(), "snapshot")
	require.NoError(t, errors.Join(err, os.Link(directory+dataSuffix, snapshotPath)))
	expected, err := os.ReadFile(snapshotPath)
	require.NoError(t, err)

	multipart.PutParts(t, writer, 1, 3)
	multipart.CompleteUpload(t, writer)
	storetest.RequireObject(t, s, multipart.Object)
	actual, err := os.ReadFile(snapshotPath)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestOverwriteWaitsForItsGuard(t *testing.T) {
	s := openTestStore(t)
	writer := storetest.OpenWriter(t, s, "gateway")
	previous := storetest.NewObject("key", []byte("previous"))
	storetest.PutObjects(t, writer, previous)
	guardErr := errors.New("the intent is not durable")
	multipart := generateMultipart("key")
	multipart.PutParts(t, writer, 0, 1, 2, 3)
	multipart.Upload.Guard = func(context.Context, checksum.Digest) error { return guardErr }
	multipart.Object.Guard = multipart.Upload.Guard

	_, err := writer.PutObjects(t.Context(), []store.WholeObject{multipart.Object})
	require.ErrorIs(t, err, guardErr)
	multipart.RequireCompletionError(t, writer, guardErr)
	storetest.RequireObject(t, s, previous)
}
