package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	jobspec "github.com/hopcopy/hopcopy/internal/job/spec"
	"github.com/hopcopy/hopcopy/internal/pki"
)

// maxSubmitBytes bounds a spec, which is stored in each job record and sent to gateways within their allowance.
// It excludes the destinations' filters, which have their own limit and allowance.
const maxSubmitBytes = 16 << 10

// maxResumeRequestIDBytes bounds the request ID of a resume, which is stored in the job record and in each spend limit
// record.
const maxResumeRequestIDBytes = 128

// resubmitInterval bounds one wait for a job that is ending, because that job may instead start another pass.
const resubmitInterval = time.Second

// commandLimitRecordTimeout bounds the wait for the spend limit record that holds a command.
const commandLimitRecordTimeout = 10 * time.Second

// jobEndTimeout bounds the wait for a job to end before a command that came too late fails.
const jobEndTimeout = 30 * time.Second

var errLimitRecordPending = errors.New("the spend limit record is still being written")

type jobResponse = connect.Response[hopcopyv1.Job]

// SubmitJob starts a job, or attaches to or resumes the unfinished job with the same locations.
func (c *Coordinator) SubmitJob(
	ctx context.Context, request *connect.Request[hopcopyv1.SubmitJobRequest],
) (*jobResponse, error) {
	if size := proto.Size(request.Msg) - request.Msg.GetSpec().ComputeFilterSize(); size > maxSubmitBytes {
		return nil, connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("the request has %d bytes apart from destination filters, expected at most %d", size, maxSubmitBytes))
	}
	err := cmp.Or(
		jobspec.Validate(request.Msg.GetSpec(), c.config.Machine.Profile, c.config.Machine.ChecksStoreIdentity),
		validateLocations(request.Msg.GetSpec(), &c.config.Machine),
	)
	if err == nil && !c.config.Machine.ChecksStoreIdentity {
		err = jobspec.RouteThroughThisMachine(ctx, request.Msg.Spec, c.config.Machine.Profile)
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	jobspec.AddOptionFees(request.Msg.Spec)
	for {
		var jobID string
		response, err := c.runCommand(ctx, func(commands *machine.Commands) (_ string, err error) {
			jobID, err = commands.SubmitJob(request.Msg.Spec, request.Msg.RequestId)
			return jobID, err
		})
		if !errors.Is(err, machine.ErrJobEnding) {
			return response, err
		}
		wait := &hopcopyv1.GetJobRequest{Id: jobID, WaitSeconds: resubmitInterval.Seconds()}
		if _, err := c.GetJob(ctx, connect.NewRequest(wait)); err != nil {
			return nil, err
		}
	}
}

// PauseJob begins to drain a job. The job is paused once its gateways are released.
func (c *Coordinator) PauseJob(
	ctx context.Context, request *connect.Request[hopcopyv1.JobReference],
) (*jobResponse, error) {
	return c.runCommand(ctx, func(commands *machine.Commands) (string, error) {
		return request.Msg.Id, commands.PauseJob(request.Msg.Id)
	})
}

// ResumeJob continues a paused job, optionally under a new cap.
func (c *Coordinator) ResumeJob(
	ctx context.Context, request *connect.Request[hopcopyv1.ResumeJobRequest],
) (*jobResponse, error) {
	if size := len(request.Msg.RequestId); size > maxResumeRequestIDBytes {
		return nil, connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("request_id has %d bytes, expected at most %d", size, maxResumeRequestIDBytes))
	}
	if maxCost := units.Money(request.Msg.GetMaxCostNanodollars()); maxCost < 0 || maxCost > units.MaxMoney {
		return nil, connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("the cap is %v, expected 0 to %v", maxCost, units.MaxMoney))
	}
	return c.runCommand(ctx, func(commands *machine.Commands) (string, error) {
		return request.Msg.Id, commands.ResumeJobOnce(request.Msg.Id, request.Msg.MaxCostNanodollars, request.Msg.RequestId)
	})
}

// CancelJob begins to cancel a job. The job is canceled once its staged data is removed.
func (c *Coordinator) CancelJob(
	ctx context.Context, request *connect.Request[hopcopyv1.JobReference],
) (*jobResponse, error) {
	return c.runCommand(ctx, func(commands *machine.Commands) (string, error) {
		return request.Msg.Id, commands.CancelJob(request.Msg.Id)
	})
}

// RecordRequiredCost completes the required cost of a job that could not afford its listing.
func (c *Coordinator) RecordRequiredCost(
	ctx context.Context, request *connect.Request[hopcopyv1.RecordRequiredCostRequest],
) (*jobResponse, error) {
	return c.runCommand(ctx, func(commands *machine.Commands) (string, error) {
		return request.Msg.Id, commands.RecordRequiredCost(request.Msg.Id, units.Money(request.Msg.RequiredCostNanodollars))
	})
}

// runCommand commits a command, waits until the work store records it, and replies with the status of the job whose ID
// it returns.
func (c *Coordinator) runCommand(
	ctx context.Context, command func(*machine.Commands) (string, error),
) (*jobResponse, error) {
	l, err := c.getLeader()
	if err != nil {
		return nil, err
	}
	var jobID string
	err = l.commitCommand(ctx, func() (err error) {
		identity, _ := pki.IdentityFromContext(ctx)
		l.machine.SetClient(identity.Name)
		defer l.machine.SetClient("")
		jobID, err = command(l.machine.Commands)
		return err
	})
	if errors.Is(err, machine.ErrOutcomeFinal) {
		// The call fails either way. After the wait, the client's next read shows the outcome.
		_ = l.waitForStatus(ctx, jobEndTimeout, func(hasTimedOut bool) bool {
			return hasTimedOut || !l.status.getSnapshot(jobID).Job.GetState().IsActive()
		})
	}
	switch {
	case errors.Is(err, machine.ErrNotFound):
		return nil, connect.NewError(connect.CodeNotFound, err)
	case errors.Is(err, machine.ErrConflict):
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	case err != nil:
		return nil, err
	}
	if err := l.waitForCommandLimitRecord(ctx, jobID, commandLimitRecordTimeout); err != nil {
		return nil, err
	}
	return c.GetJob(ctx, connect.NewRequest(&hopcopyv1.GetJobRequest{Id: jobID}))
}

// waitForCommandLimitRecord fails unless a durable spend limit record holds the job's committed commands within
// timeout.
func (l *leader) waitForCommandLimitRecord(ctx context.Context, jobID string, timeout time.Duration) error {
	count := l.status.getSnapshot(jobID).Commands.Count
	var commands machine.CommandStatus
	err := l.waitForStatus(ctx, timeout, func(hasTimedOut bool) bool {
		commands = l.status.getSnapshot(jobID).Commands
		return hasTimedOut || commands.RecordedCount >= count
	})
	if err != nil || commands.RecordedCount >= count {
		return err
	}
	aborted := connect.NewError(connect.CodeAborted, fmt.Errorf(
		"the command is applied to job %s, but a loss of coordinator state would undo it, "+
			"because the work store has not recorded it within %v: %w; repeat the command",
		jobID, timeout, cmp.Or(commands.LimitRecordFailure, errLimitRecordPending)))
	if detail, err := connect.NewErrorDetail(l.status.getSnapshot(jobID).Job); err == nil {
		aborted.AddDetail(detail)
	}
	return aborted
}

// GetJob returns a job's committed status, after waiting up to wait_seconds for the job to become inactive.
func (c *Coordinator) GetJob(
	ctx context.Context, request *connect.Request[hopcopyv1.GetJobRequest],
) (*jobResponse, error) {
	l, err := c.getLeader()
	if err != nil {
		return nil, err
	}
	var snapshot machine.Snapshot
	err = l.waitForStatus(ctx, units.ConvertSeconds(request.Msg.WaitSeconds), func(hasTimedOut bool) bool {
		snapshot = l.status.getSnapshot(request.Msg.Id)
		return !snapshot.IsProvisional && (hasTimedOut || !snapshot.Job.GetState().IsActive())
	})
	if err == nil && snapshot.Job == nil {
		snapshot, err = l.readFinishedJob(ctx, request.Msg.Id)
	}
	if err != nil {
		return nil, err
	}
	if snapshot.Job == nil {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("%w: %q", machine.ErrNotFound, request.Msg.Id))
	}
	return connect.NewResponse(snapshot.Job), nil
}

// waitForStatus calls isReady at each status change, and after timeout, until it returns true.
func (l *leader) waitForStatus(ctx context.Context, timeout time.Duration, isReady func(hasTimedOut bool) bool) error {
	timer := time.After(timeout)
	hasTimedOut := timeout <= 0
	for changed := l.status.watchChanges(); !isReady(hasTimedOut); changed = l.status.watchChanges() {
		select {
		case <-changed:
		case <-timer:
			hasTimedOut = true
		case <-ctx.Done():
			return ctx.Err()
		case <-l.ctx.Done():
			return newNotLeaderError()
		}
	}
	return nil
}

// ListJobs returns one page of the retained jobs.
func (c *Coordinator) ListJobs(
	ctx context.Context, request *connect.Request[hopcopyv1.ListJobsRequest],
) (*connect.Response[hopcopyv1.ListJobsResponse], error) {
	page, err := hopcopyv1.NewJobPage(request.Msg)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	l, err := c.getLeader()
	if err != nil {
		return nil, err
	}
	jobs, err := l.waitForJobs(ctx)
	if err != nil {
		return nil, err
	}
	for _, snapshot := range jobs.Snapshots {
		page.AddJobs(snapshot.Job)
	}
	if request.Header().Get(RecentJobsHeader) != "" {
		jobs.Finished = nil
	}
	response, err := l.completePage(ctx, page, jobs.Finished)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(response), nil
}

// GetCluster returns the coordinators and every gateway whose account is open.
func (c *Coordinator) GetCluster(
	context.Context, *connect.Request[hopcopyv1.GetClusterRequest],
) (*connect.Response[hopcopyv1.Cluster], error) {
	l, err := c.getLeader()
	if err != nil {
		return nil, err
	}
	cluster := &hopcopyv1.Cluster{Nodes: c.listCoordinatorNodes()}
	for _, snapshot := range l.status.listJobs().Snapshots {
		cluster.Nodes = append(cluster.Nodes, snapshot.Nodes...)
	}
	return connect.NewResponse(cluster), nil
}

func (c *Coordinator) listCoordinatorNodes() []*hopcopyv1.Node {
	var nodes []*hopcopyv1.Node
	for _, peer := range c.config.Coordinators {
		node := &hopcopyv1.Node{
			Id: peer.Id, Role: string(pki.RoleCoordinator), Region: peer.Region, Address: peer.Address,
			Leader: peer.Id == c.config.ID,
		}
		if node.Leader {
			node.Pid = int32(os.Getpid())
		}
		nodes = append(nodes, node)
	}
	return nodes
}
