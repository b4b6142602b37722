package e2e

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/harness"
)

// startForbiddingPartner returns the bucket of the remote "partner", which answers 403 to method at path.
func (f *fixture) startForbiddingPartner(method, path string) proxiedBucket {
	_, bucket := f.startBucketServer("s3", "relay")
	bucket.SetHandler(func(e *bucketserver.Exchange) {
		if e.Request.Method == method && e.Request.URL.Path == path {
			e.Status = http.StatusForbidden
		} else {
			e.ForwardRequest()
		}
	})
	f.writeRemotes(bucket.FormatRemoteSection("partner"))
	return bucket
}

func TestSentinelThatCannotBeWithdrawnFailsTheChangesBeforeAnyPayload(t *testing.T) {
	f := newFixture(t)
	bucket := f.startForbiddingPartner(http.MethodDelete, "/data/copy/sentinel")
	arguments := []string{sourceRegion + "=" + f.source, "partner:data/copy", "--publish-last", "sentinel"}
	f.writeSourceKeys("first", "sentinel")
	f.copyLocations(0, arguments...)
	f.writeSourceKeys("second")
	job := harness.RequireDocument[struct {
		Reason   string
		Warnings []string
	}](f, 1, append([]string{"cp", "--max-cost", "1"}, arguments...)...)
	require.Contains(t, job.Reason, `"second"`)
	require.Contains(t, strings.Join(job.Warnings, "\n"), "s3:DeleteObject")
	versions, err := bucket.direct.ListVersions(f.Ctx)
	require.NoError(t, err)
	require.NotContains(t, versions, "copy/second")
}

func TestDryRunQuotesTheRestOfAPausedJob(t *testing.T) {
	f := newFixture(t)
	bucket := f.startForbiddingPartner(http.MethodPut, "/data/copy/second")
	arguments := []string{sourceRegion + "=" + f.source, "partner:data/copy", "--publish-last", "sentinel"}
	f.writeSourceKeys("first", "sentinel")
	f.StartCluster()
	f.copyLocations(0, arguments...)
	f.writeSourceKeys("second")
	paused := f.copyLocations(harness.ExitPaused, arguments...)
	dryRun := f.copyLocations(0, append(arguments, "--dry-run")...)
	require.EqualValues(t, 2, dryRun.Destinations[0].ObjectsNeeded)

	bucket.SetHandler((*bucketserver.Exchange).ForwardRequest)
	require.Equal(t, paused.ID, f.copyLocations(0, arguments...).ID)
}
