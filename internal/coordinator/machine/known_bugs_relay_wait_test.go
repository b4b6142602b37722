package machine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
)

func TestKnownBug198JobsThatWaitForEachOthersRelayDeadlock(t *testing.T) {
	cheapLinks := [][2]string{{"a", "b"}, {"b", "east"}, {"b", "a"}, {"a", "west"}}
	s := newSimulator(t, 1, profiletest.Mesh{
		Names:  []string{"a", "b", "east", "west"},
		Region: profile.Region{MaxVMs: 1, VMEgress: 10, VMIngress: 16, VMPrice: 1.5},
		Link:   profile.Link{RatePerVM: 2, Price: 0.12, RTT: 50 * time.Millisecond},
		EditLink: func(link *profile.Link) {
			if slices.Contains(cheapLinks, [2]string{link.Src, link.Dst}) {
				link.Price = 0.02
			}
		},
	}.BuildProfile())
	submitRelayedJob := func(source, destination string) string {
		data, spec := s.AddDataset(source, destination)
		data.SegmentsPerStep = 50
		for range 100 {
			data.AddObject(100*units.MB, 1, 1)
		}
		// 10 GB cost $0.40 through the relay, and $1.20 directly.
		spec.MaxCostNanodollars = new(int64(units.Dollar * 8 / 10))
		return s.submitJob(spec)
	}
	require.Equal(t, done, s.WaitForJob(submitRelayedJob("a", "east")).State)
	require.Equal(t, done, s.WaitForJob(submitRelayedJob("b", "west")).State)
	firstID, secondID := submitRelayedJob("a", "east"), submitRelayedJob("b", "west")
	s.RunFor(50 * time.Second)
	require.Contains(t, s.Jobs[firstID].Reason, "waiting for a VM in b")
	require.Contains(t, s.Jobs[secondID].Reason, "waiting for a VM in a")
	require.Equal(t, paused, s.WaitForJob(secondID).State)
}
