package cli

import (
	"errors"
	"fmt"
	"io"

	"connectrpc.com/connect"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/cli/report"
)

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
		if !job.GetState().IsActive() {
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
