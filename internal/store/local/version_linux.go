package local

import (
	"time"

	"golang.org/x/sys/unix"
)

// hasStableInodes is false for the file systems that may assign an inode number when a file enters the kernel's cache.
func hasStableInodes(fileSystem *unix.Statfs_t) bool {
	switch uint32(fileSystem.Type) {
	case unix.FUSE_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC,
		unix.MSDOS_SUPER_MAGIC, unix.EXFAT_SUPER_MAGIC:
		return false
	}
	return true
}

// isInMemory is true for the file systems that never write back a mapped page, and so never protect it again.
func isInMemory(fileSystem *unix.Statfs_t) bool {
	switch uint32(fileSystem.Type) {
	case unix.TMPFS_MAGIC, unix.RAMFS_MAGIC, unix.HUGETLBFS_MAGIC:
		return true
	}
	return false
}

// readBirthTime returns when the file at path was created, or the zero time if that is unknown.
func readBirthTime(path string) time.Time {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BTIME, &status)
	if err != nil || status.Mask&unix.STATX_BTIME == 0 {
		return time.Time{}
	}
	return time.Unix(status.Btime.Sec, int64(status.Btime.Nsec))
}

// refreshStatus bypasses, and renews, the kernel's cached attributes of a remote file.
func (p confinedPath) refreshStatus() (changeTime unix.Timespec, linkCount uint32, err error) {
	var status unix.Statx_t
	err = unix.Statx(
		p.parentFD,
		p.name,
		unix.AT_SYMLINK_NOFOLLOW|unix.AT_STATX_FORCE_SYNC,
		unix.STATX_BASIC_STATS,
		&status,
	)
	return unix.NsecToTimespec(time.Unix(status.Ctime.Sec, int64(status.Ctime.Nsec)).UnixNano()), status.Nlink, err
}
