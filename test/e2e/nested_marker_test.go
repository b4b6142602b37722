package e2e

import (
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
)

func TestNestedCopyIsUpdatedUnderAGrantThatDeletesOnlyMetadata(t *testing.T) {
	const markerKey = "nested/.hopcopy/complete.json"
	f := newFixture(t)
	b := f.startProxiedBucket("s3")
	b.SetHandler(func(e *bucketserver.Exchange) {
		e.Status = http.StatusForbidden
		if e.Request.Method != http.MethodDelete || !strings.Contains(e.Request.URL.Path, "/copy/nested/") {
			e.ForwardRequest()
		}
	})
	parent := t.TempDir()
	f.StartCluster()
	for _, key := range []string{"first", "second"} {
		f.writeSourceKeys(key)
		f.copyLocations(0, sourceRegion+"="+f.source, sourceRegion+"="+parent+"/nested")
		f.copyLocations(0, sourceRegion+"="+parent, b.formatLocation("copy"))
	}
	restored := t.TempDir()
	f.copyLocations(0, b.formatLocation("copy"), sourceRegion+"="+restored)
	require.FileExists(t, restored+"/nested/second")
	expected, err := os.ReadFile(parent + "/" + markerKey)
	require.NoError(t, err)
	requireContent(t, string(expected), restored, markerKey)
}
