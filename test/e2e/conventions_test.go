package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/harness"
)

func requireContent(t *testing.T, expected string, pathComponents ...string) {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(pathComponents...))
	require.NoError(t, err)
	require.Equal(t, expected, string(content))
}

func TestOnlyNewFileIsSentToAnArchivedDestination(t *testing.T) {
	for _, scheme := range []string{"s3", "az"} {
		t.Run(scheme, func(t *testing.T) {
			f := newFixture(t)
			for key, content := range generateObjects() {
				f.writeSourceFile(key, content)
			}
			b := f.startProxiedBucket(scheme)
			locations := []string{sourceRegion + "=" + f.source, b.formatLocation("copy")}
			f.copyLocations(0, locations...)
			archivedVersions, err := b.direct.ListVersions(f.Ctx)
			require.NoError(t, err)
			b.SetHandler(func(e *bucketserver.Exchange) {
				isDownload := e.IsDownload()
				e.ForwardRequest()
				_, key, _ := strings.Cut(e.Request.URL.Path, "/data/")
				version := strings.Trim(archivedVersions[key], `"`)
				if isDownload && version != "" && version == strings.Trim(e.Header.Get("ETag"), `"`) {
					e.Status = http.StatusConflict
					e.Header = http.Header{"X-Ms-Error-Code": {"BlobArchived"}}
					e.Body = []byte("<Error><Code>InvalidObjectState</Code></Error>")
				}
			})
			f.writeSourceFile("added", []byte("content"))
			require.EqualValues(t, len("content"), f.copyLocations(0, locations...).Destinations[0].BytesNeeded)
			f.writeSourceFile("lane1/tile1", make([]byte, 300))
			require.EqualValues(t, 300, f.copyLocations(0, locations...).Destinations[0].BytesNeeded)
			b.requireObjects("copy", map[string][]byte{"added": []byte("content"), "lane1/tile1": make([]byte, 300)})
		})
	}
}

func TestOneObjectsMetadataOrHoldDoesNotPauseTheJob(t *testing.T) {
	f := newFixture(t)
	source := f.startProxiedBucket("gs")
	require.NoError(t, source.direct.PutObject(f.Ctx, "run/key", []byte{1}, map[string]string{"site": "Zürich"}))
	source.putObjects(map[string][]byte{"held": {2, 3}})
	destination := f.startProxiedBucket("az")
	destination.putObjects(map[string][]byte{"held": {4}})
	var writtenSite atomic.Value
	destination.SetHandler(func(e *bucketserver.Exchange) {
		if site := e.Request.Header.Get("X-Ms-Meta-Site"); site != "" {
			writtenSite.Store(site)
		}
		isHeld := strings.HasSuffix(e.Request.URL.Path, "held") && e.IsUpload() && e.Request.Header.Get("If-Match") != ""
		e.Status = http.StatusForbidden
		if !isHeld {
			e.ForwardRequest()
		}
	})
	job := f.copyLocations(1, source.formatLocation("run"), destination.formatLocation("run"))
	require.EqualValues(t, 1, job.ObjectsFailed)
	require.Equal(t, "=?UTF-8?q?Z=C3=BCrich?=", writtenSite.Load())
	destination.requireObjects("run", map[string][]byte{"key": {1}, "held": {4}})
}

func TestAzureDirectoryMarkersBecomeDirectories(t *testing.T) {
	f := newFixture(t)
	source := f.startProxiedBucket("az")
	for _, name := range []string{"run", "run/lane1", "run/lane1.old", "run/lane2"} {
		require.NoError(t, source.direct.PutObject(f.Ctx, name, nil, map[string]string{"hdi_isfolder": "true"}))
	}
	source.putObjects(map[string][]byte{"lane1/tile": []byte("tile"), "lane1.md5": []byte("sum")})
	for range 2 {
		require.EqualValues(t, 5,
			f.copyLocations(0, source.formatLocation("run"), "gcp:west="+f.destinations[0]).ObjectsTotal)
	}
	requireContent(t, "tile", f.destinations[0], "lane1/tile")
	require.DirExists(t, filepath.Join(f.destinations[0], "lane1.old"))
	require.DirExists(t, filepath.Join(f.destinations[0], "lane2"))
}

func TestLinksThatLeaveTheSourceAreReportedOrFollowed(t *testing.T) {
	f := newFixture(t)
	workDirectory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(workDirectory, "output"), []byte("content"), 0o644))
	require.NoError(t, os.Symlink(filepath.Join(workDirectory, "output"), filepath.Join(f.source, "file")))
	require.NoError(t, os.Symlink(workDirectory, filepath.Join(f.source, "directory")))
	result := f.RequireExitCode(0, f.buildCopyArguments("--max-cost", "1")...)
	require.Regexp(t, `file.* leads outside the copy.*--copy-links`, result.Stdout)

	f.destinations = []string{filepath.Join(t.TempDir(), "copy")}
	require.NoError(t, os.Symlink("..", filepath.Join(f.source, "cycle")))
	require.NoError(t, os.Symlink("missing", filepath.Join(f.source, "dangling")))
	expected := map[string]string{"cycle/": "failed", "dangling": "failed", "directory/output": "copied", "file": "copied"}
	require.Equal(t, expected, f.getStatuses(f.runCopy(1, "--max-cost", "1", "--copy-links"), 0))
	require.NoError(t, os.RemoveAll(workDirectory))
	requireContent(t, "content", f.destinations[0], "file")
	requireContent(t, "content", f.destinations[0], "directory/output")
}

func TestSourceMayNameOneObject(t *testing.T) {
	f := newFixture(t)
	f.writeSourceFile("other", nil)
	f.copyLocations(0, sourceRegion+"="+f.writeSourceFile("a[1].bam", []byte("file")), "gcp:west="+f.source+"/copy")
	requireContent(t, "file", f.source, "copy/a[1].bam")
	require.NoFileExists(t, filepath.Join(f.source, "copy/other"))

	f.CLI.StateDirectory += "-buckets"
	for _, scheme := range bucketserver.Schemes {
		b := f.startProxiedBucket(scheme)
		b.putObjects(map[string][]byte{scheme: []byte("object"), scheme + ".md5": {1}})
		job := f.copyLocations(0, b.formatLocation("run/"+scheme), "gcp:west="+f.destinations[0])
		require.EqualValues(t, 1, job.ObjectsTotal)
		requireContent(t, "object", f.destinations[0], scheme)
	}
}

func TestModificationTimesAndContentTypesFollowEachStoresConvention(t *testing.T) {
	f := newBucketFixture(t)
	modTime := time.Date(2001, time.June, 2, 3, 4, 5, 600, time.UTC)
	for key, content := range map[string][]byte{"report.html": {1}, "large.pdf": generateObjects()["large"]} {
		require.NoError(t, os.Chtimes(f.writeSourceFile(key, content), modTime, modTime))
	}
	requireConventions := func(locations ...string) {
		f.copyLocations(0, locations...)
		for _, location := range locations[1:] {
			url := bucketserver.FormatRemote(location[strings.Index(location, "=")+1:])
			listing := f.runRclone("lsf", "--files-only", "--format", "tm", url)
			require.Regexp(t, `^2001-06.*application/pdf\n2001-06.*text/html`, listing, location)
		}
	}
	requireConventions(sourceRegion+"="+f.source, "s3://data/first", "gs://data/first", "az://data/first")
	f.uploadSource()
	requireConventions(f.source, "gs://data/second", "az://data/second", "gcp:west="+t.TempDir())
	requireConventions("az://data/second", "s3://data/third")
}

func TestReplacedObjectsAreCountedSkippedOrRefused(t *testing.T) {
	type counts struct {
		Existing int `json:"objects_existing"`
		Replaced int `json:"objects_replaced"`
		New      int `json:"objects_new"`
	}
	f := newFixture(t)
	f.destinations = f.destinations[:1]
	requireCounts := func(expected counts, expectedContent string, expectedExitCode int, flags ...string) {
		arguments := f.buildCopyArguments(append(flags, "--max-cost", "1")...)
		job := harness.RequireDocument[struct{ Destinations []counts }](f, expectedExitCode, arguments...)
		require.Equal(t, expected, job.Destinations[0], flags)
		requireContent(t, expectedContent, f.destinations[0], "same-size")
	}
	for _, key := range []string{"equal", "same-size", "other-size"} {
		f.writeSourceFile(key, []byte("old"))
	}
	requireCounts(counts{New: 3}, "old", 0)
	f.source = t.TempDir()
	for key, content := range map[string]string{
		"equal": "old", "same-size": "new", "other-size": "newer", "added": "new",
	} {
		f.writeSourceFile(key, []byte(content))
	}
	requireCounts(counts{Existing: 2, Replaced: 2, New: 1}, "old", 0, "--dry-run", "--existing", "replace")
	requireCounts(counts{Existing: 2, New: 1}, "old", 1, "--dry-run")
	requireCounts(counts{Existing: 2, New: 1}, "old", 0, "--existing", "skip")
	requireCounts(counts{Existing: 2}, "old", 1, "--existing", "fail")
	requireCounts(counts{Existing: 2}, "old", 1)
	requireCounts(counts{Existing: 2, Replaced: 2}, "new", 0, "--existing", "replace")
}
