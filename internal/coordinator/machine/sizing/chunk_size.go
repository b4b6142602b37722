package sizing

import (
	"math"
	"math/bits"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store/bucketusage"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// MinChunkBytes is the smallest chunk size of a job.
const MinChunkBytes = 64 * units.KiB

const (
	maxChunkBytes = 4 * units.MiB
	chunkDuration = 20 * time.Millisecond
	// minChunksPerCap keeps the loss of a few chunks small against the cap.
	minChunksPerCap = 1024
	// Larger bucket parts need fewer requests, but each request holds its memory for longer. For speed, parts grow while
	// every endpoint's buffer holds partsPerBuffer of them, and the source's fastest link sends one in chunkDuration.
	// To save fees, they grow while it holds minPartsPerBuffer. See journal/bucket-requests.md.
	maxMinPartBytes   = manifest.MaxWholePartBytes
	partsPerBuffer    = 256
	minPartsPerBuffer = 64
	// lostPartCount is the assumed number of parts that faults make a job send twice.
	lostPartCount = 1024
)

// ChooseChunkBytes returns the chunk size of a new job.
func (s Sizer) ChooseChunkBytes() units.Bytes {
	if s.Spec.MaximizeCompression {
		return s.fitChunkBytes(maxChunkBytes, MinChunkBytes, maxChunkBytes)
	}
	return s.fitChunkBytes(s.Pricing.GetRegion(s.Spec.Source.Region).VMEgress.BytesIn(chunkDuration), MinChunkBytes,
		maxChunkBytes)
}

// ChooseMinPartBytes returns the smallest bucket part of a new job, or zero if it writes to no bucket.
func (s Sizer) ChooseMinPartBytes() units.Bytes {
	if !HasBucketDestination(s.Spec) {
		return 0
	}
	var linkRate units.Gbps
	for _, region := range s.Profile.Regions {
		link, _ := s.Profile.LookupLink(s.Spec.Source.Region, region.Name)
		linkRate = max(linkRate, link.RatePerVM)
	}
	size := min(linkRate, s.Pricing.GetRegion(s.Spec.Source.Region).VMEgress).BytesIn(chunkDuration)
	cheapestSize := s.computeCheapestPartBytes()
	for _, region := range s.Spec.ListEndpointRegions() {
		size = min(size, s.computePreferredBufferBytes(region)/partsPerBuffer)
		cheapestSize = min(cheapestSize, s.computePreferredBufferBytes(region)/minPartsPerBuffer)
	}
	return s.fitChunkBytes(max(size, cheapestSize), manifest.MinBucketPartSize, maxMinPartBytes)
}

// computeCheapestPartBytes minimizes the fees of the parts that the cap can send, plus the egress of lostPartCount
// parts.
func (s Sizer) computeCheapestPartBytes() units.Bytes {
	// A price in dollars per GB equals that in nanodollars per byte.
	bytePrice := float64(s.Profile.HighestPrice(s.Spec.Source.Region)) * float64(len(s.Spec.Destinations))
	if bytePrice == 0 {
		return 0
	}
	partFee := s.Pricing.GetRegion(s.Spec.Source.Region).ComputeStoreCost(1, 0, 0)
	for _, destination := range s.Spec.Destinations {
		usage := bucketusage.EstimatePartUsage(1, storeurl.GetFeatures(destination.Url).HasPartRecords)
		partFee += s.Pricing.GetRegion(destination.Region).ComputeStoreCost(usage.Reads, usage.Writes, 0)
	}
	return units.Bytes(math.Sqrt(float64(s.MaxCost)*float64(partFee)/lostPartCount) / bytePrice)
}

// fitChunkBytes limits preferred by the cap, and rounds it down to a power of two within the bounds.
func (s Sizer) fitChunkBytes(preferred, lowerBound, upperBound units.Bytes) units.Bytes {
	size := float64(preferred)
	if price := s.Profile.HighestPrice(s.Spec.Source.Region); price > 0 {
		size = min(size, float64(s.MaxCost)/float64(price)/minChunksPerCap)
	}
	return 1 << (bits.Len64(uint64(policy.Clamp(size, float64(lowerBound), float64(upperBound)))) - 1)
}
