package cli

import (
	"errors"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

func TestUnrecordedCommandIsRepeatedWhileItsJobIsActive(t *testing.T) {
	for name, lastState := range map[string]hopcopyv1.JobState{
		"recorded": hopcopyv1.JobState_JOB_STATE_RUNNING, "paused": hopcopyv1.JobState_JOB_STATE_PAUSED,
	} {
		var stderr strings.Builder
		callCount := 0
		response, err := runJobCall(&stderr, true, func() (jobResponse, error) {
			job := &hopcopyv1.Job{State: hopcopyv1.JobState_JOB_STATE_RUNNING}
			if callCount++; callCount == 3 {
				if job.State = lastState; lastState.IsActive() {
					return connect.NewResponse(job), nil
				}
			}
			detail, err := connect.NewErrorDetail(job)
			require.NoError(t, err)
			aborted := connect.NewError(connect.CodeAborted, errors.New("not recorded"))
			aborted.AddDetail(detail)
			return nil, aborted
		})
		require.NoError(t, err, name)
		require.Equal(t, 3, callCount, name)
		require.Equal(t, lastState, response.Msg.State, name)
		require.Equal(t, "Warning: not recorded\n", stderr.String(), name)
	}
}
