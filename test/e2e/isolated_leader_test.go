package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

func newReplicatedFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.destinations = f.destinations[:1]
	f.generateSource(12*units.MB, 40)
	f.StartCluster("--coordinators", "3")
	return f
}

// cutCoordinators cuts either the leader or the followers off from regions.
func (f *fixture) cutCoordinators(isLeader bool, regions ...string) {
	for _, node := range f.GetStatus().Nodes {
		if node.Role != "coordinator" || node.Leader != isLeader {
			continue
		}
		for _, region := range regions {
			require.NoError(f.T, f.CLI.ChangeLink(f.Ctx, node.ID, region, "--cut"))
			require.NoError(f.T, f.CLI.ChangeLink(f.Ctx, region, node.ID, "--cut"))
		}
	}
}

func TestLeaderThatNoGatewayReachesYieldsToAPeer(t *testing.T) {
	f := newReplicatedFixture(t)
	process, _ := f.startCopy("--max-cost", "1", "--strategy", "direct")
	f.cutCoordinators(true, sourceRegion, destinationRegions[0])
	f.requireDone(f.WaitForJob(process, 0))
}

func TestLeaderThatOneEndpointCannotReachYieldsToAPeerThatAllReach(t *testing.T) {
	f := newReplicatedFixture(t)
	process, _ := f.startCopy("--max-cost", "1", "--strategy", "direct", "--retry-for", "20s")
	f.cutCoordinators(true, sourceRegion)
	f.requireDone(f.WaitForJob(process, 0))
}

// Each transfer of the leadership would restart the job's timeout.
func TestJobPausesIfNoCoordinatorReachesAllEndpoints(t *testing.T) {
	f := newReplicatedFixture(t)
	f.cutCoordinators(true, sourceRegion)
	f.cutCoordinators(false, destinationRegions[0])
	arguments := f.buildCopyArguments("--max-cost", "1", "--strategy", "direct", "--retry-for", "20s")
	require.Equal(t, "paused", f.RunJobCommand(4, arguments...).State)
}
