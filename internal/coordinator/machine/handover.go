package machine

import (
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/storage"
	"github.com/hopcopy/hopcopy/internal/provision"
)

const (
	// maxHandoverBillingIncrement bounds what rounding adds to the bills of the jobs that share a VM.
	maxHandoverBillingIncrement = time.Second
	// A VM with a final lease is passed on while 1/minLeaseDivisor of the usual lease remains, to a job whose cap has
	// replacementBudgetFactor times the cost of its first leases left.
	minLeaseDivisor         = 4
	replacementBudgetFactor = 3
)

// mayPassVM reports whether a VM of j in region may later serve another job. A relay is not trusted with the keys of
// the next job. Under an account-wide quota, an idle VM would keep the jobs of other regions waiting.
func mayPassVM(j *job, region string) bool {
	described := j.pricing.GetRegion(region)
	return j.cluster.config.PassesVMs && !j.cluster.config.UsesHostPool && j.getSpec().IsEndpointRegion(region) &&
		described.ProviderMaxVMs == 0 &&
		described.VMBillingIncrement <= maxHandoverBillingIncrement
}

// offerVM keeps the VM of g, which has stopped in order, if a queued job needs its region and j can spare its idle time.
// The allocator counts an offered VM as free. See journal/warm-vms.md.
func offerVM(j *job, g *fleet.Gateway) {
	c := j.cluster
	isAffordable := j.record.Phase == phaseRelease && j.record.Outcome.IsTerminal() ||
		j.budget != nil && j.budget.Slack > j.pricing.ComputeOpeningCost(g.Region)
	if mayPassVM(j, g.Region) && c.awaitedRegions[g.Region] && !c.isSuspended && isAffordable {
		g.OfferVM()
		j.storage.AddChanges(storage.Status)
	}
}

// listOffers returns the gateways whose VMs are offered in region, in a deterministic order.
func listOffers(c *cluster, region string) (offers []ownedGateway) {
	for _, j := range c.jobs {
		for _, g := range j.fleet.Gateways() {
			if g.IsOffered() && g.Region == region {
				offers = append(offers, ownedGateway{g, j})
			}
		}
	}
	return offers
}

// findOffer returns the gateway of an offered VM that j can use in region, or nil.
func findOffer(j *job, region string) *fleet.Gateway {
	if j.cluster.config.PassesVMs {
		for _, offered := range listOffers(j.cluster, region) {
			if canUseOffer(j, offered) {
				return offered.Gateway
			}
		}
	}
	return nil
}

// canUseOffer reports whether the VM costs j no more than a new one. With a final lease, it must end within the lease
// of a new VM, and j must have the money and the time to replace it.
func canUseOffer(j *job, offered ownedGateway) bool {
	region, account := j.pricing.GetRegion(offered.Region), offered.Account
	if account.Record().InstanceType != region.InstanceType || account.VMPrice() != region.VMPrice {
		return false
	}
	remaining := account.LeaseDeadline().Sub(j.cluster.clock.Now())
	return !account.IsLeaseFinal() || !j.getSpec().HasFloor() &&
		remaining >= j.pricing.Lease/minLeaseDivisor && remaining <= region.VMBootTime+j.pricing.Lease &&
		j.budget.ComputeUnspent() >= replacementBudgetFactor*j.pricing.ComputeMinBudget(j.getSpec())
}

// withdrawUnusableOffers stops the offered VMs that j cannot use in the regions of launchRequests, and reports whether
// there were any. They occupy quota that the allocator has counted as free.
func withdrawUnusableOffers(j *job, launchRequests fleet.LaunchRequests) (hasWithdrawn bool) {
	if !j.cluster.config.PassesVMs {
		return false
	}
	for _, region := range slices.Concat(launchRequests.First, launchRequests.Further) {
		for _, offered := range listOffers(j.cluster, region) {
			if !canUseOffer(j, offered) {
				offered.WithdrawOffer()
				offered.job.needsReconcile = true
				updateDemand(offered.job)
				hasWithdrawn = true
			}
		}
	}
	return hasWithdrawn
}

// restoreHandovers keeps each VM that a restored gateway may have taken over until that gateway reports or is lost.
// A provisioner that did not pass the VM on would stop it in the name of the previous gateway.
func restoreHandovers(table *jobTable) {
	releasingByVMName := map[string]*fleet.Gateway{}
	for _, g := range table.gatewaysByID {
		if g.State() == fleet.Releasing {
			releasingByVMName[provision.GetVMName(g.ID)] = g.Gateway
		}
	}
	for _, g := range table.gatewaysByID {
		if previous := releasingByVMName[provision.GetVMName(g.ID)]; previous != nil && g.IsBooting() {
			if previous.OfferVM(); previous.IsOffered() {
				g.AcceptOffer(previous)
			}
		}
	}
}

// endHandover closes the account of the gateway whose VM g has taken over, or else lets that VM be stopped.
func endHandover(table *jobTable, g *fleet.Gateway, hasTakenOver bool) {
	previous, exists := table.lookupGateway(g.GetPreviousGatewayID())
	if !exists {
		return
	}
	previous.WithdrawOffer()
	if hasTakenOver {
		previous.job.fleet.Provider.ConfirmStop(previous.Gateway)
	}
	updateDemand(previous.job)
}
