package gateway

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/wire"
)

// BenchmarkTransfer measures four gateways in one process on synthetic stores, without listing.
func BenchmarkTransfer(b *testing.B) {
	for _, test := range []struct{ objectCount, objectBytes int64 }{{1_000_000, 1000}, {2000, 3 << 20}} {
		b.Run(fmt.Sprintf("%dx%d", test.objectCount, test.objectBytes), func(b *testing.B) {
			b.SetBytes(test.objectCount * test.objectBytes)
			for range b.N {
				b.StopTimer()
				j := createJob(b)
				j.assignment.ChunkBytes = 4 << 20
				j.assignment.BufferBytes = 512 << 20
				j.maxInFlightBytes = 256 << 20
				query := fmt.Sprintf("?objects=%d&size=%d&spread=0", test.objectCount, test.objectBytes)
				j.assignment.Spec.Source.Url = "synthetic://" + query
				for _, location := range j.assignment.GetSpec().GetDestinations() {
					location.Url = "synthetic://" + location.GetUrl() + query
				}
				j.hasPlainStores = true
				j.startGateways()
				segments := j.listSegments()
				b.StartTimer()
				require.Equal(b, test.objectCount, j.transferUntilDone(segments))
			}
			b.ReportMetric(float64(test.objectCount)*float64(b.N)/b.Elapsed().Seconds(), "objects/s")
		})
	}
}

// transferUntilDone assigns a returned segment again, and returns the first destination's count of verified objects.
func (j *testJob) transferUntilDone(segments []*wire.Segment) (verifiedCount int64) {
	taskIDs := make([]uint64, len(segments))
	for i, segment := range segments {
		taskIDs[i] = j.startSegment(segment, false, "")
	}
	for i := 0; i < len(taskIDs); i++ {
		if result := j.awaitResult("source", taskIDs[i]); result.GetOutcome() == wire.TaskOutcome_TASK_OUTCOME_RETURNED {
			segments, taskIDs = append(segments, segments[i]), append(taskIDs, j.startSegment(segments[i], false, ""))
		} else {
			verifiedCount += j.requireOutcome(outcomeDone, result).GetVerified()[0].GetObjects()
		}
	}
	return verifiedCount
}
