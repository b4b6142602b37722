package wire

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
)

// minSubsetDestinationCount is the least number of destinations for which a report lists its open tasks.
const minSubsetDestinationCount = 3

// ServesSubset reports whether x makes its gateway, in a job of destinationCount destinations, list its open tasks.
func (x *SegmentTask) ServesSubset(destinationCount int) bool {
	return destinationCount >= minSubsetDestinationCount && x.GetDemandMask() != 0 &&
		bits.OnesCount32(x.GetDemandMask()) < destinationCount
}

// AddOpenTask lists a task for which the destinations have acknowledged deliveredBytes, if that is any.
func (x *Report) AddOpenTask(id uint64, task *SegmentTask, deliveredBytes []int64) {
	var totalBytes int64
	for _, size := range deliveredBytes {
		totalBytes += size
	}
	count := bits.OnesCount32(task.GetDemandMask() & cmp.Or(task.GetDestinationMask(), math.MaxUint32))
	if totalBytes > 0 && count > 0 {
		x.OpenTaskIds = append(x.OpenTaskIds, id)
		x.OpenTaskBytes = append(x.OpenTaskBytes, min(totalBytes/int64(count), task.GetPayloadBytes()))
	}
}

// FindOpenTaskBytes returns what the report lists for a task.
func (x *Report) FindOpenTaskBytes(id uint64) int64 {
	if index := slices.Index(x.GetOpenTaskIds(), id); index >= 0 && index < len(x.OpenTaskBytes) {
		return x.OpenTaskBytes[index]
	}
	return 0
}

// FindLink returns the report of the link to region, or nil.
func (x *Report) FindLink(region string) *LinkReport {
	for _, link := range x.GetLinks() {
		if link.Region == region {
			return link
		}
	}
	return nil
}
