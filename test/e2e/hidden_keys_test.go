package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/harness"
)

// MinIO lists no key below "D/" while it has an object "D".
func TestKeysThatMinIOHidesAreNeitherCreatedNorTakenForAbsent(t *testing.T) {
	const location = "aws:relay=s3://data/run"
	f := newFixture(t)
	source := f.startProxiedBucket("gs")
	server, minio := f.startBucketServer(bucketserver.MinIO, "relay")
	f.CLI.Environment = append(f.CLI.Environment, server.ListEnvironment()...)
	objects := map[string][]byte{"empty/a": {1}, "empty/sub/b": {2}, "full/c": {3}, "later/d": {4}}
	source.putObjects(objects)
	source.putObjects(map[string][]byte{"empty": nil, "full": {5}})
	requireCopyToMinIO := func(expectedStatus string) {
		expected := map[string]string{"full": "failed"}
		for key := range objects {
			expected[key] = expectedStatus
		}
		require.Equal(t, expected, f.getAllStatuses(f.copyLocations(1, source.formatLocation("run"), location)))
	}
	requireCopyToMinIO("copied")

	// Another program adds a marker, which hides a key that has a receipt.
	minio.putObjects(map[string][]byte{"later": nil})
	requireCopyToMinIO("unchanged")

	// As a source, the bucket's own receipts name that key. Only the destination's receipt names foreign/e.
	minio.putObjects(map[string][]byte{"foreign/e": {6}})
	objects["foreign/e"] = []byte{6}
	arguments := []string{location, source.formatLocation("copy"), "--delete", "--existing", "replace"}
	f.copyLocations(0, arguments...)
	source.requireObjects("copy", objects)
	minio.putObjects(map[string][]byte{"foreign": nil})
	require.Equal(t, "failed", f.getAllStatuses(f.copyLocations(1, arguments...))["foreign/e"])
	source.requireObjects("copy", objects)
}

func TestMinIORefusesTheSecondSideOfAConflictThatAnEarlierJobHasStarted(t *testing.T) {
	const location = "aws:relay=s3://data/run"
	f := newFixture(t)
	server, _ := f.startBucketServer(bucketserver.MinIO, "relay")
	f.CLI.Environment = append(f.CLI.Environment, server.ListEnvironment()...)
	source := t.TempDir()
	writeSource := func(keys ...string) {
		require.NoError(t, os.RemoveAll(source))
		for _, key := range keys {
			require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(source, key)), 0o755))
			require.NoError(t, os.WriteFile(filepath.Join(source, key), []byte(key), 0o644))
		}
	}
	writeSource("a", "b/old", "c")
	f.copyLocations(0, "aws:source="+source, location)

	// The object "a" precedes the new keys, and "c" is among them.
	writeSource("a/new", "b", "b-new", "c/new")
	statuses := f.getAllStatuses(f.copyLocations(1, "aws:source="+source, location))
	require.Subset(t, statuses, map[string]string{"a/new": "failed", "b": "failed", "b-new": "copied", "c/new": "failed"})

	statuses = f.getAllStatuses(f.copyLocations(0, location, "aws:source="+t.TempDir()))
	require.Equal(t, map[string]string{"a": "copied", "b/old": "copied", "b-new": "copied", "c": "copied"}, statuses)
}

func TestEmptyFileFailsIfOnlyTheMinIODestinationHasKeysBelowIt(t *testing.T) {
	f := newFixture(t)
	server, minio := f.startBucketServer(bucketserver.MinIO, "relay")
	f.CLI.Environment = append(f.CLI.Environment, server.ListEnvironment()...)
	minio.putObjects(map[string][]byte{"errors/a.log": {1}})
	source := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(source, "errors"), nil, 0o644))
	statuses := f.getAllStatuses(f.copyLocations(1, "aws:source="+source, "aws:relay=s3://data/run"))
	require.Equal(t, "failed", statuses["errors"])
}

func TestMinIOGetsAnObjectWhoseKeysBelowGoOnlyToAnotherDestination(t *testing.T) {
	f := newFixture(t)
	source := f.startProxiedBucket("gs")
	server, _ := f.startBucketServer(bucketserver.MinIO, "relay")
	f.CLI.Environment = append(f.CLI.Environment, server.ListEnvironment()...)
	// The keys below "last" end the listing, so the source is asked for more.
	source.putObjects(map[string][]byte{"first": {1}, "first/part": {2}, "last": {3}, "last/part": {4}})
	filterPath := filepath.Join(t.TempDir(), "filter")
	require.NoError(t, os.WriteFile(filterPath, []byte("- part\n+ **\n"), 0o644))
	f.copyLocations(0, source.formatLocation("run"), "aws:relay=s3://data/run", source.formatLocation("copy"),
		"--destination-filter", "1="+filterPath)
	f.copyLocations(0, "aws:relay=s3://data/run", source.formatLocation("back"))
	source.requireObjects("back", map[string][]byte{"first": {1}, "last": {3}})
}

// No request lists such a key, so the job only warns.
func TestKnownBugMinIOSourceHidesAKeyWithoutAReceipt(t *testing.T) {
	f := newFixture(t)
	destination := f.startProxiedBucket("gs")
	server, minio := f.startBucketServer(bucketserver.MinIO, "relay")
	f.CLI.Environment = append(f.CLI.Environment, server.ListEnvironment()...)
	minio.putObjects(map[string][]byte{"lane1": nil, "lane1/reads": {1}})
	result := f.RequireExitCode(0, "cp", "--max-cost", "1", "aws:relay=s3://data/run", destination.formatLocation("copy"))
	require.Contains(t, result.Stdout+result.Stderr, "lists no key below the name of an object")
	_, _, err := destination.direct.OpenObject(f.Ctx, "copy/lane1/reads")
	require.ErrorContains(t, err, "404")
}

// The delete marker that a versioned bucket keeps of an object hides the same keys, and no listing of objects has it.
func TestKeysBelowAMinIODeleteMarkerAreNeitherCreatedNorTakenForAbsent(t *testing.T) {
	f := newFixture(t)
	server, minio := f.startBucketServer(bucketserver.MinIO, "relay")
	f.CLI.Environment = append(f.CLI.Environment, server.ListEnvironment()...)
	keys := server.IssueKeys(t,
		`{"Version":"2012-10-17","Statement":[{"Effect":"Allow","Action":["s3:*"],"Resource":["arn:aws:s3:::*"]}]}`)
	client := s3.New(s3.Options{
		BaseEndpoint: new("http://" + server.Address), Region: server.Region,
		Credentials: credentials.NewStaticCredentialsProvider(*keys.AccessKeyId, *keys.SecretAccessKey, *keys.SessionToken),
	})
	_, err := client.PutBucketVersioning(f.Ctx, &s3.PutBucketVersioningInput{
		Bucket: new("data"), VersioningConfiguration: &types.VersioningConfiguration{Status: "Enabled"},
	})
	require.NoError(t, err)
	putDeleteMarker := func(key string) {
		minio.putObjects(map[string][]byte{key: nil})
		_, err := client.DeleteObject(f.Ctx, &s3.DeleteObjectInput{Bucket: new("data"), Key: new("run/" + key)})
		require.NoError(t, err)
	}
	const location = "aws:relay=s3://data/run"
	source := t.TempDir()
	for _, directory := range []string{"lane1", "lane2"} {
		require.NoError(t, os.Mkdir(filepath.Join(source, directory), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(source, directory, "reads"), []byte{1}, 0o644))
	}
	putDeleteMarker("lane2")
	require.Equal(t, map[string]string{"lane1/reads": "copied", "lane2/reads": "failed"},
		f.getAllStatuses(f.copyLocations(1, "aws:source="+source, location)))

	putDeleteMarker("lane1")
	require.Equal(t, map[string]string{"lane1/reads": "unchanged", "lane2/reads": "failed"},
		f.getAllStatuses(f.copyLocations(1, "aws:source="+source, location)))
	require.Equal(t, map[string]string{"lane1/reads": "copied"},
		f.getAllStatuses(f.copyLocations(0, location, "aws:source="+t.TempDir())))
}

func (f *fixture) getAllStatuses(job harness.Job) map[string]string {
	statuses := map[string]string{}
	for _, object := range harness.RequireDocument[jobReport](f, 0, "job", "report", job.ID).Objects {
		statuses[object.Key] = object.Status
	}
	return statuses
}
