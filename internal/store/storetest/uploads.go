package storetest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/store"
)

func testSharedUpload(t *testing.T, f fixture) {
	other := OpenWriter(t, f.store, "gateway-2")
	require.Empty(t, f.large.ListPartIndexes(t, other))
	f.large.RequireCompletionError(t, other, store.ErrIncomplete)
	f.large.PutParts(t, f.writer, 7, 0, 2, 4)
	f.large.PutParts(t, other, 6, 5, 3, 2, 1)
	require.Equal(t, allParts, f.large.ListPartIndexes(t, other))
	require.Empty(t, ListKeys(t, f.store, ""))

	version := f.large.CompleteUpload(t, other)
	f.large.RequireCompletionError(t, f.writer, store.ErrIncomplete)
	require.NoError(t, f.store.FinishJob(t.Context(), JobID))
	require.Equal(t, version, RequireObject(t, f.store, f.large.Object).Version)
}

func testMissingPart(t *testing.T, f fixture) {
	f.large.PutParts(t, f.writer, 0, 1, 2, 3, 3, 5, 6, 7)
	requireOnlyPartMissing(t, f, 4, []int{0, 1, 2, 3, 5, 6, 7})
}

// requireOnlyPartMissing requires that the upload is published only after the part at missingIndex is staged.
func requireOnlyPartMissing(t *testing.T, f fixture, missingIndex int, stagedIndexes []int) {
	f.large.RequireCompletionError(t, f.writer, store.ErrIncomplete)
	RequireMissing(t, f.store, f.large.Upload.Source.Key)
	require.Equal(t, stagedIndexes, f.large.ListPartIndexes(t, f.writer))
	f.large.PutParts(t, f.writer, missingIndex)
	f.large.CompleteUpload(t, f.writer)
	RequireObject(t, f.store, f.large.Object)
}

// putCorruptPart allows a store to verify a part either when it is staged or when the upload is completed.
func putCorruptPart(t *testing.T, f fixture, index int) {
	part, content := f.large.GetPart(index)
	if err := f.writer.PutPart(t.Context(), f.large.Upload, part, store.Bytes(corruptContent(content))); err != nil {
		require.ErrorIs(t, err, store.ErrCorrupt)
	}
}

func testCorruptPart(t *testing.T, f fixture) {
	f.large.PutParts(t, f.writer, allParts[1:]...)
	putCorruptPart(t, f, 0)
	requireOnlyPartMissing(t, f, 0, allParts[1:])
}

// streamedBytes implements store.StreamedContent with the digest of part, whatever its bytes are.
type streamedBytes struct {
	store.Bytes
	part store.Part
}

func (s streamedBytes) GetChecksums() (checksum.Digest, []byte) {
	crc := checksum.CRC32C.NewHash()
	crc.Write(s.Bytes)
	return s.part.Digest, crc.Sum(nil)
}

// StreamPart streams content as the part at index. writer must be a store.PartStreamer.
func (m Multipart) StreamPart(t testing.TB, writer store.Writer, index int, content []byte) error {
	part, _ := m.GetPart(index)
	return writer.(store.PartStreamer).StreamPart(t.Context(), m.Upload,
		store.Part{Offset: part.Offset, Length: part.Length}, streamedBytes{content, part})
}

func testStreamedPart(t *testing.T, f fixture) {
	if streamer, isStreamer := f.writer.(store.PartStreamer); !isStreamer || !streamer.CanStreamParts() {
		return
	}
	for _, index := range allParts[1:] {
		_, content := f.large.GetPart(index)
		require.NoError(t, f.large.StreamPart(t, f.writer, index, content))
	}
	_, content := f.large.GetPart(0)
	require.ErrorIs(t, f.large.StreamPart(t, f.writer, 0, corruptContent(content)), store.ErrCorrupt)
	requireOnlyPartMissing(t, f, 0, allParts[1:])
}

func testUploadIdentity(t *testing.T, f fixture) {
	newer := f.large
	newer.Upload.Source.Version += "-newer"
	f.large.PutParts(t, f.writer, allParts[:4]...)
	newer.PutParts(t, f.writer, allParts[4:]...)
	f.large.RequireCompletionError(t, f.writer, store.ErrIncomplete)
	newer.RequireCompletionError(t, f.writer, store.ErrIncomplete)
}

func testMisalignedPart(t *testing.T, f fixture) {
	valid, content := f.large.GetPart(1)
	for _, part := range []store.Part{
		{Offset: valid.Offset + 1, Length: valid.Length},
		{Offset: valid.Offset, Length: valid.Length - 1},
		{Offset: -valid.Offset, Length: valid.Length},
		{Offset: 8 * valid.Offset, Length: valid.Length},
	} {
		RequireObjectError(t, f.writer.PutPart(t.Context(), f.large.Upload, part, store.Bytes(content[:part.Length])),
			f.large.Upload.Source.Key)
	}
	require.Empty(t, f.large.ListPartIndexes(t, f.writer))
}

func testLatePart(t *testing.T, f fixture) {
	f.large.PutParts(t, f.writer, allParts...)
	version := f.large.CompleteUpload(t, f.writer)
	f.large.PutParts(t, f.writer, 2)
	putCorruptPart(t, f, 3)
	require.Equal(t, version, RequireObject(t, f.store, f.large.Object).Version)
}

func testAbortUpload(t *testing.T, f fixture) {
	f.large.PutParts(t, f.writer, 0, 1)
	for range 2 {
		require.NoError(t, f.writer.AbortUpload(t.Context(), f.large.Upload))
		require.Empty(t, f.large.ListPartIndexes(t, f.writer))
	}
}

// requireFenced requires that the first gateway can neither publish nor open another writer.
func requireFenced(t *testing.T, f fixture) {
	_, err := f.store.OpenWriter(t.Context(), JobID, firstGatewayID)
	require.ErrorIs(t, err, store.ErrFenced)
	_, err = f.writer.PutObjects(t.Context(), f.objects)
	require.ErrorIs(t, err, store.ErrFenced)
	f.large.RequireCompletionError(t, f.writer, store.ErrFenced)
	require.Empty(t, ListKeys(t, f.store, ""))
}

func testFenceWriter(t *testing.T, f fixture) {
	f.large.PutParts(t, f.writer, allParts...)
	for _, gatewayID := range []string{firstGatewayID, firstGatewayID, "unopened"} {
		require.NoError(t, f.store.FenceWriter(t.Context(), JobID, gatewayID))
	}
	requireFenced(t, f)
	_, err := f.store.OpenWriter(t.Context(), JobID, "unopened")
	require.ErrorIs(t, err, store.ErrFenced)
	f.large.CompleteUpload(t, OpenWriter(t, f.store, "gateway-2"))
}

func testFinishJob(t *testing.T, f fixture) {
	f.large.PutParts(t, f.writer, allParts...)
	for range 2 {
		require.NoError(t, f.store.FinishJob(t.Context(), JobID))
		requireFenced(t, f)
	}
	_, err := f.store.OpenWriter(t.Context(), JobID, "unopened")
	require.ErrorIs(t, err, store.ErrFenced)

	nextJobWriter, err := f.store.OpenWriter(t.Context(), "next-job", firstGatewayID)
	require.NoError(t, err)
	defer nextJobWriter.Close()
	require.Empty(t, f.large.ListPartIndexes(t, nextJobWriter))
	PutObjects(t, nextJobWriter, f.objects[0])
	if lister, isLister := f.store.(store.JobLister); isLister {
		jobIDs, err := lister.ListOpenJobs(t.Context())
		require.NoError(t, err)
		require.Equal(t, []string{"next-job"}, jobIDs)
	}
}
