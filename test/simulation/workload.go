package simulation

import (
	"math"
	"math/rand/v2"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/localcloud/scenario"
)

const (
	// The limits of a real segment.
	maxSegmentKeyCount = 8192
	maxSegmentBytes    = 4 * units.GiB

	// A large object's size is log-normal around this part of the job, and at most that of the main job.
	medianLargeObjectShare    = 1.2e-4
	maxMedianLargeObjectBytes = 12 * units.GB
)

// addWorkload fills d with objects in the proportions of the main job. Runs of small objects are evenly spread.
func (d *Dataset) addWorkload(size units.Bytes, keysPerGB float64, placement Placement, random *rand.Rand) {
	var largeSizes []units.Bytes
	largeBytes := units.Bytes(float64(size) * scenario.LargeByteShare)
	medianBytes := min(float64(size)*medianLargeObjectShare, float64(maxMedianLargeObjectBytes))
	for remaining := largeBytes; remaining > 0; remaining -= largeSizes[len(largeSizes)-1] {
		drawn := units.Bytes(medianBytes * math.Exp(random.NormFloat64()))
		largeSizes = append(largeSizes, min(drawn+1, remaining))
	}
	keyCount := max(int64(size.Gigabytes()*keysPerGB)-int64(len(largeSizes)), 1)
	remainingKeyCount := keyCount
	remainingBytes := size - largeBytes
	for index, largeSize := range largeSizes {
		rangeCount := 1
		if placement == Absent {
			rangeCount = int((largeSize + maxSegmentBytes - 1) / maxSegmentBytes)
		}
		object := d.AddObject(largeSize, 1, rangeCount)
		object.Placement = placement
		remainingBytes += largeSize - units.Bytes(object.Size)
		for remainingKeyCount > keyCount*int64(len(largeSizes)-index-1)/int64(len(largeSizes)) {
			count := min(maxSegmentKeyCount, remainingKeyCount)
			groupBytes := units.Bytes(float64(remainingBytes) * float64(count) / float64(remainingKeyCount))
			d.AddObject(groupBytes, count, 1).Placement = placement
			remainingKeyCount -= count
			remainingBytes -= groupBytes
		}
	}
}

// assignDemands gives each demand one contiguous part of the listing. The other destinations already have that part.
func (d *Dataset) assignDemands(demands []scenario.Demand) {
	var totalBytes, assignedBytes int64
	for _, object := range d.Objects {
		totalBytes += object.Size
	}
	endShare := demands[0].Share
	for _, object := range d.Objects {
		for len(demands) > 1 && float64(assignedBytes) >= endShare*float64(totalBytes) {
			demands = demands[1:]
			endShare += demands[0].Share
		}
		object.VerifiedMask = d.fullMask &^ demands[0].DestinationMask
		assignedBytes += object.Size
	}
}
