package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
)

// No receipt of the archived objects exists, so only their provenance shows which of them a job has written there.
func TestDeletionKeepsAnArchivedObjectThatWasCopiedWithItsMetadata(t *testing.T) {
	bucketserver.SkipWithoutRclone(t)
	f := newFixture(t)
	b := f.startProxiedBucket("s3")
	copyAndDelete := func(prefix string) {
		f.copyLocations(0, sourceRegion+"="+f.source, b.formatLocation(prefix), "--delete")
	}
	f.writeSourceKeys("kept", "own")
	copyAndDelete("copy")
	f.writeSourceKeys("foreign")
	copyAndDelete("other")
	f.runRclone("copyto", "s3:data/other/foreign", "s3:data/copy/foreign")
	f.runRclone("delete", "s3:data/copy/.hopcopy")
	b.SetHandler(func(e *bucketserver.Exchange) {
		if !e.IsDownload() || strings.Contains(e.Request.URL.Path, ".hopcopy") {
			e.ForwardRequest()
			return
		}
		e.Status = http.StatusForbidden
		e.Body = []byte("<Error><Code>InvalidObjectState</Code></Error>")
	})

	copyAndDelete("copy")
	for _, key := range []string{"own", "foreign"} {
		require.NoError(t, os.Remove(filepath.Join(f.source, key)))
	}
	copyAndDelete("copy")
	require.Equal(t, "foreign\nkept\n", f.runRclone("lsf", "--files-only", "s3:data/copy"))
}
