package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopyWithoutAReceiptIsAdoptedOnlyWithEqualMetadata(t *testing.T) {
	f := newFixture(t)
	source := f.startProxiedBucket("s3")
	b := f.startProxiedBucket("az")
	content := []byte("content")
	for key, metadata := range map[string]map[string]string{
		"equal": {"consent": "withdrawn"}, "other": {"consent": "granted"}, "missing": nil,
		"extra": {"consent": "withdrawn", "sample": "B7"}, "rclone": {"consent": "withdrawn", "mtime": "1700000000"},
	} {
		require.NoError(t, source.direct.PutObject(f.Ctx, "run/"+key, content, map[string]string{"consent": "withdrawn"}))
		require.NoError(t, b.direct.PutObject(f.Ctx, "copy/"+key, content, metadata))
	}
	job := f.copyLocations(1, source.formatLocation("run"), b.formatLocation("copy"))
	require.Equal(t, map[string]string{
		"equal": "adopted", "rclone": "adopted", "other": "failed", "missing": "failed", "extra": "failed",
	}, f.getStatuses(job, 1))
	job = f.copyLocations(0, source.formatLocation("run"), b.formatLocation("copy"), "--existing", "replace")
	require.Equal(t, map[string]string{
		"equal": "unchanged", "rclone": "unchanged", "other": "copied", "missing": "copied", "extra": "copied",
	}, f.getStatuses(job, 1))
}

func TestCopyWhoseMetadataWasEditedIsKept(t *testing.T) {
	f := newFixture(t)
	source, b := f.startProxiedBucket("s3"), f.startProxiedBucket("az")
	content := []byte("content")
	for _, key := range []string{"edited", "rewritten"} {
		require.NoError(t, source.direct.PutObject(f.Ctx, "run/"+key, content, map[string]string{"sample": "B7"}))
	}
	requireStatuses := func(expectedExitCode int, expected map[string]string, flags ...string) {
		job := f.copyLocations(expectedExitCode, append(flags, source.formatLocation("run"), b.formatLocation("copy"))...)
		require.Equal(t, expected, f.getStatuses(job, 1))
	}
	requireStatuses(0, map[string]string{"edited": "copied", "rewritten": "copied"})
	require.NoError(t,
		b.direct.PutObject(f.Ctx, "copy/edited", content, map[string]string{"sample": "B7", "qc": "passed"}))
	require.NoError(t, b.direct.PutObject(f.Ctx, "copy/rewritten", content, map[string]string{"sample": "B7"}))
	requireStatuses(1, map[string]string{"edited": "failed", "rewritten": "adopted"})
	requireStatuses(0, map[string]string{"edited": "copied", "rewritten": "unchanged"}, "--existing", "replace")
}

func TestCopyOfAFileWhoseMetadataWasEditedIsKept(t *testing.T) {
	f := newFixture(t)
	b := f.startProxiedBucket("az")
	keys := []string{"changed", "removed", "rewritten", "same"}
	f.writeSourceKeys(keys...)
	copyFiles := func(expectedExitCode int) map[string]string {
		return f.getStatuses(
			f.copyLocations(expectedExitCode, sourceRegion+"="+f.source, b.formatLocation("copy"), "--delete"), 1)
	}
	copyFiles(0)
	for _, key := range keys {
		metadata := map[string]string{"qc": "passed"}
		if key == "rewritten" {
			metadata = nil
		}
		require.NoError(t, b.direct.PutObject(f.Ctx, "copy/"+key, []byte(key), metadata))
	}
	f.writeSourceFile("changed", []byte("new content"))
	f.writeSourceFile("rewritten", []byte("new content"))
	f.removeMatches(f.source, "removed")
	require.Equal(t, map[string]string{
		"changed": "failed", "removed": "removed_at_source", "rewritten": "copied", "same": "failed",
	}, copyFiles(1))
}
