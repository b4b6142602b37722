package destination

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func (g *testGateway) denyAncestors() {
	g.writers.config.OpenAncestor = func(context.Context, string) (store.Store, error) {
		return nil, store.ErrUnavailable
	}
}

func TestUnreadableOwnerRecordOfAnEnclosingDirectoryCounts(t *testing.T) {
	root := t.TempDir()
	outer := startGateway(t, root, "a-1", "outer")
	outer.writeObject("sub/key")
	inner := startGateway(t, filepath.Join(root, "sub"), "b-1", "inner")
	inner.denyAncestors()
	require.ErrorIs(t, inner.startListing(), receipt.ErrOwned)

	require.NoError(t, outer.FinishJob(t.Context(), &wire.Pass{Number: 1}, &wire.FinishTask{}))
	require.NoError(t, inner.startListing())
}

func TestClaimFencesAnEnclosingJobWhoseOwnerRecordWasDeleted(t *testing.T) {
	root := t.TempDir()
	outer := startGateway(t, root, "a-1", "outer")
	outer.writeObject("sub/before")
	require.NoError(t, os.Remove(filepath.Join(root, receipt.OwnerPath)))
	sibling := startGateway(t, filepath.Join(root, "ceded"), "a-2", "sibling")
	sibling.config.Assignment.UnfinishedJobIds = []string{"a-1"}
	sibling.writeObject("key")
	outer.writeObject("spared")
	require.FileExists(t, filepath.Join(root, "spared"))

	require.NoError(t, startGateway(t, filepath.Join(root, "sub"), "b-1", "inner").startListing())
	outer.writeObject("sub/after")
	require.NoFileExists(t, filepath.Join(root, "sub/after"))
}

// A grant for one prefix denies every ancestor. Conditional writes protect the objects of a job that is not seen.
func TestUnreadableAncestorInABucketDoesNotBlockAClaim(t *testing.T) {
	root := t.TempDir()
	startGateway(t, root, "a-1", "outer").writeObject("sub/key")
	inner := startGateway(t, filepath.Join(root, "sub"), "b-1", "inner")
	inner.config.getLocation().Url = "s3://bucket/sub"
	inner.denyAncestors()
	require.NoError(t, inner.startListing())
}
