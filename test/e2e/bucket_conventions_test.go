package e2e

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

func TestArchiveTiersOfIntelligentTieringCountAsArchived(t *testing.T) {
	f, proxy := newProxiedSourceFixture(t, map[string][]byte{"a/data": {1}, "a/done": {2}, "b/data": {3}, "b/done": {4}})
	archive := &bucketserver.S3Archive{}
	archive.SetTier("/data/run/a/data", bucketserver.TierDeepArchiveAccess)
	archive.SetTier("/data/run/b/data", bucketserver.TierFrequentAccess)
	proxy.SetHandler(archive.HandleExchange)
	expected := map[string]string{"a/data": "failed", "a/done": "pending", "b/data": "pending", "b/done": "pending"}
	require.Equal(t, expected, f.getStatuses(f.runCopy(1, "--max-cost", "1", "--dry-run"), 0))
	expected = map[string]string{"a/data": "deferred", "a/done": "deferred", "b/data": "copied", "b/done": "copied"}
	job := f.runCopy(0, "--max-cost", "1", "--archived", "skip", "--publish-last", "done")
	require.Equal(t, expected, f.getStatuses(job, 0))
}

func TestEmptyObjectWithKeysBelowItIsADirectory(t *testing.T) {
	f := newFixture(t)
	server := bucketserver.StartForTest(t, "gs", "source")
	require.NoError(t, server.CreateBucket(f.Ctx, "data"))
	source, err := server.OpenBucket(f.Ctx, "data")
	require.NoError(t, err)
	contents := map[string]string{
		"lane1":     "",
		"lane1.txt": "1",
		"lane1/a":   "",
		"lane1/a/b": "2",
		"lane2":     "",
		"lane2-x":   "",
	}
	for key, content := range contents {
		require.NoError(t, source.PutObject(f.Ctx, "run/"+key, []byte(content), nil))
	}
	f.source, f.CLI.Environment = "gs://data/run", server.ListEnvironment()
	// A marker whose keys are all excluded must not become a file, which would fail them in the next job.
	for _, flags := range [][]string{{"--exclude", "b"}, {"--delete"}, {"--delete"}} {
		require.Equal(t, "done", f.runCopy(0, append(flags, "--max-cost", "1")...).State)
	}
	for _, key := range []string{"lane1.txt", "lane1/a/b", "lane2", "lane2-x"} {
		actual, err := os.ReadFile(filepath.Join(f.destinations[0], key))
		require.NoError(t, err)
		require.Equal(t, contents[key], string(actual))
	}
}

func TestAzureBlobInSeveralBlocksHasEveryKnownMD5(t *testing.T) {
	f := newBucketFixture(t)
	sums := map[string]string{}
	for _, key := range []string{"etag", "listed", "metadata", "unknown"} {
		content := storetest.GenerateObject(key, 9*units.MiB).Content
		f.writeSourceFile(key, content)
		sums[key] = fmt.Sprintf("%x", md5.Sum(content))
	}
	f.runRclone("copy", f.source, "s3:data/run", "--include", "etag")
	f.runRclone("copy", f.source, "s3:data/run", "--include", "metadata", "--s3-upload-cutoff", "5M")
	f.uploadSource("--ignore-existing")
	listPath := filepath.Join(t.TempDir(), "MD5SUMS")
	require.NoError(t, os.WriteFile(listPath, []byte(sums["listed"]+"  listed\n"), 0o600))
	f.requireBucketsDone(f.runCopy(0, "--max-cost", "5", "--checksums", listPath))
	sums["unknown"], sums["metadata"] = "", "" // Nothing has verified the md5chksum of an object in parts.
	for key, expected := range sums {
		require.Equal(t, expected, strings.TrimSpace(f.runRclone("lsf", "--format", "h", "az:data/copy/"+key)), key)
	}
}

func TestArchivedObjectIsAdoptedOnlyIfItsProviderShowsThatItIsEqual(t *testing.T) {
	bucketserver.SkipWithoutRclone(t)
	f := newFixture(t)
	server := bucketserver.StartForTest(t, bucketserver.MinIO, "west")
	require.NoError(t, server.CreateBucket(f.Ctx, "data"))
	proxy, archive := server.StartProxy(t), &bucketserver.S3Archive{}
	f.CLI.Environment, f.destinations = server.ListEnvironment(), []string{"s3://data/copy"}
	sizes := map[string]int{"whole": 100, "parts": 11 << 20, "other-whole": 100, "other-parts": 11 << 20}
	for key, size := range sizes {
		f.writeSourceFile(key, bytes.Repeat([]byte(key[:1]), size))
		archive.SetTier("/data/copy/"+key, bucketserver.TierDeepArchive)
	}
	f.runRclone("copy", f.source, "s3:data/copy", "--s3-upload-cutoff", "5M")
	for _, key := range []string{"other-whole", "other-parts"} {
		f.writeSourceFile(key, append(bytes.Repeat([]byte(key[:1]), sizes[key]-1), 0))
	}
	proxy.SetHandler(archive.HandleExchange)
	f.CLI.Environment = proxy.ListEnvironment()
	expected := map[string]string{"whole": "adopted", "parts": "adopted", "other-whole": "failed", "other-parts": "failed"}
	require.Equal(t, expected, f.getStatuses(f.runCopy(1, "--max-cost", "1"), 0))

	f.destinations[0] = "s3://data/second"
	f.runRclone("copy", f.source, "s3:data/second", "--include", "whole")
	archive.SetTier("/data/second/whole", bucketserver.TierGlacier)
	expected = map[string]string{"whole": "adopted", "parts": "copied", "other-whole": "copied", "other-parts": "copied"}
	require.Equal(t, expected, f.getStatuses(f.runCopy(0, "--max-cost", "1", "--existing", "replace"), 0))
}
