package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/harness"
)

func TestLeaderThatNoGatewayReachesYieldsToAPeer(t *testing.T) {
	f := newFixture(t)
	f.destinations = f.destinations[:1]
	f.generateSource(12*units.MB, 40)
	f.startCluster("--coordinators", "3")
	process, _ := f.startCopy("--max-cost", "1", "--strategy", "direct")
	nodes := f.listNodes()
	leader := nodes[slices.IndexFunc(nodes, func(node harness.Node) bool { return node.Leader })]
	for _, region := range []string{sourceRegion, destinationRegions[0]} {
		require.NoError(t, f.cli.ChangeLink(f.ctx, leader.ID, region, "--cut"))
		require.NoError(t, f.cli.ChangeLink(f.ctx, region, leader.ID, "--cut"))
	}
	f.requireDone(f.waitForJob(process, 0))
}

func TestKnownBug154LeaderThatOneEndpointCannotReachKeepsLeading(t *testing.T) {
	f := newFixture(t)
	f.destinations = f.destinations[:1]
	f.generateSource(12*units.MB, 40)
	f.startCluster("--coordinators", "3")
	process, _ := f.startCopy("--max-cost", "1", "--strategy", "direct", "--retry-for", "20s")
	nodes := f.listNodes()
	leader := nodes[slices.IndexFunc(nodes, func(node harness.Node) bool { return node.Leader })]
	require.NoError(t, f.cli.ChangeLink(f.ctx, leader.ID, sourceRegion, "--cut"))
	require.NoError(t, f.cli.ChangeLink(f.ctx, sourceRegion, leader.ID, "--cut"))
	require.Equal(t, "paused", f.waitForJob(process, 4).State)
}
