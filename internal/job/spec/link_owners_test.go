package spec

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDestinationMayFollowAnotherUsersLinkOnlyToThatUsersDirectory(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("chown needs root")
	}
	const partnerID = 4242
	directory := t.TempDir()
	t.Chdir(directory)
	require.NoError(t, os.MkdirAll("other/week", 0o755))
	require.NoError(t, os.Mkdir("partner", 0o755))
	require.NoError(t, os.Chown("partner", partnerID, partnerID))
	for link, target := range map[string]string{"own": "other", "own-to-foreign": directory + "/foreign", "cycle": "cycle"} {
		require.NoError(t, os.Symlink(target, link))
	}
	for link, target := range map[string]string{"foreign": "other", "dangling": "absent", "to-partner": "partner"} {
		require.NoError(t, os.Symlink(target, link))
		require.NoError(t, os.Lchown(link, partnerID, partnerID))
	}
	for _, url := range []string{"own/week", "to-partner/new", "absent/new", "cycle", "s3://foreign/foreign"} {
		assert.NoError(t, CheckLinkOwners(url), url)
	}
	for _, url := range []string{
		"foreign", "foreign/new", "dangling", "own-to-foreign/week", "absent/../foreign", "own/../foreign",
		"file://" + directory + "/foreign",
	} {
		assert.ErrorContains(t, CheckLinkOwners(url), "of user 4242", url)
	}
}
