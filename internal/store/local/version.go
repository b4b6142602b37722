package local

import (
	"encoding/base64"
	"encoding/binary"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	versionHashBytes = 9
	// directoryVersion is constant because a directory object has no content.
	directoryVersion store.Version = "directory"
	// unstableInode replaces every inode number of a file system that may renumber an unmodified file.
	unstableInode = 1<<64 - 1
)

// A versionReader derives the versions of the files of tree from their status.
type versionReader struct {
	tree *directoryTree
	// fileSystems caches describeFileSystem by device number.
	fileSystems sync.Map
}

type fileSystemTraits struct{ hasStableInodes, isInMemory bool }

// locateFileSystem returns a relative path on the file system of key.
func (t *directoryTree) locateFileSystem(key string) string {
	if !t.FollowsLinks { // The file is on its parent's file system, and may be a link or not have its name yet.
		key, _ = splitKey(key)
	}
	return key
}

// computeVersion returns the version of a file that has, or will have, the name key.
func (v *versionReader) computeVersion(key string, status *unix.Stat_t) store.Version {
	inode := int64(v.getStableInode(v.tree.locateFileSystem(key), status))
	var fields [32]byte
	for i, field := range [...]int64{status.Size, status.Mtim.Nano(), status.Ctim.Nano(), inode} {
		binary.LittleEndian.PutUint64(fields[8*i:], uint64(field))
	}
	digest := checksum.HashObject(fields[:])
	return store.Version(base64.RawURLEncoding.EncodeToString(digest[:versionHashBytes]))
}

// getStableInode returns the inode number of a file on the file system of relativePath, or unstableInode.
func (v *versionReader) getStableInode(relativePath string, status *unix.Stat_t) uint64 {
	if v.describeFileSystem(relativePath, status).hasStableInodes {
		return status.Ino
	}
	return unstableInode
}

// describeFileSystem requires that status is that of a file on the file system of relativePath.
func (v *versionReader) describeFileSystem(relativePath string, status *unix.Stat_t) fileSystemTraits {
	if cached, isCached := v.fileSystems.Load(status.Dev); isCached {
		return cached.(fileSystemTraits)
	}
	var fileSystem unix.Statfs_t
	err := unix.Statfs(v.tree.resolvePath(relativePath), &fileSystem)
	traits := fileSystemTraits{hasStableInodes: hasStableInodes(&fileSystem), isInMemory: isInMemory(&fileSystem)}
	if err == nil {
		v.fileSystems.Store(status.Dev, traits)
	}
	return traits
}

// ReadRootInode returns a number that is equal on all machines on which the objects below root have equal versions.
func ReadRootInode(root string) (uint64, error) {
	var status unix.Stat_t
	if err := unix.Stat(root, &status); err != nil {
		return 0, wrapPathError("stat", root, err)
	}
	versions := versionReader{tree: &directoryTree{root: root}}
	return versions.getStableInode("", &status), nil
}

// checkVersion returns the status of the open file, and store.ErrChanged unless it has the version of object.
func (v *versionReader) checkVersion(fd int, object store.Object) (status unix.Stat_t, err error) {
	err = unix.Fstat(fd, &status)
	if err == nil && v.computeVersion(object.Key, &status) != trimVersionSuffixes(object.Version) {
		err = store.ErrChanged
	}
	return status, err
}

// readPublishedVersion returns the version of a file after its publication, which changed its ctime. All other fields
// come from the verified status, so a file that was replaced or modified in the meantime never matches the result.
func (v *versionReader) readPublishedVersion(parentFD int, key string, verified unix.Stat_t) store.Version {
	_, name := splitKey(key)
	path := confinedPath{parentFD, name}
	var published unix.Stat_t
	if path.readStatus(&published) == nil {
		verified.Ctim = published.Ctim
	}
	// The staging name is unlinked. A FUSE or network file system may still return the status that it cached before.
	if published.Nlink > 1 {
		if changeTime, _, err := path.refreshStatus(); err == nil {
			verified.Ctim = changeTime
		}
	}
	return v.computeVersion(key, &verified)
}

// waitForLastUnlink returns once path is its file's only name, or after maxUnlinkDelay. FUSE and NFS only rename a file
// that is unlinked while it is open, and remove that name, which changes the ctime, shortly after it is closed.
func waitForLastUnlink(path confinedPath) {
	const maxUnlinkDelay = time.Second
	for deadline := time.Now().Add(maxUnlinkDelay); time.Now().Before(deadline); time.Sleep(lockRetryInterval) {
		if _, linkCount, err := path.refreshStatus(); err != nil || linkCount <= 1 {
			return
		}
	}
}
