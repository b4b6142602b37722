package compare

import (
	"errors"
	"io/fs"

	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
)

// describeFailure returns the cause of an object's failure, without the key that the entry already holds.
func describeFailure(err error) string {
	if objectErr, found := errors.AsType[*store.ObjectError](err); found {
		return objectErr.Err.Error()
	}
	return err.Error()
}

// isObjectFailure reports whether err is permanent and concerns only the requested object.
func isObjectFailure(err error) bool {
	return store.IsObjectError(err) || errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrChanged)
}

// isLookupFailure reports whether the error of a listed key leaves its kind unknown.
func isLookupFailure(err error) bool {
	return errors.Is(err, store.ErrLookupFailed) || errors.Is(err, fs.ErrPermission) || errors.Is(err, store.ErrChanged)
}

// ignoreObjectFailure drops the error of a destination object that is missing, changing or unreadable.
func ignoreObjectFailure(err error) error {
	if isObjectFailure(err) {
		return nil
	}
	return err
}

// failSource fails entry at every destination that selects it.
func failSource(entry *manifest.Entry, cause string) {
	entry.FailDestinations(entry.SelectMask(decision.Selecting), decision.SourceFailure, cause)
}
