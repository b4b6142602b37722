package store

import (
	"fmt"
	"math"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

const (
	// MaxMetadataBytes is twice the size of the largest record file. ReadMetadata returns a larger file as an empty, and
	// therefore corrupt, one, so that whoever can write to a store cannot exhaust the memory of its readers.
	MaxMetadataBytes = 32 * units.MiB
	// SavedStatePrefix starts the names of a rented coordinator's files in a work store, which have no such limit.
	SavedStatePrefix = "rented-v1/"
)

// GetMetadataLimit returns the size of the largest valid metadata file of that name.
func GetMetadataLimit(name string) units.Bytes {
	if strings.HasPrefix(name, SavedStatePrefix) {
		return math.MaxInt64 - 1 // A reader may ask for one more byte.
	}
	return MaxMetadataBytes
}

// CheckMetadataSize returns an *ObjectError for content that ReadMetadata would not return.
func CheckMetadataSize(name string, content []byte) error {
	if limit := GetMetadataLimit(name); units.Bytes(len(content)) > limit {
		return &ObjectError{
			Key: MetadataDirectory + "/" + name,
			Err: fmt.Errorf("the file has %d bytes, expected at most %d", len(content), limit),
		}
	}
	return nil
}
