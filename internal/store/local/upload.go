package local

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/store"
)

const dataSuffix = "/data"

var errReplaced = fmt.Errorf("the name refers to another file: %w", unix.ENOENT)

// locateUpload validates the upload and returns its directory.
func (w *Writer) locateUpload(upload store.Upload) (string, error) {
	source := upload.Source
	digest := checksum.HashObject(fmt.Appendf(nil, "%q %q %d %d",
		source.Key, source.Version, source.Size, upload.PartSize))
	directory := fmt.Sprintf("%s/upload-%x", w.jobDirectory, digest[:16])
	return directory, errors.Join(upload.Validate(), w.validateWrite(source))
}

// classifyUploadError returns ifRemoved if err is caused by an upload that was completed, aborted or never started.
func (w *Writer) classifyUploadError(upload store.Upload, err, ifRemoved error) error {
	if keyErr := convertKeyError(upload.Source.Key, err); keyErr != nil {
		return keyErr
	}
	if errors.Is(err, fs.ErrNotExist) && w.CheckFence() == nil {
		return ifRemoved
	}
	return w.classifyError(err)
}

// discardOnSyncError removes an upload after syncErr, which does not tell which parts were lost, and returns syncErr.
func (w *Writer) discardOnSyncError(ctx context.Context, directory string, syncErr error) error {
	if syncErr != nil && ctx.Err() == nil && !errors.Is(syncErr, fs.ErrNotExist) {
		_ = w.removeUpload(directory) // If the upload remains, no lost part has a record.
	}
	return syncErr
}

func ignoreReplaced(err error) error {
	if errors.Is(err, errReplaced) {
		return nil
	}
	return err
}

func tryLock(fd, lockType int) (isLocked bool, err error) {
	if err = unix.Flock(fd, lockType|unix.LOCK_NB); hasErrno(err, unix.EWOULDBLOCK) {
		return false, nil
	}
	return err == nil, err
}

// hasOnlyName reports whether path is the only link to the open file. It returns errReplaced if path is not one.
func (t *directoryTree) hasOnlyName(fd int, path string) (bool, error) {
	var opened, named unix.Stat_t
	if err := errors.Join(unix.Fstat(fd, &opened), t.readStatus(path, &named)); err != nil {
		return false, err
	}
	if opened.Ino != named.Ino {
		return false, errReplaced
	}
	return opened.Nlink == 1, nil
}

// ListParts implements store.Writer.
func (w *Writer) ListParts(ctx context.Context, upload store.Upload) ([]store.Part, error) {
	directory, err := w.locateUpload(upload)
	if err != nil {
		return nil, err
	}
	if err := w.removePublishedUpload(ctx, directory, upload.Source.Key); err != nil {
		return nil, w.classifyUploadError(upload, err, nil)
	}
	var records []partRecord
	err = runWithSlot(ctx, w.ioSlots, func() (err error) {
		if err = w.store.readStatus(directory+dataSuffix, &unix.Stat_t{}); err == nil {
			records, err = w.store.readPartRecords(directory, upload)
		}
		return err
	})
	return listDistinctParts(records), w.classifyUploadError(upload, err, nil)
}

// removePublishedUpload finishes a completion that was interrupted after its publication. The remaining link
// must be removed before a receipt records the object's version, because its removal changes the ctime.
func (w *Writer) removePublishedUpload(ctx context.Context, directory, key string) error {
	data, err := w.store.openFile(directory+dataSuffix, unix.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer data.Close()
	if _, err := w.store.hasOnlyName(int(data.Fd()), w.store.resolvePath(key)); err != nil {
		return nil //nolint:nilerr // The key is not a link to the data file.
	}
	// A running completion holds the lock, and removes the upload itself.
	if isLocked, err := tryLock(int(data.Fd()), unix.LOCK_EX); !isLocked {
		return err
	}
	if err := w.syncer.syncPaths(ctx, w.store.listAncestors(key)...); err != nil {
		return err
	}
	return w.removeUpload(directory)
}

// AbortUpload implements store.Writer.
func (w *Writer) AbortUpload(ctx context.Context, upload store.Upload) error {
	directory, err := w.locateUpload(upload)
	if err != nil {
		return nil // PutPart stages nothing for an invalid upload.
	}
	return w.classifyUploadError(upload, runWithSlot(ctx, w.ioSlots, func() error {
		return w.removeUpload(directory)
	}), nil)
}

// removeUpload first moves the upload into the writer's directory, which is atomic and fails if the writer is fenced.
func (w *Writer) removeUpload(directory string) error {
	removedPath := w.generateStagingPath()
	if err := w.store.renamePath(directory, removedPath); err != nil {
		return err
	}
	// A system call of a duplicate PutPart can still add a file, and FinishJob removes it.
	if err := w.store.removeTree(removedPath); !hasErrno(err, unix.ENOTEMPTY) {
		return err
	}
	return nil
}
