package pool

// The gateway of a host that is cut off runs until its lease ends, and so counts against its region's max_vms.
// All methods of this file require mutex.

import (
	"slices"
	"time"
)

// expireMember removes a host whose stream has ended, unless a newer stream has replaced it.
func (p *Pool) expireMember(m *member) {
	if slices.Contains(p.members, m) && m.getGatewayID() != "" && len(p.lostMembers) < maxHostCount {
		p.lostMembers = append(p.lostMembers, m)
	}
	p.removeMember(m)
}

// forgetLostHost applies the join of a host. If it has restarted, its predecessor's gateway has exited.
func (p *Pool) forgetLostHost(joined *member) {
	isPredecessor := func(m *member) bool {
		return m.region == joined.region && m.state.GetAddress() == joined.state.GetAddress()
	}
	p.lostMembers = slices.DeleteFunc(p.lostMembers, isPredecessor)
	for _, m := range p.members {
		// Its stream may not have ended yet. If it is another host at that address, its next state undoes this.
		if m != joined && isPredecessor(m) {
			m.leaseDeadlineUnixNanos = 0
		}
	}
}

// computeReducedQuotas returns max_vms less the gateways of lost hosts, for each region that has such a gateway.
func (p *Pool) computeReducedQuotas() map[string]int {
	now := time.Now().UnixNano()
	p.lostMembers = slices.DeleteFunc(p.lostMembers, func(m *member) bool { return m.leaseDeadlineUnixNanos <= now })
	quotas := map[string]int{}
	for _, m := range p.lostMembers {
		if _, isKnown := quotas[m.region]; !isKnown {
			region, _ := p.network.LookupRegion(m.region) // addMember has found it.
			quotas[m.region] = region.MaxVMs
		}
		quotas[m.region] = max(quotas[m.region]-1, 0)
	}
	return quotas
}

// isQuotaHeldByLostHosts reports whether another gateway in region would exceed max_vms because of lost hosts.
func (p *Pool) isQuotaHeldByLostHosts(region string) bool {
	quota, isReduced := p.computeReducedQuotas()[region]
	for _, m := range p.members {
		if m.region == region && m.getGatewayID() != "" {
			quota--
		}
	}
	return isReduced && quota <= 0
}
