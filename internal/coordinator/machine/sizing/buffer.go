// Package sizing chooses the sizes of a job's chunks, parts and buffers. It does no I/O.
package sizing

import (
	"cmp"
	"math"
	"slices"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

const (
	// A buffer holds the VM's traffic of bufferDuration plus bufferRoundTrips round trips. A destination receives
	// into three eighths of it, which must cover one round trip and a commit. See journal/flow-control.md.
	bufferDuration   = time.Second
	bufferRoundTrips = 3
	// A bucket's requests add these durations. They cover a latency of 200 ms, of which a commit has two.
	// See journal/rate-times-delay.md.
	sourceBucketDuration      = time.Second
	destinationBucketDuration = 2 * time.Second
	// A source keeps a bucket's part until it is durable. Parts above 32 MiB take longer to read and to write.
	heldPartDuration  = time.Second
	largePartDuration = time.Second
	minBufferBytes    = 64 * units.MiB
	minBufferChunks   = 4
	// minBufferParts lets a source load, send and await several parts each.
	minBufferParts = 16
	// Every session has one chunk in transit, one being consumed and credit for the next. These are the chunks of buffer
	// that this takes at a destination and elsewhere. The sum is at most maxSessionBufferBytes, and the VM's traffic of
	// maxSessionBufferDuration. See journal/small-vms.md.
	destinationChunksPerSession = 11
	chunksPerSession            = 5
	maxSessionBufferDuration    = 32 * time.Second
	maxSessionBufferBytes       = 8 * units.GiB
	// maxSessionCount is the number of neighbors in a region of equal size.
	maxSessionCount = 8
)

// Sizer holds what the sizes depend on.
type Sizer struct {
	Profile *profile.Profile
	// BufferBytes is zero unless the operator has set it.
	BufferBytes   units.Bytes
	Pricing       *funding.RentalPricing
	Spec          *hopcopyv1.JobSpec
	MaxCost       units.Money
	MaxChunkBytes units.Bytes
	MinPartBytes  units.Bytes
}

// ComputeBufferBytes returns the chunk memory of a new gateway in a region.
func (s Sizer) ComputeBufferBytes(regionName string) units.Bytes {
	return max(s.computePreferredBufferBytes(regionName), s.computeSessionBufferBytes(regionName),
		s.ComputeMinBufferBytes())
}

// computeSessionBufferBytes covers a session with every neighbor in as many regions as it takes to fill a VM, and one
// more.
func (s Sizer) computeSessionBufferBytes(regionName string) units.Bytes {
	region := s.Pricing.GetRegion(regionName)
	source := s.Pricing.GetRegion(s.Spec.Source.Region)
	var linkRates []units.Gbps
	for _, other := range s.Profile.Regions {
		if link, _ := s.Profile.LookupLink(source.Name, other.Name); link.RatePerVM > 0 {
			linkRates = append(linkRates, link.RatePerVM)
		}
	}
	if len(linkRates) == 0 || s.BufferBytes > 0 {
		return 0
	}
	slices.Sort(linkRates)
	regionCount := min(1+math.Ceil(float64(source.VMEgress/linkRates[len(linkRates)/2])), float64(len(linkRates)))
	chunkCount := chunksPerSession
	if s.Spec.IsDestinationRegion(regionName) {
		chunkCount = destinationChunksPerSession
	}
	sessionCount := int(regionCount) * min(source.MaxVMs, maxSessionCount)
	if regionName == source.Name {
		sessionCount = max(sessionCount, s.countTargets())
	}
	size := units.Bytes(sessionCount*chunkCount) * max(s.MaxChunkBytes, s.MinPartBytes)
	return min(size, max(region.VMEgress, region.VMIngress).BytesIn(maxSessionBufferDuration), maxSessionBufferBytes)
}

// countTargets returns the most gateways of one destination that it takes to receive one source VM's egress. Each of
// them needs a part of its own.
func (s Sizer) countTargets() (count int) {
	egress := s.Pricing.GetRegion(s.Spec.Source.Region).VMEgress
	for _, destination := range s.Spec.Destinations {
		region := s.Pricing.GetRegion(destination.Region)
		count = max(count, int(min(math.Ceil(float64(egress/region.VMIngress)), float64(region.MaxVMs))))
	}
	return count
}

func (s Sizer) computePreferredBufferBytes(regionName string) units.Bytes {
	region := s.Pricing.GetRegion(regionName)
	source := s.Pricing.GetRegion(s.Spec.Source.Region)
	rate := region.VMEgress
	if s.Spec.IsDestinationRegion(regionName) {
		rate = max(rate, min(region.VMIngress, source.VMEgress*units.Gbps(source.MaxVMs)))
	}
	var roundTripTime time.Duration
	for _, sender := range s.Profile.Regions {
		link, _ := s.Profile.LookupLink(sender.Name, regionName)
		roundTripTime = max(roundTripTime, link.RTT)
	}
	duration := bufferDuration + bufferRoundTrips*roundTripTime
	if isBucketIn(regionName, s.Spec.Source) {
		duration += sourceBucketDuration
	}
	if isBucketIn(regionName, s.Spec.Destinations...) {
		duration += destinationBucketDuration
	}
	if regionName == s.Spec.Source.Region && HasBucketDestination(s.Spec) {
		duration += heldPartDuration
	}
	if s.Spec.IsEndpointRegion(regionName) && max(s.MaxChunkBytes, s.MinPartBytes) >= maxMinPartBytes {
		duration += largePartDuration
	}
	return cmp.Or(s.BufferBytes, max(rate.BytesIn(duration), minBufferBytes))
}

// isBucketIn reports whether one of locations is a bucket in the region.
func isBucketIn(regionName string, locations ...*hopcopyv1.Location) bool {
	return slices.ContainsFunc(locations, func(location *hopcopyv1.Location) bool {
		return location.Region == regionName && storeurl.GetFeatures(location.Url).MaxPartCount > 0
	})
}

// ComputeMinBufferBytes returns the least chunk memory with which a gateway can serve the job.
func (s Sizer) ComputeMinBufferBytes() units.Bytes {
	if !HasBucketDestination(s.Spec) {
		return minBufferChunks * s.MaxChunkBytes
	}
	partBytes := max(s.MaxChunkBytes, manifest.MinBucketPartSize)
	if s.BufferBytes > 0 {
		// A larger part is streamed, and a destination that holds it whole takes only as many as fit.
		partBytes = min(partBytes, manifest.MaxWholePartBytes)
	}
	return minBufferParts * partBytes
}

// HasBucketDestination reports whether a destination of spec restricts the size of parts.
func HasBucketDestination(spec *hopcopyv1.JobSpec) bool {
	return slices.ContainsFunc(spec.Destinations, func(location *hopcopyv1.Location) bool {
		return storeurl.GetFeatures(location.Url).MaxPartCount > 0
	})
}
