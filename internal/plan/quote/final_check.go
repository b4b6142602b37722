package quote

import (
	"slices"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

// These bound the requests of one destination's claim, delivery record and completion marker, and those of its
// final check that do not depend on the number of objects.
const (
	finishReadCount  = 48
	finishWriteCount = 16
)

// These replace them in a job for some directories, which also looks at the other jobs' claims, and merges up to a few
// hundred receipt files of earlier ones.
const (
	rangeFinishReadCount  = 768
	rangeFinishWriteCount = 160
)

// CountClaimRequests returns those bounds for spec.
func CountClaimRequests(spec *hopcopyv1.JobSpec) (readCount, writeCount int64) {
	if len(spec.GetSelection().GetDirectories()) > 0 {
		return rangeFinishReadCount, rangeFinishWriteCount
	}
	return finishReadCount, finishWriteCount
}

const (
	// The final check lists each destination. A parallel listing needs up to twice the pages of a sequential one.
	// The check also reads the receipts, in files of at least objectsPerReceiptFile.
	objectsPerListRequest = 500
	objectsPerReceiptFile = 256
	// maxCheckToListingRatio bounds the duration of the check against that of the job's listing.
	maxCheckToListingRatio = 2
	// minCheckTimePerObject is what the cap pays for if the listing rate is higher or unknown.
	minCheckTimePerObject = 5 * time.Microsecond
)

func (r *Request) countCheckedObjects() int64 {
	if r.Spec.GetSelection().GetDeliverOnce() {
		return 0
	}
	return r.TotalObjects
}

// EstimateCheckWork returns how long one VM takes for the final check of a destination in region. It is the longer that
// ListedKeysPerSecond and the rate in the profile give, and zero without any.
func (r *Request) EstimateCheckWork(region profile.Region) time.Duration {
	return max(computeListingTime(r.countCheckedObjects(), r.ListedKeysPerSecond/maxCheckToListingRatio),
		computeListingTime(r.countCheckedObjects(), region.StoreKeysPerSecond))
}

// EstimateCheckTime returns the duration of the final check, which lists all destinations at once after the transfer.
func (r *Request) EstimateCheckTime() (longest time.Duration) {
	regions := r.Spec.ListDestinationRegions()
	for _, name := range regions {
		region, _ := r.Profile.LookupRegion(name)
		// The destinations of one region share its VMs.
		sharerCount := len(slices.DeleteFunc(slices.Clone(regions), func(other string) bool { return other != name }))
		region.MaxVMs /= sharerCount
		longest = max(longest, EstimateScanTime(r.EstimateCheckWork(region), r.countCheckedObjects(), region))
	}
	return longest
}

// computeListingTime returns zero if keysPerSecond is zero.
func computeListingTime(objectCount int64, keysPerSecond float64) time.Duration {
	if keysPerSecond == 0 {
		return 0
	}
	return units.ConvertSeconds(float64(objectCount) / keysPerSecond)
}

// CountFinishRequests returns a bound on the requests that end a pass at one destination, its final check included.
// Providers price a listing page as a write.
func (r *Request) CountFinishRequests() (readCount, writeCount int64) {
	checkedCount := r.countCheckedObjects()
	readCount, writeCount = CountClaimRequests(r.Spec)
	readCount += checkedCount / objectsPerReceiptFile
	if r.Spec.GetSelection().GetFileList() != nil { // Among many other keys, the check looks up each listed one.
		readCount += checkedCount
	}
	return readCount, writeCount + checkedCount/objectsPerListRequest
}

// EstimateFinishCost returns the price of those requests at all destinations, and of the VMs of their checks.
// Compute does not add it.
func (r *Request) EstimateFinishCost() (cost units.Money) {
	readCount, writeCount := r.CountFinishRequests()
	for _, name := range r.Spec.ListDestinationRegions() {
		region, _ := r.Profile.LookupRegion(name)
		workTime := max(r.EstimateCheckWork(region), time.Duration(r.countCheckedObjects())*minCheckTimePerObject)
		cost += region.ComputeStoreCost(readCount, writeCount, 0) + region.VMPrice.ComputeCost(workTime) +
			r.EstimateCheckOverheadCost(region)
	}
	return cost
}

// EstimateCheckOverheadCost returns what the further VMs for the check of a destination in region add to its cost.
func (r *Request) EstimateCheckOverheadCost(region profile.Region) units.Money {
	overhead := GetScanOverhead(region)
	furtherCount := CountScanVMs(r.EstimateCheckWork(region), overhead, region.MaxVMs) - 1
	return region.VMPrice.ComputeCost(time.Duration(furtherCount) * overhead)
}
