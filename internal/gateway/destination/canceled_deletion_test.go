package destination

import (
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
