package allocation

import "sort"

// A pool is the quota of one region, or the account-wide quota of one provider.
type pool struct {
	quota int
	// guaranteedCount sums the guarantees of claims. It never exceeds quota.
	guaranteedCount int
	// withheldCount is the surplus that high-priority jobs compete for.
	withheldCount int
	// reservedCount is kept from the queued jobs that follow. Running jobs may use it as surplus.
	reservedCount int
	// freeCount is what no job holds or is about to rent.
	freeCount int
	// orderedCount is what the jobs so far would hold if each had started in its turn.
	orderedCount int
	claims       []*claim
}

// A claim is one job's part of a pool.
type claim struct {
	job *Allocation
	// guarantee does not depend on the other jobs' targets. The job competes for a surplus up to target.
	guarantee, target int
	// relayCount is the part of guarantee that a high-priority job may plan to take.
	relayCount int
	// rentable is what the job holds, plus the free VMs that are set aside for it.
	rentable int
}

// countLimit returns what job would get of the pool if its target had no bound. VMs beyond the guarantees go to the
// highest priority, then to the job that has the fewest, and then to the earliest in the queue.
func (p *pool) countLimit(job *Allocation) int {
	isAboveLimit := func(count int) bool {
		total := count
		for _, other := range p.claims {
			guarantee, surplusLimit := other.guarantee, other.target
			switch priority := other.job.demand.Priority; {
			case other.job == job:
				continue
			case priority < job.demand.Priority:
				surplusLimit = 0
				if job.demand.Priority == PriorityHigh {
					guarantee -= other.relayCount
				}
			case priority > job.demand.Priority:
			case other.job.queueIndex < job.queueIndex:
				surplusLimit = count
			default:
				surplusLimit = count - 1
			}
			total += max(guarantee, min(other.target, surplusLimit))
		}
		return total > p.quota
	}
	return max(sort.Search(p.quota+1, isAboveLimit)-1, job.getClaim(p).guarantee)
}

// setAside makes free VMs rentable for c until it has count.
func (p *pool) setAside(c *claim, count int) {
	addedCount := max(min(count-c.rentable, p.freeCount), 0)
	c.rentable += addedCount
	p.freeCount -= addedCount
}

// regionPools are the pools from which a VM of one region is taken. provider is nil without an account-wide quota.
type regionPools struct{ region, provider *pool }

// A poolTable creates each pool at its first use, because most regions have no job.
type poolTable struct {
	quotas    Quotas
	regions   map[string]regionPools
	providers map[string]*pool
}

func newPoolTable(quotas Quotas) *poolTable {
	return &poolTable{quotas: quotas, regions: map[string]regionPools{}, providers: map[string]*pool{}}
}

func (t *poolTable) getPools(region string) regionPools {
	pools, exists := t.regions[region]
	if !exists {
		quota := t.quotas[region]
		if quota.ProviderMaxVMs > 0 && t.providers[quota.Provider] == nil {
			t.providers[quota.Provider] = &pool{quota: quota.ProviderMaxVMs, freeCount: quota.ProviderMaxVMs}
		}
		pools = regionPools{&pool{quota: quota.MaxVMs, freeCount: quota.MaxVMs}, t.providers[quota.Provider]}
		t.regions[region] = pools
	}
	return pools
}

// A need is a number of VMs from one pool. region is the first that they are for.
type need struct {
	*pool
	count  int
	region string
}

// addNeed returns needs plus count VMs of region.
func (t *poolTable) addNeed(needs []need, region string, count int) []need {
	pools := t.getPools(region)
nextPool:
	for _, p := range [...]*pool{pools.region, pools.provider} {
		for index := range needs {
			if needs[index].pool == p {
				needs[index].count += count
				continue nextPool
			}
		}
		if p != nil {
			needs = append(needs, need{p, count, region})
		}
	}
	return needs
}

// listNeeds returns the needs of one VM in each of regions.
func (t *poolTable) listNeeds(regions ...string) []need {
	needs := make([]need, 0, len(regions))
	for _, region := range regions {
		needs = t.addNeed(needs, region, 1)
	}
	return needs
}

// sumNeeds returns the needs of counts, in no particular order.
func (t *poolTable) sumNeeds(counts map[string]int) (needs []need) {
	for region, count := range counts {
		needs = t.addNeed(needs, region, count)
	}
	return needs
}
