package destination

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestLostGatewayIsFencedBeforeAListing(t *testing.T) {
	url := t.TempDir()
	lost := startGateway(t, url, "a-1", "lost")
	lost.writeObject("first")
	replacement := startGateway(t, url, "a-1", "replacement")
	replacement.publishTopology(2, "source", "lost")
	require.NoError(t, replacement.startListing())

	lost.publishTopology(2, "source")
	lost.writeObject("second")
	storetest.RequireMissing(t, lost.target, "second")
}

func TestLaterPassDeletesTheCompletionMarkerBeforeItWrites(t *testing.T) {
	g := startGateway(t, t.TempDir(), "a-1", "gateway")
	require.NoError(t, g.completeJob())
	g.publishTopology(2, "source")
	require.NoError(t, g.startListing())
	require.NotNil(t, g.readMarker())

	g.writeObject("added")
	storetest.RequireObject(t, g.target, storetest.NewObject("added", nil))
	require.Nil(t, g.readMarker())
}

func TestFrozenFinisherChangesNothingDuringTheNextJob(t *testing.T) {
	for _, call := range [][2]string{{"put", "complete.json"}, {"delete", "complete.json"}, {"delete", "owner.json"}} {
		for _, nextCompletes := range []bool{false, true} {
			url := t.TempDir()
			lost := startGateway(t, url, "a-1", "lost")
			next := startGateway(t, url, "a-2", "next")
			lost.stallAt(call[0], call[1], func() {
				replacement := startGateway(t, url, "a-1", "replacement")
				replacement.publishTopology(1, "source", "lost")
				require.NoError(t, replacement.completeJob())
				next.writeObject("first-of-many")
				if nextCompletes {
					require.NoError(t, next.completeJob())
				}
			})
			require.ErrorIs(t, lost.completeJob(), store.ErrFenced, call)

			owner, err := receipt.ReadOwner(t.Context(), next.target)
			require.NoError(t, err)
			if nextCompletes {
				require.Equal(t, "a-2", next.readMarker().JobID, call)
			} else {
				require.Equal(t, "a-2", owner.JobID, call)
				require.Nil(t, next.readMarker(), call)
			}
		}
	}
}

func TestConcurrentClaimsOfOneSubtreeHaveAtMostOneWinner(t *testing.T) {
	for _, paths := range [][]string{{"a", "a", "a", "a"}, {"a", "a/b", "a/b/c"}} {
		root := t.TempDir()
		var claims sync.WaitGroup
		results := make([]error, len(paths))
		for i, path := range paths {
			g := startGateway(t, filepath.Join(root, path), fmt.Sprint("cluster", i, "-1"), "gateway")
			claims.Go(func() { _, results[i] = g.writers.claimDestination(t.Context(), false) })
		}
		claims.Wait()
		others := slices.DeleteFunc(results, func(err error) bool { return errors.Is(err, receipt.ErrOwned) })
		if paths[0] == paths[1] || len(others) > 0 {
			require.Equal(t, []error{nil}, others)
		}
	}
}

func TestListingRejectsASubtreeOfAnotherCluster(t *testing.T) {
	for _, paths := range [][2]string{{"a", "a"}, {"a", "a/b"}, {"a/b", "a"}} {
		root := t.TempDir()
		require.NoError(t, os.MkdirAll(filepath.Join(root, "a/b/existing"), 0o755))
		first := startGateway(t, filepath.Join(root, paths[0]), "a-1", "gateway")
		require.NoError(t, first.startListing())
		err := startGateway(t, filepath.Join(root, paths[1]), "b-1", "gateway").startListing()
		require.ErrorIs(t, err, receipt.ErrOwned, paths)
		require.Regexp(t, `"a-1".*job cancel.*\.hopcopy/owner\.json`, err.Error())
	}
}

func TestUndecodableOwnerRecordBlocksClaims(t *testing.T) {
	for _, content := range []string{"", `{"format_version": 3}`} {
		g := startGateway(t, t.TempDir(), "a-1", "gateway")
		require.NoError(t, g.target.WriteMetadata(t.Context(), "owner.json", []byte(content)))
		require.NoError(t, g.FinishJob(t.Context(), &wire.Pass{Number: 1}, &wire.FinishTask{}))
		err := g.startListing()
		require.ErrorIs(t, err, receipt.ErrOwned)
		require.ErrorContains(t, err, receipt.OwnerPath)
	}
}

func TestNextJobEndsTheClaimOfAnEndedJob(t *testing.T) {
	url := t.TempDir()
	ended := startGateway(t, url, "a-1", "ended")
	ended.writeObject("first")
	next := startGateway(t, url, "a-2", "next")
	next.config.Assignment.UnfinishedJobIds = []string{"a-1"}
	require.ErrorIs(t, next.startListing(), receipt.ErrOwned)

	next.config.Assignment.UnfinishedJobIds = nil
	require.NoError(t, next.startListing())
	ended.publishTopology(2, "source")
	ended.writeObject("second")
	storetest.RequireMissing(t, next.target, "second")
	delivery, err := receipt.ReadDelivery(t.Context(), next.target, "a-1")
	require.NoError(t, err)
	require.True(t, delivery.IsUnfinished)
}
