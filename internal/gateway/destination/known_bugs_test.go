package destination

// Each of these tests passes only while the bug that it describes exists.

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownBug123OwnerOfAnUnreadableAncestorInABucketIsMissed(t *testing.T) {
	root := t.TempDir()
	startGateway(t, root, "a-1", "outer").writeObject("sub/key")
	inner := startGateway(t, filepath.Join(root, "sub"), "b-1", "inner")
	inner.config.getLocation().Url = "s3://bucket/sub"
	inner.denyAncestors()
	require.NoError(t, inner.startListing())
}
