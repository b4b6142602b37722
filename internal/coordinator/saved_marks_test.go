package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestFinalMarkSupersedesOnlyTheMarkOfAJobThatHasStoppedInAnotherState(t *testing.T) {
	const (
		running  = hopcopyv1.JobState_JOB_STATE_RUNNING
		paused   = hopcopyv1.JobState_JOB_STATE_PAUSED
		canceled = hopcopyv1.JobState_JOB_STATE_CANCELED

		markedSequence, markedAmount = 7, 900
	)
	tests := map[string]struct {
		markedState, state hopcopyv1.JobState
		spent, committed   int64
		// expectedAmount is zero if the mark must stay.
		expectedAmount int64
	}{
		"job-paused":    {markedState: running, state: paused, spent: 500, expectedAmount: 500},
		"job-canceled":  {markedState: paused, state: canceled, spent: 500, committed: 600, expectedAmount: 600},
		"job-resumed":   {markedState: paused, state: running, spent: 500},
		"job-unchanged": {markedState: paused, state: paused, spent: 500},
		"job-omitted":   {markedState: running},
	}
	spec := &hopcopyv1.JobSpec{Source: &hopcopyv1.Location{Url: "s3://source"}}
	url := t.TempDir()
	work, err := openWorkStore(t.Context(), url)
	require.NoError(t, err)
	defer work.Close()
	jobs := []*hopcopyv1.Job{{Id: "job-unmarked", State: canceled}}
	for id, test := range tests {
		require.NoError(t, work.writeMark(t.Context(), &wire.Mark{
			Job: &hopcopyv1.Job{Id: id, Spec: spec, State: test.markedState}, Sequence: markedSequence,
			Amount: markedAmount, RemainingCost: 50,
		}))
		if id != "job-omitted" {
			jobs = append(jobs, &hopcopyv1.Job{
				Id: id, Spec: spec, State: test.state, SpentNanodollars: test.spent, CommittedNanodollars: test.committed,
				Events: []*hopcopyv1.Event{{Kind: "submitted"}},
			})
		}
	}

	for range 2 { // The second call must change nothing.
		require.NoError(t, WriteFinalMarks(t.Context(), url, jobs...))
		marks, err := ReadMarks(t.Context(), url)
		require.NoError(t, err)
		require.Len(t, marks, len(tests))
		for _, mark := range marks {
			id := mark.GetJob().GetId()
			test := tests[id]
			require.EqualValues(t, 50, mark.GetRemainingCost(), id)
			if test.expectedAmount == 0 {
				require.EqualValues(t, markedSequence, mark.GetSequence(), id)
				require.EqualValues(t, markedAmount, mark.GetAmount(), id)
				require.Equal(t, test.markedState, mark.GetJob().GetState(), id)
				continue
			}
			require.EqualValues(t, markedSequence+1, mark.GetSequence(), id)
			require.Equal(t, test.expectedAmount, mark.GetAmount(), id)
			require.Equal(t, test.state, mark.GetJob().GetState(), id)
			require.Equal(t, test.state, mark.GetOutcome(), id)
			require.Empty(t, mark.GetJob().GetEvents(), id)
		}
	}
	require.NotEmpty(t, jobs[1].GetEvents(), "the caller's job must stay as it was")
}
