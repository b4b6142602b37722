package local

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/base/varfield"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	maxNameBytes   = 255
	directoryFlags = unix.O_RDONLY | unix.O_DIRECTORY | unix.O_CLOEXEC
	// fileFlags keeps an open from following a symbolic link or blocking on a FIFO.
	fileFlags = unix.O_NOFOLLOW | unix.O_NONBLOCK | unix.O_NOCTTY | unix.O_CLOEXEC
	// directoryMode and metadataMode are reduced by the umask.
	directoryMode = 0o777
	metadataMode  = 0o666
	stagingMode   = 0o600
)

// validatePath accepts a relative path in canonical form that stays below its base directory.
func validatePath(relativePath string) error {
	for name := range strings.SplitSeq(relativePath, "/") {
		switch {
		case name == "" || name == "." || name == ".." || strings.IndexByte(name, 0) >= 0:
			return fmt.Errorf("path component %q is not a valid file name", name)
		case len(name) > maxNameBytes:
			return fmt.Errorf("path component of %d bytes exceeds the limit of %d", len(name), maxNameBytes)
		}
	}
	return nil
}

// A directoryTree resolves keys to paths below root, and opens, creates and reads the directories on those paths.
type directoryTree struct {
	// The exported fields are those of store.Options. They may be set before the first call.
	RequiresParent, FollowsLinks, IsSource, IsDestination bool
	IsExcluded                                            func(prefix string) bool
	RootCheck                                             *store.RootCheck

	root string
	// rootPrefix is the end of root, with a final "/", in which no symbolic link is followed. OpenBelow sets it.
	rootPrefix     string
	nameCollisions *nameCollisionChecker
	// mounts is nil unless PinMount was called.
	mounts *mountGuard
	// needsRootDescriptor means that an open by absolute path has met a symbolic link in the root, or a mount below it.
	needsRootDescriptor atomic.Bool
	// runLimitBytes bounds the memory in which one directory's names are sorted.
	runLimitBytes int

	// readDirent is unix.ReadDirent. Tests replace it.
	readDirent func(fd int, buffer []byte) (int, error)
	// renameFile moves files to and from slots. Tests replace it.
	renameFile func(source, target confinedPath, mode renameMode) error
	// reportStall is called while the read of the directory at prefix does not return.
	reportStall func(prefix string)

	syncMode SyncMode
	// syncPath makes a file's content or a directory's entries durable. Crash tests replace it.
	syncPath func(path string) error
	// syncFileSystem makes all writes to the file system of fd durable. Tests replace it.
	syncFileSystem func(fd int) error
}

// validateKey returns a *store.ObjectError for a key that has no data path below the root.
func (t *directoryTree) validateKey(key string) error {
	err := validatePath(strings.TrimSuffix(key, "/"))
	if first, _, _ := strings.Cut(key, "/"); first == store.MetadataDirectory {
		err = fmt.Errorf("the name %s is reserved", store.MetadataDirectory)
	} else if length := len(t.root) + 1 + len(key); length >= unix.PathMax {
		err = fmt.Errorf("path of %d bytes exceeds the limit of %d", length, unix.PathMax-1)
	}
	if err != nil {
		return &store.ObjectError{Key: key, Err: err}
	}
	return nil
}

// resolvePath returns the absolute form of a validated path that is relative to the root.
func (t *directoryTree) resolvePath(relativePath string) string {
	return filepath.Join(t.root, relativePath)
}

// getBase returns the part of the root that may pass through symbolic links.
func (t *directoryTree) getBase() string {
	if t.rootPrefix == "" {
		return t.root
	}
	return strings.TrimSuffix(t.root+"/", t.rootPrefix)
}

// splitKey returns the prefix of the key's parent directory, which is empty or ends in "/", and the key's file name.
func splitKey(key string) (prefix, name string) { return path.Split(strings.TrimSuffix(key, "/")) }

// openDirectory opens a directory one component at a time, so that it never follows a symbolic link below the root.
// If create is true, it creates missing components below the root.
func (t *directoryTree) openDirectory(relativePath string, create bool) (int, error) {
	return t.traversePath(relativePath, create, func(int, int) error { return nil })
}

// traversePath is openDirectory that calls visit with each directory, starting with the root at depth 0.
func (t *directoryTree) traversePath(relativePath string, create bool, visit func(depth, fd int) error) (int, error) {
	return t.resumeTraversal("", relativePath, create, visit)
}

// resumeTraversal is traversePath that may start at parentPath, a prefix of relativePath that is empty or ends in "/".
// It visits that directory again, because another writer may have just replaced it.
func (t *directoryTree) resumeTraversal(
	parentPath, relativePath string, create bool, visit func(depth, fd int) error,
) (_ int, err error) {
	fd, isOpen := t.openInOneLookup(parentPath)
	if !isOpen {
		parentPath = ""
		if fd, err = t.openBase(0); err == nil {
			fd, err = t.descendWithoutLinks(fd, t.rootPrefix)
		}
		if err != nil {
			return -1, fmt.Errorf("%w %q: %w", errRoot, t.root, err)
		}
	}
	depth := strings.Count(parentPath, "/")
	visitErr := visit(depth, fd)
	for name := range strings.SplitSeq(relativePath[len(parentPath):], "/") {
		if name == "" || visitErr != nil {
			continue
		}
		childFD, err := t.openChild(fd, parentPath, name, create)
		unix.Close(fd)
		if err != nil {
			return -1, wrapPathError("open directory", t.resolvePath(relativePath), err)
		}
		fd = childFD
		parentPath += name + "/"
		depth++
		visitErr = visit(depth, fd)
	}
	if visitErr != nil {
		unix.Close(fd)
		return -1, wrapPathError("open directory", t.resolvePath(relativePath), visitErr)
	}
	return fd, nil
}

// openInOneLookup opens the subdirectory at prefix, unless it fails or one of its components needs openChild's checks.
func (t *directoryTree) openInOneLookup(prefix string) (fd int, isOpen bool) {
	if !strings.HasSuffix(prefix, "/") || t.nameCollisions.foldsNames.Load() || t.mounts.crossesSubmount(prefix) {
		return -1, false
	}
	fd, err := t.openWithoutSymlinks(prefix + ".")
	if err == nil && !t.mounts.isOnRootMount(fd) {
		unix.Close(fd)
		return -1, false
	}
	return fd, err == nil
}

func (t *directoryTree) openChild(parentFD int, parentPath, name string, create bool) (int, error) {
	fd, err := unix.Openat(parentFD, name, t.adaptOpenFlags(directoryFlags|unix.O_NOFOLLOW), 0)
	isOpen := err == nil
	if err = t.mounts.checkChild(parentFD, parentPath, name, fd, err); err != nil && isOpen {
		unix.Close(fd)
	}
	if create && errors.Is(err, fs.ErrNotExist) {
		if err = unix.Mkdirat(parentFD, name, directoryMode); err == nil {
			err = t.nameCollisions.recordCreated(parentFD, name)
		}
		if ignoreExisting(err) == nil {
			fd, err = unix.Openat(parentFD, name, directoryFlags|unix.O_NOFOLLOW, 0)
		}
	}
	if err != nil {
		return -1, err
	}
	if err := t.nameCollisions.checkExisting(parentFD, name); err != nil {
		unix.Close(fd)
		return -1, err
	}
	return fd, nil
}

// checkDirectory returns an error unless relativePath is a directory that is reached without symbolic links.
func (t *directoryTree) checkDirectory(relativePath string) error {
	fd, err := t.openDirectory(relativePath, false)
	if err != nil {
		return err
	}
	return unix.Close(fd)
}

// createDirectory creates the root durably, unless RootCheck is set, and relativePath without syncing it.
func (t *directoryTree) createDirectory(relativePath string) error {
	if t.RootCheck == nil {
		if err := t.createDurableDirectory(t.getBase()); err != nil {
			return err
		}
	}
	fd, err := t.openDirectory(relativePath, true)
	if err != nil {
		return err
	}
	return unix.Close(fd)
}

func (t *directoryTree) createDurableDirectory(absolutePath string) error {
	if _, err := os.Stat(absolutePath); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if _, err := t.mounts.checkRootPath(); err != nil {
		return err
	}
	parent := filepath.Dir(absolutePath)
	if err := t.checkParent(); err != nil {
		return err
	}
	missingAncestorCount := countMissingAncestors(absolutePath)
	if err := t.createDurableDirectory(parent); err != nil {
		return err
	}
	err := os.Mkdir(absolutePath, directoryMode)
	if err == nil && absolutePath == t.root {
		err = errors.Join(t.markNewRoot(), t.markNewAncestors(missingAncestorCount))
	}
	if ignoreExisting(err) != nil {
		return err
	}
	return t.syncPath(parent)
}

// checkParent enforces RequiresParent.
func (t *directoryTree) checkParent() error {
	parent := filepath.Dir(t.root)
	if _, err := os.Stat(parent); t.RequiresParent && errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: parent directory %q does not exist; mount or create it on every host of the region",
			store.ErrUnavailable, parent)
	}
	return nil
}

// listAncestors returns the absolute paths of all directories from the root to each key's parent, without duplicates.
// A commit syncs them all, because another process may have created one and not synced it yet.
func (t *directoryTree) listAncestors(keys ...string) []string {
	var paths []string
	seen := map[string]bool{}
	for _, key := range keys {
		for prefix, _ := splitKey(key); !seen[prefix]; prefix, _ = splitKey(prefix) {
			seen[prefix] = true
			paths = append(paths, t.resolvePath(prefix))
		}
	}
	return paths
}

// parentCache keeps the parent directory of the previous key open, because consecutive keys usually share it.
type parentCache struct {
	store *Store
	// readsModes makes openParent set modes.
	readsModes bool
	isOpen     bool
	prefix     string
	// modes are those that openParent has read, or that createParent has applied.
	modes    store.DirectoryModes
	exposure exposureCheck
	fd       int
	// privacy is the cache of readDeniedBits.
	privacy *linkPrivacy
}

// openParent returns the key's parent directory, which is valid until the next call, and the key's file name.
func (c *parentCache) openParent(key string) (fd int, name string, err error) {
	prefix, name := splitKey(key)
	if !c.isOpen || c.prefix != prefix {
		sharedPrefix := c.findSharedPrefix(prefix, len(c.modes))
		c.close()
		if c.readsModes {
			c.fd, c.modes, err = c.store.openListedDirectory(sharedPrefix, prefix, c.modes)
		} else {
			c.fd, err = c.store.openDirectory(prefix, false)
			c.modes = ""
		}
		c.prefix = prefix
		c.isOpen = err == nil
	}
	return c.fd, name, err
}

// createParent is openParent for an object to publish. It creates missing directories and applies source.ParentModes.
func (c *parentCache) createParent(source store.Object) (fd int, name string, err error) {
	prefix, name := splitKey(source.Key)
	if !c.isOpen || c.prefix != prefix {
		modeCount := math.MaxInt
		if c.modes != source.ParentModes {
			modeCount = varfield.CountSharedBytes(string(c.modes), string(source.ParentModes))
		}
		sharedPrefix := c.findSharedPrefix(prefix, modeCount)
		c.close()
		c.fd, err = c.store.createPublishedDirectory(sharedPrefix, prefix, source.ParentModes, &c.exposure)
		c.modes = source.ParentModes
		c.prefix = prefix
		c.isOpen = err == nil
	}
	return c.fd, name, err
}

// findSharedPrefix returns the deepest directory of prefix that the last traversal has visited, and that is below at most
// maxDepth others.
func (c *parentCache) findSharedPrefix(prefix string, maxDepth int) string {
	if !c.isOpen {
		return ""
	}
	shared := prefix[:varfield.CountSharedBytes(c.prefix, prefix)]
	shared = shared[:strings.LastIndexByte(shared, '/')+1]
	for depth := strings.Count(shared, "/"); depth > maxDepth; depth-- {
		shared, _ = splitKey(shared)
	}
	return shared
}

func (c *parentCache) close() {
	if c.isOpen {
		unix.Close(c.fd)
		c.isOpen = false
	}
}
