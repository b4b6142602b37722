package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/harness"
)

// newBucketFixture copies from S3 to Cloud Storage and Azure, with request fees.
// f.source is a directory until uploadSource.
func newBucketFixture(t *testing.T) *fixture {
	bucketserver.SkipWithoutRclone(t)
	f := newFixture(t)
	f.CLI.Flags = []string{"--profile", "testdata/buckets"}
	f.destinations = []string{"gs://data/copy", "az://data/copy"}
	for scheme, region := range map[string]string{"s3": "source", "gs": "west", "az": "east"} {
		server := bucketserver.StartForTest(t, scheme, region)
		require.NoError(t, server.CreateBucket(f.Ctx, "data"))
		f.CLI.Environment = append(f.CLI.Environment, server.ListEnvironment()...)
	}
	return f
}

func (f *fixture) runRclone(arguments ...string) string {
	f.T.Helper()
	output, err := bucketserver.RunRclone(f.Ctx, f.CLI.Environment, arguments...)
	require.NoError(f.T, err)
	return output
}

// uploadSource moves the source to S3. Large files become multipart objects, whose ETags are not their MD5s.
func (f *fixture) uploadSource(flags ...string) {
	f.runRclone(append(flags, "copy", f.source, "s3:data/run", "--s3-upload-cutoff", "5M", "--s3-disable-checksum")...)
	f.source = "s3://data/run"
}

// requireBucketsDone has rclone compare every byte of each copy with the source.
func (f *fixture) requireBucketsDone(job harness.Job) {
	f.T.Helper()
	require.Equal(f.T, "done", job.State, job.Reason)
	for index, destination := range f.destinations {
		require.Equal(f.T, job.ObjectsTotal, job.Destinations[index].ObjectsVerified)
		require.NoError(f.T, bucketserver.CompareCopy(f.Ctx, f.CLI.Environment, f.source, destination))
	}
	f.requireNoStagedObjects()
	f.requireWithinCap(job)
}

func (f *fixture) requireNoStagedObjects() {
	for _, destination := range f.destinations {
		require.Zero(f.T, f.countStagedObjects(destination), destination)
	}
}

func (f *fixture) countStagedObjects(destination string) int {
	scheme, _, _ := strings.Cut(destination, ":")
	return strings.Count(f.runRclone("lsf", "-R", "--files-only", scheme+":data"), "/.hopcopy/staging/")
}
