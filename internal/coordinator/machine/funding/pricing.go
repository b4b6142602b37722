package funding

import (
	"slices"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/ledger"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

const (
	// allowanceBytes is the control traffic that each of an account's two allowances pays for.
	allowanceBytes = quote.ControlAllowance / 2
	// cleanupRequestCount is the number of store requests that are kept back for each FinishTask.
	cleanupRequestCount = 32
)

// RentalPricing holds the prices and leases at which all jobs of a cluster rent gateways.
type RentalPricing struct {
	network *profile.Profile
	// Lease is the usual prepaid VM time. If isLeaseFixed, every lease has that length.
	Lease        time.Duration
	isLeaseFixed bool
	// ControlPrice is the price of a byte from a coordinator to a gateway.
	ControlPrice units.USDPerGB
	Allowances   ledger.Allowances
	rental       Rental
}

// NewRentalPricing returns the pricing of a cluster. A fixedLease of zero derives leases from the boot time and the
// slack.
func NewRentalPricing(network *profile.Profile, fixedLease time.Duration) *RentalPricing {
	pricing := &RentalPricing{network: network, Lease: fixedLease, isLeaseFixed: fixedLease > 0}
	if !pricing.isLeaseFixed {
		pricing.Lease = quote.ChooseLease(network)
	}
	pricing.ControlPrice = network.HighestPrice(profile.ControlRegion)
	allowance := pricing.ControlPrice.ComputeCost(allowanceBytes)
	pricing.Allowances = ledger.Allowances{Control: allowance, Closing: allowance}
	return pricing
}

// CoverFilters returns the pricing of a job whose gateways receive the destination filters of spec.
func (t RentalPricing) CoverFilters(spec *hopcopyv1.JobSpec) *RentalPricing {
	t.Allowances.Filter = t.ControlPrice.ComputeCost(quote.ComputeFilterTraffic(spec))
	return &t
}

// SelectVMTypes returns the pricing of a job that rents other VM types in the regions that types names.
func (t RentalPricing) SelectVMTypes(types map[string]string) *RentalPricing {
	t.network = t.network.SelectVMTypes(types)
	return &t
}

// GetProfile returns the profile, with the selected VM types.
func (t *RentalPricing) GetProfile() *profile.Profile { return t.network }

// GetRegion returns the named region. One that has left the profile has no VMs.
func (t *RentalPricing) GetRegion(name string) profile.Region {
	region, err := t.network.LookupRegion(name)
	if err != nil {
		return profile.Region{Name: name}
	}
	return region
}

// ComputeOpeningCost returns what starting one gateway in region commits.
func (t *RentalPricing) ComputeOpeningCost(region string) units.Money {
	lease, allowances := t.chooseVMTerms(region, 0)
	return ledger.ComputeOpeningCost(t.GetRegion(region), lease, allowances)
}

// computeRentalCost returns the cost of one gateway in each distinct region and a few store requests.
func (t *RentalPricing) computeRentalCost(regions []string) (cost units.Money) {
	for index, region := range regions {
		cost += t.GetRegion(region).ComputeStoreCost(0, cleanupRequestCount, 0)
		if !slices.Contains(regions[:index], region) {
			cost += t.ComputeOpeningCost(region) + t.Allowances.Filter
		}
	}
	return cost
}

// ComputeCleanupCost returns what a cancel needs after the job has paused.
func (t *RentalPricing) ComputeCleanupCost(spec *hopcopyv1.JobSpec) units.Money {
	regions := spec.ListDestinationRegions()
	if spec.GetSelection().RestoresArchives() && storeurl.GetFeatures(spec.GetSource().GetUrl()).RestoresByCopying {
		regions = spec.ListLocationRegions()
	}
	return t.computeRentalCost(regions) + t.rental.Coordinator.CancelCost
}

// computeReleaseCost bounds the store requests that release the claims of a listing.
// It is part of RestartCostModel.EstimateFinishCost, which each stated cap includes.
func (t *RentalPricing) computeReleaseCost(spec *hopcopyv1.JobSpec) (cost units.Money) {
	readCount, writeCount := quote.CountClaimRequests(spec)
	for _, region := range spec.ListDestinationRegions() {
		cost += t.GetRegion(region).ComputeStoreCost(readCount, writeCount, 0)
	}
	return cost
}

// ComputeCleanupMargin returns the part of the cleanup cost that the refund of the endpoints' leases does not cover.
func (t *RentalPricing) ComputeCleanupMargin(spec *hopcopyv1.JobSpec) units.Money {
	margin := t.ComputeCleanupCost(spec)
	for _, region := range spec.ListEndpointRegions() {
		margin -= t.GetRegion(region).VMPrice.ComputeCost(t.Lease) + t.Allowances.Sum()
	}
	return max(margin, 0)
}

// ComputeMinBudget returns what a job needs to do anything at all.
func (t *RentalPricing) ComputeMinBudget(spec *hopcopyv1.JobSpec) units.Money {
	return t.computeRentalCost(spec.ListLocationRegions())
}
