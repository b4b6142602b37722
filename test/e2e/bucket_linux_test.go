package e2e

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

func TestBucketCopySurvivesDeathsOfRelayAndDestinationsDuringUpload(t *testing.T) {
	f := newBucketFixture(t)
	f.generateSource(2*units.MB, 50)
	f.writeSourceFile("large", generateBytes(240e6))
	f.uploadSource()
	process, _ := f.startCopy("--max-cost", "0.2")
	for _, region := range append([]string{relayRegion}, destinationRegions...) {
		pid := f.findGateway(region).PID
		environment, err := os.ReadFile(fmt.Sprintf("/proc/%d/environ", pid))
		require.NoError(t, err)
		require.Equal(t, region != relayRegion, strings.Contains(string(environment), bucketserver.SecretKey), region)
		require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	}
	require.Greater(t, f.countStagedObjects(f.destinations[0]), 1, "the upload is unfinished and has parts")
	job := f.WaitForJob(process, 0)
	f.requireBucketsDone(job)
	t.Logf("%.1f s, %v of %v resent", job.ElapsedSeconds, units.Bytes(job.BytesResent), units.Bytes(job.BytesTotal))
}
