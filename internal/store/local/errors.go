package local

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/store"
)

var (
	errRoot        = errors.New("cannot open the root directory")
	errSpecialFile = errors.New("sockets, FIFOs and devices are not copied")
)

func hasErrno(err error, candidates ...unix.Errno) bool {
	errno, ok := errors.AsType[unix.Errno](err)
	return ok && slices.Contains(candidates, errno)
}

// isMissing reports whether a path does not resolve without following a symbolic link or folding a name.
func isMissing(err error) bool {
	return hasErrno(err, unix.ENOENT, unix.ENOTDIR, unix.ELOOP) || errors.Is(err, errNameCollision)
}

// classifyError marks the errors that an operator must resolve as store.ErrUnavailable.
func classifyError(err error) error {
	if hasErrno(err, unix.ENOSPC, unix.EROFS, unix.EDQUOT, unix.EACCES, unix.EPERM, unix.ENOTDIR, unix.ELOOP,
		unix.ENAMETOOLONG) {
		return fmt.Errorf("%w: %w", store.ErrUnavailable, err)
	}
	return err
}

// convertKeyError returns a *store.ObjectError if a write failed because of its key or size, and otherwise nil.
func convertKeyError(key string, err error) error {
	switch {
	case errors.Is(err, errRoot):
		return nil
	case hasErrno(err, unix.ENOTDIR, unix.ELOOP):
		return &store.ObjectError{
			Key: key, Err: store.NameTakenError("a parent of the key is a file or a symbolic link at the destination"),
		}
	case hasErrno(err, unix.EISDIR, unix.ENOTEMPTY):
		return &store.ObjectError{Key: key, Err: store.NameTakenError("the key is a directory at the destination")}
	case hasErrno(err, unix.ENAMETOOLONG, unix.EILSEQ, unix.EINVAL, unix.EXDEV, unix.EFBIG, unix.EMLINK),
		errors.Is(err, errNameCollision), errors.Is(err, store.ErrExists), errors.Is(err, errExposed),
		errors.Is(err, store.ErrUnresolved):
		return &store.ObjectError{Key: key, Err: err}
	}
	return nil
}

func wrapPathError(operation, path string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %q: %w", operation, path, err)
}

func ignoreExisting(err error) error {
	if hasErrno(err, unix.EEXIST) {
		return nil
	}
	return err
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
