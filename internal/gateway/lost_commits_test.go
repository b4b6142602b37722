package gateway

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/wire"
)

// runSegmentsAfterLostCommits runs segments in order, as a leader assigns them that may have lost commits.
func (j *testJob) runSegmentsAfterLostCommits(segments []*wire.Segment, lossUnixNanos int64) {
	for _, segment := range segments {
		if !segment.GetHasWork() {
			continue
		}
		task := &wire.SegmentTask{
			Index: segment.GetIndex(), Digest: segment.GetDigest(), DependencyCount: segment.GetDependencyCount(),
			InspectFirst: true, LostCommitsUnixNanos: lossUnixNanos,
		}
		taskID := j.startTask("source", &wire.Task{Kind: &wire.Task_Segment{Segment: task}})
		j.requireOutcome(outcomeDone, j.awaitResult("source", taskID))
	}
}

func TestLostCommitsCauseNoLookupInASegmentThatNoTaskHasStarted(t *testing.T) {
	j := startJob(t)
	j.writeSource("object", 100)
	segments := j.listSegments()
	// A lookup would adopt this copy without a write.
	require.NoError(t, os.MkdirAll(j.destinationDirectories[0], 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(j.destinationDirectories[0], "object"), j.contents["object"], 0o644))
	j.runSegmentsAfterLostCommits(segments, 1)
	require.EqualValues(t, 2*100, j.writtenBytes.Load())
}

func TestSegmentsOfLostCommitsAreNotSentAgain(t *testing.T) {
	j := startJob(t)
	j.writeSource("large", 20*chunkBytes)
	j.writeSource("small", 100)
	segments := j.listSegments()
	j.runSegmentsAfterLostCommits(segments[:len(segments)/2], 1)
	for lossUnixNanos := range int64(2) {
		j.runSegmentsAfterLostCommits(segments, 2+lossUnixNanos)
		require.EqualValues(t, 2*(20*chunkBytes+100), j.writtenBytes.Load())
	}
}
