package local

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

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
	fd, err := t.openBase(0)
	if err == nil {
		fd, err = t.descendWithoutLinks(fd, t.rootPrefix)
	}
	if err != nil {
		return -1, fmt.Errorf("%w %q: %w", errRoot, t.root, err)
	}
	depth := 0
	parentPath := ""
	visitErr := visit(depth, fd)
	for name := range strings.SplitSeq(relativePath, "/") {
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
	modes      store.DirectoryModes
	fd         int
	// privacy is the cache of readDeniedBits.
	privacy *linkPrivacy
}

// openParent returns the key's parent directory, which is valid until the next call, and the key's file name.
func (c *parentCache) openParent(key string) (fd int, name string, err error) {
	prefix, name := splitKey(key)
	if !c.isOpen || c.prefix != prefix {
		c.close()
		if c.readsModes {
			c.fd, c.modes, err = c.store.openListedDirectory(prefix)
		} else {
			c.fd, err = c.store.openDirectory(prefix, false)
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
		c.close()
		c.fd, err = c.store.createPublishedDirectory(prefix, source.ParentModes)
		c.prefix = prefix
		c.isOpen = err == nil
	}
	return c.fd, name, err
}

func (c *parentCache) close() {
	if c.isOpen {
		unix.Close(c.fd)
		c.isOpen = false
	}
}
