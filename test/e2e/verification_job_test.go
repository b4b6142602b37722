package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/harness"
)

// requireSameVerification runs verify as a job and then locally, and returns the ID of the job.
func (f *fixture) requireSameVerification(expectedExitCode int, location string, flags ...string) (jobID string) {
	f.T.Helper()
	arguments := append([]string{"verify", location}, flags...)
	byJob := harness.RequireDocument[map[string]any](f, expectedExitCode, append(arguments, "--max-cost", "1")...)
	job := byJob["job"].(map[string]any)
	delete(byJob, "job")
	require.Equal(f.T, harness.RequireDocument[map[string]any](f, expectedExitCode, arguments...), byJob)
	require.Equal(f.T, []string{"done", "failed"}[expectedExitCode], job["state"])
	require.Positive(f.T, job["spent_usd"])
	return job["id"].(string)
}

func TestVerificationJobHasTheFindingsOfALocalVerification(t *testing.T) {
	f := newFixture(t)
	f.StartCluster()
	root := f.destinations[0]
	location := f.formatRootPair("")[1]
	f.writeSourceKeys("edited", "kept", "lost", "removed", "run/lost")
	f.copyLocations(0, f.formatRootPair("run")...)
	f.copyLocations(0, f.formatRootPair("")...)
	require.NoError(t, os.Remove(filepath.Join(f.source, "removed")))
	jobID := f.copyLocations(0, f.formatRootPair("")...).ID
	f.requireSameVerification(0, location)

	f.editCopy("edited", "partner's edit")
	f.removeMatches(root, "lost")
	f.removeMatches(root, "run/lost")
	f.removeMatches(root, ".hopcopy/deliveries/"+jobID+"/0*")
	f.requireSameVerification(1, location, "--sizes-only")
	verificationID := f.requireSameVerification(1, location)
	local := f.RunCommand("verify", location)
	require.Equal(t, local.Stdout, f.RunCommand("job", "report", verificationID).Stdout)
	require.Contains(t, local.Stdout, "corrupt_metadata")
	f.readOutput(0, "job", "report", verificationID, "--format", "bill")
	f.readOutput(2, "job", "report", verificationID, "--format", "csv")
	f.readOutput(1, "job", "wait", verificationID)
}

func TestVerificationJobReadsBuckets(t *testing.T) {
	for _, scheme := range bucketserver.Schemes {
		t.Run(scheme, func(t *testing.T) {
			f := newFixture(t)
			bucket := f.startProxiedBucket(scheme)
			f.writeSourceKeys("edited", "kept")
			f.copyLocations(0, sourceRegion+"="+f.source, bucket.formatLocation("run"))
			f.requireSameVerification(0, bucket.formatLocation("run"), "--sizes-only")
			bucket.putObjects(map[string][]byte{"edited": []byte("partner's edit")})
			f.requireSameVerification(1, bucket.formatLocation("run"))
		})
	}
}

func TestVerificationJobRejectsBadInputAndACapThatIsTooLow(t *testing.T) {
	f := newFixture(t)
	f.StartCluster()
	f.writeSourceKeys("key")
	f.copyLocations(0, f.formatRootPair("")...)
	location := f.formatRootPair("")[1]
	f.readOutput(2, "verify", f.destinations[0], "--max-cost", "1")
	f.readOutput(2, "verify", "aws:nowhere="+f.destinations[0], "--max-cost", "1")
	f.readOutput(2, "verify", location, "--detach")
	f.readOutput(1, "verify", location+"/absent", "--max-cost", "1")
	require.NoDirExists(t, filepath.Join(f.destinations[0], "absent"))
	refused := f.RunJobCommand(3, "verify", location, "--max-cost", "0.0000001")
	require.Zero(t, refused.SpentUSD)
}
