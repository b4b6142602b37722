package destination

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestInterruptedWithdrawalDoesNotCountAsAConsumption(t *testing.T) {
	root := t.TempDir()
	g := startGateway(t, root, "a-2", "gateway")
	g.recordFiles(root, "a-1", &wire.Pass{Number: 1}, "DONE")
	require.NoError(t, g.startListing())
	request := &wire.RetireReceiptsRequest{Segment: manifest.EncodeSegment(manifest.Segment{
		Stage:   manifest.Stage{PublishLast: true, IsWithdrawal: true},
		Entries: []manifest.Entry{buildAbsentEntry("DONE", decision.Withdraw, decision.Republished)},
	})}
	require.ErrorIs(t, g.retireReceipts(t.Context(), interruptedStore{g.target}, firstPass, request), errLostReply)
	require.NoFileExists(t, filepath.Join(root, "DONE"))

	table, err := receipt.OpenTable(t.Context(), g.target)
	require.NoError(t, err)
	receipts, err := table.LookupKeys(t.Context(), []string{"DONE"})
	require.NoError(t, err)
	require.True(t, receipts[0].IsBeingWithdrawn(), "%+v", receipts[0])
}
