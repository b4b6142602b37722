package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/localcloud/dataset"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
)

func TestDestinationsThatLackDifferentDirectoriesProgressAtOnce(t *testing.T) {
	const directorySize = 12 * units.MB
	f := newFixture(t)
	mesh := newEndpointMesh()
	mesh.Names = []string{sourceRegion}
	mesh.Region.VMIngress = 0.008
	for index := range solver.MaxExactDestinations {
		mesh.Names = append(mesh.Names, fmt.Sprint("d", index))
		spec := dataset.Spec{Seed: uint64(index), TotalBytes: directorySize, ObjectCount: 50, Content: dataset.ContentBinary}
		require.NoError(t, dataset.Generate(filepath.Join(f.source, mesh.Names[1+index]), spec))
	}
	f.useMesh(mesh)
	arguments := []string{"cp", "--detach", "--max-cost=1", sourceRegion + "=" + f.source}
	f.destinations = nil
	for _, name := range mesh.Names[1:] {
		destination := filepath.Join(filepath.Dir(f.source), name)
		require.NoError(t, os.CopyFS(destination, os.DirFS(f.source)))
		require.NoError(t, os.RemoveAll(filepath.Join(destination, name)))
		f.destinations = append(f.destinations, destination)
		arguments = append(arguments, name+"="+destination)
	}
	f.StartCluster()
	job := f.RunJobCommand(0, arguments...)
	received := map[string]units.Bytes{}
	f.WaitUntil("one destination has most of its directory", func() (isReached bool) {
		clear(received)
		for _, link := range f.getInvoice(job).Links {
			received[link.Dst] += units.Bytes(link.Bytes)
			isReached = isReached || received[link.Dst] > directorySize*9/10
		}
		return isReached
	})
	for _, name := range mesh.Names[1:] {
		require.Greater(t, received[name], directorySize/4, name)
	}
	job = f.RunJobCommand(0, "job", "wait", job.ID)
	t.Logf("done in %.1f s against a quote of %.1f s", job.ElapsedSeconds, job.AdmittedPlan.DurationSeconds)
	f.requireDone(job)
}
