package funding

import (
	"cmp"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/replan"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/segments"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/store/bucketusage"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// requiredMargin is applied to a projected cost to obtain an amount that suffices.
	requiredMargin = 1.1
	// inventoryBytesPerObject bounds what a destination sends for an unchanged object, framing included.
	inventoryBytesPerObject = 16
	// These bound the requests that suspend and restore the marker of one nested root, and check its late requests.
	nestedRootReadCount, nestedRootWriteCount = 16, 12
)

// ComputeWorkCost returns the cost of the store requests of work, and of its wire bytes at price.
func ComputeWorkCost(
	pricing *RentalPricing,
	spec *hopcopyv1.JobSpec,
	work replan.Work,
	price units.USDPerGB,
) units.Money {
	cost := price.ComputeCost(work.SumWireBytes())
	for _, demand := range work.Demands {
		sourceBytes := units.Bytes(demand.SumSourceBytes())
		cost += pricing.GetRegion(spec.Source.Region).ComputeStoreCost(demand.ReadRequests, 0, sourceBytes)
		cost += units.Money(demand.ComputeFees(spec))
		for index, destination := range spec.Destinations {
			if part := demand.FindPart(index); part != nil {
				region := pricing.GetRegion(destination.Region)
				destinationBytes := units.Bytes(part.Payload.Bytes + part.ComparedBytes)
				cost += region.ComputeStoreCost(part.DestinationReadRequests, part.WriteRequests, destinationBytes)
			}
		}
	}
	return cost
}

// RestartCostModel prices the rest of a job on new VMs, without solving a plan.
type RestartCostModel struct {
	Pricing *RentalPricing
	Record  *wire.JobRecord
	Backlog *segments.Backlog
	Content replan.Content
	// Price is that of the cheapest routes, or zero if the job has no plan.
	Price             units.USDPerGB
	Settled           units.Money
	ListedObjectCount int64
	Deletions         Deletions
	// UnpaidCost is for the requests that Settled lacks, because the cap did not cover them.
	UnpaidCost units.Money
	// CoordinatorCost is the part of the first listing's spend that another one does not repeat.
	CoordinatorCost units.Money
}

// getPrice falls back on the price of a direct copy to each destination.
func (r RestartCostModel) getPrice() units.USDPerGB {
	spec := r.Record.Job.Spec
	return cmp.Or(r.Price, r.Pricing.network.HighestPrice(spec.Source.Region)*units.USDPerGB(len(spec.Destinations)))
}

// ComputeMaxWorkCost returns an upper bound on the cheapest transfer of what the destinations lack.
func (r RestartCostModel) ComputeMaxWorkCost() units.Money {
	work := r.Content.EstimateWork(r.Backlog.ListAllDemands())
	if !r.Record.Job.Spec.GetAssumeCompression() {
		work.CompressionRatio = 1
	}
	return ComputeWorkCost(r.Pricing, r.Record.Job.Spec, work, r.getPrice()) + units.Money(r.Record.UnlistedCost)
}

// ComputeRelistedWorkCost returns the cost that a new listing would find, which does not look for staged parts.
func (r RestartCostModel) ComputeRelistedWorkCost() units.Money {
	return r.ComputeMaxWorkCost() + r.getPrice().ComputeCost(r.Backlog.StagedBytes())
}

// EstimateListingCost returns what the job spends on further listings, if nothing has changed.
func (r RestartCostModel) EstimateListingCost() units.Money {
	spec := r.Record.Job.Spec
	cost := max(cmp.Or(units.Money(r.Record.FirstListingCost), r.Settled)-r.CoordinatorCost, 0)
	for _, region := range spec.ListDestinationRegions() {
		cost += r.Pricing.network.HighestPrice(region).ComputeCost(units.Bytes(r.ListedObjectCount * inventoryBytesPerObject))
	}
	// The first listing may have read only the source, and an interrupted one is finished before the next starts.
	cost *= units.Money(1 + len(spec.Destinations))
	if !r.Record.IsListingSealed {
		cost *= 2
	}
	return cost
}

// DescribeFinalCheck returns a request that quotes only the final check.
func (r RestartCostModel) DescribeFinalCheck() *quote.Request {
	return &quote.Request{
		Profile: r.Pricing.network, Spec: r.Record.Job.Spec,
		TotalObjects: r.ListedObjectCount, ListedKeysPerSecond: r.Record.ListedKeysPerSecond,
	}
}

// EstimateCheckTime returns the duration of the final check.
func (r RestartCostModel) EstimateCheckTime() time.Duration {
	return r.DescribeFinalCheck().EstimateCheckTime()
}

// EstimateFinishCost returns the cost of ending a pass at all destinations, and the VM time of its deletions.
// No demand includes them.
func (r RestartCostModel) EstimateFinishCost() units.Money {
	spec := r.Record.Job.Spec
	cost := r.DescribeFinalCheck().EstimateFinishCost() +
		r.Deletions.computeVMCost(r.Pricing, spec) + r.Deletions.ComputeCleanupCost(r.Pricing, spec)
	for index, destination := range spec.Destinations {
		if count := r.Record.NestedRootCounts[uint32(index)]; count > 0 {
			cost += r.Pricing.GetRegion(destination.Region).
				ComputeStoreCost(count*nestedRootReadCount, count*nestedRootWriteCount, 0)
		}
	}
	// A gateway reserves the price of a full page before each listing request to a bucket outside its region.
	for _, location := range spec.ListLocations() {
		cost += units.Money(location.GetInternetAccess().ComputeSurcharge(0, 0, int64(bucketusage.MaxAzurePageBytes)))
	}
	return cost
}

// ComputeMaxAttributeCost bounds the transfer of the attributes of a source bucket's remaining objects.
// No demand includes them, because a listing does not reveal them.
func (r RestartCostModel) ComputeMaxAttributeCost() units.Money {
	if storeurl.GetFeatures(r.Record.Job.Spec.GetSource().GetUrl()).MaxPartCount == 0 {
		return 0
	}
	var objectCount int64
	for _, demand := range r.Backlog.ListAllDemands() {
		objectCount += demand.GetPayload().GetObjects()
	}
	return r.getPrice().ComputeCost(units.Bytes(objectCount) * bucketusage.MaxAttributeBytes)
}

// ComputeRequiredBudget returns an amount that finishes a paused job, including another attempt at failedBytes.
func (r RestartCostModel) ComputeRequiredBudget(failedBytes units.Bytes) units.Money {
	workCost := r.ComputeMaxWorkCost() + r.ComputeMaxAttributeCost() + r.getPrice().ComputeCost(failedBytes)
	return r.addReserve(workCost) + r.EstimateListingCost()
}

// ComputePartialRequiredCap is for a job whose cap did not cover its first listing. The size of the source is not
// known, so the amount covers what has been listed, and as much listing again.
func (r RestartCostModel) ComputePartialRequiredCap() units.Money {
	return r.addReserve(r.ComputeMaxWorkCost()) + 2*r.Settled + r.Pricing.ComputeMinBudget(r.Record.Job.Spec)
}

// addReserve returns workCost with its margin, and with what one new VM in each of the job's regions commits.
func (r RestartCostModel) addReserve(workCost units.Money) units.Money {
	return workCost.Scale(requiredMargin) + r.Pricing.ComputeMinBudget(r.Record.Job.Spec) + r.EstimateFinishCost() +
		r.UnpaidCost + r.Pricing.rental.Coordinator.CancelCost + r.ComputeVMReserves(r.Record.Job.Plan.CountVMsByRegion())
}

// ComputeVMReserves returns what an admission sets aside for one new VM in each endpoint region and each region of vms.
func (r RestartCostModel) ComputeVMReserves(vms map[string]int) (total units.Money) {
	pricing := r.Pricing
	vmTerms := pricing.Allowances.VM
	request := quote.Request{
		Profile:  pricing.network,
		Lease:    pricing.Lease + vmTerms.ShutdownTime,
		BootCost: vmTerms.BootCost,
	}
	for _, region := range pricing.network.Regions {
		if r.Record.Job.Spec.IsEndpointRegion(region.Name) || vms[region.Name] > 0 {
			total += request.ComputeVMReserve(region) + region.VMPrice.ComputeCost(region.VMBootTime+region.VMBillingIncrement)
		}
	}
	return total
}
