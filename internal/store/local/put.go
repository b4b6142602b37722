package local

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/store"
)

// maxStagingAttempts bounds how often a file that reads back corrupt is written.
const maxStagingAttempts = 3

// objectBatch is the state of one PutObjects call. It has a staging directory to itself, because creating a file
// locks its directory.
type objectBatch struct {
	writer    *Writer
	directory string
	// directoryFD is open during processPending.
	directoryFD int
	objects     []store.WholeObject
	results     []store.PutResult
	// deliveries is indexed like objects, and describes the current attempt.
	deliveries []*delivery
}

// PutObjects stages, syncs, verifies, publishes and syncs again.
func (w *Writer) PutObjects(ctx context.Context, objects []store.WholeObject) ([]store.PutResult, error) {
	batch := objectBatch{writer: w, objects: objects, results: make([]store.PutResult, len(objects))}
	if err := batch.commitObjects(ctx); err != nil {
		return nil, w.classifyError(err)
	}
	return batch.results, nil
}

func (b *objectBatch) commitObjects(ctx context.Context) error {
	for index, object := range b.objects {
		b.results[index].Err = b.writer.validateWrite(object.Source)
	}
	for attempt := 0; attempt < maxStagingAttempts && len(b.listPending()) > 0; attempt++ {
		if err := b.prepareDeliveries(ctx); err != nil {
			return err
		}
		idleDirectories := b.writer.idleDirectories
		if b.writer.store.DeliversOnce {
			idleDirectories = nil // The removal of the directory records the outcome.
		}
		err := b.writer.useStagingDirectory(idleDirectories, func(directory string) error {
			b.directory = directory
			return b.attemptCommit(ctx)
		})
		if err != nil {
			return err
		}
	}
	for _, index := range b.listPending() {
		b.results[index].Err = fmt.Errorf("%q after %d writes: %w",
			b.objects[index].Source.Key, maxStagingAttempts, store.ErrCorrupt)
	}
	return nil
}

// prepareDeliveries sets the result of each pending object that must not be published again.
func (b *objectBatch) prepareDeliveries(ctx context.Context) error {
	b.deliveries = make([]*delivery, len(b.objects))
	outcomes := outcomeCache{}
	for _, index := range b.listPending() {
		object := &b.objects[index]
		d, err := b.writer.prepareDelivery(ctx, object.Source, object.Checksum, outcomes)
		switch {
		case errors.Is(err, errConsumed):
			b.results[index].Version = store.VersionConsumed
		case errors.Is(err, store.ErrUnresolved):
			b.results[index].Err = convertKeyError(object.Source.Key, err)
		case err != nil:
			return err
		case d != nil:
			d.stagedName = strconv.Itoa(index)
			b.deliveries[index] = d
		}
	}
	return nil
}

// attemptCommit publishes the pending objects, except for those that read back corrupt or are claimed elsewhere.
func (b *objectBatch) attemptCommit(ctx context.Context) error {
	if err := b.processPending(ctx, b.stageObject); err != nil {
		return err
	}
	var paths []string
	hasSymlink := false
	for _, index := range b.listPending() {
		if source := b.objects[index].Source; source.Kind == store.KindSymlink {
			hasSymlink = true
		} else if !strings.HasSuffix(source.Key, "/") {
			paths = append(paths, b.locateStaged(index))
		}
	}
	if hasSymlink {
		paths = append(paths, b.directory) // A symbolic link cannot be opened, so it is synced with its directory.
	}
	if err := b.writer.syncer.syncPaths(ctx, paths...); err != nil {
		return err
	}
	pendingIndexes := b.listPending()
	var deliveries []*delivery
	for _, index := range pendingIndexes {
		if err := b.objects[index].Guard.Wait(ctx, b.objects[index].Checksum); err != nil {
			return err
		}
		if d := b.deliveries[index]; d != nil {
			deliveries = append(deliveries, d)
		}
	}
	if err := b.writer.claimDeliveries(ctx, b.directory, deliveries); err != nil {
		return err
	}
	if err := b.processPending(ctx, b.publishObject); err != nil {
		return err
	}
	publishedKeys := make([]string, 0, len(pendingIndexes))
	for _, index := range pendingIndexes {
		if version := b.results[index].Version; version != "" && version != store.VersionConsumed {
			publishedKeys = append(publishedKeys, b.objects[index].Source.Key)
		}
	}
	return b.writer.syncer.syncPaths(ctx, b.writer.store.listAncestors(publishedKeys...)...)
}

// listPending returns the indexes of the objects that have neither been published nor failed.
func (b *objectBatch) listPending() []int {
	var indexes []int
	for index, result := range b.results {
		if result.Version == "" && result.Err == nil {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// processPending applies step to each pending object. It records errors that concern one key and returns any other.
func (b *objectBatch) processPending(ctx context.Context, step func(parents *parentCache, index int) error) error {
	return runWithSlot(ctx, b.writer.ioSlots, func() error {
		parents := parentCache{store: b.writer.store}
		defer parents.close()
		mountID := b.writer.store.mounts.getRootMountID()
		staged, err := b.writer.store.confinePath(b.locateStaged(0))
		if err != nil {
			return wrapPathError("write", b.directory, err)
		}
		defer staged.close()
		b.directoryFD = staged.parentFD
		for _, index := range b.listPending() {
			if err := ctx.Err(); err != nil {
				return err
			}
			err := step(&parents, index)
			if err == nil {
				continue
			}
			key := b.objects[index].Source.Key
			if errors.Is(err, store.ErrCorrupt) {
				b.results[index].Err = wrapPathError("write", key, err)
			} else if hasErrno(err, unix.EXDEV) && mountID != b.writer.store.mounts.getRootMountID() {
				return wrapPathError("write", key, errUnmounted) // The cached parent is on the earlier mount.
			} else if keyErr := convertKeyError(key, err); keyErr != nil {
				b.results[index].Err = keyErr
			} else {
				return wrapPathError("write", b.writer.store.resolvePath(key), err)
			}
			b.discardStaged(index)
		}
		return nil
	})
}

// discardStaged keeps the file of a delivery, whose absence would mean that it was published.
func (b *objectBatch) discardStaged(index int) {
	if b.deliveries[index] == nil {
		b.writer.store.discardPath(b.locateStaged(index))
	}
}

func (b *objectBatch) locateStaged(index int) string { return b.directory + "/" + strconv.Itoa(index) }

// confineStaged looks up the batch's directory by its path too, so that the rename of a fence stops the batch.
func (b *objectBatch) confineStaged(index int) (confinedPath, error) {
	return confinedPath{b.directoryFD, strconv.Itoa(index)}, unix.Faccessat(unix.AT_FDCWD, b.directory, unix.F_OK, 0)
}

func (b *objectBatch) stageObject(_ *parentCache, index int) error {
	object := &b.objects[index]
	switch {
	case len(object.Content) != int(object.Source.Size) || checksum.HashObject(object.Content) != object.Checksum:
		return store.ErrCorrupt
	case strings.HasSuffix(object.Source.Key, "/") && b.deliveries[index] == nil:
		return nil
	case strings.HasSuffix(object.Source.Key, "/"):
		return b.writer.store.writeFile(b.locateStaged(index), nil, stagingMode) // It stands for the directory.
	}
	path, err := b.confineStaged(index)
	if err != nil {
		return err
	}
	switch {
	case object.Source.Kind != store.KindSymlink:
		err = b.createFile(path, object)
	case len(object.Content) == 0:
		return unix.EINVAL // symlink would report ENOENT for an empty target.
	default:
		err = unix.Symlinkat(string(object.Content), path.parentFD, path.name)
	}
	if err != nil {
		return err
	}
	return b.writer.attributes.setModTime(path, object.Source)
}

func (b *objectBatch) createFile(path confinedPath, object *store.WholeObject) error {
	fd, err := path.openDescriptor(unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, stagingMode)
	if err != nil {
		return err
	}
	b.writer.setWriterMark(fd, object.Source.Key, object.Checksum)
	err = writeFull(fd, object.Content, 0)
	return errors.Join(err, b.writer.attributes.setMode(fd, selectMode(object.Source)), unix.Close(fd))
}

func (b *objectBatch) publishObject(parents *parentCache, index int) error {
	object := &b.objects[index]
	delivery := b.deliveries[index]
	if delivery != nil && !delivery.isClaimed {
		return nil // The next attempt waits for the other claim.
	}
	if strings.HasSuffix(object.Source.Key, "/") {
		if err := b.writer.publishDirectory(object.Source); err != nil {
			return err
		}
		b.results[index].Version = directoryVersion
		if delivery != nil {
			return b.writer.store.removeTree(b.locateStaged(index))
		}
		return nil
	}
	path, err := b.confineStaged(index)
	if err != nil {
		return err
	}
	var status unix.Stat_t
	if isIntact, err := verifyStaged(path, object, &status); err != nil {
		return err
	} else if !isIntact {
		b.discardStaged(index)
		return nil // The object stays pending, so the next attempt writes it again.
	}
	parentFD, name, err := parents.createParent(object.Source)
	if err != nil {
		return err
	}
	published := confinedPath{parentFD, name}
	move := publication{
		writer: b.writer, source: object.Source, staged: path, published: published, verified: &status,
		keepsExisting: object.KeepsExisting, replaceableVersion: object.ReplaceableVersion, delivery: delivery,
	}
	err = move.moveFile(func() bool {
		b.results[index].Version = move.findEqualCopy(0,
			func(status *unix.Stat_t) (bool, error) { return verifyStaged(published, object, status) })
		return b.results[index].Version != ""
	})
	switch {
	case errors.Is(err, errAlreadyPublished):
		return path.removeFile()
	case errors.Is(err, errConsumed):
		b.results[index].Version = store.VersionConsumed
		return nil
	case err != nil:
		return err
	}
	b.results[index].Version = b.writer.store.readPublishedVersion(parentFD, object.Source.Key, status)
	return nil
}

// verifyStaged reads a staged file back, compares it with the content whose checksum stageObject verified,
// and stores its status.
func verifyStaged(path confinedPath, object *store.WholeObject, status *unix.Stat_t) (isIntact bool, err error) {
	if object.Source.Kind == store.KindSymlink {
		target := make([]byte, len(object.Content)+1)
		length, err := unix.Readlinkat(path.parentFD, path.name, target)
		return err == nil && bytes.Equal(target[:length], object.Content), errors.Join(err, path.readStatus(status))
	}
	fd, err := path.openDescriptor(unix.O_RDONLY|noAccessTimeFlag, 0)
	if errors.Is(err, unix.EPERM) { // A mount that maps users, such as NFS, gave the file another owner.
		fd, err = path.openDescriptor(unix.O_RDONLY, 0)
	}
	if err != nil {
		return false, err
	}
	defer unix.Close(fd)
	if err := unix.Fstat(fd, status); err != nil || status.Size != int64(len(object.Content)) {
		return false, err
	}
	staged := buffer.Get(len(object.Content))
	defer staged.Release()
	err = readFull(fd, staged.Bytes(), 0)
	return bytes.Equal(staged.Bytes(), object.Content), err
}

// publishDirectory creates a directory in place, because a rename would replace a directory that another writer uses.
func (w *Writer) publishDirectory(source store.Object) error {
	if err := w.CheckFence(); err != nil {
		return err
	}
	fd, err := w.store.createPublishedDirectory("", source.Key, source.ParentModes, &exposureCheck{})
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	return errors.Join(
		w.attributes.setMode(fd, selectMode(source)),
		w.attributes.setModTime(confinedPath{fd, "."}, source),
	)
}
