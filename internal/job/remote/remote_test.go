package remote

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func listRemotes(t *testing.T, content string) ([]Remote, error) {
	path := filepath.Join(t.TempDir(), "hopcopy.conf")
	require.NoError(t, os.WriteFile(path, []byte("[partner]\n"+content), 0o600))
	return File(path).ListRemotes()
}

func TestInvalidRemoteIsRejectedWithoutItsSecret(t *testing.T) {
	for content, expected := range map[string]string{
		"key = SECRET":                            "expected s3, gs or az",
		"type = s3\nsecret_key = SECRET":          `unknown key "secret_key"`,
		"type = s3\nsecret_access_key = SECRET":   "must be set together",
		"type = s3\nstorage_class = DEEP_ARCHIVE": "read and verified",
		"type = gs\ntags = a=b":                   "have no tags",
		"type = gs\nrequester_pays = true":        "billing_project",
		"sas_url = sig=SECRET":                    "sas_url is not",
		"url = az://inbox?sig=SECRET":             "has a query",
		"type = s3\n[ boston ]\nkey = SECRET":     "[ boston ]: expected a name",
	} {
		_, err := listRemotes(t, content)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "SECRET")
	}
}

func FuzzSASTokenStaysOutOfRecordedFields(f *testing.F) {
	f.Add("https://partnerb.blob.core.windows.net/inbox")
	f.Add("http://127.0.0.1:1/account/inbox")
	f.Fuzz(func(t *testing.T, address string) {
		remotes, _ := listRemotes(t, "sas_url = "+address+"?sig=SECRET")
		for _, r := range remotes {
			require.NotContains(t, r.URL+r.Credential.Endpoint+r.Credential.Account, "sig=SECRET")
		}
	})
}
