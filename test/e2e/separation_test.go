package e2e

import (
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/harness"
)

var (
	separationBootTime = flag.Duration("separation-boot", 0, "boot time of the VMs in the separation tests")
	separationSizeMB   = flag.Int("separation-mb", 30, "size of the source in the separation tests")
)

func newSeparationFixture(t *testing.T) *fixture {
	f := newFixture(t)
	mesh := newEndpointMesh()
	mesh.Region.VMBootTime = *separationBootTime
	mesh.Region.VMEgress = mesh.Link.RatePerVM // The healthy destination gains nothing from the other's relaying.
	f.useMesh(mesh)
	f.generateSource(units.Bytes(*separationSizeMB)*units.MB, 300)
	f.writeSourceFile("READY", []byte("sentinel"))
	f.StartCluster()
	return f
}

// requireCatchUp heals the second destination once the first is complete, and waits for the job.
func (f *fixture) requireCatchUp(process *harness.Process, start time.Time) {
	f.awaitFirstMarker()
	markerTime := time.Since(start)
	require.FileExists(f.T, filepath.Join(f.destinations[0], "READY"))
	require.NoFileExists(f.T, filepath.Join(f.destinations[1], "READY"))
	f.changeRegionLinks(destinationRegions[1], "--heal")
	job := f.WaitForJob(process, 0)
	f.T.Logf("first marker after %v, done after %.1f s for $%.5f; the quote was %.1f s\n%v",
		markerTime, job.ElapsedSeconds, job.SpentUSD, job.AdmittedPlan.DurationSeconds, job.Events)
	f.requireDone(job)
	require.Len(f.T, job.FindEvents("separated"), 1)
	for _, event := range job.FindEvents("relisting") {
		require.NotContains(f.T, event.Message, "receipt")
	}
}

func TestHealthyDestinationIsCompletedWhileAnotherIsCutOff(t *testing.T) {
	f := newSeparationFixture(t)
	start := time.Now()
	process, _ := f.startCopy("--max-cost=2", "--publish-last=READY")
	f.changeRegionLinks(destinationRegions[1], "--cut")
	f.requireCatchUp(process, start)
}

func TestHealthyDestinationIsCompletedIfAnotherIsCutOffAtSubmit(t *testing.T) {
	f := newSeparationFixture(t)
	f.changeRegionLinks(destinationRegions[1], "--cut")
	process := f.StartCommand(f.buildCopyArguments("--max-cost=2", "--publish-last=READY")...)
	f.requireCatchUp(process, time.Now())
}

func (f *fixture) awaitFirstMarker() {
	f.WaitUntil("the first destination has its marker", func() bool {
		_, err := os.Stat(filepath.Join(f.destinations[0], ".hopcopy", "complete.json"))
		return err == nil
	})
}

func TestDestinationThatLosesDataAfterItsEarlyMarkerIsRepaired(t *testing.T) {
	for name, pattern := range map[string]string{"objects": "lane*", "receipts": ".hopcopy/receipts", "all": "*"} {
		t.Run(name, func(t *testing.T) {
			f := newSeparationFixture(t)
			process, job := f.startCopy("--max-cost=2")
			f.changeRegionLinks(destinationRegions[1], "--cut")
			f.WaitUntil("the first destination is complete", func() bool {
				return len(f.GetJob(job.ID).FindEvents("destination_done")) > 0
			})
			paths, err := filepath.Glob(filepath.Join(f.destinations[0], pattern))
			require.NoError(t, err)
			require.NotEmpty(t, paths)
			for _, path := range paths {
				require.NoError(t, os.RemoveAll(path))
			}
			f.changeRegionLinks(destinationRegions[1], "--heal")
			f.requireDone(f.WaitForJob(process, 0))
		})
	}
}
