package manifest

import (
	"math/bits"

	"github.com/hopcopy/hopcopy/internal/units"
)

const (
	// MinBucketPartSize is the smallest power of two that every provider accepts as a part.
	MinBucketPartSize  = 8 * units.MiB
	maxBucketPartCount = 10_000
)

// Layout decides how objects are divided into parts. It is constant for a job.
type Layout struct {
	// ChunkBytes is a power of two.
	ChunkBytes units.Bytes
	// HasBucket means that at least one destination is a bucket.
	HasBucket bool
	// HasPartRecords means that at least one destination needs a second write for each part.
	HasPartRecords bool
}

// PartSize returns the part size, a power of two, of an object of the given size.
func (l Layout) PartSize(size units.Bytes) units.Bytes {
	if !l.HasBucket {
		return l.ChunkBytes
	}
	lowerBound := max(MinBucketPartSize, divideRoundingUp(size, maxBucketPartCount))
	return 1 << bits.Len64(uint64(lowerBound-1))
}

// IsMultipart reports whether an object of the given size is sent as an upload of at least two parts.
func (l Layout) IsMultipart(size units.Bytes) bool { return size > l.PartSize(size) }

func divideRoundingUp(dividend, divisor units.Bytes) units.Bytes {
	return dividend/divisor + min(dividend%divisor, 1)
}
