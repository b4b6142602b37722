package local

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/store"
)

// errUnmounted is transient, and has no errno, so that it never counts as the absence of a key.
var errUnmounted = errors.New("a file system was unmounted during the job")

// findMount returns the mount of directory or, if that does not resolve, of its nearest ancestor that does.
func findMount(directory string) (_ store.Mount, mountID uint64, _ error) {
	// The descriptor keeps the kernel from reusing the mount ID.
	fd, err := unix.Open(directory, pathOnlyFlag|directoryFlags, 0)
	isUnresolved := isMissing(err) || errors.Is(err, fs.ErrPermission) || hasErrno(err, unix.ENAMETOOLONG)
	if parent := filepath.Dir(directory); isUnresolved && parent != directory {
		return findMount(parent)
	} else if err != nil {
		return store.Mount{}, 0, wrapPathError("open", directory, err)
	}
	defer unix.Close(fd)
	resolved, err := filepath.EvalSymlinks(directory)
	if err != nil {
		return store.Mount{}, 0, err
	}
	var fileSystem unix.Statfs_t
	mountID, err = readMountID(fd, "")
	if err = errors.Join(err, unix.Fstatfs(fd, &fileSystem)); err != nil {
		return store.Mount{}, 0, wrapPathError("identify the mount of", resolved, err)
	}
	mount := store.Mount{Point: resolved, Type: uint32(fileSystem.Type)}
	for mount.Point != filepath.Dir(mount.Point) {
		if parentID, err := readMountID(unix.AT_FDCWD, filepath.Dir(mount.Point)); err != nil || parentID != mountID {
			break
		}
		mount.Point = filepath.Dir(mount.Point)
	}
	// A concurrent unmount ends the loop early.
	if pointID, err := readMountID(unix.AT_FDCWD, mount.Point); err != nil || pointID != mountID {
		return store.Mount{}, 0, fmt.Errorf("%w: the mount of %q is changing", errUnmounted, directory)
	}
	return mount, mountID, nil
}

// FindMount returns the mount that holds root, which need not exist.
func FindMount(root string) (store.Mount, error) {
	absoluteRoot, err := filepath.Abs(root)
	if err != nil {
		return store.Mount{}, err
	}
	mount, _, err := findMount(absoluteRoot)
	return mount, err
}

// A mountGuard keeps a store from using the directory that an unmount uncovers, or that a later mount hides.
// It accepts a file system that is mounted again. A nil guard accepts every directory.
type mountGuard struct {
	root     string
	expected store.Mount
	// rootMountID caches the last mount ID that matched expected.
	rootMountID atomic.Uint64
	// submounts has a key for each path, relative to the root, that has been a mount point.
	submounts sync.Map
	// childMounts is the result of indexMountPaths for the mount points below the root at the time of PinMount.
	childMounts map[string][]string
	// linkableMounts holds the mount points at the time of PinMount, relative to "/", if the store follows links.
	linkableMounts map[string]bool
	// linkableChildren is the result of indexMountPaths for linkableMounts.
	linkableChildren map[string][]string
}

// PinMount makes each call fail while the root is not on expected, or while a mount below the root is missing.
// It must follow the setting of FollowsLinks, and precede the first call.
func (s *Store) PinMount(expected store.Mount) {
	submounts := listSubmounts(s.root)
	s.mounts = &mountGuard{root: s.root, expected: expected, childMounts: indexMountPaths(submounts)}
	for relativePath := range submounts {
		s.mounts.submounts.Store(relativePath, nil)
	}
	if s.FollowsLinks {
		s.mounts.linkableMounts = listSubmounts("/")
		s.mounts.linkableChildren = indexMountPaths(s.mounts.linkableMounts)
	}
}

// indexMountPaths returns the names of the mount points and of their ancestors, by the prefix of their directory.
func indexMountPaths(relativePaths map[string]bool) map[string][]string {
	names, isIndexed := map[string][]string{}, map[string]bool{".": true}
	for relativePath := range relativePaths {
		for ; !isIndexed[relativePath]; relativePath = path.Dir(relativePath) {
			isIndexed[relativePath] = true
			prefix, name := splitKey(relativePath)
			names[prefix] = append(names[prefix], name)
		}
	}
	return names
}

// listSubmounts returns the visible mount points below root, relative to it. It accesses none of them.
func listSubmounts(root string) map[string]bool {
	resolved, err := filepath.EvalSymlinks(root)
	if err != nil {
		return nil
	}
	mounts, _ := mountinfo.GetMounts(nil) // Without a mount table, checkChild finds the mounts that it reaches.
	relativePaths := map[string]bool{}
	for _, mount := range mounts {
		// A mount hides the earlier ones below its mount point.
		maps.DeleteFunc(relativePaths, func(earlier string, _ bool) bool {
			_, isHidden := cutDirectory(filepath.Join(resolved, earlier), mount.Mountpoint)
			return isHidden
		})
		if relativePath, isBelow := cutDirectory(mount.Mountpoint, resolved); isBelow {
			relativePaths[relativePath] = true
		}
	}
	return relativePaths
}

func (g *mountGuard) getRootMountID() uint64 {
	if g == nil {
		return 0
	}
	return g.rootMountID.Load()
}

// isOnRootMount reports whether fd is on the mount on which the root was last found.
func (g *mountGuard) isOnRootMount(fd int) bool {
	if g == nil {
		return true
	}
	mountID, err := readMountID(fd, "")
	return err == nil && mountID == g.rootMountID.Load()
}

// checkRootPath returns the current mount ID of the root, which need not exist, if it is on the expected mount.
func (g *mountGuard) checkRootPath() (mountID uint64, _ error) {
	if g == nil {
		return 0, nil
	}
	current, mountID, err := findMount(g.root)
	if err != nil {
		return 0, fmt.Errorf("%w: %s", errRoot, err.Error())
	}
	if _, isCovered := cutDirectory(current.Point, g.expected.Point); isCovered {
		return 0, fmt.Errorf("%w: %q was mounted after the job had opened %q below it; resume the job",
			store.ErrUnavailable, current.Point, g.root)
	} else if current != g.expected {
		return 0, fmt.Errorf("%w: %q is on %v, expected %v; mount it again", errUnmounted, g.root, current, g.expected)
	}
	g.rootMountID.Store(mountID)
	return mountID, nil
}

// checkRoot returns an error unless the open root directory is on the expected mount.
func (g *mountGuard) checkRoot(fd int) error {
	if g == nil {
		return nil
	}
	mountID, err := readMountID(fd, "")
	if err != nil || mountID == g.rootMountID.Load() {
		return err
	}
	currentID, err := g.checkRootPath()
	if err == nil && currentID != mountID {
		return fmt.Errorf("%w: the mount of %q is changing", errUnmounted, g.root)
	}
	return err
}

// checkChild returns an error if the directory name in the one at parentPath has been a mount point and is none now.
// childFD and openErr are the result of opening it.
func (g *mountGuard) checkChild(parentFD int, parentPath, name string, childFD int, openErr error) error {
	if g == nil || openErr != nil && !errors.Is(openErr, fs.ErrNotExist) {
		return openErr
	}
	relativePath := path.Join(parentPath, name)
	if openErr == nil {
		parentID, parentErr := readMountID(parentFD, "")
		childID, childErr := readMountID(childFD, "")
		if err := errors.Join(parentErr, childErr); err != nil {
			return err
		} else if childID != parentID {
			g.submounts.LoadOrStore(relativePath, nil)
			return nil
		}
	}
	if g.hasSubmount(relativePath) {
		return fmt.Errorf("%w: %q is no longer a mount point; mount it again",
			errUnmounted, filepath.Join(g.root, relativePath))
	}
	return openErr
}

// hasSubmount reports whether relativePath is or has been a mount point.
func (g *mountGuard) hasSubmount(relativePath string) bool {
	if g == nil {
		return false
	}
	_, isFound := g.submounts.Load(relativePath)
	return isFound
}

// crossesSubmount is hasSubmount for each directory of prefix.
func (g *mountGuard) crossesSubmount(prefix string) bool {
	for ; g != nil && prefix != ""; prefix, _ = splitKey(prefix) {
		if g.hasSubmount(strings.TrimSuffix(prefix, "/")) {
			return true
		}
	}
	return false
}

// listChildMounts returns a copy of the element of childMounts for prefix.
func (g *mountGuard) listChildMounts(prefix string) []string {
	if g == nil {
		return nil
	}
	return slices.Clone(g.childMounts[prefix])
}

// visitOmittedMounts visits the mount points, and their ancestors, in names, which the read of the directory at prefix
// has omitted. Opening one triggers its automount, or fails.
func (t *directoryTree) visitOmittedMounts(prefix string, names []string, visit func(name string) error) error {
	for _, name := range names {
		if t.mayOmitDirectory(prefix+name+"/", errUnmounted) {
			continue
		}
		fd, err := t.openDirectory(prefix+name+"/", false)
		if isMissing(err) && !errors.Is(err, errRoot) {
			return fmt.Errorf("%w: %q is missing, and was or contained a mount point; mount it again",
				errUnmounted, t.resolvePath(prefix+name))
		} else if err != nil {
			return err
		}
		unix.Close(fd)
		if err := visit(name + "/"); err != nil {
			return err
		}
	}
	return nil
}

// checkLinkedDirectory returns an error if fd, the open directory at prefix, is hidden by a mount that is missing now.
// Otherwise it is listChildMounts for a prefix that may pass through symbolic links.
func (g *mountGuard) checkLinkedDirectory(fd int, prefix string) (childMounts []string, _ error) {
	if g == nil {
		return nil, nil
	}
	resolved, err := filepath.EvalSymlinks(filepath.Join(g.root, prefix))
	if err != nil {
		return g.listChildMounts(prefix), nil //nolint:nilerr // The lookups of the entries report it.
	}
	childMounts = slices.Clone(g.linkableChildren[strings.TrimPrefix(resolved+"/", "/")])
	point := resolved
	for point != "/" && !g.linkableMounts[point[1:]] {
		point = filepath.Dir(point)
	}
	if point == "/" {
		return childMounts, nil
	}
	parentID, parentErr := readMountID(unix.AT_FDCWD, filepath.Dir(point))
	mountID, err := readMountID(fd, "")
	if err = errors.Join(parentErr, err); err != nil || mountID != parentID {
		return childMounts, err
	}
	// A device number, which substitutes for the mount ID, does not show a bind mount.
	if point != resolved && listSubmounts("/")[point[1:]] && !IsMountPoint(point) {
		return childMounts, nil
	}
	return nil, fmt.Errorf("%w: %q is no longer a mount point; mount it again", errUnmounted, point)
}

// cutDirectory returns the part of the absolute path below directory, if there is one.
func cutDirectory(path, directory string) (relativePath string, isBelow bool) {
	relativePath, isBelow = strings.CutPrefix(path, strings.TrimSuffix(directory, "/")+"/")
	return relativePath, isBelow && relativePath != ""
}

// openBase opens the part of the root that may pass through symbolic links.
func (t *directoryTree) openBase(flags int) (int, error) {
	fd, err := unix.Open(t.getBase(), flags|directoryFlags, 0)
	if isMissing(err) && t.mounts != nil {
		if _, err := t.mounts.checkRootPath(); err != nil {
			return -1, err
		}
		// The file system may have been mounted again between the open and the check.
		fd, err = unix.Open(t.getBase(), flags|directoryFlags, 0)
	}
	if err != nil {
		return -1, t.convertRootError(err)
	}
	if err := t.checkRoot(fd); err != nil {
		unix.Close(fd)
		return -1, err
	}
	return fd, nil
}

// readDeviceNumber substitutes for a mount ID. It does not distinguish two mounts of one file system.
func readDeviceNumber(fd int, relativePath string) (uint64, error) {
	var status unix.Stat_t
	err := unix.Fstatat(fd, path.Clean(relativePath), &status, 0)
	return uint64(status.Dev), err //nolint:unconvert // Dev is an int32 on macOS.
}

// IsMountPoint reports whether the directory at absolutePath exists, and is on another mount than its parent.
func IsMountPoint(absolutePath string) bool {
	parentID, parentErr := readMountID(unix.AT_FDCWD, filepath.Dir(absolutePath))
	mountID, err := readMountID(unix.AT_FDCWD, absolutePath)
	return parentErr == nil && err == nil && mountID != parentID
}

// IsEmptyMount reports whether the directory at absolutePath is a mount point, and its file system has no entry there.
func IsEmptyMount(absolutePath string) bool {
	fd, err := unix.Open(absolutePath, directoryFlags, 0)
	if err != nil {
		return false
	}
	directory := os.NewFile(uintptr(fd), absolutePath)
	defer directory.Close()
	parentID, parentErr := readMountID(unix.AT_FDCWD, filepath.Dir(absolutePath))
	mountID, err := readMountID(fd, "")
	if parentErr != nil || err != nil || mountID == parentID {
		return false
	}
	_, err = directory.Readdirnames(1)
	return errors.Is(err, io.EOF)
}
