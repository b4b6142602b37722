package machine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

// startLargeFleet returns a running job of several minutes with vmCount VMs in each destination region.
func startLargeFleet(t *testing.T, vmCount int) *scenario {
	network := buildProfile(func(region *profile.Region) {
		region.MaxVMs = vmCount
		region.VMIngress = 2
	})
	s := &scenario{simulator: newSimulator(t, 1, network)}
	size := units.Bytes(vmCount) * 500 * units.GB
	s.data, s.spec = s.addDataset(size, 200*vmCount, computeCap(size, 10))
	s.startJob(10 * time.Second)
	require.Len(t, s.Provider.ListRunning("east"), vmCount)
	return s
}

func TestDirectiveBytesPerGatewayDoNotGrowWithTheFleet(t *testing.T) {
	t.Parallel()
	measureBytesPerGateway := func(vmCount int) float64 {
		s := startLargeFleet(t, vmCount)
		for _, g := range s.Provider.ListRunning("east")[:vmCount/4] {
			g.Terminate()
		}
		s.RunFor(10 * time.Second)
		return float64(s.Load.DirectiveBytes) / float64(len(s.Provider.Running))
	}
	small, large := measureBytesPerGateway(16), measureBytesPerGateway(64)
	t.Logf("bytes per gateway: %.0f with 16 VMs per region, %.0f with 64", small, large)
	require.Less(t, large, 1.25*small)
}

func TestEveryLostGatewayStaysFenced(t *testing.T) {
	t.Parallel()
	const vmCount, lostCount = 16, 300
	s := startLargeFleet(t, vmCount)
	var lostIDs []string
	for len(lostIDs) < lostCount {
		for _, g := range slices.Clone(s.Provider.ListRunning("east")) {
			if g.Topology != nil {
				lostIDs = append(lostIDs, g.Launch.GatewayId)
				g.Terminate()
			}
		}
		s.waitForTopology()
	}
	s.RunFor(time.Second)
	require.Subset(t, s.Provider.ListRunning("east")[0].Topology.FencedGatewayIds, lostIDs)
}
