package cli

import (
	"context"
	"errors"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/api/hopcopy/v1/hopcopyv1connect"
	"github.com/hopcopy/hopcopy/internal/client"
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

// jobListService answers ListJobs with jobs, unless the call's context has ended.
type jobListService struct {
	hopcopyv1connect.JobServiceClient
	jobs []*hopcopyv1.Job
}

func (s jobListService) ListJobs(
	ctx context.Context, _ *connect.Request[hopcopyv1.ListJobsRequest],
) (*connect.Response[hopcopyv1.ListJobsResponse], error) {
	return connect.NewResponse(&hopcopyv1.ListJobsResponse{Jobs: s.jobs}), ctx.Err()
}

func TestInterruptedSubmitNamesItsUnfinishedJob(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	jobs := []*hopcopyv1.Job{
		{Id: "finished", State: hopcopyv1.JobState_JOB_STATE_DONE},
		{Id: "other", State: hopcopyv1.JobState_JOB_STATE_RUNNING},
		{Id: "submitted", State: hopcopyv1.JobState_JOB_STATE_LISTING},
	}
	isOwnJob := func(job *hopcopyv1.Job) bool { return job.Id != "other" }
	for jobCount, expected := range map[int]string{2: "may have been submitted", 3: "job submitted keeps its progress"} {
		connection := clusterConnection{Client: &client.Client{JobServiceClient: jobListService{jobs: jobs[:jobCount]}}}
		require.ErrorContains(t, connection.explainInterruptedSubmit(ctx, isOwnJob), expected)
	}
}
