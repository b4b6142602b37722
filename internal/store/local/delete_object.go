package local

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/store"
)

// A deniedRemovalError concerns one name, such as an immutable file or an entry of a read-only directory.
type deniedRemovalError struct{ error }

func (e deniedRemovalError) Unwrap() error { return e.error }

// markDeniedRemoval returns err unchanged unless it is a permission error.
func markDeniedRemoval(err error) error {
	if errors.Is(err, fs.ErrPermission) {
		return deniedRemovalError{err}
	}
	return err
}

// DeleteObject implements store.Writer.
func (w *Writer) DeleteObject(_ context.Context, deletion store.Deletion) error {
	if err := w.store.validateKey(deletion.Key); err != nil {
		return err
	}
	err := w.removeVersion(deletion)
	// The marker of a nested copy covers keys outside its directory, so the job must not continue without its removal.
	isNestedMetadata := strings.Contains(deletion.Key, "/"+store.MetadataDirectory+"/")
	if denial, isDenied := errors.AsType[deniedRemovalError](err); isDenied && !isNestedMetadata {
		return &store.ObjectError{Key: deletion.Key, Err: wrapPathError("delete", w.store.resolvePath(deletion.Key), denial)}
	} else if err = w.classifyRemovalError(err); err != nil {
		return wrapPathError("delete", deletion.Key, err)
	}
	w.store.removeEmptyParents(deletion.Key, deletion.KeptDepth)
	return nil
}

// removeVersion returns fs.ErrNotExist if the key is absent.
func (w *Writer) removeVersion(deletion store.Deletion) error {
	parents := parentCache{store: w.store}
	defer parents.close()
	object, err := statKey(&parents, deletion.Key)
	if err != nil {
		return convertAbsentKey(err)
	}
	prefix, name := splitKey(deletion.Key)
	if object.Kind == store.KindDirectory {
		return w.removeEmptyDirectory(parents.fd, prefix, name)
	}
	published := confinedPath{parents.fd, name}
	var compared unix.Stat_t
	if err := published.readStatus(&compared); err != nil {
		return err
	}
	if w.store.computeVersion(deletion.Key, &compared) != deletion.Version {
		return store.ErrChanged
	}
	if err := w.removeClaims(deletion.Key); err != nil {
		return err
	}
	err = displacement{w, deletion.Key, published, &compared}.deleteFile()
	if errors.Is(err, store.ErrChanged) {
		_, statErr := statKey(&parents, deletion.Key)
		err = cmp.Or(convertAbsentKey(statErr), err)
	}
	return cmp.Or(w.store.syncPath(w.store.resolvePath(prefix)), err)
}

// removeEmptyDirectory returns store.ErrChanged if the directory has entries.
func (w *Writer) removeEmptyDirectory(parentFD int, prefix, name string) error {
	if err := w.CheckFence(); err != nil {
		return err
	}
	err := unix.Unlinkat(parentFD, name, unix.AT_REMOVEDIR)
	if hasErrno(err, unix.ENOTEMPTY, unix.EEXIST, unix.EBUSY, unix.ENOTDIR) {
		return store.ErrChanged
	} else if err != nil {
		return markDeniedRemoval(err)
	}
	return ignoreMissing(w.store.syncPath(w.store.resolvePath(prefix)))
}

// convertAbsentKey returns fs.ErrNotExist for an error of statKey that means that the key has no object.
func convertAbsentKey(err error) error {
	if errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrChanged) {
		return fs.ErrNotExist
	}
	return err
}

// removeEmptyParents removes the directories of key beyond keptDepth, up to the first that is not empty.
func (s *Store) removeEmptyParents(key string, keptDepth int) {
	parents := parentCache{store: s}
	defer parents.close()
	for directory, _ := splitKey(key); strings.Count(directory, "/") > keptDepth; directory, _ = splitKey(directory) {
		parentFD, name, err := parents.openParent(directory)
		if err != nil || unix.Unlinkat(parentFD, name, unix.AT_REMOVEDIR) != nil {
			return
		}
	}
}
