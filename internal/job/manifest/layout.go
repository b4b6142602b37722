package manifest

import (
	"cmp"
	"math/bits"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// MinBucketPartSize is the smallest power of two that every provider accepts as a part.
	MinBucketPartSize  = 8 * units.MiB
	lowestMaxPartCount = 10_000
	// MaxWholePartBytes is the largest part that a gateway loads at once. A larger one is streamed in ranges, each of
	// chunksPerRange chunks within the bounds.
	MaxWholePartBytes = 64 * units.MiB
	chunksPerRange    = 8
	minRangeBytes     = 4 * units.MiB
	maxRangeBytes     = 16 * units.MiB
)

// Layout decides how objects are divided into parts. It is constant for a job.
type Layout struct {
	// ChunkBytes is a power of two.
	ChunkBytes units.Bytes
	// MinPartBytes raises the size of a bucket's parts above MinBucketPartSize. It is a power of two, or zero.
	MinPartBytes units.Bytes
	// TinyRangeBytes is zero except in tests, in which all parts of buckets are streamed in ranges of that size.
	TinyRangeBytes units.Bytes
	// HasBucket means that at least one destination is a bucket.
	HasBucket bool
	// MaxPartCount is the lowest limit of these buckets. Zero means the lowest of any provider.
	MaxPartCount int
	// HasPartRecords means that at least one destination needs a second write for each part.
	HasPartRecords bool
	// StreamsParts means that no destination holds a streamed part in memory.
	StreamsParts bool
	// HasSourceCRCs means that the parts of an object are compared with a CRC from the source's provider.
	HasSourceCRCs bool
	// StagesWholeObjects means that a bucket gets each new whole object as an upload of one part.
	StagesWholeObjects bool
}

// NewLayout returns the layout for the sizes and the destinations of assignment.
func NewLayout(assignment *wire.Assignment) Layout {
	layout := Layout{
		ChunkBytes:     units.Bytes(assignment.GetChunkBytes()),
		MinPartBytes:   units.Bytes(assignment.GetMinPartBytes()),
		TinyRangeBytes: units.Bytes(assignment.GetTinyRangeBytes()),
	}
	layout.HasSourceCRCs = storeurl.GetFeatures(assignment.GetSpec().GetSource().GetUrl()).HasObjectCRCs
	layout.StagesWholeObjects = assignment.GetSpec().GetSelection().GetDeliverOnce()
	layout.StreamsParts = true
	for _, destination := range assignment.GetSpec().GetDestinations() {
		features := storeurl.GetFeatures(destination.GetUrl())
		layout.StreamsParts = layout.StreamsParts && features.StreamsParts
		if features.MaxPartCount > 0 {
			layout.HasBucket = true
			layout.MaxPartCount = min(cmp.Or(layout.MaxPartCount, features.MaxPartCount), features.MaxPartCount)
			layout.HasPartRecords = layout.HasPartRecords || features.HasPartRecords
		}
	}
	return layout
}

// EncodeLayout returns the fields of layout that determine part sizes.
func EncodeLayout(layout Layout) *wire.PartLayout {
	return &wire.PartLayout{
		ChunkBytes: int64(layout.ChunkBytes), MinPartBytes: int64(layout.MinPartBytes),
		HasBucket: layout.HasBucket, MaxPartCount: int32(layout.MaxPartCount),
	}
}

// DecodeLayout is the inverse of EncodeLayout.
func DecodeLayout(encoded *wire.PartLayout) Layout {
	return Layout{
		ChunkBytes: units.Bytes(encoded.GetChunkBytes()), MinPartBytes: units.Bytes(encoded.GetMinPartBytes()),
		HasBucket: encoded.GetHasBucket(), MaxPartCount: int(encoded.GetMaxPartCount()),
	}
}

// PartSize returns the part size, a power of two, of an object of the given size.
func (l Layout) PartSize(size units.Bytes) units.Bytes {
	if !l.HasBucket {
		return l.ChunkBytes
	}
	maxPartCount := units.Bytes(max(l.MaxPartCount, lowestMaxPartCount))
	lowerBound := max(MinBucketPartSize, l.MinPartBytes, divideRoundingUp(size, maxPartCount))
	// An object that then has too many parts for one destination fails there, and can still reach the others.
	return min(1<<bits.Len64(uint64(lowerBound-1)), store.MaxPartBytes)
}

// RangeSize returns the most that one read and one chunk hold of an object of the given size. It is a power of two,
// and less than the part size if the parts are streamed.
func (l Layout) RangeSize(size units.Bytes) units.Bytes {
	switch partSize := l.PartSize(size); {
	case !l.HasBucket || size <= partSize || partSize <= MaxWholePartBytes && l.TinyRangeBytes == 0:
		return partSize
	case l.TinyRangeBytes > 0:
		return min(l.TinyRangeBytes, partSize)
	}
	return min(max(chunksPerRange*l.ChunkBytes, minRangeBytes), maxRangeBytes)
}

// ComputeHeldBytes returns the most that a gateway holds at once of one part of an object of the given size.
func (l Layout) ComputeHeldBytes(size units.Bytes) units.Bytes {
	if l.StreamsParts {
		return min(size, l.RangeSize(size))
	}
	return min(size, l.PartSize(size))
}

// IsMultipart reports whether an object of the given size is sent as an upload of at least two parts.
func (l Layout) IsMultipart(size units.Bytes) bool { return size > l.PartSize(size) }

func countParts(size, partSize units.Bytes) int64 { return int64(divideRoundingUp(size, partSize)) }

func divideRoundingUp(dividend, divisor units.Bytes) units.Bytes {
	return dividend/divisor + min(dividend%divisor, 1)
}
