package e2e

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
)

// newProxiedSourceFixture copies from an S3 server behind a proxy to directories.
func newProxiedSourceFixture(t *testing.T, objects map[string][]byte) (*fixture, *bucketserver.Proxy) {
	f := newFixture(t)
	server := bucketserver.StartForTest(t, "s3", "source")
	require.NoError(t, server.CreateBucket(f.Ctx, "data"))
	source, err := server.OpenBucket(f.Ctx, "data")
	require.NoError(t, err)
	for key, content := range objects {
		require.NoError(t, source.PutObject(f.Ctx, "run/"+key, content, nil))
	}
	proxy := server.StartProxy(t)
	f.source = "s3://data/run"
	f.CLI.Environment = proxy.ListEnvironment()
	return f, proxy
}

func TestDryRunNamesArchivedObjects(t *testing.T) {
	f, proxy := newProxiedSourceFixture(t, map[string][]byte{"archived": {1}, "standard": {2}})
	archivedClass := regexp.MustCompile(`(archived</Key>.*?<StorageClass>)STANDARD`)
	proxy.SetHandler(func(exchange *bucketserver.Exchange) {
		exchange.ForwardRequest()
		exchange.Body = archivedClass.ReplaceAll(exchange.Body, []byte("${1}GLACIER"))
	})
	expected := map[string]string{"archived": "failed", "standard": "pending"}
	require.Equal(t, expected, f.getStatuses(f.runCopy(1, "--max-cost", "1", "--dry-run"), 0))
	expected["standard"] = "copied"
	require.Equal(t, expected, f.getStatuses(f.runCopy(1, "--max-cost", "1"), 0))
	expected = map[string]string{"archived": "deferred", "standard": "unchanged"}
	require.Equal(t, expected, f.getStatuses(f.runCopy(0, "--max-cost", "1", "--archived", "skip"), 0))
}
