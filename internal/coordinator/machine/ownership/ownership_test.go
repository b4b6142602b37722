package ownership

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestAssignmentCoversEachEndedJobByIDOrByTime(t *testing.T) {
	var records []*wire.JobRecord
	for i := range int64(MaxEndedJobCount + 2) {
		records = append(records, &wire.JobRecord{
			EndUnixNanos: time.Unix(1000+i, 1).UnixNano(),
			Job: &hopcopyv1.Job{
				Id: fmt.Sprint("job-", i), Spec: &hopcopyv1.JobSpec{}, State: hopcopyv1.JobState_JOB_STATE_CANCELED,
			},
		})
	}
	records[0].Job.State = hopcopyv1.JobState_JOB_STATE_PAUSED
	assignment := &wire.Assignment{}
	job := &hopcopyv1.Job{Id: "next", Spec: &hopcopyv1.JobSpec{}}
	registry := Registry{Records: slices.Values(records), MayHaveClaimed: func(string) bool { return true }}
	registry.FillAssignment(job, time.Unix(500, 0), assignment)

	require.Equal(t, []string{"job-0"}, assignment.UnfinishedJobIds)
	require.Len(t, assignment.EndedJobIds, MaxEndedJobCount)
	require.NotContains(t, assignment.EndedJobIds, "job-1")
	require.EqualValues(t, 1002, assignment.HistoryStartUnixSeconds)

	// A long job that has just ended must not move the start to the present, which a slow clock has not reached.
	records[1].EndUnixNanos = time.Unix(9000, 0).UnixNano()
	assignment = &wire.Assignment{}
	registry.FillAssignment(job, time.Unix(500, 0), assignment)
	require.Contains(t, assignment.EndedJobIds, "job-1")
	require.EqualValues(t, 1003, assignment.HistoryStartUnixSeconds)
}
