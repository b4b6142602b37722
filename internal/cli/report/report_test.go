package report

import (
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/shard"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
)

func TestGapAfterTheCountedSegmentsOfAnInterruptedListingIsNoLoss(t *testing.T) {
	work := fakestore.New()
	for index, key := range map[uint64]string{0: "committed", 2: "uncommitted"} {
		entry := manifest.BuildKeyEntry(key, manifest.RoleWhole, decision.Decision{Action: decision.Keep})
		segment := manifest.Segment{Entries: []manifest.Entry{entry}}
		_, err := manifest.WriteSegment(t.Context(), work, "job", 1, index, shard.Attempt{}.Encode(0), segment)
		require.NoError(t, err)
	}
	runReport := func(state hopcopyv1.JobState, objectCount int64) error {
		job := &hopcopyv1.Job{Id: "job", Pass: 1, State: state, ObjectsTotal: objectCount}
		return joinReceipts(t.Context(), job, work, nil, func([]Result) error { return nil })
	}
	require.NoError(t, runReport(hopcopyv1.JobState_JOB_STATE_CANCELED, 1))
	require.ErrorIs(t, runReport(hopcopyv1.JobState_JOB_STATE_CANCELED, 3), manifest.ErrSegmentLost)
	require.ErrorIs(t, runReport(hopcopyv1.JobState_JOB_STATE_DONE, 1), manifest.ErrSegmentLost)
}
