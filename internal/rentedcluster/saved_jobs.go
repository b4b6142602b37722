package rentedcluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/api/hopcopy/v1/hopcopyv1connect"
	"github.com/hopcopy/hopcopy/internal/coordinator"
)

// SavedJobs are the jobs in the work store, in submit order.
type SavedJobs []*hopcopyv1.Job

// IsUnfinished reports whether job can be continued.
func IsUnfinished(job *hopcopyv1.Job) bool {
	return job.GetState().IsUnfinished()
}

// savedHistory is the content of the work stores.
type savedHistory struct {
	jobs SavedJobs
	// pendingEvents are the request bodies that a coordinator has left undelivered, in the order of each job.
	pendingEvents []json.RawMessage
	// errorsByRegion holds the failure of each work store that is missing from jobs.
	errorsByRegion map[string]error
}

func (h savedHistory) joinErrors() (err error) {
	for _, region := range slices.Sorted(maps.Keys(h.errorsByRegion)) {
		err = errors.Join(err, h.errorsByRegion[region])
	}
	return err
}

// ReadSavedJobs returns the jobs as they are without a coordinator. A job that lost its coordinator has stopped,
// and has spent all that its spend limit record allows.
func (c *Cluster) ReadSavedJobs(ctx context.Context) (SavedJobs, error) {
	return c.readOtherJobs(ctx, "")
}

// readOtherJobs is ReadSavedJobs without the work store of excludedRegion.
func (c *Cluster) readOtherJobs(ctx context.Context, excludedRegion string) (SavedJobs, error) {
	history := c.readHistory(ctx, excludedRegion)
	return history.jobs, history.joinErrors()
}

// readHistory reads each work store but that of excludedRegion.
func (c *Cluster) readHistory(ctx context.Context, excludedRegion string) savedHistory {
	history := savedHistory{errorsByRegion: map[string]error{}}
	for _, work := range c.listWorkStores() {
		if work.Region == excludedRegion {
			continue
		}
		if err := c.readJobs(ctx, work.URL, &history); err != nil {
			history.errorsByRegion[work.Region] = fmt.Errorf(
				"read the work store %s ('hopcopy init' recreates a deleted work bucket): %w", work.URL, err)
		}
	}
	history.jobs.sortBySubmitTime()
	return history
}

// checkHistory fails if order needs a work store that could not be read, and warns of any other.
// A command about one job needs that job's work store, and all of them only to apply a monthly budget.
func (c *Cluster) checkHistory(history savedHistory, order Order) error {
	err := history.joinErrors()
	if err == nil || order.Action != ActionRead && c.Supervision.MonthlyBudget != 0 {
		return err
	}
	if order.Action == ActionSubmit && history.errorsByRegion[order.Spec.GetSource().GetRegion()] != nil ||
		order.Action != ActionSubmit && !slices.ContainsFunc(history.jobs, order.IsOwnJob) {
		return err
	}
	fmt.Fprintf(c.Log, "Warning: continuing without the jobs of another work store: %q\n", err)
	return nil
}

// listEndedJobIDs returns the jobs that may have left an owner record, except those with a source in excludedRegion
// and those whose cleanup a later coordinator may still run.
func (jobs SavedJobs) listEndedJobIDs(excludedRegion string) (ids []string) {
	for _, job := range jobs {
		if spec := job.GetSpec(); job.GetState().IsTerminal() && !spec.GetDryRun() && !isLost(job) &&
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

// readJobs adds the content of the work store at url to history, unless it fails.
func (c *Cluster) readJobs(ctx context.Context, url string, history *savedHistory) error {
	if err := coordinator.CheckWorkStoreOwner(ctx, url, c.authority.DeriveClusterID()); err != nil {
		return err
	}
	limitRecords, markErr := coordinator.ReadLimitRecords(ctx, url)
	encoded, err := readWorkFile(ctx, url, jobsName)
	lossUnixNanos, lossErr := readDeclaredLoss(ctx, url)
	if err := cmp.Or(markErr, err, lossErr); err != nil {
		return err
	}
	var detailed hopcopyv1.ListJobsResponse
	_ = proto.Unmarshal(encoded, &detailed) // The file only adds events and bills to the limit records.
	savedByID := coordinator.IndexJobs(detailed.Jobs)
	for _, limitRecord := range limitRecords {
		job, pending := limitRecord.GetJob(), limitRecord.GetPendingNotifications()
		saved := savedByID[job.GetId()]
		isCapForfeited := applyDeclaredLoss(limitRecord, lossUnixNanos)
		switch {
		case job.GetState().IsActive():
			c.stopLostJob(ctx, limitRecord, saved)
		case isCapForfeited:
			c.forfeitLimitRecord(limitRecord, cmp.Or(job.GetBill(), &hopcopyv1.Bill{}))
			job.RequiredCostNanodollars = int64(c.computeRequiredCost(ctx, limitRecord))
		case saved != nil && saved.State == job.State && saved.SpentNanodollars >= job.SpentNanodollars:
			job = saved
			// The limit record may precede the last deliveries.
			pending = pending[max(len(pending)-int(job.GetPendingNotificationCount()), 0):]
		}
		job.UnloweredMaxCostNanodollars = limitRecord.GetUnloweredMaxCost() // The jobs of earlier releases lack it.
		history.jobs = append(history.jobs, job)
		for _, body := range pending {
			history.pendingEvents = append(history.pendingEvents, body)
		}
	}
	return nil
}

// findJob returns nil if no job has id.
func (jobs SavedJobs) findJob(id string) *hopcopyv1.Job {
	if index := slices.IndexFunc(jobs, func(job *hopcopyv1.Job) bool { return job.GetId() == id }); index >= 0 {
		return jobs[index]
	}
	return nil
}

// cancelSavedJob cancels a job that cannot pay for a coordinator, for the given cause. No coordinator may exist.
func (c *Cluster) cancelSavedJob(ctx context.Context, job *hopcopyv1.Job, cause error) error {
	job.State = hopcopyv1.JobState_JOB_STATE_CANCELED
	job.ElapsedSeconds = time.Since(job.GetSubmitTime().AsTime()).Seconds()
	return c.endSavedJob(ctx, job, "canceled on request"+stagedDataWarning+cause.Error())
}

// endSavedJob records the terminal state of job in its spend limit record, so that no coordinator runs its cleanup.
func (c *Cluster) endSavedJob(ctx context.Context, job *hopcopyv1.Job, reason string) error {
	job.Reason = reason
	job.NextStep = "The same cp copies the remaining objects."
	job.RequiredCostNanodollars = 0
	return coordinator.WriteFinalLimitRecords(ctx, c.getWorkStoreURL(job.GetSpec().GetSource().GetRegion()), job)
}

// savedJobService answers the calls that need no coordinator.
type savedJobService struct {
	hopcopyv1connect.UnimplementedJobServiceHandler
	// cluster is needed only by PauseJob.
	cluster *Cluster
	jobs    SavedJobs
	// coordinatorRegion is that of a running coordinator, which has none of jobs, or empty.
	coordinatorRegion string
}

type jobResponse = *connect.Response[hopcopyv1.Job]

func (s savedJobService) findJob(id string) (jobResponse, error) {
	if job := s.jobs.findJob(id); job != nil {
		return connect.NewResponse(job), nil
	}
	return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("the work store has no job %q", id))
}

func (s savedJobService) ListJobs(_ context.Context, request *connect.Request[hopcopyv1.ListJobsRequest],
) (*connect.Response[hopcopyv1.ListJobsResponse], error) {
	page, err := hopcopyv1.NewJobPage(request.Msg)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	page.AddJobs(s.jobs...)
	return connect.NewResponse(page.BuildResponse()), nil
}

func (s savedJobService) GetJob(
	_ context.Context, request *connect.Request[hopcopyv1.GetJobRequest],
) (jobResponse, error) {
	return s.findJob(request.Msg.GetId())
}

// PauseJob records the pause of a lost job, which an attached command would otherwise continue.
func (s savedJobService) PauseJob(
	ctx context.Context, request *connect.Request[hopcopyv1.JobReference],
) (jobResponse, error) {
	if job := s.jobs.findJob(request.Msg.GetId()); wasInterrupted(job) {
		job.Reason = "paused on request"
		url := s.cluster.getWorkStoreURL(job.GetSpec().GetSource().GetRegion())
		if err := coordinator.WriteFinalLimitRecords(ctx, url, job); err != nil {
			return nil, fmt.Errorf("record the pause of job %s: %w", job.GetId(), err)
		}
	}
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
