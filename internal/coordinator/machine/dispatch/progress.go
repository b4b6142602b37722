package dispatch

import (
	"cmp"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/segments"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// NewPassProgress returns the counters of a pass that has listed nothing.
func NewPassProgress(destinationCount int) *wire.PassProgress {
	pass := &wire.PassProgress{Checkpoint: &wire.ListCheckpoint{}, Listed: &wire.Volume{}}
	for range destinationCount {
		pass.Destinations = append(pass.Destinations, &wire.DestinationTotals{
			Needed: &wire.Volume{}, Unchanged: &wire.Volume{}, Verified: &wire.Volume{}, Counts: &hopcopyv1.ObjectCounts{},
		})
	}
	return pass
}

// GetElement returns items[index], or the zero value if a gateway sent a shorter list.
func GetElement[T any](items []T, index int) (element T) {
	if index < len(items) {
		return items[index]
	}
	return element
}

func countListedSegment(pass *wire.PassProgress, listed *wire.Segment) {
	pass.Listed.Add(listed.Listed)
	countDemands(pass, listed, 1)
	pass.FailedObjects += listed.Failed.GetObjects()
	if listed.Failed.GetObjects() > 0 {
		pass.FailedMask |= cmp.Or(listed.FailedMask, segments.AllDestinations)
	}
	for _, volume := range listed.Archives {
		pass.Archives = hopcopyv1.AddArchiveVolume(pass.Archives, volume)
	}
	pass.HasDeletions = pass.HasDeletions || listed.DeletesObjects
	pass.HasListingFailures = pass.HasListingFailures || listed.Failed.GetObjects() > 0
	for index, totals := range pass.Destinations {
		unchanged := GetElement(listed.Unchanged, index)
		key := GetElement(listed.SampleKeys, index)
		if len(key) > 0 && (len(totals.SampleKey) == 0 || unchanged.GetObjects() > 0) {
			totals.SampleKey = key
		}
		if omissions := GetElement(listed.Omissions, index); omissions != nil {
			totals.Omissions = totals.Omissions.AddOmissions(omissions)
		}
		totals.Unchanged.Add(unchanged)
		counts := GetElement(listed.Counts, index)
		totals.ListedCounts = totals.ListedCounts.AddCounts(counts)
		totals.Counts = totals.Counts.AddCounts(counts)
	}
}

func countFinishedSegment(pass *wire.PassProgress, segment *wire.Segment, mask uint32, result *wire.TaskResult) {
	pass.ObjectsWithoutProviderChecksum += result.ObjectsWithoutProviderChecksum
	pass.HasTakenName = pass.HasTakenName || result.HasTakenName
	if result.FailedObjects > 0 {
		pass.FailedMask |= cmp.Or(segments.AllDestinations&^result.UnaffectedMask, segments.AllDestinations)
	}
	for index, totals := range pass.Destinations {
		if mask&(1<<index) == 0 {
			continue
		}
		totals.Counts = totals.Counts.ApplyResults(GetElement(result.Counts, index))
		delete(totals.InterruptedCounts, segment.Index)
		totals.Unchanged.Add(GetElement(result.Unchanged, index))
		verified := GetElement(result.Verified, index)
		if verified.GetObjects() > 0 {
			totals.Verified.Add(verified)
			totals.ReceiptFileCount++
		}
		switch sentBytes := segment.SumVolumes(1<<index, (*wire.Demand).GetPayload).Bytes; {
		case result.FailedObjects > 0 && segment.DependencyCount > 0:
			discardDeliveredBytes(totals, segment.Listed.GetBytes()-verified.GetBytes())
		case result.FailedObjects > 0 || result.RangeFailure != "" && result.UnaffectedMask&(1<<index) == 0:
			totals.DeliveredBytes += min(sentBytes, verified.GetBytes())
		default:
			totals.DeliveredBytes += sentBytes + segment.SumVolumes(1<<index, (*wire.Demand).GetReused).Bytes
		}
	}
}

// discardDeliveredBytes subtracts staged ranges that were lost, or whose object has failed.
func discardDeliveredBytes(totals *wire.DestinationTotals, size int64) {
	totals.DeliveredBytes = max(totals.DeliveredBytes-size, 0)
	totals.MinDeliveredBytes = max(totals.MinDeliveredBytes-size, 0)
}
