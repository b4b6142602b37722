package rentedcluster

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/api/hopcopy/v1/hopcopyv1connect"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

const (
	// silenceTimeout is how long a call waits before it asks the provider whether the coordinator still exists.
	silenceTimeout = 5 * time.Second
	// orderTimeout replaces silenceTimeout for a call that waits for a spend limit record.
	orderTimeout = 15 * time.Second
	// maxSilentCallCount gives a machine that has woken at least a minute to reconnect.
	maxSilentCallCount = 12
)

// A fallbackJobService reads a job from the work store once its coordinator is gone, so that a command reports the
// outcome of a job that has ended while this machine was asleep. It also adds the jobs of the other work stores.
type fallbackJobService struct {
	hopcopyv1connect.JobServiceClient
	cluster *Cluster
	// region is the coordinator's.
	region     string
	attachment *attachment
}

func (s fallbackJobService) ListJobs(ctx context.Context, request *connect.Request[hopcopyv1.ListJobsRequest],
) (*connect.Response[hopcopyv1.ListJobsResponse], error) {
	response, err := s.JobServiceClient.ListJobs(ctx, connect.NewRequest(&hopcopyv1.ListJobsRequest{}))
	if err != nil {
		return nil, err
	}
	jobs, err := s.cluster.readOtherJobs(ctx, s.region)
	if err != nil {
		return nil, err
	}
	jobs = slices.Concat(jobs, response.Msg.GetJobs(), response.Msg.GetProbes())
	return savedJobService{jobs: jobs}.ListJobs(ctx, request)
}

// retryOnSavedJobs returns response and err, unless the coordinator does not have the job.
// It then returns the result of call on the jobs of the other work stores.
func (s fallbackJobService) retryOnSavedJobs(
	ctx context.Context, response jobResponse, err error, call func(savedJobService) (jobResponse, error),
) (jobResponse, error) {
	if connect.CodeOf(err) != connect.CodeNotFound {
		return response, err
	}
	jobs, err := s.cluster.readOtherJobs(ctx, s.region)
	if err != nil {
		return nil, err
	}
	return call(savedJobService{cluster: s.cluster, jobs: jobs, coordinatorRegion: s.region})
}

// callWithTimeout also reports whether call has failed without an answer, while ctx goes on.
func callWithTimeout[Response any](
	ctx context.Context, timeout time.Duration, call func(context.Context) (Response, error),
) (_ Response, isSilent bool, _ error) {
	callCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := call(callCtx)
	hasTimedOut := callCtx.Err() != nil || connect.CodeOf(err) == connect.CodeDeadlineExceeded
	return response, err != nil && hasTimedOut && ctx.Err() == nil, err
}

// sendOrder repeats the submit or the resume of the command, which its request ID makes idempotent, until a
// coordinator answers.
func (s fallbackJobService) sendOrder(
	ctx context.Context, call func(context.Context) (jobResponse, error),
) (jobResponse, error) {
	for {
		response, isSilent, err := callWithTimeout(ctx, orderTimeout, call)
		if !isSilent {
			return response, err
		}
		isServing, _, err := s.attachment.reconnect(ctx, "")
		if !isServing && err == nil {
			err = s.attachment.repeatOrder(ctx)
		}
		if err != nil {
			return nil, err
		}
	}
}

func (s fallbackJobService) SubmitJob(
	ctx context.Context, request *connect.Request[hopcopyv1.SubmitJobRequest],
) (jobResponse, error) {
	return s.sendOrder(ctx, func(ctx context.Context) (jobResponse, error) {
		return s.JobServiceClient.SubmitJob(ctx, request)
	})
}

func (s fallbackJobService) PauseJob(
	ctx context.Context, request *connect.Request[hopcopyv1.JobReference],
) (jobResponse, error) {
	response, err := s.JobServiceClient.PauseJob(ctx, request)
	return s.retryOnSavedJobs(ctx, response, err, func(saved savedJobService) (jobResponse, error) {
		return saved.PauseJob(ctx, request)
	})
}

func (s fallbackJobService) ResumeJob(
	ctx context.Context, request *connect.Request[hopcopyv1.ResumeJobRequest],
) (jobResponse, error) {
	response, err := s.sendOrder(ctx, func(ctx context.Context) (jobResponse, error) {
		return s.JobServiceClient.ResumeJob(ctx, request)
	})
	return s.retryOnSavedJobs(ctx, response, err, func(saved savedJobService) (jobResponse, error) {
		return saved.ResumeJob(ctx, request)
	})
}

func (s fallbackJobService) CancelJob(
	ctx context.Context, request *connect.Request[hopcopyv1.JobReference],
) (jobResponse, error) {
	response, err := s.JobServiceClient.CancelJob(ctx, request)
	return s.retryOnSavedJobs(ctx, response, err, func(saved savedJobService) (jobResponse, error) {
		return saved.CancelJob(ctx, request)
	})
}

func (s fallbackJobService) GetJob(
	ctx context.Context, request *connect.Request[hopcopyv1.GetJobRequest],
) (jobResponse, error) {
	var cause error
	for range maxSilentCallCount {
		timeout := units.ConvertSeconds(request.Msg.GetWaitSeconds()) + silenceTimeout
		response, isSilent, err := callWithTimeout(ctx, timeout, func(ctx context.Context) (jobResponse, error) {
			return s.JobServiceClient.GetJob(ctx, request)
		})
		if !isSilent {
			return s.retryOnSavedJobs(ctx, response, err, func(saved savedJobService) (jobResponse, error) {
				return saved.GetJob(ctx, request)
			})
		}
		isServing, savedJobs, lookupErr := s.attachment.reconnect(ctx, request.Msg.GetId())
		if !isServing && lookupErr == nil {
			return savedJobService{jobs: savedJobs}.GetJob(ctx, request)
		}
		cause = cmp.Or(lookupErr, err)
	}
	return nil, fmt.Errorf("the coordinator is unreachable, but job %s may be running; run the same command again: %w",
		request.Msg.GetId(), cause)
}
