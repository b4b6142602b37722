package local

import (
	"time"

	"golang.org/x/sys/unix"
)

// MaxChangeTimeLag bounds how far the ctime of a local file precedes its change, apart from the file system's rounding.
const MaxChangeTimeLag = kernelTimestampTick

// ReadChangeTime returns the later ctime of path and of the file that it links to, or 1970 if neither exists.
func ReadChangeTime(path string) time.Time {
	var link, target unix.Stat_t
	_, _ = unix.Lstat(path, &link), unix.Stat(path, &target)
	return time.Unix(0, max(link.Ctim.Nano(), target.Ctim.Nano()))
}

// ReadRenameTime is ReadChangeTime, except that it returns 1970 for a directory whose last change was to its entries.
// Such a change sets the mtime to the ctime, and so erases the evidence of an earlier rename.
func ReadRenameTime(path string) time.Time {
	readRenameNanos := func(status *unix.Stat_t) int64 {
		if status.Mode&unix.S_IFMT == unix.S_IFDIR && status.Mtim == status.Ctim {
			return 0
		}
		return status.Ctim.Nano()
	}
	var link, target unix.Stat_t
	_, _ = unix.Lstat(path, &link), unix.Stat(path, &target)
	return time.Unix(0, max(readRenameNanos(&link), readRenameNanos(&target)))
}
