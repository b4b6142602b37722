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
		"key = SECRET":                                                   "expected s3, gs or az",
		"type = s3\nsecret_key = SECRET":                                 `unknown key "secret_key"`,
		"type = s3\nsecret_access_key = SECRET":                          "must be set together",
		"type = s3\nstorage_class = DEEP_ARCHIVE":                        "read and verified",
		"type = gs\ntags = a=b":                                          "have no tags",
		"type = gs\nrequester_pays = true":                               "billing_project",
		"type = s3\nacl = owner":                                         "expected one of bucket-owner-full-control",
		"type = gs\nserver_side_encryption = AES256":                     "no such setting",
		"type = s3\nserver_side_encryption = AES256\nsse_kms_key_id = k": "takes no KMS key",
		"type = s3\nencryption_key = a\nsse_kms_key_id = b":              "expected only one",
		"sas_url = sig=SECRET":                                           "sas_url is not",
		"url = az://inbox?sig=SECRET":                                    "has a query",
		"type = s3\n[ boston ]\nkey = SECRET":                            "[ boston ]: expected a name",
	} {
		_, err := listRemotes(t, content)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "SECRET")
	}
}

func TestRemoteTakesTheKeysOfRclone(t *testing.T) {
	remotes, err := listRemotes(t, "type = s3\nsse_kms_key_id = key\nforce_path_style = false\n"+
		"[google]\ntype = gs\nobject_acl = private\n[azure]\ntype = az\naccess_tier = cool")
	require.NoError(t, err)
	require.Equal(t, "key", remotes[0].Settings.EncryptionKey)
	require.True(t, remotes[0].Credential.Transport.UsesVirtualHosts)
	require.False(t, remotes[1].Credential.Transport.UsesVirtualHosts)
	require.Equal(t, "private", remotes[1].Settings.ACL)
	require.Equal(t, "Cool", remotes[2].Settings.StorageClass)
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
