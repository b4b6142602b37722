package machine_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

func TestDestinationMayStripeItsInventoryWithoutDialingFirst(t *testing.T) {
	s := newScenario(t, mainJobBytes, 2)
	s.startJob(0)
	var reverseLink *hopcopyv1.OutgoingLink
	s.runUntil(func() bool {
		for _, g := range s.provider.running {
			links := g.topology.GetLinks()
			index := slices.IndexFunc(links, func(link *hopcopyv1.OutgoingLink) bool { return link.Region == "source" })
			if g.region.Name == "east" && index >= 0 {
				reverseLink = links[index]
			}
		}
		return reverseLink != nil
	})
	require.True(t, reverseLink.DialsOnDemand)
	require.Greater(t, reverseLink.ConnectionCount, int32(1))
}
