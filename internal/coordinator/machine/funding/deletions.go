package funding

import (
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store/bucketusage"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// See journal/bug-623-cost-of-deletions.md.
const (
	// meanToMinLatencyRatio bounds the mean duration of a request against the shortest one, which gateways report.
	meanToMinLatencyRatio = 2
	// deletionSequenceLength bounds the sequential requests that delete one copy.
	deletionSequenceLength = 10
	// cleanupSequenceLength bounds the sequential requests of a cancel that revokes the deletions in flight,
	// without the lookups of the interrupted keys.
	cleanupSequenceLength = 80
	// These bound the requests that revoke one deletion.
	revocationReadCount, revocationWriteCount = 3, 2
)

// Deletions describes the copies that a job has yet to delete. Demands have only the fees of their requests.
type Deletions struct {
	// countsByDestination is empty for a job that deletes nothing.
	countsByDestination []int64
	requestTime         time.Duration
}

// DescribeDeletions returns the remaining deletions of pass.
func DescribeDeletions(record *wire.JobRecord, pass *wire.PassProgress) Deletions {
	minLatency := time.Duration(record.StoreLatencyMillis) * time.Millisecond
	deletions := Deletions{requestTime: meanToMinLatencyRatio * minLatency}
	selection := record.Job.Spec.GetSelection()
	if !selection.GetDeleteRemoved() {
		return deletions
	}
	for _, totals := range pass.GetDestinations() {
		count := totals.Counts.GetRemovedAtSource()
		for _, keptCount := range totals.Counts.GetKept() {
			count -= keptCount
		}
		if selection.GetDeleteExcluded() {
			count += totals.Counts.GetExcluded() - totals.Counts.GetKeptExcluded()
		}
		deletions.countsByDestination = append(deletions.countsByDestination, max(count, 0))
	}
	return deletions
}

// countRounds returns the number of groups of concurrent deletions at the destination that has the most.
func (d Deletions) countRounds() (roundCount int64) {
	for _, count := range d.countsByDestination {
		roundCount = max(roundCount, (count+bucketusage.DeletionConcurrency-1)/bucketusage.DeletionConcurrency)
	}
	return roundCount
}

// computeWaitCost returns the price of one VM in each of regions for requestCount sequential requests.
func (d Deletions) computeWaitCost(pricing *RentalPricing, regions []string, requestCount int64) (cost units.Money) {
	for _, region := range regions {
		cost += pricing.GetRegion(region).VMPrice.ComputeCost(time.Duration(requestCount) * d.requestTime)
	}
	return cost
}

// computeVMCost bounds what the endpoints' VMs cost until the copies are deleted.
func (d Deletions) computeVMCost(pricing *RentalPricing, spec *hopcopyv1.JobSpec) units.Money {
	roundCount := d.countRounds()
	if roundCount == 0 {
		return 0
	}
	return d.computeWaitCost(pricing, spec.ListEndpointRegions(), roundCount*deletionSequenceLength)
}

// ComputeCleanupCost returns what the deletions add to RentalPricing.ComputeCleanupCost: a cancel revokes those in
// flight, and looks up each key of an interrupted segment.
func (d Deletions) ComputeCleanupCost(pricing *RentalPricing, spec *hopcopyv1.JobSpec) units.Money {
	roundCount := d.countRounds()
	if roundCount == 0 {
		return 0
	}
	cost := d.computeWaitCost(pricing, spec.ListEndpointRegions(), cleanupSequenceLength+roundCount)
	for index, count := range d.countsByDestination {
		inFlightCount := min(count, bucketusage.DeletionConcurrency)
		cost += pricing.GetRegion(spec.Destinations[index].Region).
			ComputeStoreCost(count+inFlightCount*revocationReadCount, inFlightCount*revocationWriteCount, 0)
	}
	return cost
}
