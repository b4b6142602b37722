package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestFinalLimitRecordSupersedesOnlyTheLimitRecordOfAJobThatHasStoppedInAnotherState(t *testing.T) {
	const (
		running  = hopcopyv1.JobState_JOB_STATE_RUNNING
		paused   = hopcopyv1.JobState_JOB_STATE_PAUSED
		canceled = hopcopyv1.JobState_JOB_STATE_CANCELED

		recordedSequence, recordedAmount = 7, 900
	)
	tests := map[string]struct {
		recordedState, state hopcopyv1.JobState
		spent, committed     int64
		// expectedAmount is zero if the limit record must stay.
		expectedAmount int64
	}{
		"job-paused":    {recordedState: running, state: paused, spent: 500, expectedAmount: 500},
		"job-canceled":  {recordedState: paused, state: canceled, spent: 500, committed: 600, expectedAmount: 600},
		"job-resumed":   {recordedState: paused, state: running, spent: 500},
		"job-unchanged": {recordedState: paused, state: paused, spent: 500},
		"job-omitted":   {recordedState: running},
	}
	spec := &hopcopyv1.JobSpec{Source: &hopcopyv1.Location{Url: "s3://source"}}
	url := t.TempDir()
	work, err := openWorkStore(t.Context(), url)
	require.NoError(t, err)
	defer work.Close()
	jobs := []*hopcopyv1.Job{{Id: "job-unmarked", State: canceled}}
	for id, test := range tests {
		require.NoError(t, work.writeLimitRecord(t.Context(), &wire.SpendLimitRecord{
			Job: &hopcopyv1.Job{Id: id, Spec: spec, State: test.recordedState}, Sequence: recordedSequence,
			Amount: recordedAmount, RemainingCost: 50,
		}))
		if id != "job-omitted" {
			jobs = append(jobs, &hopcopyv1.Job{
				Id: id, Spec: spec, State: test.state, SpentNanodollars: test.spent, CommittedNanodollars: test.committed,
				Events: []*hopcopyv1.Event{{Kind: "submitted"}},
			})
		}
	}

	for range 2 { // The second call must change nothing.
		require.NoError(t, WriteFinalLimitRecords(t.Context(), url, jobs...))
		limitRecords, err := ReadLimitRecords(t.Context(), url)
		require.NoError(t, err)
		require.Len(t, limitRecords, len(tests))
		for _, limitRecord := range limitRecords {
			id := limitRecord.GetJob().GetId()
			test := tests[id]
			require.EqualValues(t, 50, limitRecord.GetRemainingCost(), id)
			if test.expectedAmount == 0 {
				require.EqualValues(t, recordedSequence, limitRecord.GetSequence(), id)
				require.EqualValues(t, recordedAmount, limitRecord.GetAmount(), id)
				require.Equal(t, test.recordedState, limitRecord.GetJob().GetState(), id)
				continue
			}
			require.EqualValues(t, recordedSequence+1, limitRecord.GetSequence(), id)
			require.Equal(t, test.expectedAmount, limitRecord.GetAmount(), id)
			require.Equal(t, test.state, limitRecord.GetJob().GetState(), id)
			require.Equal(t, test.state, limitRecord.GetOutcome(), id)
			require.Empty(t, limitRecord.GetJob().GetEvents(), id)
		}
	}
	require.NotEmpty(t, jobs[1].GetEvents(), "the caller's job must stay as it was")
}
