package machine_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/units"
)

func TestSmallPartsShareChunksOnlyInTheMiddleOfAJob(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		scale            float64
		jobBytes         units.Bytes
		expectedMaxCount uint32
	}{{0.008, 2 * units.GB, 3}, {0.016, 2 * units.GB, 1}, {0.032, 4 * units.GB, 0}, {0.008, 50 * units.MB, 0}} {
		s := newSimulator(t, 1, buildProfile(nil).Scale(test.scale))
		_, spec := s.addDataset(test.jobBytes, 200, computeCap(test.jobBytes, 10))
		id := s.submitJob(spec)
		var counts []uint32
		var leasedBytes units.Bytes
		isLeased := map[uint64]bool{}
		s.runUntil(func() bool {
			for _, g := range s.provider.running {
				for _, task := range g.tasks {
					if lease := task.GetSegment(); lease != nil && !isLeased[lease.Index] {
						isLeased[lease.Index], counts = true, append(counts, lease.ExtraPartCount)
						leasedBytes += units.Bytes(lease.PayloadBytes)
					}
				}
			}
			return leasedBytes >= test.jobBytes*99/100
		})
		require.Equal(t, hopcopyv1.JobState_JOB_STATE_DONE, s.waitForJob(id).State)
		require.Equal(t, []uint32{0, test.expectedMaxCount, 0}, []uint32{counts[0], slices.Max(counts), counts[len(counts)-1]}, test)
	}
}
