package local

import (
	"errors"

	"golang.org/x/sys/unix"
)

// noAccessTimeFlag keeps a read from writing the inode. Only the file's owner may use it.
const noAccessTimeFlag = unix.O_NOATIME

// pathOnlyFlag opens a directory without read permission, and without a request to its file system.
const pathOnlyFlag = unix.O_PATH

// readMountID identifies the mount of relativePath in the directory fd, or of fd itself if relativePath is empty.
// It uses cached attributes.
func readMountID(fd int, relativePath string) (uint64, error) {
	var status unix.Statx_t
	err := unix.Statx(fd, relativePath, unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID, &status)
	if err != nil || status.Mask&unix.STATX_MNT_ID == 0 { // Mount IDs require Linux 5.8.
		return readDeviceNumber(fd, relativePath)
	}
	return status.Mnt_id, nil
}

// openWithoutSymlinks opens a file for reading, and fails if any component of relativePath is a symbolic link.
func (t *directoryTree) openWithoutSymlinks(relativePath string) (int, error) {
	how := unix.OpenHow{Flags: unix.O_RDONLY | fileFlags, Resolve: unix.RESOLVE_NO_SYMLINKS}
	rootMountID := t.mounts.getRootMountID()
	hasLinkOrMount := false
	if t.RootCheck == nil && !t.needsRootDescriptor.Load() {
		// A file on the root's mount shows that the root is still on it.
		fd, err := unix.Openat2(unix.AT_FDCWD, t.root+"/"+relativePath, &how)
		if err == nil && t.mounts.isOnRootMount(fd) {
			return fd, nil
		} else if err == nil {
			unix.Close(fd)
		}
		hasLinkOrMount = err == nil || errors.Is(err, unix.ELOOP)
	}
	rootFD, err := t.openBase(pathOnlyFlag)
	if err != nil {
		return -1, err
	}
	defer unix.Close(rootFD)
	fd, err := unix.Openat2(rootFD, t.rootPrefix+relativePath, &how)
	if err == nil && hasLinkOrMount && rootMountID == t.mounts.getRootMountID() {
		t.needsRootDescriptor.Store(true)
	}
	return fd, err
}
