package fleet

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestTopologyThatDoesNotFitBesideTheAssignmentFollowsTheGrant(t *testing.T) {
	for gatewayCount, isDeferred := range map[int]bool{4: false, 400: true} {
		g := newFixture(2).Gateways()[0]
		job := JobState{
			Topology:        &wire.Topology{Epoch: 1},
			ListSplitLimits: func(*Gateway) map[uint64]uint32 { return nil },
			BuildAssignment: func(*Gateway) *wire.Assignment {
				return &wire.Assignment{WorkStoreUrl: strings.Repeat("x", wire.MaxAssignmentBytes-1024)}
			},
		}
		for index := range gatewayCount {
			id := fmt.Sprintf("gw-%012x", index)
			job.Topology.Peers = append(job.Topology.Peers, &wire.Peer{Id: id, Region: region, Address: "192.0.2.1:7443"})
			job.Topology.FencedGatewayIds = append(job.Topology.FencedGatewayIds, id)
		}
		first := g.Stream.TakeDirective(g, job)
		require.NotNil(t, first.Grant)
		require.LessOrEqual(t, proto.Size(first), wire.MaxAssignmentBytes)
		require.Equal(t, isDeferred, first.Topology == nil)
		g.ApplyReport(&wire.Report{HasAssignment: true})
		require.Equal(t, isDeferred, g.Stream.TakeDirective(g, job).GetTopology() != nil)
	}
}
