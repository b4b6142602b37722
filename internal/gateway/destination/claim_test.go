package destination

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestClaimBelowARunningJobOfTheClusterNeedsItsCession(t *testing.T) {
	root := t.TempDir()
	outer := startGateway(t, filepath.Join(root, "out"), "a-1", "outer")
	outer.writeObject("run/sub/key")
	require.NoError(t, os.Symlink(filepath.Join(root, "out/run"), filepath.Join(root, "link")))
	for _, path := range []string{"out/run/sub", "link/sub"} {
		inner := startGateway(t, filepath.Join(root, path), "a-2", "inner")
		inner.config.Assignment.UnfinishedJobIds = []string{"a-1"}
		require.ErrorIs(t, inner.startListing(), receipt.ErrOwned, path)
	}
	require.ErrorIs(t, startGateway(t, filepath.Join(root, "link/sub"), "a-1", "own").startListing(), receipt.ErrOwned)

	delegated := startGateway(t, filepath.Join(root, "out/ceded"), "a-3", "ceded")
	delegated.config.Assignment.UnfinishedJobIds = []string{"a-1"}
	delegated.config.Assignment.EnclosingJobs = []*wire.EnclosingJob{{JobId: "a-1", Prefix: "ceded/"}}
	require.NoError(t, delegated.startListing())
	require.NoError(t, startGateway(t, filepath.Join(root, "out/run/sub"), "a-4", "later").startListing(),
		"the outer job has ended")
}

func TestListingCallThatOutlastsTheReleaseMakesNoClaim(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(root, "key"), nil, 0o600))
	g := startGateway(t, root, "a-1", "gateway")
	require.NoError(t, g.FinishJob(t.Context(), &wire.Pass{Number: 1}, &wire.FinishTask{ReleaseOnly: true}))
	require.ErrorIs(t, g.startListing(), store.ErrFenced)
	owner, err := receipt.ReadOwner(t.Context(), g.target)
	require.NoError(t, err)
	require.Nil(t, owner)
}

// An outageStore fails each read of the metadata file name.
type outageStore struct {
	store.Store
	name string
}

func (s outageStore) ReadMetadata(ctx context.Context, name string) ([]byte, error) {
	if name == s.name {
		return nil, store.ErrOutage
	}
	return s.Store.ReadMetadata(ctx, name)
}

func TestOutageOfAnAncestorIsNotTakenForAMissingOwner(t *testing.T) {
	g := startGateway(t, t.TempDir(), "a-1", "gateway")
	openAncestor := g.config.OpenAncestor
	g.writers.config.OpenAncestor = func(ctx context.Context, url string) (store.Store, error) {
		ancestor, err := openAncestor(ctx, url)
		return outageStore{ancestor, "owner.json"}, err
	}
	_, err := g.writers.claimDestination(t.Context(), true)
	require.ErrorIs(t, err, store.ErrOutage)
}

func TestUnreadableMarkerKeepsTheDeliveryRecordComplete(t *testing.T) {
	g := startGateway(t, t.TempDir(), "a-1", "gateway")
	require.NoError(t, g.completeJob())
	owner := &receipt.Owner{Origin: g.writers.origin}
	require.ErrorIs(t, recordUnfinishedDelivery(t.Context(), outageStore{g.target, "complete.json"}, owner),
		store.ErrOutage)
	require.NoError(t, g.target.WriteMetadata(t.Context(), "complete.json", []byte("damaged")))
	require.NoError(t, recordUnfinishedDelivery(t.Context(), g.target, owner))

	delivery, err := receipt.ReadDelivery(t.Context(), g.target, "a-1")
	require.NoError(t, err)
	require.False(t, delivery.IsUnfinished)
}

func TestFirstListingEndsTheNestedClaimOfAnEndedJob(t *testing.T) {
	for name, test := range map[string]struct {
		pass                   uint32
		isRunning, isDelegated bool
	}{
		"ended job":                          {pass: 1},
		"running job":                        {pass: 1, isRunning: true, isDelegated: true},
		"job that started after the gateway": {pass: 2, isDelegated: true},
	} {
		t.Run(name, func(t *testing.T) {
			root := t.TempDir()
			inner := startGateway(t, filepath.Join(root, "week1"), "a-1", "inner")
			inner.writeObject("first")
			outer := startGateway(t, root, "a-2", "outer")
			outer.publishTopology(test.pass, "source")
			if test.isRunning {
				outer.config.Assignment.UnfinishedJobIds = []string{"a-1"}
			}
			page, err := outer.listInventory(t.Context(), outer.target, compare.BuildFirstRequest(1, nil))
			require.NoError(t, err)
			require.Equal(t, test.isDelegated, len(page.DelegatedPrefixes) > 0)

			inner.writeObject("second")
			_, err = inner.target.Stat(t.Context(), "second")
			require.Equal(t, test.isDelegated, err == nil, err)
			owner, err := receipt.ReadOwner(t.Context(), inner.target)
			require.NoError(t, err)
			require.Equal(t, test.isDelegated, owner != nil)
		})
	}
}

func TestResumedJobAddsItsClusterToAnOldOwnerRecord(t *testing.T) {
	root := t.TempDir()
	resumed := startGateway(t, root, "a-1", "resumed")
	require.NoError(t, resumed.target.WriteMetadata(t.Context(), "owner.json",
		[]byte(`{"format_version": 1, "job_id": "a-1"}`)))
	resumed.writeObject("key")
	require.NoError(t, startGateway(t, root, "a-2", "next").startListing())
}
