package destination

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
)

// A coordinator that is restored from a backup continues a pass that has since completed the destination.
func TestRevokedPassIsReportedAsLostState(t *testing.T) {
	url := t.TempDir()
	first := startGateway(t, url, "a-1", "first")
	first.writeObject("key")
	require.NoError(t, first.completeJob())

	restored := startGateway(t, url, "a-1", "restored")
	require.Equal(t, outcome.StateLost, outcome.ClassifyError(restored.startListing()))
	restored.publishTopology(2, "source")
	require.NoError(t, restored.startListing())
}
