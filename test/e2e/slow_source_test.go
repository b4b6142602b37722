package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
)

func TestSegmentsReturnedByASlowSourceAreSentOnce(t *testing.T) {
	const size = 12 * units.MB
	f := newFixture(t)
	f.destinations = f.destinations[:1]
	f.writeSourceFile("large", generateBytes(int(size)))
	// The profile has no relay region, because a replan that releases a relay may resend its chunks.
	f.useMesh(profiletest.Mesh{
		Names:  []string{sourceRegion, destinationRegions[0]},
		Region: profile.Region{MaxVMs: 2, VMEgress: 0.04, VMIngress: 0.04, VMPrice: 0.005},
		Link:   profile.Link{RatePerVM: 0.04, Price: 0.02, RTT: 10 * time.Millisecond},
	})
	f.StartCluster()
	require.NoError(t, f.CLI.ChangeLink(f.Ctx, sourceRegion, "*", "--rate-factor", "0.02"))
	job := f.runCopy(0, "--max-cost", "1", "--detach")
	f.WaitUntil("a segment is returned", func() bool {
		logPaths, err := filepath.Glob(filepath.Join(f.CLI.StateDirectory, "logs", "*"))
		require.NoError(t, err)
		return slices.ContainsFunc(logPaths, func(path string) bool {
			content, err := os.ReadFile(path)
			return err == nil && bytes.Contains(content, []byte("unstarted segment returned"))
		})
	})
	require.NoError(t, f.CLI.ChangeLink(f.Ctx, sourceRegion, "*", "--rate-factor", "1"))
	job = f.RunJobCommand(0, "job", "wait", job.ID)
	f.requireDone(job)
	require.Zero(t, job.BytesResent)
	for _, link := range f.getInvoice(job).Links {
		require.Less(t, link.Bytes, int64(size+size/20), "billed bytes from %s to %s", link.Src, link.Dst)
	}
}
