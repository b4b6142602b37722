package local

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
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

func TestWriteIsRecognizedExactlyWhereItsProvenanceIsKept(t *testing.T) {
	s := openTestStore(t)
	writer := storetest.OpenWriter(t, s, "gateway").(*Writer)
	isWrittenByJob := func(key, jobID string) bool {
		object := statTestKey(t, s, key)
		isWritten, err := s.IsWrittenByJob(t.Context(), object, []string{jobID},
			func() (checksum.Digest, error) { return store.HashObject(t.Context(), s, object) })
		require.NoError(t, err)
		return isWritten
	}
	link := storetest.NewObject("link", []byte("target"))
	link.Source.Kind = store.KindSymlink
	for _, object := range []store.WholeObject{link, storetest.NewObject("empty/", nil), storetest.NewObject("file", nil)} {
		storetest.PutObjects(t, writer, object)
		require.Equal(t, writer.KeepsProvenance(object.Source, false), isWrittenByJob(object.Source.Key, storetest.JobID))
		require.False(t, isWrittenByJob(object.Source.Key, "another-job"))
	}
	writeTestFile(t, s, "file", "edit")
	require.False(t, isWrittenByJob("file", storetest.JobID))
}
