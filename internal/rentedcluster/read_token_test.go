package rentedcluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/job/workstore"
)

func TestWorkStoreGetsTheLastRotationOrANewSalt(t *testing.T) {
	const saltName = "read-token-salt"
	for name, test := range map[string]struct {
		ownSalt, otherSalt string
		hasJobs            bool
		expectedPattern    string
	}{
		"never rotated":     {"", "", true, `^$`},
		"deleted history":   {"", "", false, `^\d{19}\.\w+$`},
		"rotated elsewhere": {"1.own", "2.other", true, `^2\.other$`},
		"rotated here":      {"3.own", "2.other", true, `^3\.own$`},
	} {
		c := newTestCluster(t)
		for _, url := range c.ListWorkStoreURLs() {
			_, err := workstore.Initialize(t.Context(), url, false)
			require.NoError(t, err)
		}
		url := c.getWorkStoreURL(sourceRegion)
		require.NoError(t, writeWorkFile(t.Context(), url, saltName, []byte(test.ownSalt)))
		require.NoError(t, writeWorkFile(t.Context(), c.getWorkStoreURL(destinationRegion), saltName, []byte(test.otherSalt)))
		require.NoError(t, c.shareTokenSalt(t.Context(), url, test.hasJobs))
		salt, err := readWorkFile(t.Context(), url, saltName)
		require.NoError(t, err)
		require.Regexp(t, test.expectedPattern, string(salt), name)
	}
}
