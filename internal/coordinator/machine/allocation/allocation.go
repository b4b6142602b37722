package allocation

import "slices"

// Status is what a job must do next.
type Status int

const (
	// StatusGranted lets the job rent what is available to it.
	StatusGranted Status = iota
	// StatusQueued means that the job holds no VM, and must rent none until other jobs release theirs.
	StatusQueued
	// StatusInfeasible means that the job holds no VM, and that its minimum fleet exceeds a quota even without other jobs.
	StatusInfeasible
	// StatusPreempted means that the job must release all VMs for PreemptorID.
	StatusPreempted
	// StatusTimeSliced is StatusPreempted for a job that then moves to the end of the queue.
	StatusTimeSliced
	// StatusBlocked means that the job must release all VMs, because other jobs keep the VMs of ShortRegion.
	StatusBlocked
)

// Verdict is the part of an allocation that is not a number of VMs.
type Verdict struct {
	Status      Status
	PreemptorID string
	// ShortRegion is an endpoint at which a queued, infeasible or blocked job gets no VM.
	ShortRegion string
}

// Allocation is one job's part of the quotas. The allocations of one call are not safe for concurrent use.
type Allocation struct {
	Verdict

	demand     *Demand
	queueIndex int
	pools      *poolTable
	claims     map[*pool]*claim
	// minimum holds the needs of the endpoints of a job that is not running.
	minimum []need
	// isInTurn is set if only jobs that are behind this one in the queue keep it from starting.
	isInTurn bool
	// missingEndpoints and missingRelays are the regions in which a running job has no guarantee.
	missingEndpoints, missingRelays []string
	// guarantees counts by region.
	guarantees map[string]int
}

// getClaim returns the zero value if the job has no part of p.
func (a *Allocation) getClaim(p *pool) claim {
	if c := a.claims[p]; c != nil {
		return *c
	}
	return claim{}
}

func (a *Allocation) ensureClaim(p *pool) *claim {
	if a.claims[p] == nil {
		if a.claims == nil {
			a.claims = map[*pool]*claim{}
		}
		a.claims[p] = &claim{job: a}
		p.claims = append(p.claims, a.claims[p])
	}
	return a.claims[p]
}

func (a *Allocation) countAvailable(p *pool) int {
	return min(p.countLimit(a), a.getClaim(p).rentable+max(p.freeCount, 0))
}

// CountLimit returns the VMs of region that the job may plan for. Other jobs will release them.
func (a *Allocation) CountLimit(region string) int {
	if pools, exists := a.pools.regions[region]; exists {
		return pools.region.countLimit(a)
	}
	return a.pools.quotas[region].MaxVMs
}

// CountAvailable returns the VMs of region that the job may hold now.
func (a *Allocation) CountAvailable(region string) int {
	return a.countAvailable(a.pools.getPools(region).region)
}

// CountAccountLimit is CountLimit for all regions of the provider of region. hasQuota is false if that has no bound.
func (a *Allocation) CountAccountLimit(region string) (count int, hasQuota bool) {
	if p := a.pools.getPools(region).provider; p != nil {
		return p.countLimit(a), true
	}
	return 0, false
}

// CountAccountStarts returns the VMs that the job may start now at the provider of region.
// hasQuota is false if that has no bound.
func (a *Allocation) CountAccountStarts(region string) (count int, hasQuota bool) {
	p := a.pools.getPools(region).provider
	if p == nil {
		return 0, false
	}
	count = a.countAvailable(p)
	for heldRegion, heldCount := range a.demand.Held {
		if a.pools.getPools(heldRegion).provider == p {
			count -= heldCount
		}
	}
	return max(count, 0), true
}

// FindCompetitor returns the ID of a job above the ordinary priority that keeps count VMs of region, or "".
func (a *Allocation) FindCompetitor(region string) (id string, count int) {
	claims := a.pools.getPools(region).region.claims
	index := slices.IndexFunc(claims, func(other *claim) bool {
		return other.job != a && other.job.demand.Priority > PriorityOrdinary && other.target > 0
	})
	if index < 0 {
		return "", 0
	}
	return claims[index].job.demand.ID, claims[index].target
}
