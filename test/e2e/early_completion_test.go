package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/job/receipt"
)

func TestDestinationThatCompletesEarlyIsOwnedUntilItsJobEnds(t *testing.T) {
	for name, isCanceled := range map[string]bool{"done": false, "canceled": true} {
		t.Run(name, func(t *testing.T) {
			f := newSeparationFixture(t)
			f.changeRegionLinks(destinationRegions[1], "--cut")
			job := f.RunJobCommand(0, f.buildCopyArguments("--max-cost=2", "--detach")...)
			f.WaitUntil("the first destination is complete", func() bool {
				return len(f.GetJob(job.ID).FindEvents("destination_done")) > 0
			})
			ownerPath := filepath.Join(f.destinations[0], receipt.OwnerPath)
			require.FileExists(t, ownerPath)

			if isCanceled {
				f.RunJobCommand(0, "job", "cancel", job.ID)
			}
			f.changeRegionLinks(destinationRegions[1], "--heal")
			f.WaitUntil("the job has ended", func() bool {
				state := f.GetJob(job.ID).State
				return state == "done" || state == "canceled"
			})
			require.NoFileExists(t, ownerPath)
			require.FileExists(t, filepath.Join(f.destinations[0], receipt.MarkerPath))
		})
	}
}
