package local

import (
	"fmt"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/store"
)

// An attributeSetter sets the permission bits and modification time of a file, unless the file system denies that even
// for the writer's own files, as some network shares do.
type attributeSetter struct {
	isModeDenied bool
	isTimeDenied bool
	// isTimeIgnored means that files have their write time, whether setting another is denied or has no effect.
	isTimeIgnored bool
	// exposesFiles means that other users can enter the root and read every file, whichever mode it is given.
	exposesFiles bool
	// storesMarks means that files can have the extended attribute writerMarkName.
	storesMarks bool
}

func isAttributeDenied(err error) bool {
	return hasErrno(err, unix.EPERM, unix.EACCES, unix.ENOTSUP, unix.EOPNOTSUPP, unix.ENOSYS)
}

// probeAttributes uses a temporary file at probePath, and warns of each attribute that is denied or ignored.
func (s *Store) probeAttributes(probePath string) (attributeSetter, error) {
	const probeMode = 0o740
	probeTime := time.Unix(1e9, 0)
	probe, err := s.confinePath(probePath)
	if err != nil {
		return attributeSetter{}, err
	}
	defer probe.close()
	if err := probe.writeFile(nil, stagingMode); err != nil {
		return attributeSetter{}, wrapPathError("write", probePath, err)
	}
	defer s.discardPath(probePath)
	setter := attributeSetter{
		storesMarks:  probe.canStoreMark(),
		isModeDenied: isAttributeDenied(attributeSetter{}.setPathMode(probe, probeMode)),
		isTimeDenied: isAttributeDenied(attributeSetter{}.setModTime(probe, store.Object{ModTime: probeTime})),
	}
	var status unix.Stat_t
	if err := probe.readStatus(&status); err != nil {
		return setter, err
	}
	isProbeExposed := hasNamedReader(newPathACLReader(probePath))
	if status.Mode&0o7777 != probeMode {
		s.ignoresModes.Store(true)
		isProbeExposed = isProbeExposed || fs.FileMode(status.Mode)&readBits != 0
		s.Warn(fmt.Sprintf("%q does not store permission bits: the copies have the file system's own", s.root))
	}
	if isProbeExposed {
		root, err := os.Stat(s.root)
		if err != nil {
			return setter, err
		}
		setter.exposesFiles = root.Mode()&searchBits != 0
	}
	if !time.Unix(status.Mtim.Unix()).Equal(probeTime) {
		setter.isTimeIgnored = true
		s.Warn(fmt.Sprintf("%q does not store modification times: the copies have their write time", s.root))
	}
	return setter, nil
}

func (a attributeSetter) setMode(fd int, mode fs.FileMode) error {
	if a.isModeDenied {
		return nil
	}
	return unix.Fchmod(fd, uint32(mode))
}

// setPathMode opens path, because chmod would follow a symbolic link.
func (a attributeSetter) setPathMode(path confinedPath, mode fs.FileMode) error {
	fd, err := path.openDescriptor(unix.O_RDONLY, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	return a.setMode(fd, mode)
}

func (w *Writer) setPathMode(path string, mode fs.FileMode) error {
	return w.store.usePath(
		"set the mode of",
		path,
		func(p confinedPath) error { return w.attributes.setPathMode(p, mode) },
	)
}

func (w *Writer) setModTime(path string, source store.Object) error {
	return w.store.usePath(
		"set the time of",
		path,
		func(p confinedPath) error { return w.attributes.setModTime(p, source) },
	)
}

// setModTime sets the modification time of path without following a symbolic link.
func (a attributeSetter) setModTime(path confinedPath, source store.Object) error {
	if a.isTimeDenied || source.ModTime.IsZero() {
		return nil
	}
	modTime, err := unix.TimeToTimespec(source.ModTime)
	if err != nil {
		return err
	}
	return unix.UtimesNanoAt(path.parentFD, path.name, []unix.Timespec{modTime, modTime}, unix.AT_SYMLINK_NOFOLLOW)
}
