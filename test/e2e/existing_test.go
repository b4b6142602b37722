package e2e

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/harness"
)

// isDataWrite reports whether a request to S3 writes below "run", but not to its metadata directory.
func isDataWrite(e *bucketserver.Exchange) bool {
	path := e.Request.URL.Path
	isWrite := e.Request.Method == http.MethodPut || e.Request.Method == http.MethodPost
	return isWrite && strings.Contains(path, "/run/") && !strings.Contains(path, "/.hopcopy/")
}

// createObjectsAfterListing returns a bucket in which each key of existing appears just before the job writes it.
func (f *fixture) createObjectsAfterListing(existing map[string][]byte) proxiedBucket {
	f.writeReusedFiles("a", "b")
	f.writeSourceFile("small", []byte("new"))
	destination := f.startProxiedBucket("s3")
	var createdKeys sync.Map
	destination.SetHandler(func(e *bucketserver.Exchange) {
		_, key, _ := strings.Cut(e.Request.URL.Path, "/run/")
		if content, isExisting := existing[key]; isExisting && isDataWrite(e) {
			create, _ := createdKeys.LoadOrStore(key, sync.OnceFunc(func() {
				assert.NoError(f.T, destination.direct.PutObject(f.Ctx, "run/"+key, content, nil))
			}))
			create.(func())()
		}
		e.ForwardRequest()
	})
	return destination
}

var lateObjects = map[string][]byte{"small": []byte("old"), "a/1": {1}, "b/0": {2}, "b/2": {3}}

func TestBucketObjectsCreatedAfterTheListingAreKept(t *testing.T) {
	f := newFixture(t)
	destination := f.createObjectsAfterListing(lateObjects)
	arguments := []string{sourceRegion + "=" + f.source, destination.formatLocation("run"), "--existing"}

	job := f.copyLocations(1, append(arguments, "fail")...)
	require.EqualValues(t, len(lateObjects), job.ObjectsFailed)
	destination.requireObjects("run", lateObjects)
	destination.requireObjects("run", map[string][]byte{"b/1": generateBytes(reusedSizes[1])})

	require.Zero(t, f.copyLocations(0, append(arguments, "skip")...).Destinations[0].ObjectsNeeded)
	destination.requireObjects("run", lateObjects)
}

func TestSkipDefersBucketObjectsCreatedAfterTheListing(t *testing.T) {
	f := newFixture(t)
	destination := f.createObjectsAfterListing(lateObjects)
	arguments := []string{sourceRegion + "=" + f.source, destination.formatLocation("run"), "--existing", "skip"}

	job := f.copyLocations(0, arguments...)
	var deferredKeys []string
	for _, object := range harness.RequireDocument[jobReport](f, 0, "job", "report", job.ID).Objects {
		if object.Status == "deferred" {
			deferredKeys = append(deferredKeys, object.Key)
		}
	}
	require.ElementsMatch(t, slices.Collect(maps.Keys(lateObjects)), deferredKeys)
	destination.requireObjects("run", lateObjects)
	destination.requireObjects("run", map[string][]byte{"b/1": generateBytes(reusedSizes[1])})

	require.Zero(t, f.copyLocations(0, arguments...).Destinations[0].ObjectsNeeded)
	destination.requireObjects("run", lateObjects)
}

func TestWriteWithALostResponseIsNoConflict(t *testing.T) {
	f := newFixture(t)
	expected := map[string][]byte{"small": []byte("new"), "multipart": generateBytes(20e6)}
	for key, content := range expected {
		f.writeSourceFile(key, content)
	}
	destination := f.startProxiedBucket("s3")
	var publishedPaths sync.Map
	destination.SetHandler(func(e *bucketserver.Exchange) {
		e.ForwardRequest()
		if isDataWrite(e) && e.Request.Header.Get("If-None-Match") != "" && e.Status == http.StatusOK {
			if _, isRepeated := publishedPaths.LoadOrStore(e.Request.URL.Path, true); !isRepeated {
				e.Status = http.StatusInternalServerError
			}
		}
	})
	f.copyLocations(0, sourceRegion+"="+f.source, destination.formatLocation("run"), "--existing", "fail")
	destination.requireObjects("run", expected)
}

func TestOnlyOwnSentinelsAreWithdrawnWithExistingSkip(t *testing.T) {
	f := newFixture(t)
	f.destinations = f.destinations[:1]
	flags := []string{"--max-cost", "1", "--existing", "skip", "--publish-last", "done"}
	f.writeSourceFile("own/done", []byte("old"))
	f.writeSourceFile("modified/done", []byte("old"))
	f.runCopy(0, flags...)
	require.NoError(t, os.WriteFile(filepath.Join(f.destinations[0], "modified/done"), []byte("new"), 0o644))
	for index := range 2 {
		f.writeSourceKeys(fmt.Sprint("own/", index), fmt.Sprint("modified/", index))
		job := f.runCopy(0, flags...)
		require.Equal(t, "copied", f.getStatuses(job, 0)["own/done"])
		requireContent(t, "old", f.destinations[0], "own/done")
		requireContent(t, "new", f.destinations[0], "modified/done")
	}
}
