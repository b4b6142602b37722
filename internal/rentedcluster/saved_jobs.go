package rentedcluster

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/api/hopcopy/v1/hopcopyv1connect"
	"github.com/hopcopy/hopcopy/internal/coordinator"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
)

// SavedJobs are the jobs in the work store, in submit order.
type SavedJobs []*hopcopyv1.Job

// IsUnfinished reports whether job can be continued.
func IsUnfinished(job *hopcopyv1.Job) bool {
	return job.GetState().IsUnfinished()
}

// ReadSavedJobs returns the jobs as they are without a coordinator. A job that lost its coordinator is paused,
// and has spent all that its spend mark allows.
func (c *Cluster) ReadSavedJobs(ctx context.Context) (SavedJobs, error) {
	return c.readOtherJobs(ctx, "")
}

// readOtherJobs is ReadSavedJobs without the work store of excludedRegion.
func (c *Cluster) readOtherJobs(ctx context.Context, excludedRegion string) (jobs SavedJobs, _ error) {
	for _, work := range c.listWorkStores() {
		if work.Region == excludedRegion {
			continue
		}
		stored, err := c.readJobs(ctx, work.URL)
		if err != nil {
			return nil, fmt.Errorf("read the work store %s ('hopcopy init' recreates a deleted work bucket): %w",
				work.URL, err)
		}
		jobs = append(jobs, stored...)
	}
	jobs.sortBySubmitTime()
	return jobs, nil
}

// listEndedJobIDs returns the jobs that may have left an owner record, except those with a source in excludedRegion.
func (jobs SavedJobs) listEndedJobIDs(excludedRegion string) (ids []string) {
	for _, job := range jobs {
		if spec := job.GetSpec(); job.GetState().IsTerminal() && !spec.GetDryRun() &&
			spec.GetSource().GetRegion() != excludedRegion {
			ids = append(ids, job.GetId())
		}
	}
	return ids
}

func (jobs SavedJobs) sortBySubmitTime() {
	slices.SortStableFunc(jobs, func(a, b *hopcopyv1.Job) int {
		return a.GetSubmitTime().AsTime().Compare(b.GetSubmitTime().AsTime())
	})
}

func (c *Cluster) readJobs(ctx context.Context, url string) (jobs SavedJobs, _ error) {
	if err := coordinator.CheckWorkStoreOwner(ctx, url, c.authority.DeriveClusterID()); err != nil {
		return nil, err
	}
	marks, markErr := coordinator.ReadMarks(ctx, url)
	encoded, err := readWorkFile(ctx, url, jobsName)
	if err := cmp.Or(markErr, err); err != nil {
		return nil, err
	}
	var detailed hopcopyv1.ListJobsResponse
	_ = proto.Unmarshal(encoded, &detailed) // The file only adds events and bills to the marks.
	for _, mark := range marks {
		job := mark.GetJob()
		if job.GetState().IsActive() {
			pauseLostJob(job, mark.GetAmount())
		} else if index := slices.IndexFunc(detailed.Jobs, func(other *hopcopyv1.Job) bool {
			return other.Id == job.Id && other.State == job.State && other.SpentNanodollars >= job.SpentNanodollars
		}); index >= 0 {
			job = detailed.Jobs[index]
		}
		jobs = append(jobs, job)
	}
	return jobs, nil
}

const lostReason = "the coordinator was lost, and VMs may remain"

// isLost reports whether the spend mark of job, which ReadSavedJobs has returned, says that it is active.
func isLost(job *hopcopyv1.Job) bool { return job.GetReason() == lostReason }

// pauseLostJob assigns the forfeited part of markAmount to the present month, as the next coordinator will.
func pauseLostJob(job *hopcopyv1.Job, markAmount int64) {
	job.State = machine.ChooseAbandonedState(job.GetSpec())
	job.Reason = lostReason
	job.NextStep = "Run the same cp, or 'hopcopy cleanup'."
	if job.MonthlySpentNanodollars == nil {
		job.MonthlySpentNanodollars = map[string]int64{}
	}
	job.MonthlySpentNanodollars[hopcopyv1.FormatMonth(time.Now())] += markAmount - job.SpentNanodollars
	job.SpentNanodollars = markAmount
}

// cancelSavedJob cancels a job that cannot pay for a coordinator, for the given cause. No coordinator may exist.
func (c *Cluster) cancelSavedJob(ctx context.Context, job *hopcopyv1.Job, cause error) error {
	job.State = hopcopyv1.JobState_JOB_STATE_CANCELED
	job.Reason = "canceled on request; staged data may remain under .hopcopy/: " + cause.Error()
	job.NextStep = "The same cp copies the remaining objects."
	job.RequiredCostNanodollars = 0
	job.ElapsedSeconds = time.Since(job.GetSubmitTime().AsTime()).Seconds()
	return coordinator.WriteFinalMarks(ctx, c.getWorkStoreURL(job.GetSpec().GetSource().GetRegion()), job)
}

// savedJobService answers the calls that change no job.
type savedJobService struct {
	hopcopyv1connect.UnimplementedJobServiceHandler
	jobs SavedJobs
	// coordinatorRegion is that of a running coordinator, which has none of jobs, or empty.
	coordinatorRegion string
}

type jobResponse = *connect.Response[hopcopyv1.Job]

func (s savedJobService) findJob(id string) (jobResponse, error) {
	if index := slices.IndexFunc(s.jobs, func(job *hopcopyv1.Job) bool { return job.GetId() == id }); index >= 0 {
		return connect.NewResponse(s.jobs[index]), nil
	}
	return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("the work store has no job %q", id))
}

func (s savedJobService) ListJobs(context.Context, *connect.Request[hopcopyv1.ListJobsRequest],
) (*connect.Response[hopcopyv1.ListJobsResponse], error) {
	return connect.NewResponse(&hopcopyv1.ListJobsResponse{Jobs: s.jobs}), nil
}

func (s savedJobService) GetJob(
	_ context.Context, request *connect.Request[hopcopyv1.GetJobRequest],
) (jobResponse, error) {
	return s.findJob(request.Msg.GetId())
}

func (s savedJobService) PauseJob(
	_ context.Context, request *connect.Request[hopcopyv1.JobReference],
) (jobResponse, error) {
	return s.findJob(request.Msg.GetId())
}

// rejectChange answers a call about a job that has ended, or for which no coordinator can be rented now.
func (s savedJobService) rejectChange(id string) (jobResponse, error) {
	response, err := s.findJob(id)
	if err != nil {
		return nil, err
	}
	err = fmt.Errorf("job %s is %s", id, response.Msg.GetState().Name())
	if IsUnfinished(response.Msg) {
		err = describeRegionConflict(s.coordinatorRegion, response.Msg.GetSpec().GetSource().GetRegion())
	}
	return nil, connect.NewError(connect.CodeFailedPrecondition, err)
}

func (s savedJobService) ResumeJob(
	_ context.Context, request *connect.Request[hopcopyv1.ResumeJobRequest],
) (jobResponse, error) {
	return s.rejectChange(request.Msg.GetId())
}

func (s savedJobService) CancelJob(
	_ context.Context, request *connect.Request[hopcopyv1.JobReference],
) (jobResponse, error) {
	response, err := s.findJob(request.Msg.GetId())
	if err == nil && response.Msg.GetState() == hopcopyv1.JobState_JOB_STATE_CANCELED {
		return response, nil
	}
	return s.rejectChange(request.Msg.GetId())
}

func (savedJobService) GetCluster(context.Context, *connect.Request[hopcopyv1.GetClusterRequest],
) (*connect.Response[hopcopyv1.Cluster], error) {
	return connect.NewResponse(&hopcopyv1.Cluster{}), nil
}
