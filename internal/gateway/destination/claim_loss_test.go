package destination

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// runAfterDiskReplacement publishes "run/early", replaces the destination with an empty directory, and calls test with
// each kind of gateway that may serve the rest of the pass.
func runAfterDiskReplacement(t *testing.T, test func(g *testGateway, root string)) {
	startSuccessor := func(first *testGateway, root string) *testGateway {
		successor := startGateway(first.t, root, "a-1", "successor")
		successor.topology.ClaimedDestinationMask = 1
		return successor
	}
	for name, selectGateway := range map[string]func(first *testGateway, root string) *testGateway{
		"same gateway": func(first *testGateway, _ string) *testGateway { return first },
		"successor":    startSuccessor,
		"gateway that finds the new claim": func(first *testGateway, root string) *testGateway {
			first.writeObject("other")
			return startGateway(first.t, root, "a-1", "idle")
		},
	} {
		t.Run(name, func(t *testing.T) {
			root := t.TempDir()
			first := startGateway(t, root, "a-1", "first")
			first.writeObject("run/early")
			require.NoError(t, os.RemoveAll(root))
			require.NoError(t, os.Mkdir(root, 0o755))
			test(selectGateway(first, root), root)
		})
	}
}

func TestSentinelWaitsForTheNextPassAfterTheDestinationWasReplaced(t *testing.T) {
	runAfterDiskReplacement(t, func(g *testGateway, root string) {
		g.policy.MatchesSentinel = func(key string) bool { return key == sentinelKey }
		g.writeObject(sentinelKey)
		g.writeObject("run/late")
		require.NoFileExists(g.t, filepath.Join(root, sentinelKey))
		require.FileExists(g.t, filepath.Join(root, "run/late"))

		g.publishTopology(2, "source")
		g.writeObject(sentinelKey)
		require.FileExists(g.t, filepath.Join(root, sentinelKey))
	})
}

func TestObjectOnAReplacedDiskGetsNoReceiptOfADeliveryOnce(t *testing.T) {
	runAfterDiskReplacement(t, func(g *testGateway, _ string) {
		g.policy.DeliversOnce = true
		receipts := []receipt.Receipt{{Key: "run/early"}}
		request := &wire.WriteReceiptsRequest{Receipts: receipt.Encode(receipts), OldestKey: []byte("run/early")}
		err := g.writeReceipts(g.t.Context(), g.target, firstPass, request, receipts)
		require.ErrorContains(g.t, err, `"run/early" is missing`)
		require.Equal(g.t, outcome.StateLost, outcome.ClassifyError(err))
		require.True(g.t, isEmpty(receipt.ListFiles(g.target).Iterate(g.t.Context())))
		require.NoError(g.t, g.deliverSegment(1, "run/late"))
	})
}
