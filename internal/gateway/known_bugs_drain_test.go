package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// The test passes only while its bug exists. The expected outcome is a receipt of "b-reused".
func TestKnownBug436DrainWritesNoReceiptOfAReusedObject(t *testing.T) {
	j := startJob(t)
	j.writeSource("a-origin", int(manifest.MinReusedSize))
	j.writeSourceContent("b-reused", j.contents["a-origin"])
	j.writeSourceContent("c-unfinished", j.contents["a-origin"])
	listing := &wire.ListTask{ReuseTerms: &wire.ReuseTerms{SavingUsdPerGb: []float64{1, 1}}}
	segments := j.awaitSegments(j.startTask("source", &wire.Task{Kind: &wire.Task_List{List: listing}}))
	reusing := segments[len(segments)-1]
	j.transferSegments(segments[:len(segments)-1], false)

	task := &wire.SegmentTask{Index: reusing.GetIndex(), Digest: reusing.GetDigest(), ReusesContent: true}
	destination := j.openDirectory(j.destinationDirectories[0])
	j.drainDuringRead("c-unfinished",
		func() uint64 { return j.startTask("source", &wire.Task{Kind: &wire.Task_Segment{Segment: task}}) },
		func() bool {
			_, err := destination.Stat(t.Context(), "b-reused")
			return err == nil
		})
	j.requireReceipts(0, "a-origin")
}

// The test passes only while its bug exists. The expected outcome is a result that counts the object with a receipt.
func TestKnownBug437DrainedTaskDoesNotCountItsReceipts(t *testing.T) {
	j := startJob(t)
	_, result := j.drainAfterFirstObject()
	j.requireReceipts(0, "a-published")
	require.Empty(t, result.GetVerified())
	require.Empty(t, result.GetWritten())
}
