// Package outcome classifies errors by a gateway's next action, carries that class between gateways,
// and converts it to the outcome of a task.
package outcome

import (
	"context"
	"errors"
	"strings"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/budget"
	"github.com/hopcopy/hopcopy/internal/manifest"
	"github.com/hopcopy/hopcopy/internal/overlay"
	"github.com/hopcopy/hopcopy/internal/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
)

// Short names for the classes, which destination.proto documents.
const (
	Unavailable  = hopcopyv1.ErrorClass_ERROR_CLASS_UNAVAILABLE
	ObjectFailed = hopcopyv1.ErrorClass_ERROR_CLASS_OBJECT
	Rejected     = hopcopyv1.ErrorClass_ERROR_CLASS_REJECTED
	Incomplete   = hopcopyv1.ErrorClass_ERROR_CLASS_INCOMPLETE
	StateLost    = hopcopyv1.ErrorClass_ERROR_CLASS_STATE_LOST
	Fatal        = hopcopyv1.ErrorClass_ERROR_CLASS_FATAL
	Interrupted  = hopcopyv1.ErrorClass_ERROR_CLASS_INTERRUPTED
)

type classifiedError struct {
	error
	class hopcopyv1.ErrorClass
}

func (e *classifiedError) Unwrap() error { return e.error }

// WithClass wraps err, which is not nil, so that ClassifyError returns class.
func WithClass(class hopcopyv1.ErrorClass, err error) error { return &classifiedError{err, class} }

// ClassifyError returns the class of err. Stores retry transient errors themselves, so an unknown error is Unavailable.
func ClassifyError(err error) hopcopyv1.ErrorClass {
	if classified, ok := errors.AsType[*classifiedError](err); ok {
		return classified.class
	}
	switch {
	case errors.Is(err, context.Canceled), errors.Is(err, budget.ErrLeaseExpired):
		return Interrupted
	case errors.Is(err, receipt.ErrOwned), errors.Is(err, overlay.ErrUndeliverable):
		return Fatal
	case errors.Is(err, receipt.ErrLost), errors.Is(err, manifest.ErrSegmentLost):
		return StateLost
	case errors.Is(err, store.ErrCorrupt), errors.Is(err, store.ErrFenced):
		return Rejected
	case errors.Is(err, store.ErrIncomplete):
		return Incomplete
	case store.IsObjectError(err), errors.Is(err, store.ErrChanged), errors.Is(err, store.ErrNotFound):
		return ObjectFailed
	default:
		return Unavailable
	}
}

// formatCause returns the text of err as valid UTF-8, which protobuf strings require.
func formatCause(err error) string { return strings.ToValidUTF8(err.Error(), "\uFFFD") }

// EncodeError returns the wire form of err.
func EncodeError(err error) *hopcopyv1.DestinationError {
	return &hopcopyv1.DestinationError{ErrorClass: ClassifyError(err), Cause: formatCause(err)}
}

// DecodeError returns an error with the text and class of encoded.
func DecodeError(encoded *hopcopyv1.DestinationError) error {
	return WithClass(encoded.GetErrorClass(), errors.New(encoded.GetCause()))
}

// BuildResult returns the result of a task that err ended.
func BuildResult(err error) *hopcopyv1.TaskResult {
	result := &hopcopyv1.TaskResult{Cause: formatCause(err)}
	switch ClassifyError(err) {
	case Interrupted:
		result.Outcome = hopcopyv1.TaskOutcome_TASK_OUTCOME_INTERRUPTED
	case Incomplete, StateLost:
		result.Outcome = hopcopyv1.TaskOutcome_TASK_OUTCOME_STATE_LOST
	case Fatal:
		result.Outcome = hopcopyv1.TaskOutcome_TASK_OUTCOME_FATAL
	default:
		result.Outcome = hopcopyv1.TaskOutcome_TASK_OUTCOME_STORE_UNAVAILABLE
	}
	return result
}
