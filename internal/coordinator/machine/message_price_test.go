package machine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestMessagesFromARegionWithoutLinksAreMeteredAtTheHighestPrice(t *testing.T) {
	t.Parallel()
	s := &scenario{simulator: newSimulator(t, 1, buildProfile(nil))}
	s.data, s.spec = s.AddDataset("source", "east")
	for range 100 {
		s.data.AddObject(units.GB, 1, 1)
	}
	s.spec.MaxCostNanodollars = new(int64(100 * units.Dollar))
	s.startJob(5 * time.Second)
	getReplyPrice := func() float64 {
		links := s.Provider.ListRunning("east")[0].Topology.Links
		return links[slices.IndexFunc(links, func(link *wire.OutgoingLink) bool { return link.Region == "source" })].UsdPerGb
	}
	require.Positive(t, getReplyPrice())

	links := slices.DeleteFunc(slices.Clone(s.Profile.Links), func(link profile.Link) bool { return link.Src == "east" })
	s.Profile = profile.New(s.Profile.Regions, links, s.Profile.Tariff)
	s.ElectLeader()
	s.RunFor(5 * time.Second)
	require.Equal(t, running, s.Jobs[s.id].State)
	require.Equal(t, float64(s.Profile.HighestPrice(profile.ControlRegion)), getReplyPrice())
	require.Positive(t, getReplyPrice())
	s.requireEnd(done)
}
