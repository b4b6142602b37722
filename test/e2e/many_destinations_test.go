package e2e

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/localcloud/dataset"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
	"github.com/hopcopy/hopcopy/test/harness"
)

// The destinations share four regions, which only the relay reaches. Each key has its own set of them.
func TestThirtyTwoDestinationsGetTheirSubsetsAlthoughAGatewayDies(t *testing.T) {
	const regionCount, totalSize = 4, 12 * units.MB
	f := newFixture(t)
	mesh := newEndpointMesh()
	mesh.Names = []string{sourceRegion, relayRegion}
	var regionMasks [regionCount]uint32
	for index := range regionCount {
		mesh.Names = append(mesh.Names, fmt.Sprint("d", index))
		regionMasks[index] = 0xff << (8 * index)
	}
	mesh.Region.VMIngress = 0.008
	mesh.EditLink = func(link *profile.Link) {
		if (link.Src == relayRegion) == (link.Dst == relayRegion) || link.Dst == relayRegion && link.Src != sourceRegion {
			link.RatePerVM = 0
		}
	}
	f.useMesh(mesh)
	random := rand.New(rand.NewPCG(1, 1))
	subsets, err := dataset.GenerateSubsets(f.source,
		dataset.Spec{Seed: 1, TotalBytes: totalSize, ObjectCount: 400, Uniform: true}, solver.MaxDestinations,
		func(float64) uint32 {
			return random.Uint32()&random.Uint32()&random.Uint32()&random.Uint32() | 1<<random.IntN(32)
		})
	require.NoError(t, err)
	filterFlags, err := subsets.WriteFilters(t.TempDir())
	require.NoError(t, err)
	arguments := append([]string{"cp", "--max-cost=1", sourceRegion + "=" + f.source}, filterFlags...)
	f.destinations = nil
	for index := range solver.MaxDestinations {
		f.destinations = append(f.destinations, filepath.Join(filepath.Dir(f.source), fmt.Sprint("copy", index)))
		arguments = append(arguments, fmt.Sprint("d", index/8, "=", f.destinations[index]))
	}
	f.StartCluster()
	refused := f.RequireExitCode(2, append(arguments, "d0="+t.TempDir())...)
	require.Contains(t, refused.Stderr, "the job has 33 destinations, expected 1 to 32")

	job := f.RunJobCommand(0, append(arguments, "--detach")...)
	f.WaitUntil("the last region receives data", func() bool {
		return sumLinkBytes(f.getInvoice(job), relayRegion, "d3") > totalSize/10
	})
	require.NoError(t, syscall.Kill(f.findGateway("d3").PID, syscall.SIGKILL))
	job = f.RunJobCommand(0, "job", "wait", job.ID)
	require.Equal(t, "done", job.State, job.Reason)
	f.requireWithinCap(job)
	for index, destination := range job.Destinations {
		fileCount, size := subsets.SumFiles(1 << index)
		require.Equal(t, []int64{fileCount, int64(size), fileCount, int64(size)}, []int64{
			destination.ObjectsNeeded, destination.BytesNeeded, destination.ObjectsVerified, destination.BytesVerified,
		}, "destination %d", index)
		require.NoError(t, subsets.CheckCopy(index, f.destinations[index]))
	}
	// Beyond the data and its resends, a link carries headers, calls and receipts.
	invoice, margin := f.getInvoice(job), units.Bytes(job.BytesResent)+totalSize/8
	require.Less(t, sumLinkBytes(invoice, sourceRegion, relayRegion), totalSize+margin)
	for index, mask := range regionMasks {
		_, size := subsets.SumFiles(mask)
		require.Less(t, sumLinkBytes(invoice, relayRegion, fmt.Sprint("d", index)), size+margin, "region %d", index)
	}
}

func sumLinkBytes(invoice harness.Invoice, src, dst string) (total units.Bytes) {
	for _, link := range invoice.Links {
		if link.Src == src && link.Dst == dst {
			total += units.Bytes(link.Bytes)
		}
	}
	return total
}
