package destination

import (
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
)

func TestLostGatewayIsFencedBeforeAListing(t *testing.T) {
	target, err := backend.Open(t.Context(), t.TempDir(), store.Options{})
	require.NoError(t, err)
	defer target.Close()
	lostWriter := storetest.OpenWriter(t, target, "lost")
	require.NoError(t, receipt.ClaimOwner(t.Context(), target, storetest.JobID, nil))

	replacement := New(Config{JobID: storetest.JobID, GatewayID: "replacement"})
	defer replacement.Close()
	replacement.UpdateTopology(&hopcopyv1.Topology{Pass: 2, FencedGatewayIds: []string{"lost"}})
	_, err = replacement.listInventory(t.Context(), target, &hopcopyv1.ListInventoryRequest{Limit: 1})
	require.NoError(t, err)
	_, err = lostWriter.PutObjects(t.Context(), []store.WholeObject{storetest.GenerateObject("key", 1)})
	require.ErrorIs(t, err, store.ErrFenced)
}

func TestLaterPassDeletesTheCompletionMarkerBeforeItWrites(t *testing.T) {
	d, target, sealObjects := createDestination(t)
	require.NoError(t, d.FinishJob(t.Context(), &hopcopyv1.Pass{Number: 1}, &hopcopyv1.FinishTask{Complete: true}))

	d.UpdateTopology(&hopcopyv1.Topology{Pass: 2})
	added := storetest.NewObject("added", nil)
	_, err := d.HandleChunk(t.Context(), sealObjects(added))
	require.NoError(t, err)
	storetest.RequireObject(t, target, added)
	marker, err := receipt.ReadMarker(t.Context(), target)
	require.NoError(t, err)
	require.Nil(t, marker)
}
