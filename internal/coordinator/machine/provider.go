package machine

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/coordinator/machine/allocation"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/provision"
)

// orphanRetryInterval separates the attempts to stop a VM that no job knows.
const orphanRetryInterval = 5 * time.Second

// providerView holds what the provisioner has reported about all jobs' VMs, and passes it to their fleets.
type providerView struct {
	pricing *funding.RentalPricing
	clock   *policy.Clock
	table   *jobTable
	output  *Output

	// failure is set while the provider cannot list VMs. Starts would then fail with an unknown outcome.
	failure error
	// vmCounts is nil unless the provider states how many VMs each region has.
	vmCounts      map[string]int
	orphanRetries map[string]time.Time
	// inheritedOrphanIDs are the orphans of the first listing with a VM that are still listed. It is nil before that one.
	inheritedOrphanIDs []string
	quotas             allocation.Quotas
	// isAllocationStale is set when quotas or the demand of a job has changed.
	isAllocationStale bool
	// hasChangedTraits makes the allocation stale at the next Flush.
	hasChangedTraits bool
}

func (p *providerView) updateQuotas() {
	p.quotas = allocation.Quotas{}
	for _, region := range p.pricing.GetProfile().Regions {
		quota := allocation.Quota{MaxVMs: region.MaxVMs, Provider: region.Provider, ProviderMaxVMs: region.ProviderMaxVMs}
		if p.vmCounts != nil {
			quota.MaxVMs = min(quota.MaxVMs, p.vmCounts[region.Name])
		}
		p.quotas[region.Name] = quota
	}
	p.isAllocationStale = true
}

// getVMLimit returns the number of VMs that all jobs together can rent in a region.
func (p *providerView) getVMLimit(region string) int { return p.quotas[region].MaxVMs }

// lacksHosts reports whether the provider states that it has no VM in region.
func (p *providerView) lacksHosts(region string) bool {
	return p.vmCounts != nil && p.vmCounts[region] == 0
}

func (p *providerView) describeShortage(region string) string {
	if limit := p.getVMLimit(region); limit > 0 {
		return fmt.Sprintf("other jobs use all %d", limit)
	}
	if p.pricing.GetRegion(region).MaxVMs == 0 {
		return "the coordinator allows none, by its restrictions of regions and countries, or by max_vms"
	}
	return "the provider has none"
}

// HandleStartResult applies the result of Provisioner.StartGateway.
func (p *providerView) HandleStartResult(gatewayID string, err error) {
	if g, exists := p.table.lookupGateway(gatewayID); exists {
		endHandover(p.table, g.Gateway, err == nil)
		g.job.fleet.Provider.ApplyStartResult(g.Gateway, err, p.vmCounts != nil)
	}
}

// HandleStopConfirmation records that the provider no longer bills a VM.
func (p *providerView) HandleStopConfirmation(gatewayID string) {
	if g, exists := p.table.lookupGateway(gatewayID); exists {
		removeLostWriter(g.job, gatewayID)
		g.job.fleet.Provider.ConfirmStop(g.Gateway)
		return
	}
	for _, j := range p.table.jobs {
		removeLostWriter(j, gatewayID)
	}
}

// HandleProviderFailure records that Provisioner.ListGateways failed. No VM is started until it succeeds.
func (p *providerView) HandleProviderFailure(err error) { p.failure = err }

// HandleCapacity limits plans and starts to the VMs that the provider has in each region.
func (p *providerView) HandleCapacity(vmCounts map[string]int) {
	if (vmCounts == nil) != (p.vmCounts == nil) || !maps.Equal(vmCounts, p.vmCounts) {
		p.vmCounts = maps.Clone(vmCounts)
		p.updateQuotas()
	}
}

// HandleGatewayList applies the result of a Provisioner.ListGateways call that began at requestTime.
func (p *providerView) HandleGatewayList(requestTime time.Time, gatewayIDs []string) {
	isListed := make(map[string]bool, len(gatewayIDs))
	orphanRetries := map[string]time.Time{}
	isOwned := make(map[string]bool, len(p.table.gatewaysByID))
	for id := range p.table.gatewaysByID {
		isOwned[provision.GetVMName(id)] = true
	}
	for _, id := range gatewayIDs {
		isListed[provision.GetVMName(id)] = true
		if isOwned[provision.GetVMName(id)] {
			continue
		}
		orphanRetries[id] = p.orphanRetries[id]
		if now := p.clock.Now(); !now.Before(orphanRetries[id]) {
			orphanRetries[id] = now.Add(orphanRetryInterval)
			p.output.Stops = append(p.output.Stops, id)
			p.output.requireCommit() // To a deposed leader, its successor's gateways look like orphans.
		}
	}
	p.orphanRetries = orphanRetries
	p.failure = nil
	p.trackInheritedOrphans(isListed)
	for _, j := range p.table.jobs {
		if len(j.fleet.Gateways()) > 0 {
			j.fleet.Provider.ApplyListing(requestTime, isListed)
			j.needsReconcile = true
		}
	}
}

// trackInheritedOrphans lifts the limits that refused starts have set, once the VMs of forgotten gateways no longer
// occupy the quotas.
func (p *providerView) trackInheritedOrphans(isListed map[string]bool) {
	if p.inheritedOrphanIDs == nil && len(isListed) > 0 {
		p.inheritedOrphanIDs = slices.AppendSeq([]string{}, maps.Keys(p.orphanRetries))
	}
	if len(p.inheritedOrphanIDs) == 0 {
		return
	}
	p.inheritedOrphanIDs = slices.DeleteFunc(p.inheritedOrphanIDs,
		func(id string) bool { return !isListed[provision.GetVMName(id)] })
	if len(p.inheritedOrphanIDs) == 0 {
		for _, j := range p.table.listActiveJobs() {
			j.fleet.Regions.ForgetShortages()
			j.controller.isStale = true
		}
	}
}
