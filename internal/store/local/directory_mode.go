package local

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	groupAndOtherBits = 0o077
	// newRootMarker exists from the creation of the root until the root has the mode of a source's root.
	newRootMarker = temporaryPrefix + "new-root"
)

// openListedDirectory opens a directory, and returns the modes of the directories from the root to it.
// knownModes has those of the directories above knownPrefix, which is a prefix of relativePath.
func (t *directoryTree) openListedDirectory(
	knownPrefix, relativePath string, knownModes store.DirectoryModes,
) (int, store.DirectoryModes, error) {
	modes := []byte(knownModes)
	fd, err := t.resumeTraversal(knownPrefix, relativePath, false, func(depth, fd int) error {
		var status unix.Stat_t
		err := unix.Fstat(fd, &status)
		mode := fs.FileMode(status.Mode).Perm()
		if t.IsSource {
			mode = restrictMode(mode, newDescriptorACLReader(fd))
		}
		modes = append(modes[:depth], byte(mode&groupAndOtherBits))
		return err
	})
	return fd, store.DirectoryModes(modes), err
}

// createPublishedDirectory creates and opens a directory. Each directory on its path gets its element of modes
// before anything is created inside it, so no object is ever reachable through a more permissive directory.
// An earlier call with exposure has done that for the directories above knownPrefix, which is a prefix of relativePath.
func (s *Store) createPublishedDirectory(
	knownPrefix, relativePath string, modes store.DirectoryModes, exposure *exposureCheck,
) (int, error) {
	return s.resumeTraversal(knownPrefix, relativePath, true, func(depth, fd int) (err error) {
		switch {
		case depth >= len(modes):
			return nil
		case depth == 0:
			err = s.setRootMode(fd, modes[0])
		default:
			err = setDirectoryMode(fd, modes[depth])
		}
		return cmp.Or(err, exposure.checkDirectory(depth, fd, modes[depth]))
	})
}

// restrictDirectories durably removes the bits that source.ParentModes lacks from the directories above source.Key.
// It fails at the first that is missing.
func (w *Writer) restrictDirectories(source store.Object) error {
	if err := w.CheckFence(); err != nil {
		return err
	}
	prefix, _ := splitKey(source.Key)
	fd, err := w.store.traversePath(prefix, false, func(depth, fd int) error {
		var status unix.Stat_t
		if err := unix.Fstat(fd, &status); err != nil || depth >= len(source.ParentModes) {
			return err
		}
		current := byte(status.Mode & groupAndOtherBits)
		switch mode := source.ParentModes[depth]; {
		case current&^mode == 0:
			return nil
		case depth == 0:
			return cmp.Or(w.store.setRootMode(fd, mode), unix.Fsync(fd))
		default:
			return cmp.Or(setDirectoryMode(fd, current&mode), unix.Fsync(fd))
		}
	})
	if err != nil {
		return err
	}
	return unix.Close(fd)
}

func (t *directoryTree) markNewRoot() error {
	if err := t.createDirectory(temporaryPrefix); err != nil {
		return err
	}
	return t.writeFile(t.resolvePath(newRootMarker), nil, metadataMode)
}

// recordNewRootMode lets later jobs restrict a root whose first job ended without publishing an object.
func (s *Store) recordNewRootMode() error {
	info, err := os.Stat(s.root)
	if err == nil {
		marker := store.FormatRootMarker(byte(info.Mode() & groupAndOtherBits))
		err = s.renamePath(s.resolvePath(newRootMarker), s.resolvePath(metadataPrefix+marker))
	}
	return ignoreMissing(err)
}

// setRootMode gives a new root the bits of mode. Later it only removes bits, because the root may also hold the objects
// of another source. A root whose mode the user has set loses only the bits that would expose the source.
func (s *Store) setRootMode(rootFD int, sourceMode byte) error {
	mode := sourceMode
	hasFile := func(path string) bool { return s.readStatus(s.resolvePath(path), &unix.Stat_t{}) == nil }
	oldMarker := newRootMarker
	if !hasFile(oldMarker) {
		var status unix.Stat_t
		if err := unix.Fstat(rootFD, &status); err != nil {
			return err
		}
		current := byte(status.Mode & groupAndOtherBits)
		mode &= current
		if mode == current {
			return nil
		}
		oldMarker = metadataPrefix + store.FormatRootMarker(current)
		if !hasFile(oldMarker) {
			return s.restrictRoot(rootFD, &status, sourceMode)
		}
	}
	if err := setDirectoryMode(rootFD, mode); err != nil {
		return err
	}
	return ignoreMissing(
		s.renamePath(s.resolvePath(oldMarker), s.resolvePath(metadataPrefix+store.FormatRootMarker(mode))),
	)
}

// restrictRoot fails if the root, which has status, must lose bits but is shared like /tmp or has another owner.
func (s *Store) restrictRoot(rootFD int, status *unix.Stat_t, sourceMode byte) error {
	current := byte(status.Mode & groupAndOtherBits)
	restricted := store.RestrictRootMode(current, sourceMode)
	if restricted == current || s.ignoresModes.Load() {
		return nil
	}
	if status.Mode&unix.S_ISVTX == 0 {
		if err := setDirectoryMode(rootFD, restricted); err != nil {
			return err
		}
		if err := unix.Fstat(rootFD, status); err != nil {
			return err
		}
	}
	if byte(status.Mode&groupAndOtherBits)&^restricted != 0 {
		return fmt.Errorf("%w: shared directory %q admits users that the source's root does not (group and other bits "+
			"%02o, expected at most %02o); copy into a new subdirectory", store.ErrUnavailable, s.root, current, restricted)
	}
	s.Warn(fmt.Sprintf("%q admitted users that the source's root does not: its mode is now %04o",
		s.root, status.Mode&0o7777))
	return nil
}

// setDirectoryMode replaces the group and other permission bits. A directory of another owner keeps its mode.
func setDirectoryMode(fd int, mode byte) error {
	var status unix.Stat_t
	if err := unix.Fstat(fd, &status); err != nil || byte(status.Mode&groupAndOtherBits) == mode {
		return err
	}
	//nolint:unconvert // Mode has 16 bits on darwin.
	err := unix.Fchmod(fd, uint32(mode&groupAndOtherBits)|uint32(status.Mode&0o7700))
	if isAttributeDenied(err) {
		return nil
	}
	return err
}
