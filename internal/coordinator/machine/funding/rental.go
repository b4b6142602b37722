package funding

import (
	"slices"
	"strings"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/ledger"
)

// maxWorkTime bounds what a wrong estimate can tie up in a final lease. Replacing a fleet this often costs about 0.5%.
const maxWorkTime = 6 * time.Hour

// maxStallLeaseCount bounds the time that a lack of progress adds to a final lease, in usual leases.
const maxStallLeaseCount = 8

// Rental describes what a provider bills beyond a lease. Its zero value is a provider that bills nothing more.
// See journal/termination-times.md.
type Rental struct {
	// IsLeaseFinal means that a VM's termination time is fixed at its start.
	IsLeaseFinal bool
	// ShutdownTime is how long a VM may be billed after its lease.
	ShutdownTime time.Duration
	// BootBytes is what each VM downloads from a coordinator.
	BootBytes units.Bytes
	// RentedProviders is empty unless the cluster also has a pool. The fields above then apply only to the regions
	// with these prefixes.
	RentedProviders []string
	// Coordinator has no name unless the coordinator's own VM is rented for a job.
	Coordinator CoordinatorRental
}

// IsPoolRegion reports whether the gateways of region run on the pool of a cluster that also rents VMs.
func (r Rental) IsPoolRegion(region string) bool {
	provider, _, _ := strings.Cut(region, ":")
	return len(r.RentedProviders) > 0 && !slices.Contains(r.RentedProviders, provider)
}

// CoordinatorRental is a coordinator's VM, which one job pays for in full.
type CoordinatorRental struct {
	// Name stands for the region in the job's bill.
	Name string
	Cost units.Money
	// PayerID is the job for whose cap the VM was rented, or empty for a new job. While it is active, no other job pays.
	PayerID string
	// StartTime precedes every spend limit record that this coordinator and its predecessors issue.
	StartTime time.Time
	// PauseTime leaves the jobs enough time to release their gateways.
	PauseTime time.Time
	// EndTime is the latest time until which the VM is billed.
	EndTime time.Time
	// ComputeNextCost returns what the coordinator of a rerun adds to a cap.
	ComputeNextCost func(maxCost units.Money) units.Money
	// CancelCost is the least that the coordinator of a later cancel costs.
	CancelCost units.Money
	// WaitPrice is what further coordinators and standbys cost a job that outlasts this one.
	WaitPrice units.USDPerHour
	// ExternalSpend is what the jobs of the cluster's other work stores have spent of the monthly budget, by month.
	ExternalSpend map[string]units.Money
	// ExternalEndedJobIDs are the jobs of those work stores that have ended.
	ExternalEndedJobIDs []string
	// WorkStoreURLs are the work stores of the cluster, which no destination may overlap.
	WorkStoreURLs []string
	// PendingEvents holds, by job ID, the request bodies that the renting client could not deliver to the webhook.
	PendingEvents map[string][][]byte
	// Standby has no name unless a job is to pay for another VM.
	Standby StandbyCharge
	// Takeover has no message for the first coordinator of its jobs.
	Takeover Takeover
}

// StandbyCharge prepays the VM of a standby coordinator, which is rented once the bill of that job has it.
type StandbyCharge struct {
	Name, JobID string
	Cost        units.Money
	// EndTime is the latest time until which the VM is billed.
	EndTime time.Time
}

// Takeover describes how a coordinator has succeeded another.
type Takeover struct {
	Time time.Time
	// Message is that of an event, and unique.
	Message   string
	IsPlanned bool
	// HasExactState means that the records hold every commit of the predecessor, which can commit no more.
	HasExactState bool
}

// AddNextCost returns a cap that also covers the coordinator of a rerun, if requiredCost is stated.
func (r CoordinatorRental) AddNextCost(requiredCost units.Money) units.Money {
	if r.Name == "" || requiredCost == 0 {
		return requiredCost
	}
	return min(requiredCost+r.ComputeNextCost(requiredCost), units.MaxMoney)
}

// ChargeCost settles cost. If it cannot yet, it reports false and keeps that amount from grants and new gateways.
func (b *Budget) ChargeCost(cost units.Money) bool {
	isCharged := b.requestCommitment(cost) && b.ledger.Charge(cost)
	if !isCharged {
		b.reserve += cost
	}
	return isCharged
}

// ApplyRental returns the pricing of a cluster whose provider bills as rental says.
func (t RentalPricing) ApplyRental(rental Rental) *RentalPricing {
	t.rental = rental
	t.Allowances.VM = ledger.VMTerms{
		IsLeaseFinal: rental.IsLeaseFinal,
		ShutdownTime: rental.ShutdownTime,
		BootCost:     t.ControlPrice.ComputeCost(rental.BootBytes),
	}
	return &t
}

// chooseVMTerms returns the lease and the allowances of a new gateway in region.
func (t *RentalPricing) chooseVMTerms(region string, workTime time.Duration) (time.Duration, ledger.Allowances) {
	if !t.rental.IsPoolRegion(region) {
		return t.Lease + workTime, t.Allowances
	}
	allowances := t.Allowances
	allowances.VM = ledger.VMTerms{}
	return t.Lease, allowances
}

// ComputeQuotedLease returns the VM time that a quote must reserve for each VM, or zero if the lease is automatic.
func (t *RentalPricing) ComputeQuotedLease() time.Duration {
	if !t.isLeaseFixed {
		return 0
	}
	return t.Lease + t.Allowances.VM.ShutdownTime
}

// ComputeLongestLease bounds the time for which a gateway can go on spending without a coordinator.
func (t *RentalPricing) ComputeLongestLease() time.Duration {
	switch {
	case t.Allowances.VM.IsLeaseFinal:
		return t.Lease + maxWorkTime
	case t.isLeaseFixed:
		return t.Lease
	default:
		return max(t.Lease, maxAutonomousLease)
	}
}

// chooseWorkTime returns the time that a new VM's lease has in addition to the usual one.
func chooseWorkTime(b *Budget) time.Duration {
	switch {
	case !b.pricing.Allowances.VM.IsLeaseFinal:
		return max(computeLatencyLease(b)-b.pricing.Lease, 0)
	case b.Stage == Copying:
		// A chunk that takes longer than a lease is lost with each VM, so leases grow while nothing is delivered.
		stallTime := min(2*b.TimeSinceProgress, maxStallLeaseCount*b.pricing.Lease)
		return min(b.RemainingTime+stallTime, maxWorkTime)
	default:
		// The duration of a listing is unknown, so its leases grow each time that one runs out.
		return min(b.ForecastTime+2*b.fleet.GetLongestExpiredLease(), maxWorkTime)
	}
}

// assessFinalLease removes from refundableCost the part of a final lease that the remaining cost already includes.
func assessFinalLease(b *Budget, account *ledger.Account) {
	unusedTime := account.ComputeUnusedLease()
	includedCost := account.VMPrice().ComputeCost(min(unusedTime, b.RemainingTime))
	b.refundableCost -= min(includedCost, account.ComputeRefundableCost())
	b.ExcessLeaseCost += account.VMPrice().ComputeCost(max(unusedTime-b.RemainingTime-b.pricing.Lease, 0))
}
