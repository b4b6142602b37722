package coordinator

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
)

const maxOverviewJobCount = 200

// IsLeader reports whether the coordinator has loaded its state and is running a term.
func (c *Coordinator) IsLeader() bool { return c.leader.Load() != nil }

// ListStatuses returns the committed status of all retained jobs. The caller must not modify it.
func (c *Coordinator) ListStatuses(ctx context.Context) (machine.Jobs, error) {
	l, err := c.getLeader()
	if err != nil {
		return machine.Jobs{}, err
	}
	return l.waitForJobs(ctx)
}

// waitForJobs returns the status of all jobs, once none is provisional.
func (l *leader) waitForJobs(ctx context.Context) (jobs machine.Jobs, err error) {
	err = l.waitForStatus(ctx, 0, func(bool) bool {
		jobs = l.status.listJobs()
		return !slices.ContainsFunc(jobs.Snapshots, func(snapshot machine.Snapshot) bool { return snapshot.IsProvisional })
	})
	if err != nil {
		return machine.Jobs{}, err
	}
	return jobs, nil
}

// GetOverview returns a summary of one page of jobs, and the full status and measurements of one.
func (c *Coordinator) GetOverview(
	ctx context.Context, request *connect.Request[hopcopyv1.GetOverviewRequest],
) (*connect.Response[hopcopyv1.Overview], error) {
	l, err := c.getLeader()
	if err != nil {
		return nil, err
	}
	jobs, err := l.waitForJobs(ctx)
	selected := selectSnapshot(jobs.Snapshots, request.Msg.JobId)
	if err == nil && selected.Job == nil {
		selected, err = l.readFinishedJob(ctx, request.Msg.JobId)
	}
	if err != nil {
		return nil, err
	}
	overview := &hopcopyv1.Overview{
		Nodes: append(c.listCoordinatorNodes(), selected.Nodes...), Job: selected.Job, Activity: selected.Activity,
	}
	if !request.Msg.OmitJobs {
		filter := cmp.Or(request.Msg.JobFilter, &hopcopyv1.ListJobsRequest{})
		filter.PageSize = min(cmp.Or(filter.PageSize, maxOverviewJobCount), maxOverviewJobCount)
		page, err := c.ListJobs(ctx, connect.NewRequest(filter))
		if err != nil {
			return nil, err
		}
		for _, job := range page.Msg.Jobs {
			overview.Jobs = append(overview.Jobs, summarizeJob(job))
		}
		overview.NextPageToken = page.Msg.NextPageToken
	}
	return connect.NewResponse(overview), nil
}

// selectSnapshot returns the job with jobID. For an empty jobID it returns the newest job, preferring active ones.
func selectSnapshot(snapshots []machine.Snapshot, jobID string) (selected machine.Snapshot) {
	for _, snapshot := range snapshots {
		if snapshot.Job.Id == jobID || jobID == "" && (snapshot.Job.State.IsActive() || !selected.Job.GetState().IsActive()) {
			selected = snapshot
		}
	}
	return selected
}

func summarizeJob(job *hopcopyv1.Job) *hopcopyv1.Job {
	return &hopcopyv1.Job{
		Id: job.Id, State: job.State, SubmitTime: job.SubmitTime, ElapsedSeconds: job.ElapsedSeconds,
		Spec: &hopcopyv1.JobSpec{
			Source: job.Spec.Source, Destinations: job.Spec.Destinations,
			DryRun: job.Spec.DryRun, Verification: job.Spec.Verification, Labels: job.Spec.Labels,
		},
		MaxCostNanodollars: job.MaxCostNanodollars, SpentNanodollars: job.SpentNanodollars,
		ObjectsTotal: job.ObjectsTotal, ObjectsFailed: job.ObjectsFailed, BytesTotal: job.BytesTotal,
		Destinations: job.Destinations, Verification: job.Verification,
	}
}
