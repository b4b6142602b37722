package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/harness"
)

// startFastCluster starts a cluster whose links do not limit a job of many small objects.
// When the test ends, it checks the peak memory of every process.
func (f *fixture) startFastCluster() {
	f.CLI.Flags = append(f.CLI.Flags, "--scale", "10")
	monitor := f.CLI.StartMonitor(f.Ctx)
	f.StartCluster()
	f.T.Cleanup(func() {
		for _, prefix := range []string{harness.CoordinatorPrefix, harness.GatewayPrefix} {
			peakRSSBytes := monitor.GetUsage(prefix).PeakRSSBytes
			require.Positive(f.T, peakRSSBytes, prefix)
			require.Less(f.T, peakRSSBytes, int64(256*units.MiB), prefix)
		}
	})
}

func TestOneLargeDirectoryIsCopiedAndSkippedInBoundedMemory(t *testing.T) {
	// The names exceed the 16 MiB that a listing sorts in memory.
	const objectCount, linksPerFile = 70_000, 1000
	f := newFixture(t)
	f.destinations = f.destinations[:1]
	var linkTarget string
	for index := range objectCount {
		if name := fmt.Sprintf("%0250d", index); index%linksPerFile == 0 {
			linkTarget = f.writeSourceFile(name, nil)
		} else {
			require.NoError(t, os.Link(linkTarget, filepath.Join(f.source, name)))
		}
	}
	f.startFastCluster()
	require.EqualValues(t, objectCount, f.runCopy(0, "--max-cost", "1").Destinations[0].ObjectsNeeded)
	rerun := f.runCopy(0, "--max-cost", "1")
	require.Zero(t, rerun.Destinations[0].ObjectsNeeded)
	f.requireDone(rerun)
}

func TestEveryDeniedObjectIsReportedInBoundedMemory(t *testing.T) {
	const objectCount = 200_000
	f := newFixture(t)
	// The destination rejects every key, because it expects the dataset of another seed.
	parameters := fmt.Sprintf("?objects=%d&size=1B&spread=0", objectCount)
	f.source = "synthetic://" + parameters
	f.destinations = []string{"synthetic://" + f.destinations[0] + parameters + "&seed=1"}
	f.startFastCluster()
	job := f.runCopy(0, "--max-cost", "1", "--detach")
	f.WaitUntil("the job ends", func() bool {
		job = f.GetJob(job.ID)
		return job.HasStopped()
	})
	require.Equal(t, "failed", job.State, job.Reason)
	require.EqualValues(t, objectCount, job.ObjectsFailed)
	require.Less(t, len(f.RunCommand("job", "status", job.ID, "--json").Stdout), 64<<10)
	report := f.RunCommand("job", "report", job.ID, "--format", "csv")
	require.Equal(t, objectCount, strings.Count(report.Stdout, "failed,"), report.Stderr)
	f.requireWithinCap(job)
}

func TestConcurrentJobsShareTheVMLimits(t *testing.T) {
	f := newFixture(t)
	f.generateSource(60*units.MB, 100)
	f.StartCluster()
	firstProcess, _ := f.startCopy("--max-cost", "1")

	other := *f
	other.source = t.TempDir()
	other.destinations = []string{t.TempDir()}
	other.generateSource(2*units.MB, 10)
	second := other.runCopy(0, "--max-cost", "0.002", "--detach")
	vmLimits := map[string]int{sourceRegion: 2, relayRegion: 3, destinationRegions[0]: 2, destinationRegions[1]: 2}
	hasWaited := false
	f.WaitUntil("the second job ends", func() bool {
		nodes := f.GetStatus().Nodes
		for region, limit := range vmLimits {
			require.LessOrEqual(t, len(slices.DeleteFunc(slices.Clone(nodes), func(node harness.Node) bool {
				return node.Region != region
			})), limit, region)
		}
		second = f.GetJob(second.ID)
		hasWaited = hasWaited ||
			strings.Contains(second.Reason, "waiting for a VM") && strings.Contains(second.Reason, "other jobs use all")
		return second.HasStopped()
	})
	require.True(t, hasWaited, second.Events)
	other.requireDone(second)
	first := f.WaitForJob(firstProcess, 0)
	f.requireDone(first)
	require.InDelta(t, harness.RequireDocument[harness.Invoice](f, 0, "cluster", "invoice").TotalUSD,
		f.getInvoice(first).TotalUSD+f.getInvoice(second).TotalUSD, 1e-7)
}
