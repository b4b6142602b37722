package e2e

import (
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

func TestLargeObjectThatOneDestinationRejectsIsDeliveredToTheOther(t *testing.T) {
	f := newFixture(t)
	b := f.startProxiedBucket("s3")
	b.SetHandler(func(e *bucketserver.Exchange) {
		if !strings.HasSuffix(e.Request.URL.Path, "/run/large") || e.Request.URL.Query().Get("partNumber") != "2" {
			e.ForwardRequest()
			return
		}
		e.Status = http.StatusBadRequest
		e.Body = []byte("<Error><Code>InvalidArgument</Code></Error>")
	})
	content := make([]byte, 80<<20) // A first segment has at most 8 chunks of 8 MiB, so the object has several ranges.
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	f.writeSourceFile("run/large", content)
	f.writeSourceKeys("run/DONE")

	job := f.copyLocations(1, sourceRegion+"="+f.source, b.formatLocation("copy"), sourceRegion+"="+f.destinations[0],
		"--publish-last", "DONE")
	require.EqualValues(t, 1, job.ObjectsFailed)
	require.Zero(t, job.Destinations[0].ObjectsVerified)
	require.EqualValues(t, 2, job.Destinations[1].ObjectsVerified)
	require.FileExists(t, filepath.Join(f.destinations[0], "run/DONE"))
	copied, err := os.ReadFile(filepath.Join(f.destinations[0], "run/large"))
	require.NoError(t, err)
	require.Equal(t, checksum.HashObject(content), checksum.HashObject(copied))
	require.Equal(t, job.BytesTotal, job.Destinations[1].BytesDelivered)
}
