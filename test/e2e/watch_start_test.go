package e2e

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startS3Mock makes handle the S3 service of later commands, and returns its URL.
func (f *fixture) startS3Mock(handle http.HandlerFunc) string {
	server := httptest.NewServer(handle)
	f.T.Cleanup(server.Close)
	f.CLI.Environment = append(f.CLI.Environment, "HOPCOPY_MONTHLY_BUDGET=5", "AWS_ENDPOINT_URL="+server.URL,
		"AWS_REGION=us-east-1", "AWS_ACCESS_KEY_ID=test", "AWS_SECRET_ACCESS_KEY=test", "AWS_EC2_METADATA_DISABLED=true")
	return server.URL
}

// writeWatchFile returns the path of a delivery file in which location replaces the one of replacedPath.
func (f *fixture) writeWatchFile(replacedRegion, replacedPath, location string) string {
	path := f.writeDeliveryFile(watchFlagLines, `["+ **"]`)
	content, err := os.ReadFile(path)
	require.NoError(f.T, err)
	require.NoError(f.T,
		os.WriteFile(path, []byte(strings.Replace(string(content), replacedRegion+"="+replacedPath, location, 1)), 0o644))
	return path
}

func TestWatchExitsAfterAnEditDuringItsStart(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("a/S1/reads", "a/done")
	path := f.writeWatchFile(destinationRegions[1], f.destinations[1], "s3://missing/inbox")
	editFile := sync.OnceFunc(func() { assert.NoError(t, os.WriteFile(path, []byte("# edited"), 0o644)) })
	f.startS3Mock(func(writer http.ResponseWriter, _ *http.Request) {
		editFile()
		writer.WriteHeader(http.StatusNotFound)
	})
	require.Contains(
		t,
		f.RequireExitCode(1, "cp", "--delivery", path).Stderr,
		"has changed: the watch submits nothing more",
	)
	require.NoDirExists(t, filepath.Join(f.destinations[0], "a"))
}

func TestWatchServesTheOtherPartnersOfAMissingBucket(t *testing.T) {
	f := newFixture(t)
	f.StartCluster("--monthly-budget", "5")
	f.writeSourceKeys("a/S1/reads", "a/done")
	f.startS3Mock(http.NotFound)
	watch := f.StartCommand("cp", "--delivery",
		f.writeWatchFile(destinationRegions[1], f.destinations[1], "s3://missing/inbox"))
	f.waitForRun("a", 0)
	require.Contains(t, f.stopWatch(watch).Stderr, "seoul gets nothing until its region is known")
}

func TestWatchIsRestartableAfterAnOutageOfItsCredentialProvider(t *testing.T) {
	f := newFixture(t)
	url := f.startS3Mock(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusServiceUnavailable)
	})
	f.CLI.Environment = append(f.CLI.Environment,
		"AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY=", "AWS_CONTAINER_CREDENTIALS_FULL_URI="+url)
	for _, source := range []string{"s3://bucket/runs", sourceRegion + "=s3://bucket/runs"} {
		result := f.RequireExitCode(1, "cp", "--delivery", f.writeWatchFile(sourceRegion, f.source, source))
		require.Contains(t, result.Stderr, "load the credentials")
	}
}
