package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/store"
)

// SetModeAndTime implements store.ModeTimeWriter.
func (w *Writer) SetModeAndTime(ctx context.Context, updates []store.ModeTimeUpdate) ([]store.PutResult, error) {
	results := make([]store.PutResult, len(updates))
	var keys, filePaths []string
	err := runWithSlot(ctx, w.ioSlots, func() error {
		parents := parentCache{store: w.store}
		defer parents.close()
		for i, update := range updates {
			key := update.Source.Key
			version, err := w.applyUpdate(ctx, &parents, update)
			if err != nil {
				// A missing path is the object's only if the writer's directory still exists.
				results[i].Err = convertUpdateError(key, err)
				if results[i].Err != nil {
					err = w.CheckFence()
				}
			} else if !update.OnlyRestricts {
				results[i].Version = version
				keys = append(keys, key)
				if update.Source.Kind != store.KindSymlink {
					filePaths = append(filePaths, w.store.resolvePath(key))
				}
			}
			if err := cmp.Or(err, ctx.Err()); err != nil {
				return wrapPathError("set the mode and time of", key, err)
			}
		}
		return nil
	})
	if err == nil {
		err = w.syncer.syncPaths(ctx, append(filePaths, w.store.listAncestors(keys...)...)...)
	}
	if err != nil {
		return nil, w.classifyError(err)
	}
	return results, nil
}

// convertUpdateError returns a *store.ObjectError if err concerns only key, and otherwise nil.
func convertUpdateError(key string, err error) error {
	switch {
	case store.IsObjectError(err):
		return err
	case errors.Is(err, errRoot):
		return nil
	case isMissing(err) || errors.Is(err, store.ErrChanged):
		return &store.ObjectError{Key: key, Err: store.ErrChanged}
	case hasErrno(err, unix.EPERM):
		return &store.ObjectError{Key: key, Err: fmt.Errorf("set the mode and time of a file of another owner: %w", err)}
	}
	return convertKeyError(key, err)
}

// applyUpdate changes the file through a hard link in the writer's directory, so a fence defeats each system call.
func (w *Writer) applyUpdate(ctx context.Context, parents *parentCache, update store.ModeTimeUpdate,
) (store.Version, error) {
	source := update.Source
	if err := w.store.validateObject(source); err != nil {
		return "", err
	}
	if update.OnlyRestricts {
		return "", w.restrictDirectories(source)
	}
	if err := w.validateWrite(source); err != nil {
		return "", err
	}
	// The later steps would create the directories of an object that another program has removed.
	var status unix.Stat_t
	if err := w.store.readStatus(w.store.resolvePath(strings.TrimSuffix(source.Key, "/")), &status); isMissing(err) {
		return "", err
	}
	if update.OnlySetsTime {
		return directoryVersion, w.setDirectoryTime(source, &status)
	}
	if source.Kind == store.KindDirectory {
		return directoryVersion, w.publishDirectory(source)
	}
	parentFD, name, err := parents.createParent(source)
	if err == nil {
		err = unix.Fstatat(parentFD, name, &status, unix.AT_SYMLINK_NOFOLLOW)
	}
	if err != nil || w.store.computeVersion(source.Key, &status) != update.Version {
		return "", cmp.Or(err, store.ErrChanged)
	}
	published := store.Object{Mode: fs.FileMode(status.Mode).Perm() | ownerRead, ModTime: time.Unix(status.Mtim.Unix())}
	if published.HasModeAndTimeOf(source) {
		return update.Version, w.CheckFence() // Only a directory differed, and the file may have another owner.
	}
	if status.Nlink > 1 {
		return w.replaceByCopy(ctx, parentFD, update)
	}
	linkPath, err := w.store.confinePath(w.generateStagingPath())
	if err != nil {
		return "", err
	}
	defer linkPath.close()
	if err := (confinedPath{parentFD, name}).linkTo(linkPath); err != nil {
		return "", err
	}
	if err := cmp.Or(w.updateLinkedFile(linkPath, source, &status), linkPath.removeFile()); err != nil {
		return "", err
	}
	return w.store.readPublishedVersion(parentFD, source.Key, status), nil
}

// setDirectoryTime returns store.ErrChanged unless status, which is that of the key of source, is a directory's.
func (w *Writer) setDirectoryTime(source store.Object, status *unix.Stat_t) error {
	if status.Mode&unix.S_IFMT != unix.S_IFDIR {
		return store.ErrChanged
	}
	if err := w.CheckFence(); err != nil {
		return err
	}
	return w.setModTime(w.store.resolvePath(strings.TrimSuffix(source.Key, "/")), source)
}

// updateLinkedFile requires that the file at linkPath has status, apart from the ctime that linking has changed.
// It replaces status with the result.
func (w *Writer) updateLinkedFile(linkPath confinedPath, source store.Object, status *unix.Stat_t) error {
	// An edit between the check and the update would get the source's time, and count as an unmodified copy.
	release, hasWriter := linkPath.excludeWriters()
	defer release()
	expected := *status
	if err := linkPath.readStatus(status); err != nil {
		return err
	}
	expected.Ctim = status.Ctim
	if hasWriter || status.Nlink > 2 ||
		w.store.computeVersion(source.Key, &expected) != w.store.computeVersion(source.Key, status) {
		return store.ErrChanged
	}
	if source.Kind == store.KindFile && source.Mode != 0 {
		if err := w.attributes.setPathMode(linkPath, selectMode(source)); err != nil {
			return err
		}
	}
	return cmp.Or(w.attributes.setModTime(linkPath, source), linkPath.readStatus(status))
}
