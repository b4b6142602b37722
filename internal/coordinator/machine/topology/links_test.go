package topology

import (
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/replan"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

func TestPlannedLinkThatLeftTheProfileIsMeteredAtThePlannedPrice(t *testing.T) {
	link := &hopcopyv1.Link{Src: "source", Dst: "east", UsdPerGb: 0.09}
	in := &Input{
		Network: Network{Profile: profile.New([]profile.Region{{Name: "source"}, {Name: "east"}}, nil, profile.Tariff{})},
		Plan:    &replan.Plan{Message: &hopcopyv1.Plan{Routes: []*hopcopyv1.Route{{Links: []*hopcopyv1.Link{link}}}}},
	}
	require.InEpsilon(t, link.UsdPerGb, buildLink(in, replan.GetLinkKey(link), true, false).UsdPerGb, 1e-9)
}
