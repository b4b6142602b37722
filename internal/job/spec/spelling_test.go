package spec

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/job/remote"
)

// bindText sends no request.
func bindText(t *testing.T, text string) (string, error) {
	location, err := ParseLocation(text)
	if err != nil {
		return "", err
	}
	path := filepath.Join(t.TempDir(), "hopcopy.conf")
	require.NoError(t, os.WriteFile(path, []byte("[partner]\ntype = s3\n"), 0o600))
	err = BindLocation(t.Context(), location, remote.File(path), false)
	return location.GetUrl(), err
}

func clearBucketEnvironment(t *testing.T) {
	for _, name := range []string{
		"AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "AWS_PROFILE", "STORAGE_EMULATOR_HOST", "AZURE_STORAGE_CONNECTION_STRING",
	} {
		t.Setenv(name, "")
	}
	t.Setenv("AWS_CONFIG_FILE", os.DevNull)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
}

func TestEachSpellingOfABucketHasOneURL(t *testing.T) {
	clearBucketEnvironment(t)
	for expected, spellings := range map[string][]string{
		"s3://lab.data/run 42": {
			"s3a://lab.data/run 42/", "s3://arn:aws:s3:::lab.data/run 42", "https://lab.data.s3.amazonaws.com/run%2042",
			"https://lab.data.s3.eu-west-1.amazonaws.com/run%2042", "aws:eu-west-1=https://s3-eu-west-1.amazonaws.com/lab.data/run 42",
		},
		"s3://arn:aws:s3:eu-west-1:111122223333:accesspoint:inbox/a@b": {
			"s3://arn:aws:s3:eu-west-1:111122223333:accesspoint/inbox/a@b",
			"partner:arn:aws:s3:eu-west-1:111122223333:accesspoint/inbox/a@b",
			"https://inbox-111122223333.s3-accesspoint.eu-west-1.amazonaws.com/a@b",
		},
		"gs://lab/run": {
			"gcs://lab/run", "https://storage.googleapis.com/lab/run", "https://storage.cloud.google.com/lab/run",
			"https://lab.storage.googleapis.com/run",
		},
		"az://inbox@lab": {
			"https://lab.blob.core.windows.net/inbox/", "abfss://inbox@lab.dfs.core.windows.net",
			"wasbs://inbox@lab.blob.core.windows.net", "az://inbox@lab.blob.core.windows.net",
		},
		"s3://lab/100%25": {"s3a://lab/100%25"},
	} {
		for _, spelling := range append(spellings, expected) {
			actual, err := bindText(t, spelling)
			require.NoError(t, err, spelling)
			require.Equal(t, expected, actual, spelling)
		}
	}
}

func TestNameThatCannotWorkIsRefusedWithItsKind(t *testing.T) {
	clearBucketEnvironment(t)
	for spelling, expected := range map[string]string{
		"s3://lab--use1-az4--x-s3/run":                                        "a directory bucket",
		"s3://arn:aws:s3::111122223333:accesspoint/mfzwi23gnjvgw.mrap/run":    "a Multi-Region Access Point",
		"s3://arn:aws:s3-object-lambda:us-east-1:111122223333:accesspoint/ap": "an Object Lambda Access Point",
		"s3://arn:aws:s3-outposts:us-east-1:111122223333:outpost/op-1/bucket": "on an Outpost",
		"s3://arn:aws:iam::111122223333:role/name":                            "neither a bucket nor",
		"https://lab.blob.core.usgovcloudapi.net/inbox":                       "use a remote with that endpoint",
		"https://lab.blob.core.windows.net/inbox?sig=SECRET":                  "has a query",
	} {
		_, err := bindText(t, spelling)
		require.ErrorContains(t, err, expected, spelling)
	}
	t.Setenv("AWS_ENDPOINT_URL", "http://127.0.0.1:1")
	_, err := bindText(t, "https://lab.s3.amazonaws.com/run")
	require.ErrorContains(t, err, "selects http://127.0.0.1:1")
}

func TestWorkStoreIsNoRemote(t *testing.T) {
	t.Chdir(t.TempDir())
	_, err := ParseWorkStoreLocation("lab:work/in")
	require.ErrorContains(t, err, "names a remote")
	for _, text := range []string{"./lab:work/in", "work", "s3://lab/work"} {
		_, err := ParseWorkStoreLocation(text)
		require.NoError(t, err, text)
	}
}
