package storetest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
)

// A publishFunc writes object with its Guard, KeepsExisting and ReplaceableVersion.
type publishFunc func(writer store.Writer, object store.WholeObject) store.PutResult

func testReplacingWrite(t *testing.T, f fixture) {
	checkReplacements(t, f, GenerateObject("key", 100), true,
		func(writer store.Writer, object store.WholeObject) store.PutResult {
			results, err := writer.PutObjects(t.Context(), []store.WholeObject{object})
			require.NoError(t, err)
			return results[0]
		})
}

func testReplacingCompletion(t *testing.T, f fixture) {
	partSize := f.large.Upload.PartSize
	checkReplacements(t, f, GenerateObject("key", partSize+1), false,
		func(writer store.Writer, object store.WholeObject) (result store.PutResult) {
			multipart := SplitObject(object, partSize)
			multipart.PutParts(t, writer, 0, 1)
			upload := multipart.Upload
			upload.KeepsExisting, upload.ReplaceableVersion = object.KeepsExisting, object.ReplaceableVersion
			result.Version, _, result.Err = writer.CompleteUpload(t.Context(), upload)
			require.NoError(t, writer.AbortUpload(t.Context(), upload))
			return result
		})
}

// checkReplacements publishes versions of template. With editsInGuard, the other write also overtakes the conditional one.
func checkReplacements(t *testing.T, f fixture, template store.WholeObject, editsInGuard bool, publish publishFunc) {
	other := OpenWriter(t, f.store, "gateway-2")
	key := template.Source.Key
	buildVersion := func(name string, replaceable store.Version) store.WholeObject {
		object := NewObject(key, GenerateObject(name, template.Source.Size).Content)
		object.Source.Version = store.Version(name)
		object.Source.Mode, object.Source.ModTime = 0o644, time.Unix(1e9, 0)
		object.KeepsExisting, object.ReplaceableVersion = replaceable != "", replaceable
		return object
	}
	requirePublished := func(writer store.Writer, object store.WholeObject) store.Version {
		t.Helper()
		result := publish(writer, object)
		require.NoError(t, result.Err)
		require.Equal(t, RequireObject(t, f.store, object).Version, result.Version)
		return result.Version
	}
	requireKept := func(object, kept store.WholeObject) {
		t.Helper()
		err := publish(f.writer, object).Err
		RequireObjectError(t, err, key)
		require.ErrorIs(t, err, store.ErrExists)
		RequireObject(t, f.store, kept)
	}

	first := requirePublished(other, buildVersion("first", ""))
	replacement := buildVersion("second", first)
	second := requirePublished(f.writer, replacement)
	require.Equal(t, second, requirePublished(other, replacement), "a repeated write keeps the version")
	requireKept(buildVersion("stale", first), replacement)

	edit := buildVersion("edit", "")
	overtaken := buildVersion("third", second)
	if editsInGuard {
		overtaken.Guard = buildDelayingGuard(func() { requirePublished(other, edit) })
	} else {
		requirePublished(other, edit)
	}
	requireKept(overtaken, edit)

	edited := RequireObject(t, f.store, edit).Version
	require.NoError(t, other.DeleteObject(t.Context(), store.Deletion{Key: key, Version: edited}))
	requirePublished(f.writer, buildVersion("after the deletion", edited))
}
