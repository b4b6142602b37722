package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// completionConcurrency bounds the descriptors that completions hold while they wait for syncs.
	completionConcurrency = 128
	verifyConcurrency     = 8
)

// completion is the state of one CompleteUpload call.
type completion struct {
	writer    *Writer
	upload    store.Upload
	directory string
	// stagedPath is a hard link to the data file, or a copy of it, in the writer's directory.
	// The data file keeps its own name, so a crash or a fence loses no part.
	stagedPath string
	version    store.Version
	digests    []checksum.Digest
	delivery   *delivery
}

// CompleteUpload implements store.Writer.
func (w *Writer) CompleteUpload(ctx context.Context, upload store.Upload) (store.Version, checksum.Digest, error) {
	directory, err := w.locateUpload(upload)
	if err != nil {
		return "", checksum.Digest{}, err
	}
	c := completion{writer: w, upload: upload, directory: directory}
	if c.delivery, err = w.prepareDelivery(ctx, upload.Source, checksum.Digest{}, outcomeCache{}); err == nil {
		err = runWithSlot(ctx, w.completionSlots, func() error { return c.commitInStaging(ctx) })
	}
	if errors.Is(err, errConsumed) {
		return store.VersionConsumed, c.delivery.digest, w.AbortUpload(ctx, upload)
	} else if err != nil {
		return "", checksum.Digest{}, w.classifyUploadError(upload, err, c.newIncompleteError(0))
	}
	return c.version, checksum.CombineParts(c.digests), nil
}

func (c *completion) newIncompleteError(intactCount int) error {
	return fmt.Errorf("%q has %d of %d parts: %w",
		c.upload.Source.Key, intactCount, c.upload.CountParts(), store.ErrIncomplete)
}

func (c *completion) checkCoverage(records []partRecord) error {
	if partCount := len(listDistinctParts(records)); partCount != c.upload.CountParts() {
		return c.newIncompleteError(partCount)
	}
	return nil
}

// commitInStaging gives a delivery a directory of its own, whose removal records the outcome.
func (c *completion) commitInStaging(ctx context.Context) error {
	if c.delivery == nil {
		c.stagedPath = c.writer.generateStagingPath()
		defer c.writer.store.discardPath(c.stagedPath)
		return c.commitUpload(ctx)
	}
	return c.writer.useStagingDirectory(nil, func(directory string) error {
		c.stagedPath = directory + dataSuffix
		return c.commitUpload(ctx)
	})
}

// claimDelivery reads the claims again, because only the checksum identifies those of other source versions.
// It returns errClaimed, which is transient, if another completion has just claimed the object.
func (c *completion) claimDelivery(ctx context.Context) (err error) {
	if c.delivery == nil {
		return nil
	}
	c.delivery, err = c.writer.prepareDelivery(ctx, c.upload.Source, checksum.CombineParts(c.digests), outcomeCache{})
	if err != nil {
		return err
	}
	d := c.delivery
	directory, name := path.Split(c.stagedPath)
	d.stagedName = name
	if err := c.writer.claimDeliveries(ctx, path.Clean(directory), []*delivery{d}); err != nil || d.isClaimed {
		return err
	}
	return errClaimed
}

func (c *completion) commitUpload(ctx context.Context) error {
	if err := c.writer.CheckFence(); err != nil {
		return err
	}
	data, err := c.writer.store.openFile(c.directory+dataSuffix, unix.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer data.Close()
	records, err := c.writer.store.readPartRecords(c.directory, c.upload)
	if err != nil {
		return err
	}
	if c.checkCoverage(records) != nil {
		// The caller must learn of all lost parts at once, to price them.
		if _, err := c.hashFile(ctx, data.Name()); err != nil {
			return err
		}
		return c.discardCorruptParts(records)
	}
	if err := c.stageData(ctx, data); err != nil {
		return err
	}
	// The owner keeps write permission until the upload is removed, so that a retry can open the data file.
	source := c.upload.Source
	if err := c.writer.setPathMode(c.stagedPath, selectMode(source)|stagingMode); err != nil {
		return err
	}
	if err := cmp.Or(c.markStaged(records), c.writer.setModTime(c.stagedPath, source)); err != nil {
		return err
	}
	if err := c.writer.syncer.syncPaths(ctx, c.stagedPath); err != nil {
		return c.writer.discardOnSyncError(ctx, c.directory, err)
	}
	status, err := c.hashFile(ctx, c.stagedPath)
	if err != nil {
		return err
	}
	if err := c.discardCorruptParts(records); err != nil {
		return err
	}
	if err := c.upload.Guard.Wait(ctx, checksum.CombineParts(c.digests)); err != nil {
		return err
	}
	if err := c.claimDelivery(ctx); err != nil {
		return err
	}
	return c.publishStaged(ctx, data, status)
}

// markStaged uses the digests of records, which cover the file, and against which it is checked afterwards.
func (c *completion) markStaged(records []partRecord) error {
	digests := make([]checksum.Digest, c.upload.CountParts())
	for _, record := range records {
		digests[record.Offset/c.upload.PartSize] = record.Digest
	}
	fd, err := c.writer.store.openDescriptor(c.stagedPath, unix.O_RDONLY, 0)
	if err != nil {
		return err
	}
	c.writer.setWriterMark(fd, c.upload.Source.Key, checksum.CombineParts(digests))
	return unix.Close(fd)
}

// stageData creates stagedPath such that no PutPart can modify it while data is open.
func (c *completion) stageData(ctx context.Context, data *os.File) error {
	isLocked, _, err := c.writer.store.waitForLock(ctx, data, unix.LOCK_EX, c.upload.Source.Size)
	if err != nil {
		return err
	}
	if !isLocked {
		return c.writer.store.copyFile(c.stagedPath, data)
	}
	if err := c.writer.store.linkPath(data.Name(), c.stagedPath); err != nil {
		return err
	}
	// The link is by name, so it must be checked against the locked file.
	_, err = c.writer.store.hasOnlyName(int(data.Fd()), c.stagedPath)
	return err
}

// hashFile computes the digest of every part in parallel. A part that the file does not cover keeps a zero digest.
func (c *completion) hashFile(ctx context.Context, path string) (status unix.Stat_t, err error) {
	fd, err := c.writer.store.openDescriptor(path, unix.O_RDONLY, 0)
	if err != nil {
		return status, err
	}
	defer unix.Close(fd)
	c.digests = make([]checksum.Digest, c.upload.CountParts())
	size := c.upload.Source.Size
	if err := unix.Fstat(fd, &status); err != nil {
		return status, err
	}
	if units.Bytes(status.Size) > size {
		return status, c.discardUpload()
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(verifyConcurrency)
	for index := range c.digests {
		offset := units.Bytes(index) * c.upload.PartSize
		length := min(c.upload.PartSize, size-offset)
		if offset+length > units.Bytes(status.Size) || groupCtx.Err() != nil {
			break
		}
		group.Go(func() error {
			return runWithSlot(groupCtx, c.writer.ioSlots, func() error {
				defer dropCachedPages(fd, offset, length)
				var hasher checksum.PartHasher
				err := useBlockRead(offset, length, hasher.AddBlock, func(read rangeRead) error { return read.readFile(fd) })
				if err == nil {
					c.digests[index] = hasher.ComputeDigest()
				}
				return err
			})
		})
	}
	return status, errors.Join(group.Wait(), ctx.Err())
}

// discardCorruptParts erases the records that contradict the staged bytes, and checks the coverage of the others.
func (c *completion) discardCorruptParts(records []partRecord) error {
	isCorrupt := func(record partRecord) bool {
		digest := c.digests[record.Offset/c.upload.PartSize]
		return digest != record.Digest || digest == checksum.Digest{}
	}
	for _, record := range records {
		if !isCorrupt(record) {
			continue
		}
		if err := c.writer.store.erasePartRecord(record); err != nil {
			return err
		}
	}
	return c.checkCoverage(slices.DeleteFunc(records, isCorrupt))
}

// discardUpload removes an upload that PutPart cannot repair, and returns store.ErrIncomplete.
func (c *completion) discardUpload() error {
	if err := c.writer.removeUpload(c.directory); err != nil {
		return err
	}
	return c.newIncompleteError(0)
}

// isRemoved reports whether the name of data no longer refers to it, as after another completion.
func (t *directoryTree) isRemoved(data *os.File) bool {
	_, err := t.hasOnlyName(int(data.Fd()), data.Name())
	return err != nil
}

// findEqualCopy returns the version of an equal file that an earlier upload has published, or "".
func (c *completion) findEqualCopy(ctx context.Context, move publication) store.Version {
	removedBits := uint32(stagingMode &^ selectMode(c.upload.Source))
	return move.findEqualCopy(removedBits, func(status *unix.Stat_t) (_ bool, err error) {
		published := *c
		*status, err = published.hashFile(ctx, c.writer.store.resolvePath(c.upload.Source.Key))
		return slices.Equal(published.digests, c.digests), err
	})
}

func (c *completion) publishStaged(ctx context.Context, data *os.File, verified unix.Stat_t) error {
	w := c.writer
	source := c.upload.Source
	stagedPath, err := w.store.confinePath(c.stagedPath)
	if err != nil {
		return err
	}
	defer stagedPath.close()
	stagedFD, err := stagedPath.openDescriptor(unix.O_RDONLY, 0)
	if err != nil {
		return err
	}
	staged := os.NewFile(uintptr(stagedFD), c.stagedPath)
	defer staged.Close()
	parents := parentCache{store: w.store}
	defer parents.close()
	parentFD, name, err := parents.createParent(source)
	if err != nil {
		return err
	}
	var keptVersion store.Version
	published := confinedPath{parentFD, name}
	move := publication{
		writer: w, source: source, staged: stagedPath, published: published, verified: &verified,
		keepsExisting: c.upload.KeepsExisting, replaceableVersion: c.upload.ReplaceableVersion, delivery: c.delivery,
	}
	err = move.moveFile(func() bool {
		keptVersion = c.findEqualCopy(ctx, move)
		return keptVersion != "" || w.store.isRemoved(data) || ctx.Err() != nil
	})
	switch {
	case keptVersion != "":
	case errors.Is(err, errAlreadyPublished):
		return cmp.Or(ctx.Err(), c.newIncompleteError(0))
	case err != nil:
		return wrapPathError("publish", w.store.resolvePath(source.Key), err)
	}
	if err := w.syncer.syncPaths(ctx, w.store.listAncestors(source.Key)...); err != nil {
		return err
	}
	// Each unlink changes the ctime, so the version is read last.
	if err := errors.Join(ignoreMissing(stagedPath.removeFile()), ignoreMissing(w.removeUpload(c.directory))); err != nil {
		return err
	}
	if mode := selectMode(source); mode&stagingMode != stagingMode {
		if err := errors.Join(w.attributes.setMode(stagedFD, mode), staged.Sync()); err != nil {
			return err
		}
	}
	if err := errors.Join(staged.Close(), data.Close()); err != nil {
		return err
	}
	waitForLastUnlink(published)
	c.version = cmp.Or(keptVersion, w.store.readPublishedVersion(parentFD, source.Key, verified))
	return nil
}
