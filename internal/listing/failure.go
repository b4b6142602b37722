package listing

import (
	"errors"

	"github.com/hopcopy/hopcopy/internal/store"
)

// describeFailure returns the cause of an object's failure, without the key that the entry already holds.
func describeFailure(err error) string {
	if objectErr, found := errors.AsType[*store.ObjectError](err); found {
		return objectErr.Err.Error()
	}
	return err.Error()
}
