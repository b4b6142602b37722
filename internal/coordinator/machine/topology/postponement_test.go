package topology

import (
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/replan"
)

func TestSubsetWithoutAUsableRouteIsPostponed(t *testing.T) {
	plan := &replan.Plan{Message: &hopcopyv1.Plan{}}
	for _, mask := range []uint32{1, 1, 2, 2, 4, 8} {
		plan.Message.Routes = append(plan.Message.Routes, &hopcopyv1.Route{DestinationMask: mask})
	}
	overlay := Overlay{Routes: plan.Message.Routes[3:]}
	require.Equal(t, []uint32{1}, overlay.listUnroutedDemands(plan))

	plan.Message.Routes = plan.Message.Routes[:4]
	overlay.Routes = overlay.Routes[:1]
	require.Empty(t, overlay.listUnroutedDemands(plan), "the demands of a separation may use each other's routes")
}
