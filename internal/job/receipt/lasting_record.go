package receipt

import "strings"

// IsLastingRecord reports whether the metadata file or directory with name describes the copy, and not a running job.
func IsLastingRecord(name string) bool {
	switch first, _, _ := strings.Cut(name, "/"); first {
	case markerName, withdrawalName, receiptDirectory, indexDirectory, deliveryDirectory, unfinishedDirectory,
		unconfirmedDirectory:
		return true
	}
	return false
}
