package local

// Another user may replace any directory below the root with a symbolic link, at any time. No system call therefore
// gets a path below the root. Each gets a descriptor of the parent directory, which is opened without following a
// link, and one name, which it does not follow either. The methods in this file take absolute paths below the root.

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// maxRemovalAttempts bounds how often a directory is emptied while system calls that had resolved it add files.
const maxRemovalAttempts = 4

// A confinedPath is one name in an open directory.
type confinedPath struct {
	parentFD int
	name     string
}

// usePath calls use with the confined form of path. It adds operation and path to an error.
func (t *directoryTree) usePath(operation, path string, use func(confinedPath) error) error {
	confined, err := t.confinePath(path)
	if err == nil {
		err = use(confined)
		confined.close()
	}
	return wrapPathError(operation, path, err)
}

// confinePath opens the parent of path. The caller closes the result.
func (t *directoryTree) confinePath(path string) (confinedPath, error) {
	relativePath, isBelow := cutDirectory(path, t.root)
	if !isBelow {
		return confinedPath{}, fs.ErrInvalid
	}
	prefix, name := splitKey(relativePath)
	if fd, err := t.openWithoutSymlinks(prefix + "."); err == nil {
		return confinedPath{fd, name}, nil
	}
	fd, err := t.openDirectory("", false)
	if err == nil {
		fd, err = t.descendWithoutLinks(fd, prefix)
	}
	return confinedPath{fd, name}, err
}

// descendWithoutLinks closes the directory fd, and returns its subdirectory at prefix, which may be empty.
func (t *directoryTree) descendWithoutLinks(fd int, prefix string) (_ int, err error) {
	for component := range strings.SplitSeq(prefix, "/") {
		if component != "" && err == nil {
			parentFD := fd
			fd, err = unix.Openat(parentFD, component, t.adaptOpenFlags(directoryFlags|unix.O_NOFOLLOW), 0)
			unix.Close(parentFD)
		}
	}
	return fd, err
}

func (p confinedPath) close() { unix.Close(p.parentFD) }

func (p confinedPath) openDescriptor(flags int, mode uint32) (int, error) {
	return unix.Openat(p.parentFD, p.name, flags|fileFlags, mode)
}

func (p confinedPath) readStatus(status *unix.Stat_t) error {
	return unix.Fstatat(p.parentFD, p.name, status, unix.AT_SYMLINK_NOFOLLOW)
}

func (p confinedPath) linkTo(target confinedPath) error {
	return unix.Linkat(p.parentFD, p.name, target.parentFD, target.name, 0)
}

func (p confinedPath) renameTo(target confinedPath) error {
	return unix.Renameat(p.parentFD, p.name, target.parentFD, target.name)
}

func (p confinedPath) removeFile() error { return unix.Unlinkat(p.parentFD, p.name, 0) }

func (p confinedPath) removeEmptyDirectory() error {
	return unix.Unlinkat(p.parentFD, p.name, unix.AT_REMOVEDIR)
}

// removeTree removes a file, or a directory and all below it. A missing name is not an error.
func (p confinedPath) removeTree() error { return p.removeTreeWith(confinedPath.removeTree) }

// removeTreeWith is removeTree that passes each entry of a directory to removeChild.
func (p confinedPath) removeTreeWith(removeChild func(confinedPath) error) error {
	unlinkErr := p.removeFile()
	if !hasErrno(unlinkErr, unix.EISDIR, unix.EPERM, unix.EACCES) {
		return ignoreMissing(unlinkErr)
	}
	err := p.removeEmptyDirectory()
	if hasErrno(err, unix.ENOTDIR) {
		return unlinkErr
	}
	for attempt := 0; attempt < maxRemovalAttempts && hasErrno(err, unix.ENOTEMPTY, unix.EEXIST); attempt++ {
		if err = p.visitChildren(removeChild); err == nil {
			err = p.removeEmptyDirectory()
		}
	}
	return ignoreMissing(err)
}

// visitChildren calls visit with each name that the directory p had at the start, and returns the joined errors.
func (p confinedPath) visitChildren(visit func(confinedPath) error) error {
	fd, err := p.openDescriptor(directoryFlags, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	var names []string
	errs := []error{scanDirectory(fd, func(name string) { names = append(names, name) })}
	for _, name := range names {
		errs = append(errs, visit(confinedPath{fd, name}))
	}
	return errors.Join(errs...)
}

// writeFile creates or replaces the content of a file.
func (p confinedPath) writeFile(content []byte, mode uint32) error {
	fd, err := p.openDescriptor(unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC, mode)
	if err != nil {
		return err
	}
	return errors.Join(writeFull(fd, content, 0), unix.Close(fd))
}

func (t *directoryTree) openDescriptor(path string, flags int, mode uint32) (fd int, err error) {
	fd = -1
	err = t.usePath("open", path, func(p confinedPath) (err error) {
		fd, err = p.openDescriptor(flags, mode)
		return err
	})
	return fd, err
}

// openFile returns a file whose Name is path.
func (t *directoryTree) openFile(path string, flags int, mode uint32) (*os.File, error) {
	fd, err := t.openDescriptor(path, flags, mode)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), path), nil
}

func (t *directoryTree) readStatus(path string, status *unix.Stat_t) error {
	return t.usePath("stat", path, func(p confinedPath) error { return p.readStatus(status) })
}

func (t *directoryTree) makeDirectory(path string) error {
	return t.usePath("create directory", path,
		func(p confinedPath) error { return unix.Mkdirat(p.parentFD, p.name, directoryMode) })
}

// readFile returns unix.EFBIG for a file of more than maxBytes.
func (t *directoryTree) readFile(path string, maxBytes units.Bytes) ([]byte, error) {
	file, err := t.openFile(path, unix.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	} else if units.Bytes(info.Size()) > maxBytes {
		return nil, fmt.Errorf("%q has %d bytes, expected at most %d: %w", path, info.Size(), maxBytes, unix.EFBIG)
	}
	content := bytes.NewBuffer(make([]byte, 0, info.Size()+bytes.MinRead))
	_, err = content.ReadFrom(io.LimitReader(file, int64(maxBytes)))
	return content.Bytes(), err
}

func (t *directoryTree) writeFile(path string, content []byte, mode uint32) error {
	return t.usePath("write", path, func(p confinedPath) error { return p.writeFile(content, mode) })
}

func (t *directoryTree) linkPath(oldPath, newPath string) error {
	return t.usePath("link", oldPath, func(p confinedPath) error { return t.usePath("to", newPath, p.linkTo) })
}

func (t *directoryTree) renamePath(oldPath, newPath string) error {
	return t.usePath("rename", oldPath, func(p confinedPath) error { return t.usePath("to", newPath, p.renameTo) })
}

func (t *directoryTree) removeTree(path string) error {
	return ignoreMissing(t.usePath("remove", path, confinedPath.removeTree))
}

// discardPath removes a temporary file or directory. After an error it remains until a job finishes.
func (t *directoryTree) discardPath(path string) { _ = t.removeTree(path) }

// syncConfinedPath is the default of syncPath. It also accepts the root and its ancestors.
func (t *directoryTree) syncConfinedPath(path string) (err error) {
	var file *os.File
	if _, isBelow := cutDirectory(path, t.root); isBelow {
		file, err = t.openFile(path, unix.O_RDONLY, 0)
	} else {
		file, err = os.OpenFile(path, directoryFlags, 0)
		err = t.convertRootError(err)
	}
	if err != nil {
		return err
	}
	defer file.Close()
	if path == t.root {
		if err := t.checkRoot(int(file.Fd())); err != nil {
			return err
		}
	}
	return file.Sync()
}
