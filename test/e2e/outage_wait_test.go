package e2e

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/harness"
)

type waitingJob struct {
	State   string `json:"state"`
	Waiting struct {
		Cause         string `json:"cause"`
		NextProbeTime string `json:"next_probe_time"`
	} `json:"waiting"`
}

func TestJobThatStartsDuringAnOutageOfAKnownBucketReleasesItsVMsAndContinues(t *testing.T) {
	f := newFixture(t)
	source := f.startProxiedBucket("s3")
	source.putObjects(generateObjects())
	f.StartCluster()
	f.copyLocations(0, source.formatLocation("run"), "gcp:west="+f.destinations[0])

	source.SetHandler(func(e *bucketserver.Exchange) { e.Status = http.StatusServiceUnavailable })
	job := f.copyLocations(0, source.formatLocation("run"), "gcp:west="+f.destinations[1], "--detach")
	var status waitingJob
	f.WaitUntil("the job has released its VMs", func() bool {
		status = harness.RequireDocument[waitingJob](f, 0, "job", "status", job.ID)
		return status.State != "listing" || status.Waiting.NextProbeTime != ""
	})
	require.Equal(t, "store", status.Waiting.Cause)
	source.SetHandler((*bucketserver.Exchange).ForwardRequest)
	require.Equal(t, "done", f.RunJobCommand(0, "job", "wait", job.ID).State)
}
