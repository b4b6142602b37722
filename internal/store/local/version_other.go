//go:build !linux

package local

import (
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

func hasStableInodes(fileSystem *unix.Statfs_t) bool {
	name := unix.ByteSliceToString(fileSystem.Fstypename[:])
	return !strings.Contains(name, "fuse") && name != "smbfs" && name != "msdos" && name != "exfat"
}

func isInMemory(*unix.Statfs_t) bool { return false }

func readBirthTime(path string) time.Time {
	var status unix.Stat_t
	if unix.Lstat(path, &status) != nil {
		return time.Time{}
	}
	return time.Unix(status.Btim.Unix())
}

func (p confinedPath) refreshStatus() (changeTime unix.Timespec, linkCount uint32, err error) {
	var status unix.Stat_t
	err = p.readStatus(&status)
	return status.Ctim, uint32(status.Nlink), err
}
