package local

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

func TestPartLogLimitFollowsThePartCount(t *testing.T) {
	const partSize, partCount = 64 * units.KiB, store.MaxMetadataBytes/partRecordBytes + 1
	s := openTestStore(t)
	require.NoError(t, s.WriteMetadata(t.Context(), "upload/"+logNamePrefix+"gateway", nil))
	directory := s.resolvePath(metadataPrefix + "upload")
	logPath := directory + "/" + logNamePrefix + "gateway"
	require.NoError(t, os.Truncate(logPath, int64(store.MaxMetadataBytes))) // The other parts' records are erased.
	lastPart := store.Part{Offset: (partCount - 1) * partSize, Length: partSize}
	_, err := s.appendPartRecord(logPath, lastPart)
	require.NoError(t, err)

	upload := store.Upload{Source: store.Object{Key: "large", Size: partCount * partSize}, PartSize: partSize}
	records, err := s.readPartRecords(directory, upload)
	require.NoError(t, err)
	require.Equal(t, []store.Part{lastPart}, listDistinctParts(records))

	upload.Source.Size = 2 * partSize
	_, err = s.readPartRecords(directory, upload)
	require.ErrorIs(t, err, unix.EFBIG)
	require.True(t, store.IsObjectError(convertKeyError("large", err)))
}
