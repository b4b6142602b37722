package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
	"github.com/hopcopy/hopcopy/internal/provision"
)

func TestSourceGetsTheCheapLinksOfARelayThatNoRouteUses(t *testing.T) {
	t.Parallel()
	prices := map[[2]string]units.USDPerGB{
		{"source", "first"}: 0.09, {"first", "second"}: 0.001, {"second", "west"}: 0.001,
		{"source", "third"}: 0.09, {"third", "west"}: 0.02, {"first", "west"}: 0.05,
	}
	s := newSimulator(t, 1, profiletest.Mesh{
		Names:  []string{"source", "first", "second", "third", "west"},
		Region: profile.Region{MaxVMs: 1, VMEgress: 10, VMIngress: 16, VMPrice: 1.5},
		Link:   profile.Link{RatePerVM: 5, Price: 0.3, RTT: 50 * time.Millisecond},
		EditLink: func(link *profile.Link) {
			if price, exists := prices[[2]string{link.Src, link.Dst}]; exists {
				link.Price = price
			}
		},
	}.BuildProfile())
	data, spec := s.AddDataset("source", "west")
	data.SegmentsPerStep = 50
	for range 100 {
		data.AddObject(200*units.MB, 1, 1)
	}
	spec.MinGbps = 1
	spec.MaxCostNanodollars = new(int64(10 * units.Dollar))
	id := s.submitJob(spec)
	s.RunFor(5 * time.Second)
	source := s.Provider.ListRunning("source")[0]
	require.Empty(t, source.Topology.GetResendLinks())

	s.Provider.StartErrors["second"] = provision.ErrNoCapacity
	s.Provider.ListRunning("second")[0].Terminate()
	s.RunUntil(func() bool { return len(source.Topology.GetResendLinks()) > 0 })
	links := source.Topology.GetResendLinks()
	require.Len(t, links, 1)
	require.Equal(t, [2]string{"first", "west"}, [2]string{links[0].Src, links[0].Dst})
	require.Equal(t, done, s.WaitForJob(id).State)
}
