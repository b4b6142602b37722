package cli

import (
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/cli/render"
	"github.com/hopcopy/hopcopy/internal/localcloud"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	exitDone    = 0
	exitFailed  = 1
	exitUsage   = 2
	exitRefused = 3
	exitPaused  = 4
)

// exitError is an error that selects the process's exit code.
type exitError struct {
	code int
	err  error
}

func (e *exitError) Error() string { return e.err.Error() }

func (e *exitError) Unwrap() error { return e.err }

// wrapExitCode attaches an exit code to err. It returns nil if err is nil.
func wrapExitCode(code int, err error) error {
	if err == nil {
		return nil
	}
	return &exitError{code: code, err: err}
}

func getExitCode(err error) int {
	if errors.Is(err, store.ErrOutage) {
		return exitFailed // The input may be valid, so a scheduler may run the command again.
	}
	if exit, ok := errors.AsType[*exitError](err); ok {
		return exit.code
	}
	if code := connect.CodeOf(err); code == connect.CodeInvalidArgument || code == connect.CodeNotFound ||
		errors.Is(err, localcloud.ErrInvalidOptions) {
		return exitUsage
	}
	return exitFailed
}

// formatError returns the message of err without the status code of an API error.
func formatError(err error) string {
	if apiErr, isAPIError := errors.AsType[*connect.Error](err); isAPIError && apiErr.Message() != "" {
		return strings.Replace(err.Error(), apiErr.Error(), apiErr.Message(), 1)
	}
	return err.Error()
}

func convertJobStateToError(job *hopcopyv1.Job) error {
	err := fmt.Errorf("job %s %s: %s", job.GetId(), job.GetState().Name(), job.GetReason())
	switch job.GetState() {
	case hopcopyv1.JobState_JOB_STATE_REFUSED:
		return wrapExitCode(exitRefused, err)
	case hopcopyv1.JobState_JOB_STATE_PAUSED:
		return wrapExitCode(exitPaused, err)
	case hopcopyv1.JobState_JOB_STATE_FAILED, hopcopyv1.JobState_JOB_STATE_CANCELED:
		if job.GetHasInvalidInput() {
			return wrapExitCode(exitUsage, err)
		}
		return err
	}
	if job.GetSpec().GetDryRun() && job.GetObjectsFailed() > 0 {
		return fmt.Errorf("job %s is a dry run: %s would fail", job.GetId(), render.FormatObjectCount(job.GetObjectsFailed()))
	}
	var keptCount int64
	for _, destination := range job.GetDestinations() {
		keptCount += destination.GetCounts().GetKeptExcluded()
	}
	if keptCount > 0 && job.GetState() == hopcopyv1.JobState_JOB_STATE_DONE {
		return fmt.Errorf("job %s: --delete-excluded cannot delete %s; 'hopcopy job report %[1]s' names each",
			job.GetId(), render.FormatObjectCount(keptCount))
	}
	return nil
}
