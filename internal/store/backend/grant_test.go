package backend_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
)

func TestGrantForAmazonS3LetsAFenceRewriteObjects(t *testing.T) {
	for endpoint, isAmazon := range map[string]bool{"": true, "https://s3.amazonaws.com": true, "http://minio": false} {
		for _, isWritten := range []bool{false, true} {
			policy := backend.DescribeLeastGrant("s3://data/run", endpoint, store.Settings{}, isWritten)
			for _, action := range []string{"s3:GetObjectAcl", "s3:GetObjectTagging", "s3:PutObjectTagging"} {
				require.Equal(t, isAmazon && isWritten, strings.Contains(policy, action), "%q in %s", action, policy)
			}
		}
	}
}
