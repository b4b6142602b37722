package storetest

import (
	"errors"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

func testPublishedObjects(t *testing.T, f fixture) {
	require.Empty(t, ListKeys(t, f.store, ""))
	results := PutObjects(t, f.writer, f.objects...)
	listed := CollectItems(t, f.store.List(t.Context(), store.KeyRange{}))
	require.Len(t, listed, len(f.objects))
	for i, expected := range f.objects {
		require.Equal(t, expected.Source.Key, listed[i].Key)
		require.Equal(t, results[i].Version, listed[i].Version)
		require.Equal(t, results[i].Version, RequireObject(t, f.store, expected).Version)
		keys := store.KeyRange{StartAfter: listed[i].Key}
		require.Equal(t, listed[i+1:], CollectItems(t, f.store.List(t.Context(), keys)))
		keys = store.KeyRange{LastKey: listed[i].Key}
		require.Equal(t, listed[:i+1], CollectItems(t, f.store.List(t.Context(), keys)))
		keys = store.KeyRange{StartAfter: listed[0].Key, LastKey: listed[i].Key + " "}
		require.Equal(t, listed[1:i+1], CollectItems(t, f.store.List(t.Context(), keys)))
		offset := listed[i].Size / 3
		content := make([]byte, listed[i].Size/2)
		_, err := f.store.ReadRange(t.Context(), listed[i], offset, content)
		require.NoError(t, err)
		require.Equal(t, expected.Content[offset:][:len(content)], content)
	}
}

func testCorruptObject(t *testing.T, f fixture) {
	corrupt := f.objects[1]
	corrupt.Content = corruptContent(corrupt.Content)
	results, err := f.writer.PutObjects(t.Context(), []store.WholeObject{f.objects[0], corrupt})
	require.NoError(t, err)
	require.NoError(t, results[0].Err)
	require.ErrorIs(t, results[1].Err, store.ErrCorrupt)
	require.Equal(t, []string{f.objects[0].Source.Key}, ListKeys(t, f.store, ""))
}

func testConcurrentDuplicates(t *testing.T, f fixture) {
	var group errgroup.Group
	for _, writer := range []store.Writer{f.writer, f.writer, OpenWriter(t, f.store, "gateway-2")} {
		group.Go(func() error {
			results, err := writer.PutObjects(t.Context(), f.objects)
			for _, result := range results {
				err = errors.Join(err, result.Err)
			}
			return err
		})
		for _, index := range allParts {
			part, content := f.large.GetPart(index)
			group.Go(func() error { return writer.PutPart(t.Context(), f.large.Upload, part, store.Bytes(content)) })
		}
	}
	require.NoError(t, group.Wait())
	f.large.CompleteUpload(t, f.writer)
	RequireObject(t, f.store, f.large.Object)
	for _, expected := range f.objects {
		RequireObject(t, f.store, expected)
	}
}

func testReplacedObject(t *testing.T, f fixture) {
	previous := NewObject("key", []byte("old"))
	replacement := NewObject("key", []byte("new"))
	PutObjects(t, f.writer, previous)
	pinned := RequireObject(t, f.store, previous)
	PutObjects(t, f.writer, replacement)
	require.NotEqual(t, pinned.Version, RequireObject(t, f.store, replacement).Version)
	_, err := f.store.ReadRange(t.Context(), pinned, 0, make([]byte, 3))
	require.ErrorIs(t, err, store.ErrChanged)
	if reader, ok := f.store.(store.BlockReader); ok {
		_, err = reader.ReadBlocks(t.Context(), pinned, 0, 3, func(units.Bytes, []byte) {})
		require.ErrorIs(t, err, store.ErrChanged)
	}
}

// requireRoundTrip publishes keys, and requires that they are read back and listed in byte order.
func requireRoundTrip(t *testing.T, f fixture, keys ...string) {
	for _, key := range keys {
		PutObjects(t, f.writer, NewObject(key, []byte(key)))
	}
	slices.Sort(keys)
	require.Equal(t, keys, ListKeys(t, f.store, ""))
	for i, key := range keys {
		RequireObject(t, f.store, NewObject(key, []byte(key)))
		require.Equal(t, keys[i+1:], ListKeys(t, f.store, key))
	}
}

func testUnusualKeys(t *testing.T, f fixture) {
	for _, key := range f.unsupportedKeys {
		results, err := f.writer.PutObjects(t.Context(), []store.WholeObject{NewObject(key, []byte(key))})
		require.NoError(t, err)
		RequireObjectError(t, results[0].Err, key)
	}
	keys := []string{"control\x01", "new\nline", "100%25", "a+b", "a b", "back\\slash",
		"caf\u00e9", "cafe\u0301", "invalid\xff/\xfe", "nested/.hopcopy/x", ".hopcopy2"}
	requireRoundTrip(t, f, slices.DeleteFunc(keys, func(key string) bool {
		return slices.Contains(f.unsupportedKeys, key)
	})...)
}

func testByteOrder(t *testing.T, f fixture) {
	requireRoundTrip(t, f, "a/b", "a-b", "a.b", "a0", "a-/c", "a/b-/d", "B")
}

func testConflictingKeys(t *testing.T, f fixture) {
	var objects []store.WholeObject
	for _, key := range []string{"a//b", "a/b", "/c", "../d", "e", "e/f", "g/h", "g", "./i", ".hopcopy/x"} {
		objects = append(objects, NewObject(key, []byte(key)))
	}
	results, err := f.writer.PutObjects(t.Context(), objects)
	require.NoError(t, err)
	var publishedKeys []string
	for i, object := range objects {
		if results[i].Err != nil {
			RequireObjectError(t, results[i].Err, object.Source.Key)
		} else {
			publishedKeys = append(publishedKeys, RequireObject(t, f.store, object).Key)
		}
	}
	for _, keys := range [][]string{{"a/b"}, {"e", "e/f"}, {"g/h", "g"}} {
		if !f.hasUnorderedBatches {
			keys = keys[:1]
		}
		require.True(t, slices.ContainsFunc(keys, func(key string) bool { return slices.Contains(publishedKeys, key) }), keys)
	}
	require.ElementsMatch(t, publishedKeys, ListKeys(t, f.store, ""))
	_, err = f.store.ReadMetadata(t.Context(), "x")
	require.ErrorIs(t, err, store.ErrNotFound)
}

func testMetadata(t *testing.T, f fixture) {
	ctx := t.Context()
	_, err := f.store.ReadMetadata(ctx, "records/a/b")
	require.ErrorIs(t, err, store.ErrNotFound)
	require.Empty(t, CollectItems(t, f.store.ListMetadata(ctx, "records")))
	require.NoError(t, f.store.DeleteMetadata(ctx, "records/missing"))

	names := []string{"records/a-b", "records/a/b", "records/a0", "records2"}
	for _, name := range names {
		require.NoError(t, f.store.WriteMetadata(ctx, name, []byte("previous content")))
		require.NoError(t, f.store.WriteMetadata(ctx, name, []byte(name)))
		content, err := f.store.ReadMetadata(ctx, name)
		require.NoError(t, err)
		require.Equal(t, name, string(content))
	}
	require.Equal(t, names[:3], CollectItems(t, f.store.ListMetadata(ctx, "records")))
	require.Subset(t, CollectItems(t, f.store.ListMetadata(ctx, "")), names)
	require.Empty(t, ListKeys(t, f.store, ""))

	require.NoError(t, f.store.DeleteMetadata(ctx, "records/a"))
	require.NoError(t, f.store.DeleteMetadata(ctx, "records/a0"))
	require.Equal(t, names[:1], CollectItems(t, f.store.ListMetadata(ctx, "records")))
}

func testConcurrentCreate(t *testing.T, f fixture) {
	var group sync.WaitGroup
	errs := make([]error, 8)
	for i := range errs {
		group.Go(func() { errs[i] = f.store.CreateMetadata(t.Context(), "owner", []byte(strconv.Itoa(i))) })
	}
	group.Wait()
	content, err := f.store.ReadMetadata(t.Context(), "owner")
	require.NoError(t, err)
	require.Contains(t, errs, nil)
	for i, err := range errs {
		if strconv.Itoa(i) != string(content) {
			require.ErrorIs(t, err, store.ErrExists)
		}
	}
}
