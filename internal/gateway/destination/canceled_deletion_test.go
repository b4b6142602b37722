package destination

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestCopyThatOutlastsACanceledDeletionCountsAsConsumedLater(t *testing.T) {
	g := startGateway(t, t.TempDir(), "cluster-1", "gateway")
	g.policy = compare.Policy{Options: decision.Options{DeliversOnce: true}, IsSelected: func(string) bool { return true }}
	ctx := t.Context()
	g.writeObject("key")
	object, err := g.target.Stat(ctx, "key")
	require.NoError(t, err)
	canceled := receipt.FileID{JobID: "canceled", Pass: &wire.Pass{}, Run: receipt.RunRetired}
	require.NoError(t, receipt.WriteFile(ctx, g.target, canceled, []receipt.Receipt{{
		Key: "key", DestinationVersion: object.Version, State: receipt.StateRemovedAtSource,
		Flags: receipt.FlagDeliverOnce | receipt.FlagDeleting,
	}}))

	removed, err := g.getInventoryServer(g.target).ListRemoved(ctx, &wire.ListRemovedRequest{})
	require.NoError(t, err)
	require.Len(t, removed.GetKeys(), 1)
	segment, err := manifest.DecodeSegment(removed.GetKeys()[0].GetSegment())
	require.NoError(t, err)
	require.Equal(t, "key", segment.Entries[0].Key)

	entry := buildAbsentEntry("key", decision.Retire, decision.RemovedAtSource)
	pass := &wire.Pass{Number: 1, StartUnixNanos: 1}
	require.NoError(t, g.retireReceipts(ctx, g.target, pass, &wire.RetireReceiptsRequest{
		Segment: manifest.EncodeSegment(manifest.Segment{Entries: []manifest.Entry{entry}}),
	}))
	stored, err := receipt.ReadFile(ctx, g.target, receipt.FileID{JobID: "cluster-1", Pass: pass, Run: receipt.RunRetired})
	require.NoError(t, err)
	require.Equal(t, receipt.StateConsumed, g.policy.SelectMissingState(&stored[0]))
}

func TestCleanupRecordsTheOutcomeOfEachInterruptedDeletion(t *testing.T) {
	g := startGateway(t, t.TempDir(), "cluster-1", "gateway")
	ctx := t.Context()
	g.writeObject("kept")
	delivered := []receipt.Receipt{
		{Key: "deleted", JobID: "first", DestinationVersion: "v1"}, {Key: "kept", JobID: "first", DestinationVersion: "v1"},
	}
	require.NoError(t, receipt.WriteFile(ctx, g.target, receipt.FileID{JobID: "first", Pass: &wire.Pass{}}, delivered))
	marked := slices.Clone(delivered)
	for i := range marked {
		marked[i].State, marked[i].Flags = receipt.StateRemovedAtSource, receipt.FlagDeleting
	}
	pass := &wire.Pass{Number: 1, StartUnixNanos: 1}
	id := receipt.FileID{JobID: "canceled", Pass: pass, Run: receipt.RunRetired}
	require.NoError(t, receipt.WriteFile(ctx, g.target, id, marked))
	_, err := receipt.CountPass(ctx, g.target, id.JobID, pass.Number)
	require.ErrorContains(t, err, "unconfirmed deletion")

	require.NoError(t, recordUnfinishedDelivery(ctx, g.target, &receipt.Owner{Origin: receipt.Origin{JobID: id.JobID}}))
	table, err := receipt.OpenTable(ctx, g.target)
	require.NoError(t, err)
	newest, err := table.LookupKeys(ctx, []string{"deleted", "kept"})
	require.NoError(t, err)
	require.Equal(t, receipt.StateDeleted, newest[0].State)
	require.Equal(t, delivered[1], newest[1])
	counts, err := receipt.CountPass(ctx, g.target, id.JobID, pass.Number)
	require.NoError(t, err)
	require.EqualValues(t, 1, counts.Deleted)
}
