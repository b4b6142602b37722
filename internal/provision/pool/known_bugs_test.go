package pool

// Each test of this file passes only while its bug exists.

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
)

// The expected outcome is that max_vms = 1 admits no second gateway while the first one runs.
func TestKnownBug137GatewayOfACutOffHostRunsBesideTheQuota(t *testing.T) {
	partitioned, connected := startCluster(t, 2)
	mesh := profiletest.Mesh{Names: []string{testRegion}, Region: profile.Region{MaxVMs: 1}}
	partitioned.applyChange(func() { partitioned.network = mesh.BuildProfile() })
	require.NoError(t, partitioned.StartGateway(t.Context(), buildLaunch("gw-1")))
	partitioned.isPartitioned.Store(true) // The stream of the spare host stays open.
	partitioned.applyChange(func() {
		partitioned.findMember(func(m *member) bool { return m.getGatewayID() == "gw-1" }).endStream(errHostSilent)
	})
	partitioned.waitForGateways(t)
	require.NoError(t, partitioned.StartGateway(t.Context(), buildLaunch("gw-2")))
	connected.waitForGateways(t, "gw-1", "gw-2")
}
