package local

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

// ownerRead is always reported and set: mode 0000 would otherwise mean "no mode" and be published as 0644.
const ownerRead fs.FileMode = 0o400

// statKey returns store.ErrNotFound if key is missing, and store.ErrChanged if it names a directory
// without a trailing slash, or another type of file with one.
func statKey(parents *parentCache, key string) (store.Object, error) {
	var status unix.Stat_t
	parentFD, name, err := parents.openParent(key)
	if err == nil {
		err = wrapPathError("stat", key, unix.Fstatat(parentFD, name, &status, parents.store.getStatFlags()))
	}
	if err == nil {
		err = parents.store.nameCollisions.checkExisting(parentFD, name)
	}
	var deniedBits fs.FileMode
	if err == nil {
		deniedBits, err = parents.readDeniedBits(key, name)
	}
	object := store.Object{Key: key}
	switch fileType := status.Mode & unix.S_IFMT; {
	case isMissing(err) && !errors.Is(err, errRoot):
		return object, store.ErrNotFound
	case err != nil:
		return object, err
	case (fileType == unix.S_IFDIR) != strings.HasSuffix(key, "/"):
		return object, store.ErrChanged
	case fileType == unix.S_IFDIR:
		object.Kind = store.KindDirectory
		object.Version = directoryVersion
	case fileType == unix.S_IFLNK:
		object.Kind = store.KindSymlink
		fallthrough
	case fileType == unix.S_IFREG:
		object.Size = units.Bytes(status.Size)
		object.Version = parents.store.computeVersion(key, &status)
	default:
		return object, &store.ObjectError{Key: key, Err: errSpecialFile}
	}
	object.Mode = fs.FileMode(status.Mode).Perm()&^deniedBits | ownerRead
	object.ModTime = time.Unix(status.Mtim.Unix())
	object.ParentModes = parents.modes
	if parents.store.IsSource {
		err = parents.store.describeSource(&object, confinedPath{parentFD, name}, &status)
	}
	return object, err
}

// Stat implements store.Store. A key that ends in "/" describes a directory, even one that is not empty.
func (s *Store) Stat(_ context.Context, key string) (store.Object, error) {
	if err := s.validateKey(key); err != nil {
		return store.Object{}, err
	}
	// A listing has no writer to probe for it. It compares file keys with those of List, but not directory keys.
	if strings.HasSuffix(key, "/") {
		s.nameCollisions.probeKey(s.root, key)
	}
	parents := parentCache{store: s, readsModes: true}
	defer parents.close()
	object, err := statKey(&parents, key)
	if errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrChanged) || errors.Is(err, fs.ErrNotExist) {
		return store.Object{}, wrapPathError("stat", key, store.ErrNotFound)
	}
	return object, classifyError(err)
}

// ReadRange implements store.Store. A file that denies access or has vanished fails with a *store.ObjectError.
// A root or parent directory that was listed but cannot be opened now is a transient error.
func (s *Store) ReadRange(
	_ context.Context, object store.Object, offset units.Bytes, content []byte,
) (store.Attributes, error) {
	return nil, s.readObject(object, rangeRead{offset: offset, length: units.Bytes(len(content)), block: content})
}

// CheckReadable implements store.ReadChecker.
func (s *Store) CheckReadable(object store.Object) error {
	if object.Kind != store.KindFile {
		return nil
	}
	fd, err := unix.Open(s.resolvePath(object.Key), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err == nil {
		unix.Close(fd)
	} else if errors.Is(err, fs.ErrPermission) {
		return &store.ObjectError{Key: object.Key, Err: err}
	}
	return nil
}

// ReadBlocks implements store.BlockReader.
func (s *Store) ReadBlocks(
	_ context.Context, object store.Object, offset, length units.Bytes, consume func(units.Bytes, []byte),
) (store.Attributes, error) {
	return nil, useBlockRead(offset, length, consume, func(read rangeRead) error { return s.readObject(object, read) })
}

// A rangeRead passes a range through block.
type rangeRead struct {
	offset, length units.Bytes
	block          []byte
	// consume is nil if block holds the whole range.
	consume func(offset units.Bytes, block []byte)
}

// useBlockRead calls run with a read whose block is pooled memory.
func useBlockRead(offset, length units.Bytes, consume func(units.Bytes, []byte), run func(rangeRead) error) error {
	block := buffer.Get(int(min(length, store.BlockBytes)))
	defer block.Release()
	return run(rangeRead{offset, length, block.Bytes(), consume})
}

func (r rangeRead) fillBlocks(readAt func(block []byte, offset units.Bytes) error) error {
	return store.FillBlocks(r.offset, r.length, r.block, readAt, r.consume)
}

func (r rangeRead) readFile(fd int) error {
	return r.fillBlocks(func(block []byte, offset units.Bytes) error { return readFull(fd, block, offset) })
}

func (s *Store) readObject(object store.Object, read rangeRead) error {
	if err := errors.Join(s.validateKey(object.Key), object.ValidateRange(read.offset, int(read.length))); err != nil {
		return err
	}
	if s.tryDirectRead(object, read) {
		return nil
	}
	parents := parentCache{store: s}
	defer parents.close()
	parentFD, name, err := parents.openParent(object.Key)
	switch {
	case err != nil && (errors.Is(err, errRoot) || !isMissing(err)):
		return err
	case err == nil && object.Kind == store.KindFile:
		err = s.readFileRange(parentFD, name, object, read)
	case err == nil:
		err = readLinkOrDirectory(&parents, object, read)
	}
	switch {
	case isMissing(err) || errors.Is(err, store.ErrNotFound):
		return &store.ObjectError{Key: object.Key, Err: fmt.Errorf("%w: %w", store.ErrChanged, store.ErrNotFound)}
	case errors.Is(err, store.ErrChanged) || hasErrno(err, unix.EACCES, unix.EPERM, unix.ENXIO):
		return &store.ObjectError{Key: object.Key, Err: err}
	}
	return wrapPathError("read", object.Key, err)
}

// tryDirectRead reads a file that the kernel can open in one lookup. If it returns false, the caller
// opens the path one component at a time, which also shows whether the file or a directory is at fault.
func (s *Store) tryDirectRead(object store.Object, read rangeRead) bool {
	if object.Kind != store.KindFile || s.nameCollisions.foldsNames.Load() {
		return false
	}
	fd, err := s.openWithoutSymlinks(object.Key)
	return err == nil && s.readAndClose(fd, object, read) == nil
}

func (s *Store) readFileRange(parentFD int, name string, object store.Object, read rangeRead) error {
	fd, err := unix.Openat(parentFD, name, s.adaptOpenFlags(unix.O_RDONLY|fileFlags), 0)
	if err != nil {
		return err
	}
	return s.readAndClose(fd, object, read)
}

func (s *Store) readAndClose(fd int, object store.Object, read rangeRead) error {
	defer unix.Close(fd)
	status, err := s.checkVersion(fd, object)
	if err != nil {
		return err
	}
	waitForTimestampTick(&status)
	waitForRunningWrite(fd, &status)
	if !s.describeFileSystem(s.locateFileSystem(object.Key), &status).isInMemory { // There, no page can be cleaned.
		protectMappedPages(fd, &status, read)
	}
	readErr := read.readCheckedFile(fd, object)
	if _, err := s.checkVersion(fd, object); err != nil {
		return err
	}
	if errors.Is(readErr, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: %w", store.ErrChanged, readErr)
	}
	return readErr
}

// readLinkOrDirectory requires that parents has the object's parent open.
func readLinkOrDirectory(parents *parentCache, object store.Object, read rangeRead) error {
	var readErr error
	if object.Kind == store.KindSymlink {
		_, name := splitKey(object.Key)
		target := make([]byte, object.Size)
		readErr = read.fillBlocks(func(block []byte, offset units.Bytes) error {
			_, err := unix.Readlinkat(parents.fd, name, target)
			copy(block, target[offset:])
			return err
		})
	}
	current, err := statKey(parents, object.Key)
	if err != nil {
		return err
	}
	if current.Version != object.Version {
		return store.ErrChanged
	}
	return readErr
}

func readFull(fd int, content []byte, offset units.Bytes) error {
	return transferFull(unix.Pread, fd, content, offset)
}

func writeFull(fd int, content []byte, offset units.Bytes) error {
	return transferFull(unix.Pwrite, fd, content, offset)
}

// transferFull repeats a pread or pwrite until all of content is transferred.
// Raw descriptors avoid the poller registration that os.File attempts for every file.
func transferFull(transfer func(int, []byte, int64) (int, error), fd int, content []byte, offset units.Bytes) error {
	for len(content) > 0 {
		byteCount, err := transfer(fd, content, int64(offset))
		if err != nil {
			return err
		}
		if byteCount == 0 {
			return io.ErrUnexpectedEOF
		}
		content = content[byteCount:]
		offset += units.Bytes(byteCount)
	}
	return nil
}
