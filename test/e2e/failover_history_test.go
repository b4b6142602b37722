package e2e

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
)

func TestFailoverDoesNotReadTheSpendLimitRecordOfEachFinishedJob(t *testing.T) {
	const jobCount = 12
	f := newFixture(t)
	f.writeSourceKeys("key")
	workStore := f.startProxiedBucket("s3")
	f.StartCluster("--coordinators", "3", "--work-store", "s3://data/work")
	for range jobCount {
		f.runCopy(0, "--max-cost", "1")
	}
	var readCount atomic.Int64
	workStore.SetHandler(func(e *bucketserver.Exchange) {
		if e.IsDownload() && strings.Contains(e.Request.URL.Path, "/marks/") {
			readCount.Add(1)
		}
		e.ForwardRequest()
	})
	f.signalLeader(syscall.SIGKILL)
	require.Len(t, f.ListJobs(), jobCount)
	// The limit records of the last jobs may have been in flight when the leader died.
	require.Less(t, readCount.Load(), int64(jobCount/2))
}
