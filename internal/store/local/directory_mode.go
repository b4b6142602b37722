package local

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	groupAndOtherBits = 0o077
	// newRootMarker exists from the creation of the root until the root has the mode of a source's root.
	// A root that the user created keeps its mode, because it may be a shared directory such as /tmp.
	newRootMarker = temporaryPrefix + "new-root"
)

// openListedDirectory opens a directory, and returns the modes of the directories from the root to it.
func (s *Store) openListedDirectory(relativePath string) (int, store.DirectoryModes, error) {
	var modes []byte
	fd, err := s.traversePath(relativePath, false, func(_, fd int) error {
		var status unix.Stat_t
		err := unix.Fstat(fd, &status)
		modes = append(modes, byte(status.Mode&groupAndOtherBits))
		return err
	})
	return fd, store.DirectoryModes(modes), err
}

// createPublishedDirectory creates and opens a directory. Each directory on its path gets its element of modes
// before anything is created inside it, so no object is ever reachable through a more permissive directory.
func (s *Store) createPublishedDirectory(relativePath string, modes store.DirectoryModes) (int, error) {
	return s.traversePath(relativePath, true, func(depth, fd int) error {
		switch {
		case depth >= len(modes):
			return nil
		case depth == 0:
			return setNewRootMode(fd, modes[0])
		}
		return setDirectoryMode(fd, modes[depth])
	})
}

func (s *Store) markNewRoot() error {
	if err := s.createDirectory(temporaryPrefix); err != nil {
		return err
	}
	return os.WriteFile(s.resolvePath(newRootMarker), nil, metadataMode)
}

func setNewRootMode(rootFD int, mode byte) error {
	if unix.Fstatat(rootFD, newRootMarker, &unix.Stat_t{}, unix.AT_SYMLINK_NOFOLLOW) != nil {
		return nil
	}
	if err := setDirectoryMode(rootFD, mode); err != nil {
		return err
	}
	return ignoreMissing(unix.Unlinkat(rootFD, newRootMarker, 0))
}

// setDirectoryMode replaces the group and other permission bits. A directory of another owner keeps its mode.
func setDirectoryMode(fd int, mode byte) error {
	var status unix.Stat_t
	if err := unix.Fstat(fd, &status); err != nil || byte(status.Mode&groupAndOtherBits) == mode {
		return err
	}
	err := unix.Fchmod(fd, uint32(mode&groupAndOtherBits)|uint32(status.Mode&0o7700)) //nolint:unconvert // Mode has 16 bits on darwin.
	if errors.Is(err, unix.EPERM) {
		return nil
	}
	return err
}
