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
	switch {
	case errors.Is(err, store.ErrNotFound), errors.Is(err, store.ErrChanged):
		return fs.ErrNotExist
	case err != nil:
		return err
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
	err = w.store.usePath("move to", w.generateStagingPath(), func(staged confinedPath) error {
		return removeComparedFile(published, staged, func(moved *unix.Stat_t) bool {
			moved.Ctim = compared.Ctim // The rename has changed it.
			return w.store.computeVersion(deletion.Key, moved) == deletion.Version
		})
	})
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

// removeComparedFile moves published to staged, which is in a writer's directory, and removes it there. No rename is
// conditional, so it puts back a file that isCompared rejects, and returns store.ErrChanged.
func removeComparedFile(published, staged confinedPath, isCompared func(*unix.Stat_t) bool) error {
	// A directory cannot be renamed onto a file, so one that has taken the name never moves.
	if err := staged.writeFile(nil, stagingMode); err != nil {
		return err
	}
	if err := published.renameTo(staged); err != nil {
		_ = staged.removeFile() // FinishJob removes what remains.
		if hasErrno(err, unix.ENOTDIR) {
			return fs.ErrNotExist
		}
		return markDeniedRemoval(err) // The write of staged has shown that the store is writable.
	}
	var moved unix.Stat_t
	statErr := staged.readStatus(&moved)
	if statErr == nil && isCompared(&moved) {
		return staged.removeFile()
	}
	// A link does not replace a still newer file, but a file of another owner may admit only a rename.
	err := staged.linkTo(published)
	if ignoreExisting(err) == nil {
		err = staged.removeFile()
	} else {
		err = staged.renameTo(published)
	}
	return cmp.Or(err, statErr, store.ErrChanged)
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
