package gateway

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestDrainWritesTheReceiptOfAReusedObject(t *testing.T) {
	j := startJob(t)
	j.writeSource("a-origin", int(manifest.MinReusedSize))
	j.writeSource("a-removed", int(manifest.MinReusedSize)+1)
	j.writeSourceContent("b-reused", j.contents["a-origin"])
	j.writeSourceContent("c-unfinished", j.contents["a-removed"])
	listing := &wire.ListTask{ReuseTerms: &wire.ReuseTerms{SavingUsdPerGb: []float64{1, 1}}}
	segments := j.awaitSegments(j.startTask("source", &wire.Task{Kind: &wire.Task_List{List: listing}}))
	reusing := segments[len(segments)-1]
	j.transferSegments(segments[:len(segments)-1], false)
	require.NoError(t, os.Remove(j.locateCopy(1, "a-removed")))

	task := &wire.SegmentTask{
		Index: reusing.GetIndex(), Digest: reusing.GetDigest(), ReusesContent: true, MaySendReused: true,
	}
	destination := j.openDirectory(j.destinationDirectories[0])
	result := j.drainDuringRead("c-unfinished",
		func() uint64 { return j.startTask("source", &wire.Task{Kind: &wire.Task_Segment{Segment: task}}) },
		func() bool {
			_, err := destination.Stat(t.Context(), "b-reused")
			return err == nil
		})
	j.requireReceipts(0, "a-origin", "a-removed", "b-reused", "c-unfinished")
	require.EqualValues(t, 2, result.GetCounts()[0].GetReused())
	require.EqualValues(t, 1, result.GetCounts()[1].GetReused())
}

func TestDrainedTaskCountsItsReceipts(t *testing.T) {
	j := startJob(t)
	_, result := j.drainAfterFirstObject()
	j.requireReceipts(0, "a-published")
	require.EqualValues(t, 1, result.GetCounts()[0].GetCopied())
}
