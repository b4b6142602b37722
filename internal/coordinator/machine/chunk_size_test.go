package machine_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/units"
)

func TestSmallPartsShareChunksOnlyInTheMiddleOfADirectJob(t *testing.T) {
	t.Parallel()
	const direct = "direct"
	for _, test := range []struct {
		strategy         string
		scale            float64
		jobBytes         units.Bytes
		expectedMaxCount uint32
	}{
		{direct, 0.008, 2 * units.GB, 3}, {direct, 0.016, 2 * units.GB, 1}, {direct, 0.032, 4 * units.GB, 0}, {direct, 0.008, 10 * units.MB, 0},
		{"", 0.008, 2 * units.GB, 0},
	} {
		s := newSimulator(t, 1, buildProfile(nil).Scale(test.scale))
		_, spec := s.addDataset(test.jobBytes, 200, computeCap(test.jobBytes, 10))
		spec.Strategy = test.strategy
		id := s.submitJob(spec)
		var counts []uint32
		isLeased := map[uint64]bool{}
		s.runUntil(func() bool {
			for _, g := range s.provider.running {
				for _, task := range g.tasks {
					if lease := task.GetSegment(); lease != nil && !isLeased[lease.Index] {
						isLeased[lease.Index], counts = true, append(counts, lease.ExtraPartCount)
					}
				}
			}
			return s.jobs[id].GetState() == hopcopyv1.JobState_JOB_STATE_DONE
		})
		require.Equal(t, []uint32{0, test.expectedMaxCount, 0}, []uint32{counts[0], slices.Max(counts), counts[len(counts)-1]}, test)
	}
}
