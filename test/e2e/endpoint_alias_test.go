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

func TestOneServerUnderTwoEndpointsInTwoRegionsKeepsTheSource(t *testing.T) {
	f := newFixture(t)
	objects := map[string][]byte{"key": []byte("outer"), "sub/key": []byte("inner")}
	// Azurite reports no region, so each remote declares its own.
	server, bucket := f.startBucketServer("az", "source")
	f.writeRemotes(server.FormatRemoteSection("first"),
		strings.Replace(bucket.FormatRemoteSection("alias"), "region = source", "region = east", 1))
	for key, content := range objects {
		f.writeSourceFile(key, content)
	}
	f.StartCluster()
	f.copyLocations(0, sourceRegion+"="+f.source, sourceRegion+"=first:data/run")

	for _, paths := range [][2]string{{"run", "run/sub"}, {"run", "run/new"}, {"run", "run"}, {"run/sub", "run"}} {
		job := f.copyLocations(1, sourceRegion+"=first:data/"+paths[0], "azure:east=alias:data/"+paths[1])
		require.Contains(t, job.Reason, "are one server", paths)
	}
	f.copyLocations(0, sourceRegion+"=first:data/run", sourceRegion+"="+f.destinations[0])
	for key, expected := range objects {
		actual, err := os.ReadFile(filepath.Join(f.destinations[0], key))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	require.NoFileExists(t, filepath.Join(f.destinations[0], "new/key"))
}

func TestAliasAboveTheSourceIsRefusedIfTheSourceCannotReadIt(t *testing.T) {
	f := newFixture(t)
	server, bucket := f.startBucketServer("az", "source")
	otherServer, _ := f.startBucketServer("az", "east")
	f.writeRemotes(bucket.FormatRemoteSection("restricted"), otherServer.FormatRemoteSection("other"),
		strings.Replace(server.FormatRemoteSection("alias"), "region = source", "region = east", 1))
	bucket.SetHandler(func(e *bucketserver.Exchange) {
		if e.Status = http.StatusForbidden; !strings.Contains(e.Request.URL.Path, "/run/.hopcopy/") {
			e.ForwardRequest()
		}
	})
	f.writeSourceFile("key", []byte("outer"))
	f.writeSourceFile("sub/key", []byte("inner"))
	source := sourceRegion + "=restricted:data/run/sub"
	f.StartCluster()
	f.copyLocations(0, sourceRegion+"="+f.source, source)

	require.Contains(t, f.copyLocations(1, source, "azure:east=alias:data/run").Reason, "may contain the source")
	f.copyLocations(0, source, sourceRegion+"="+f.destinations[0])
	requireContent(t, "outer", f.destinations[0], "key")
	for range 2 {
		f.copyLocations(0, source, "azure:east=other:data/run")
	}
}
