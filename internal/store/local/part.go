package local

// The data file of an upload becomes the published object, so no write may reach it after its verification.
// PutPart writes only while it holds a shared flock and the file's only name is in the upload's directory.
// CompleteUpload holds an exclusive flock from verification to publication. Either call continues in a private copy if
// a frozen process keeps its lock, and so does PutPart if the file has another name, as after a hard-link snapshot.

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// maxOpenPartCount bounds the descriptors that parts hold from their write to their sync.
	maxOpenPartCount = 256
	// A call waits for an exclusive lock for minLockTimeout plus the duration of a copy at assumedCopyRate.
	minLockTimeout               = time.Second
	assumedCopyRate   units.Gbps = 4
	lockRetryInterval            = 2 * time.Millisecond
)

var errDataInUse = errors.New("the data file is locked or has another name")

// partWrite is the state of one PutPart call.
type partWrite struct {
	writer    *Writer
	upload    store.Upload
	directory string
	part      store.Part
	content   store.Content
}

// PutPart syncs the content before it appends the record, so ListParts returns only durable content.
func (w *Writer) PutPart(ctx context.Context, upload store.Upload, part store.Part, content store.Content) error {
	directory, err := w.locateUpload(upload)
	if err != nil {
		return err
	}
	if err := upload.ValidatePart(part, content.GetLength()); err != nil {
		return err
	}
	write := partWrite{writer: w, upload: upload, directory: directory, part: part, content: content}
	return w.classifyUploadError(upload, write.commitPart(ctx), nil)
}

// RecordPart adds part to the result of ListParts without content and without a sync.
// It serves a store that verifies content and then discards it.
func (w *Writer) RecordPart(ctx context.Context, upload store.Upload, part store.Part) error {
	directory, err := w.locateUpload(upload)
	if err != nil {
		return err
	}
	err = runWithSlot(ctx, w.ioSlots, func() error {
		fd, err := w.openData(directory)
		if err != nil {
			return err
		}
		_, err = w.selectShard(directory).appendRecord(w.store, directory+w.logSuffix, part)
		return errors.Join(err, unix.Close(fd))
	})
	return w.classifyUploadError(upload, err, nil)
}

// openData creates the upload if needed, and opens its data file.
func (w *Writer) openData(directory string) (int, error) {
	if err := w.CheckFence(); err != nil {
		return -1, err
	}
	if err := ignoreExisting(w.store.makeDirectory(directory)); err != nil {
		return -1, err
	}
	return w.store.openDescriptor(directory+dataSuffix, unix.O_RDWR|unix.O_CREAT, stagingMode)
}

func (p *partWrite) commitPart(ctx context.Context) error {
	for {
		err := runWithSlot(ctx, p.writer.openPartSlots, func() error { return p.stageContent(ctx) })
		if err == nil {
			return p.commitRecord(ctx)
		} else if !errors.Is(err, errDataInUse) {
			return err
		}
		isRecorded := false
		err = runWithSlot(ctx, p.writer.selectShard(p.directory).detachSlot, func() error {
			records, err := p.writer.store.readPartRecords(p.directory, p.upload)
			isRecorded = slices.ContainsFunc(records, func(record partRecord) bool { return record.Part == p.part })
			if err != nil || isRecorded {
				return err
			}
			return p.detachData(ctx)
		})
		if err != nil || isRecorded {
			return err
		}
	}
}

// stageContent keeps one descriptor open from the write to the end of the sync. The kernel reports a writeback error to
// each descriptor that was open at the time, but not to a later one, and the page cache still returns the lost bytes.
func (p *partWrite) stageContent(ctx context.Context) (err error) {
	w := p.writer
	fd := -1
	defer func() {
		if fd >= 0 {
			err = errors.Join(err, unix.Close(fd))
		}
	}()
	err = runWithSlot(ctx, w.selectShard(p.directory).partSlots, func() error {
		return runWithSlot(ctx, w.ioSlots, func() (err error) {
			if fd, err = w.openData(p.directory); err != nil {
				return err
			}
			return wrapPathError("write part to", p.directory, p.writeContent(fd))
		})
	})
	if err != nil {
		return err
	}
	if err = w.syncer.syncPaths(ctx, p.directory+dataSuffix); err == nil {
		err = wrapPathError("sync", p.directory+dataSuffix, checkWriteback(fd, p.part))
	}
	return w.discardOnSyncError(ctx, p.directory, err)
}

func (p *partWrite) writeContent(fd int) (err error) {
	if isLocked, err := tryLock(fd, unix.LOCK_SH); !isLocked {
		return cmp.Or(err, errDataInUse)
	}
	defer func() { err = errors.Join(err, unix.Flock(fd, unix.LOCK_UN)) }()
	if isOnlyName, err := p.writer.store.hasOnlyName(fd, p.directory+dataSuffix); !isOnlyName {
		return cmp.Or(ignoreReplaced(err), errDataInUse)
	}
	defer startWriteback(fd, p.part)
	offset := p.part.Offset
	return p.content.ReadBlocks(func(block []byte) error {
		err := writeFull(fd, block, offset)
		offset += units.Bytes(len(block))
		return err
	})
}

// detachData replaces the data file by a private copy, unless it has become writable or has been replaced.
func (p *partWrite) detachData(ctx context.Context) error {
	data, err := p.writer.store.openFile(p.directory+dataSuffix, unix.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer data.Close()
	// Parts may be writing to a file with only one name, and would starve an exclusive lock.
	lockType := unix.LOCK_EX
	if isOnlyName, _ := p.writer.store.hasOnlyName(int(data.Fd()), data.Name()); isOnlyName {
		lockType = unix.LOCK_SH
	}
	isLocked, isOnlyName, err := p.writer.store.waitForLock(ctx, data, lockType, p.upload.Source.Size)
	if err != nil || isLocked && isOnlyName {
		return ignoreReplaced(err)
	}
	copyPath := p.writer.generateStagingPath()
	defer p.writer.store.discardPath(copyPath)
	if err := p.writer.store.copyFile(copyPath, data); err != nil {
		return err
	}
	if err := p.writer.syncer.syncPaths(ctx, copyPath); err != nil {
		return err
	}
	if err := p.writer.store.renamePath(copyPath, data.Name()); err != nil {
		return err
	}
	return p.writer.syncer.syncPaths(ctx, p.directory)
}

func (p *partWrite) commitRecord(ctx context.Context) error {
	w := p.writer
	var log *logState
	err := runWithSlot(ctx, w.ioSlots, func() (err error) {
		log, err = w.selectShard(p.directory).appendRecord(w.store, p.directory+w.logSuffix, p.part)
		return err
	})
	if err != nil {
		return err
	}
	if log.areNamesDurable.Load() {
		return w.syncer.syncPaths(ctx, log.path)
	}
	if err := w.syncer.syncPaths(ctx, log.path, p.directory, w.jobDirectory); err != nil {
		return err
	}
	log.areNamesDurable.Store(true)
	return nil
}

// waitForLock tries to lock data for about as long as a copy of size bytes would take.
func (t *directoryTree) waitForLock(ctx context.Context, data *os.File, lockType int, size units.Bytes,
) (isLocked, isOnlyName bool, err error) {
	fd := int(data.Fd())
	deadline := time.Now().Add(minLockTimeout + units.ConvertSeconds(float64(size)/assumedCopyRate.BytesPerSecond()))
	for ; ; time.Sleep(lockRetryInterval) {
		isLocked, lockErr := tryLock(fd, lockType)
		isOnlyName, nameErr := t.hasOnlyName(fd, data.Name())
		if err := errors.Join(lockErr, nameErr, ctx.Err()); err != nil || isLocked || time.Now().After(deadline) {
			return isLocked, isOnlyName, err
		}
	}
}
