package storetest

import (
	"errors"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
)

func testFencedMetadata(t *testing.T, f fixture) {
	ctx := t.Context()
	requireContent := func(name, expected string) {
		content, err := f.store.ReadMetadata(ctx, name)
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	}
	for _, content := range []string{"first", "second"} {
		require.NoError(t, f.writer.WriteMetadata(ctx, "directory/file", []byte(content)))
		require.NoError(t, f.writer.WriteRevocableMetadata(ctx, "marker", []byte(content)))
		requireContent("directory/file", content)
		requireContent("marker", content)
	}
	for _, name := range []string{"directory", "marker", "absent"} {
		require.NoError(t, f.writer.DeleteMetadata(ctx, name))
	}
	require.Empty(t, CollectItems(t, f.store.ListMetadata(ctx, "directory")))

	require.NoError(t, f.writer.WriteMetadata(ctx, "kept", []byte("before")))
	require.NoError(t, f.store.FenceWriter(ctx, JobID, firstGatewayID))
	require.ErrorIs(t, f.writer.WriteMetadata(ctx, "kept", []byte("after")), store.ErrFenced)
	require.ErrorIs(t, f.writer.DeleteMetadata(ctx, "kept"), store.ErrFenced)
	require.ErrorIs(t, f.writer.WriteRevocableMetadata(ctx, "marker", []byte("after")), store.ErrFenced)
	requireContent("kept", "before")
	_, err := f.store.ReadMetadata(ctx, "marker")
	require.ErrorIs(t, err, store.ErrNotFound)
}

func testPreparedMetadata(t *testing.T, f fixture) {
	ctx := t.Context()
	preparer := store.GetPreparer(f.writer)
	listNames := func() []string { return CollectItems(t, f.store.ListMetadata(ctx, "root")) }
	prepareDeletions := func() []store.PreparedChange {
		for _, name := range []string{"root/directory/file", "root/file"} {
			require.NoError(t, f.writer.WriteMetadata(ctx, name, nil))
		}
		deleteDirectory, err := preparer.PrepareDirectoryDeletion(ctx, "root/directory")
		require.NoError(t, err)
		deleteFile, err := preparer.PrepareFileDeletion(ctx, "root/file")
		require.NoError(t, err)
		require.Len(t, listNames(), 2)
		return []store.PreparedChange{deleteDirectory, deleteFile}
	}
	for _, deletion := range prepareDeletions() {
		require.NoError(t, deletion(ctx))
	}
	errWait := errors.New("an earlier write has failed")
	require.ErrorIs(
		t,
		preparer.WriteRevocableAfter(ctx, "root/marker", []byte("a"), func() error { return errWait }),
		errWait,
	)
	require.Empty(t, listNames())

	deletions := prepareDeletions()
	fenceWriter := sync.OnceValue(func() error { return f.store.FenceWriter(ctx, JobID, firstGatewayID) })
	require.ErrorIs(t, preparer.WriteRevocableAfter(ctx, "root/marker", []byte("b"), fenceWriter), store.ErrFenced)
	for _, deletion := range deletions {
		require.ErrorIs(t, deletion(ctx), store.ErrFenced)
	}
	require.Equal(t, []string{"root/directory/file", "root/file"}, listNames())
}

func testDeleteObject(t *testing.T, f fixture) {
	ctx := t.Context()
	deleted := GenerateObject("a/b/deleted", 1)
	kept := GenerateObject("kept", 2)
	results := PutObjects(t, f.writer, deleted, kept)
	require.ErrorIs(t, f.writer.DeleteObject(ctx, store.Deletion{Key: "kept", Version: results[0].Version}),
		store.ErrChanged)
	for range 2 {
		require.NoError(t, f.writer.DeleteObject(ctx, store.Deletion{Key: "a/b/deleted", Version: results[0].Version}))
	}
	require.NoError(t, f.store.FenceWriter(ctx, JobID, firstGatewayID))
	require.ErrorIs(t, f.writer.DeleteObject(ctx, store.Deletion{Key: "kept", Version: results[1].Version}),
		store.ErrFenced)
	require.Equal(t, []string{"kept"}, ListKeys(t, f.store, ""))
}
