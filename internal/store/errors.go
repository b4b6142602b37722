package store

import (
	"errors"
	"fmt"
)

// Errors are classified by the caller's next action. An error that matches none of these and is not an
// *ObjectError is transient, and the caller retries it.
var (
	// ErrNotFound means that the object, metadata file or root does not exist.
	ErrNotFound = errors.New("not found")
	// ErrLookupFailed is the cause of a listing's *ObjectError for a name such as a dangling link. Its type is unknown.
	ErrLookupFailed = errors.New("the parent directory lists the name, but its lookup finds nothing")
	// ErrExists means that a conditional create found an existing file or object.
	ErrExists = errors.New("already exists")
	// ErrChanged means that the object no longer has the listed version. The object fails.
	ErrChanged = errors.New("object changed after it was listed")
	// ErrIncomplete means that parts are missing. The caller lists the parts and sends the rest.
	ErrIncomplete = errors.New("staged parts do not cover the object")
	// ErrCorrupt means that content does not match its checksum. The caller writes it again.
	ErrCorrupt = errors.New("checksum mismatch")
	// ErrUnresolved is the cause of an *ObjectError whose object must not be published twice.
	ErrUnresolved = errors.New("a write got no reply, so the object may have been taken, or may still appear")
	// ErrFenced means that the writer may no longer publish. The gateway stops.
	ErrFenced = errors.New("writer is fenced")
	// ErrUnavailable means that the store is full, read-only or denies access. The job pauses.
	ErrUnavailable = errors.New("store is unavailable")
	// ErrOutage is the ErrUnavailable of transient errors that outlasted their retries. The job waits.
	ErrOutage = fmt.Errorf("%w temporarily", ErrUnavailable)
	// ErrUnordered means that a listing has omitted keys, because the server does not list in byte order.
	// The caller starts again from the first key, and the store then sorts the listing itself.
	ErrUnordered = errors.New("the bucket does not list keys in byte order")
)

// ObjectError is a permanent failure of one key. Other keys are not affected.
type ObjectError struct {
	Key string
	Err error
}

func (e *ObjectError) Error() string { return fmt.Sprintf("%q: %v", e.Key, e.Err) }

func (e *ObjectError) Unwrap() error { return e.Err }

// IsObjectError reports whether err is or wraps an *ObjectError.
func IsObjectError(err error) bool {
	_, isObjectError := errors.AsType[*ObjectError](err)
	return isObjectError
}

// A NameTakenError is the cause of an *ObjectError in a file system where an object of another key has the name of the
// key, or of one of its directories.
type NameTakenError string

func (e NameTakenError) Error() string { return string(e) }

// IsNameTaken reports whether err wraps a NameTakenError.
func IsNameTaken(err error) bool {
	_, isNameTaken := errors.AsType[NameTakenError](err)
	return isNameTaken
}
