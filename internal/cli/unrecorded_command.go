package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"connectrpc.com/connect"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/cli/report"
)

// interruptedLookupTimeout bounds the search for the job of an interrupted command.
const interruptedLookupTimeout = 2 * time.Second

// runJobCall returns the result of call. With awaitsOutcome, it repeats a call that is applied but not yet recorded in
// the work store, for as long as the job waits out that outage. If the job stops first, it returns the stopped job.
// call must send the same request ID each time, so that a repeat cannot undo a later command.
func runJobCall(stderr io.Writer, awaitsOutcome bool, call func() (jobResponse, error)) (jobResponse, error) {
	for isFirstAttempt := true; ; isFirstAttempt = false {
		response, err := call()
		job := findAbortedJob(err)
		if job == nil || !awaitsOutcome {
			return response, err
		}
		if isFirstAttempt {
			fmt.Fprintln(stderr, "Warning:", report.EscapeText(formatError(err)))
		}
		if !job.GetState().IsActive() || job.GetIsStopOverdue() {
			return connect.NewResponse(job), nil
		}
	}
}

// findAbortedJob returns the job in the details of an error with connect.CodeAborted, or nil.
func findAbortedJob(err error) *hopcopyv1.Job {
	apiErr, isAPIError := errors.AsType[*connect.Error](err)
	if !isAPIError || apiErr.Code() != connect.CodeAborted {
		return nil
	}
	for _, detail := range apiErr.Details() {
		message, _ := detail.Value()
		if job, isJob := message.(*hopcopyv1.Job); isJob {
			return job
		}
	}
	return nil
}

// explainInterruptedSubmit returns the error of a submit whose ctx ended before the reply. The job exists while the
// submit waits for the work store to record it.
func (c clusterConnection) explainInterruptedSubmit(ctx context.Context, isOwnJob func(*hopcopyv1.Job) bool) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), interruptedLookupTimeout)
	defer cancel()
	request := &hopcopyv1.ListJobsRequest{States: hopcopyv1.ListUnfinishedStates()}
	if response, err := c.ListJobs(ctx, connect.NewRequest(request)); err == nil {
		for _, job := range response.Msg.GetJobs() {
			if isOwnJob(job) && !job.GetState().IsTerminal() {
				return newInterruptedError(job)
			}
		}
	}
	return errors.New(`interrupted; the job may have been submitted, which "hopcopy job list" shows`)
}

// explainInterruptedCommand returns the error of a pause, a resume or a cancel whose ctx ended before the reply.
// The coordinator applies such a command before the work store records it.
func (c clusterConnection) explainInterruptedCommand(ctx context.Context, commandName, jobID string) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), interruptedLookupTimeout)
	defer cancel()
	status := fmt.Sprintf(`"hopcopy job status %s" shows the job`, jobID)
	if response, err := c.GetJob(ctx, connect.NewRequest(&hopcopyv1.GetJobRequest{Id: jobID})); err == nil {
		status = fmt.Sprintf("job %s is %s", jobID, response.Msg.GetState().Name())
	}
	if commandName == "resume" {
		commandName = "resume and its --max-cost"
	}
	return fmt.Errorf("interrupted, but the %s may have taken effect; %s, and the same command is safe to repeat",
		commandName, status)
}
