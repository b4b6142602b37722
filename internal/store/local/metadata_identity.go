package local

import (
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// changeTimePrefix marks the identity of a file without a birth time.
	changeTimePrefix = "c"
	// changeTimeTolerance covers the difference between a mount's cached change time and that of its server.
	changeTimeTolerance = 2 * time.Second
)

// IdentifyMetadata returns a value that creating the metadata file again changes, or "" if the file is absent.
// If the file system has no birth times, a new owner, mode or hard link changes it too.
func IdentifyMetadata(root, name string) string {
	path := filepath.Join(root, metadataPrefix, name)
	if birthTime := readBirthTime(path); !birthTime.IsZero() {
		return strconv.FormatInt(birthTime.UnixNano(), 10)
	}
	var status unix.Stat_t
	if unix.Lstat(path, &status) != nil {
		return ""
	}
	return changeTimePrefix + strconv.FormatInt(status.Ctim.Nano(), 10)
}

// IsSameIdentity compares two results of IdentifyMetadata. They may come from mounts that truncate times differently,
// as SMB does to 100 ns.
func IsSameIdentity(a, b string) bool {
	first, firstErr := strconv.ParseInt(strings.TrimPrefix(a, changeTimePrefix), 10, 64)
	second, secondErr := strconv.ParseInt(strings.TrimPrefix(b, changeTimePrefix), 10, 64)
	if firstErr != nil || secondErr != nil {
		return a == b
	}
	if strings.HasPrefix(a, changeTimePrefix) || strings.HasPrefix(b, changeTimePrefix) {
		return time.Duration(first-second).Abs() <= changeTimeTolerance
	}
	later := max(first, second)
	for precision := int64(1); precision <= int64(time.Second); precision *= 10 {
		if later-later%precision == min(first, second) {
			return true
		}
	}
	return false
}
