package local

import (
	"cmp"
	"context"
	"errors"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

// replaceByCopy applies an update to a file that has other names, whose mode and time must not change.
func (w *Writer) replaceByCopy(ctx context.Context, parentFD int, update store.ModeTimeUpdate) (store.Version, error) {
	source := update.Source
	published, err := w.store.Stat(ctx, source.Key)
	if err != nil || published.Version != update.Version {
		return "", errors.Join(store.ErrChanged, err)
	}
	stagedPath := w.generateStagingPath()
	defer w.store.discardPath(stagedPath)
	if published.Kind == store.KindSymlink {
		err = w.copySymlink(ctx, stagedPath, published, source)
	} else {
		source.Mode = cmp.Or(source.Mode, published.Mode)
		err = w.copyPublishedFile(ctx, stagedPath, published, source)
	}
	var status unix.Stat_t
	if err := cmp.Or(err, w.store.readStatus(stagedPath, &status)); err != nil {
		return "", err
	}
	_, name := splitKey(source.Key)
	path := confinedPath{parentFD, name}
	var compared unix.Stat_t
	if err := path.readStatus(&compared); err != nil || w.store.computeVersion(source.Key, &compared) != update.Version {
		return "", errors.Join(store.ErrChanged, err)
	}
	err = w.store.usePath("publish", stagedPath, func(staged confinedPath) error {
		return cmp.Or(displacement{w, source.Key, path, &compared}.replaceFile(staged), staged.removeFile())
	})
	if err != nil {
		return "", err
	}
	return w.store.readPublishedVersion(parentFD, source.Key, status), nil
}

func (w *Writer) copySymlink(ctx context.Context, stagedPath string, published, source store.Object) error {
	target := make([]byte, published.Size)
	if _, err := w.store.ReadRange(ctx, published, 0, target); err != nil {
		return err
	}
	err := w.store.usePath("create link", stagedPath,
		func(staged confinedPath) error { return unix.Symlinkat(string(target), staged.parentFD, staged.name) })
	if err != nil {
		return err
	}
	return errors.Join(w.setModTime(stagedPath, source), w.syncer.syncPaths(ctx, w.directory))
}

// copyPublishedFile stages the content of published with the mode and time of source, syncs it, and reads it back.
func (w *Writer) copyPublishedFile(ctx context.Context, stagedPath string, published, source store.Object) error {
	fd, err := w.store.openDescriptor(stagedPath, unix.O_RDWR|unix.O_CREAT|unix.O_EXCL, stagingMode)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	var writeErr error
	writtenHash := xxhash.New()
	_, err = w.store.ReadBlocks(ctx, published, 0, published.Size, func(offset units.Bytes, block []byte) {
		_, _ = writtenHash.Write(block)
		writeErr = cmp.Or(writeErr, writeFull(fd, block, offset))
	})
	if err := cmp.Or(err, writeErr, w.attributes.setMode(fd, selectMode(source))); err != nil {
		return err
	}
	if err := w.setModTime(stagedPath, source); err != nil {
		return err
	}
	if err := w.syncer.syncPaths(ctx, stagedPath); err != nil {
		return err
	}
	stagedHash := xxhash.New()
	hashBlock := func(_ units.Bytes, block []byte) { _, _ = stagedHash.Write(block) }
	err = useBlockRead(0, published.Size, hashBlock, func(read rangeRead) error { return read.readFile(fd) })
	if err == nil && stagedHash.Sum64() != writtenHash.Sum64() {
		return &store.ObjectError{Key: source.Key, Err: store.ErrCorrupt}
	}
	return err
}
