// Package outcome classifies errors by a gateway's next action, carries that class between gateways,
// and converts it to the outcome of a task.
package outcome

import (
	"context"
	"errors"
	"strings"

	"github.com/hopcopy/hopcopy/internal/dataplane/meter"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// Short names for the classes, which destination.proto documents.
const (
	Unavailable    = wire.ErrorClass_ERROR_CLASS_UNAVAILABLE
	Outage         = wire.ErrorClass_ERROR_CLASS_OUTAGE
	ObjectFailed   = wire.ErrorClass_ERROR_CLASS_OBJECT
	Rejected       = wire.ErrorClass_ERROR_CLASS_REJECTED
	Incomplete     = wire.ErrorClass_ERROR_CLASS_INCOMPLETE
	StateLost      = wire.ErrorClass_ERROR_CLASS_STATE_LOST
	Fatal          = wire.ErrorClass_ERROR_CLASS_FATAL
	Interrupted    = wire.ErrorClass_ERROR_CLASS_INTERRUPTED
	ObjectsDeleted = wire.ErrorClass_ERROR_CLASS_OBJECTS_DELETED
	Conflict       = wire.ErrorClass_ERROR_CLASS_CONFLICT
	Transient      = wire.ErrorClass_ERROR_CLASS_TRANSIENT
)

type classifiedError struct {
	error
	class wire.ErrorClass
}

func (e *classifiedError) Unwrap() error { return e.error }

// WithClass wraps err, which is not nil, so that ClassifyError returns class.
func WithClass(class wire.ErrorClass, err error) error { return &classifiedError{err, class} }

type destinationError struct {
	error
	index int
}

func (e *destinationError) Unwrap() error { return e.error }

// WithDestination wraps err, which is not nil, so that BuildResult attributes it to a destination.
func WithDestination(index int, err error) error { return &destinationError{err, index} }

// HasDestination reports whether err wraps a result of WithDestination.
func HasDestination(err error) bool {
	_, isFound := errors.AsType[*destinationError](err)
	return isFound
}

// ClassifyError returns the class of err. Stores retry transient errors themselves, so an unknown error is Unavailable.
func ClassifyError(err error) wire.ErrorClass {
	if classified, ok := errors.AsType[*classifiedError](err); ok {
		return classified.class
	}
	switch {
	case errors.Is(err, context.Canceled), errors.Is(err, meter.ErrLeaseExpired):
		return Interrupted
	case errors.Is(err, receipt.ErrOwned):
		return Fatal
	case errors.Is(err, receipt.ErrLost), errors.Is(err, manifest.ErrSegmentLost), errors.Is(err, store.ErrUnordered):
		return StateLost
	case errors.Is(err, store.ErrOutage):
		return Outage
	case errors.Is(err, store.ErrCorrupt), errors.Is(err, store.ErrFenced):
		return Rejected
	case errors.Is(err, store.ErrIncomplete):
		return Incomplete
	case store.IsObjectError(err) && errors.Is(err, store.ErrExists):
		return Conflict
	case store.IsObjectError(err), errors.Is(err, store.ErrChanged), errors.Is(err, store.ErrNotFound):
		return ObjectFailed
	default:
		return Unavailable
	}
}

// formatCause returns the text of err as valid UTF-8, which protobuf strings require.
func formatCause(err error) string { return strings.ToValidUTF8(err.Error(), "\uFFFD") }

// EncodeError returns the wire form of err.
func EncodeError(err error) *wire.DestinationError {
	return &wire.DestinationError{
		ErrorClass: ClassifyError(err), Cause: formatCause(err), IsNameTaken: store.IsNameTaken(err),
	}
}

// DecodeError returns an error with the text and class of encoded.
func DecodeError(encoded *wire.DestinationError) error {
	if encoded.GetIsNameTaken() {
		return WithClass(encoded.GetErrorClass(), store.NameTakenError(encoded.GetCause()))
	}
	return WithClass(encoded.GetErrorClass(), errors.New(encoded.GetCause()))
}

// BuildResult returns the result of a task that err ended.
func BuildResult(err error) *wire.TaskResult {
	result := &wire.TaskResult{Cause: formatCause(err)}
	if failure, ok := errors.AsType[*destinationError](err); ok {
		result.FailedDestinationMask = 1 << failure.index
	}
	switch class := ClassifyError(err); class {
	case Interrupted:
		result.Outcome = wire.TaskOutcome_TASK_OUTCOME_INTERRUPTED
	case Incomplete, StateLost, ObjectsDeleted:
		result.HasDeletedObjects = class == ObjectsDeleted
		result.Outcome = wire.TaskOutcome_TASK_OUTCOME_STATE_LOST
	case Outage, Transient:
		result.Outcome = wire.TaskOutcome_TASK_OUTCOME_STORE_OUTAGE
	case Fatal:
		_, result.HasInvalidInput = errors.AsType[selection.MistakeError](err)
		result.Outcome = wire.TaskOutcome_TASK_OUTCOME_FATAL
	default:
		result.Outcome = wire.TaskOutcome_TASK_OUTCOME_STORE_UNAVAILABLE
	}
	return result
}
