package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
)

func TestCopyFinishesAroundALinkThatFallsToAThousandth(t *testing.T) {
	const size = 12 * units.MB
	f := newFixture(t)
	f.destinations = f.destinations[:1]
	f.generateSource(size, 24)
	f.useMesh(profiletest.Mesh{
		Names:  []string{sourceRegion, relayRegion, destinationRegions[0]},
		Region: profile.Region{MaxVMs: 1, VMEgress: 0.04, VMIngress: 0.04, VMPrice: 0.005},
		Link:   profile.Link{RatePerVM: 0.01, Price: 0.02, RTT: 10 * time.Millisecond},
	})
	f.StartCluster()
	job := f.runCopy(0, "--max-cost", "1", "--detach")
	countRelayedBytes := func() (size int64) {
		for _, link := range f.getInvoice(job).Links {
			if link.Src == relayRegion && link.Dst == destinationRegions[0] {
				size += link.Bytes
			}
		}
		return size
	}
	f.WaitUntil("the relay forwards chunks", func() bool { return countRelayedBytes() > int64(size/20) })
	require.NoError(t, f.CLI.ChangeLink(f.Ctx, relayRegion, destinationRegions[0], "--rate-factor", "0.001"))
	job = f.RunJobCommand(0, "job", "wait", job.ID)
	f.requireDone(job)
	require.Positive(t, job.BytesResent, "the chunks at the slow link took another path")
	require.Less(t, job.BytesResent, int64(size/4))
}
