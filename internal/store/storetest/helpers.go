package storetest

import (
	"errors"
	"iter"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

// JobID is the job of the writers that OpenWriter returns.
const JobID = "job"

// OpenWriter opens a writer that is closed when the test ends.
func OpenWriter(t testing.TB, destination store.Store, gatewayID string) store.Writer {
	t.Helper()
	writer, err := destination.OpenWriter(t.Context(), JobID, gatewayID)
	require.NoError(t, err)
	t.Cleanup(func() { writer.Close() })
	return writer
}

// NewObject returns a file with the given content.
func NewObject(key string, content []byte) store.WholeObject {
	source := store.Object{Key: key, Size: units.Bytes(len(content)), Version: "source-version"}
	return store.WholeObject{Source: source, Checksum: checksum.HashObject(content), Content: content}
}

// GenerateObject returns a file whose pseudorandom content is seeded by key.
func GenerateObject(key string, size units.Bytes) store.WholeObject {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8(checksum.HashObject([]byte(key))).Read(content)
	return NewObject(key, content)
}

// PutObjects publishes objects and requires that all succeed.
func PutObjects(t testing.TB, writer store.Writer, objects ...store.WholeObject) []store.PutResult {
	t.Helper()
	results, err := writer.PutObjects(t.Context(), objects)
	require.NoError(t, err)
	require.Len(t, results, len(objects))
	for _, result := range results {
		require.NoError(t, result.Err)
	}
	return results
}

// Multipart is an object that is written in parts.
type Multipart struct {
	Object store.WholeObject
	Upload store.Upload
}

// SplitObject returns the upload of object in parts of partSize.
func SplitObject(object store.WholeObject, partSize units.Bytes) Multipart {
	return Multipart{
		Object: object, Upload: store.Upload{Source: object.Source, Attributes: object.Attributes, PartSize: partSize},
	}
}

// GetPart returns the part at index and its content.
func (m Multipart) GetPart(index int) (store.Part, []byte) {
	offset := units.Bytes(index) * m.Upload.PartSize
	content := m.Object.Content[offset:min(offset+m.Upload.PartSize, m.Upload.Source.Size)]
	return store.Part{
		Offset: offset, Length: units.Bytes(len(content)), Digest: checksum.HashPart(content, offset),
	}, content
}

// PutParts stages the parts at indexes and requires that all succeed.
func (m Multipart) PutParts(t testing.TB, writer store.Writer, indexes ...int) {
	t.Helper()
	for _, index := range indexes {
		part, content := m.GetPart(index)
		require.NoError(t, writer.PutPart(t.Context(), m.Upload, part, store.Bytes(content)))
	}
}

// ListPartIndexes returns the indexes of the staged parts, and requires that their lengths and digests are correct.
func (m Multipart) ListPartIndexes(t testing.TB, writer store.Writer) []int {
	t.Helper()
	parts, err := writer.ListParts(t.Context(), m.Upload)
	require.NoError(t, err)
	var indexes []int
	for _, part := range parts {
		index := int(part.Offset / m.Upload.PartSize)
		expected, _ := m.GetPart(index)
		require.Equal(t, expected, part)
		indexes = append(indexes, index)
	}
	return indexes
}

// CompleteUpload requires that the upload completes with the object's checksum, and returns the published version.
func (m Multipart) CompleteUpload(t testing.TB, writer store.Writer) store.Version {
	t.Helper()
	version, digest, err := writer.CompleteUpload(t.Context(), m.Upload)
	require.NoError(t, err)
	require.Equal(t, m.Object.Checksum, digest)
	return version
}

// RequireCompletionError requires that CompleteUpload fails with expected.
func (m Multipart) RequireCompletionError(t testing.TB, writer store.Writer, expected error) {
	t.Helper()
	_, _, err := writer.CompleteUpload(t.Context(), m.Upload)
	require.ErrorIs(t, err, expected)
}

// RequireObject requires that the store holds expected, and returns its description.
func RequireObject(t testing.TB, s store.Store, expected store.WholeObject) store.Object {
	t.Helper()
	object, err := s.Stat(t.Context(), expected.Source.Key)
	require.NoError(t, err)
	require.Equal(t, expected.Source.Size, object.Size)
	digest, err := store.HashObject(t.Context(), s, object)
	require.NoError(t, err)
	require.Equal(t, expected.Checksum, digest)
	return object
}

// RequireMissing requires that the store does not hold key.
func RequireMissing(t testing.TB, s store.Store, key string) {
	t.Helper()
	_, err := s.Stat(t.Context(), key)
	require.ErrorIs(t, err, store.ErrNotFound)
}

// RequireObjectError requires that err is a permanent failure of key.
func RequireObjectError(t testing.TB, err error, key string) {
	t.Helper()
	objectErr, ok := errors.AsType[*store.ObjectError](err)
	require.True(t, ok, "key %q: expected *store.ObjectError, got %v", key, err)
	require.Equal(t, key, objectErr.Key)
}

// CollectItems returns all items of a listing and requires that it yields no error.
func CollectItems[T any](t testing.TB, listing iter.Seq2[T, error]) []T {
	t.Helper()
	items := []T{}
	for item, err := range listing {
		require.NoError(t, err)
		items = append(items, item)
	}
	return items
}

// ListKeys returns the keys that follow startAfter and requires that the listing yields no error.
func ListKeys(t testing.TB, s store.Store, startAfter string) []string {
	t.Helper()
	keys := []string{}
	for _, object := range CollectItems(t, s.List(t.Context(), store.KeyRange{StartAfter: startAfter})) {
		keys = append(keys, object.Key)
	}
	return keys
}
