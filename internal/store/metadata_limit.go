package store

import (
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
