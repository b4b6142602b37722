package status

import (
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// The test passes only while its bug exists. The expected outcome is a written count of at most ObjectsNeeded.
func TestKnownBug442KeyThatTwoPassesWriteCountsAsNewAndAsReplaced(t *testing.T) {
	j := &Job{
		Record: &wire.JobRecord{Job: &hopcopyv1.Job{
			State: hopcopyv1.JobState_JOB_STATE_CANCELED,
			Spec:  &hopcopyv1.JobSpec{Destinations: []*hopcopyv1.Location{{}}},
		}},
		CountDeliveredBytes: func(int, *wire.DestinationTotals) int64 { return 0 },
	}
	progress := j.listDestinationProgress(&wire.PassProgress{
		Listed: &wire.Volume{Objects: 1},
		Destinations: []*wire.DestinationTotals{{
			Unchanged: &wire.Volume{}, Needed: &wire.Volume{Objects: 2}, Verified: &wire.Volume{Objects: 1},
			EarlierWritten: &hopcopyv1.WrittenObjects{ObjectsNew: 1}, Written: &hopcopyv1.WrittenObjects{ObjectsReplaced: 1},
		}},
	})[0]
	require.EqualValues(t, 1, progress.ObjectsNeeded)
	require.EqualValues(t, 2, progress.Written.ObjectsNew+progress.Written.ObjectsReplaced)
}
