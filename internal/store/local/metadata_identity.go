package local

import (
	"path/filepath"
	"strconv"
	"time"
)

// IdentifyMetadata returns a value that only creating the metadata file again changes.
// It is empty if the file is absent, or if the file system has no birth times.
func IdentifyMetadata(root, name string) string {
	birthTime := readBirthTime(filepath.Join(root, metadataPrefix, name))
	if birthTime.IsZero() {
		return ""
	}
	return strconv.FormatInt(birthTime.UnixNano(), 10)
}

// IsSameIdentity compares two results of IdentifyMetadata. They may come from mounts that truncate times differently,
// as SMB does to 100 ns.
func IsSameIdentity(a, b string) bool {
	first, firstErr := strconv.ParseInt(a, 10, 64)
	second, secondErr := strconv.ParseInt(b, 10, 64)
	if firstErr != nil || secondErr != nil {
		return a == b
	}
	later := max(first, second)
	for precision := int64(1); precision <= int64(time.Second); precision *= 10 {
		if later-later%precision == min(first, second) {
			return true
		}
	}
	return false
}
