// Package allocation divides the VM quotas of regions and providers among all jobs. It does no I/O and keeps no state.
// See journal/one-allocator.md.
package allocation

import (
	"cmp"
	"maps"
	"slices"
)

// An allocator holds the state of one call of AllocateVMs.
type allocator struct {
	pools *poolTable
	// running and queued are ordered by priority, and then like the demands.
	running, queued []*Allocation
	// yielding holds the running jobs that can restart, in the order in which they give way.
	yielding []*Allocation
	// grants holds each increase of a guarantee, in the order in which free VMs are handed out.
	grants []grant
}

type grant struct {
	pool  *pool
	claim *claim
	count int
}

// AllocateVMs returns the allocation of each of demands, which are in queue order, and which it does not modify.
//
// It guarantees VMs in the order of the steps below, and each step takes only what the earlier ones have left. A job
// that holds no VM gets its minimum fleet whole or not at all. What remains is surplus; see pool.countLimit.
func AllocateVMs(quotas Quotas, demands []*Demand) []*Allocation {
	a := &allocator{pools: newPoolTable(quotas)}
	allocations := a.addJobs(demands)
	a.findJobsInTurn()

	a.grantRunningEndpoints()
	a.startQueuedJobs(func(d *Demand) bool { return d.Priority == PriorityCleanup })
	a.grantFloors(func(d *Demand) map[string]int { return d.Held })
	a.grantRelays(func(d *Demand) bool { return !d.isPreemptible() })
	a.grantFloors(func(d *Demand) map[string]int { return d.Targets })
	a.startQueuedFloors()
	a.startQueuedJobs(func(d *Demand) bool { return d.Priority == PriorityHigh })
	a.withholdHighPriorityTargets()
	a.grantRelays((*Demand).isPreemptible)
	a.resolveBlockedJobs()
	a.startQueuedJobs(func(*Demand) bool { return true })

	a.handOutFreeVMs()
	return allocations
}

func compareRank(a, b *Allocation) int {
	return cmp.Or(cmp.Compare(b.demand.Priority, a.demand.Priority), cmp.Compare(a.queueIndex, b.queueIndex))
}

func (a *allocator) addJobs(demands []*Demand) []*Allocation {
	allocations := make([]*Allocation, len(demands))
	for index, demand := range demands {
		job := &Allocation{demand: demand, queueIndex: index, pools: a.pools}
		allocations[index] = job
		if !demand.isRunning() {
			job.minimum = a.pools.listNeeds(demand.Endpoints...)
			if short := findShortage(job.minimum, func(p *pool) int { return p.quota }); short != nil {
				job.Verdict = Verdict{Status: StatusInfeasible, ShortRegion: short.region}
			} else {
				a.queued = append(a.queued, job)
			}
			continue
		}
		a.running = append(a.running, job)
		a.addTargets(job)
		for _, held := range a.pools.sumNeeds(demand.Held) {
			job.ensureClaim(held.pool).rentable = held.count
			held.freeCount -= held.count
		}
	}
	slices.SortFunc(a.running, compareRank)
	slices.SortFunc(a.queued, compareRank)
	a.yielding = slices.DeleteFunc(slices.Clone(a.running), func(job *Allocation) bool { return !job.demand.CanRestart })
	slices.Reverse(a.yielding)
	return allocations
}

func (a *allocator) addTargets(job *Allocation) {
	job.guarantees = map[string]int{}
	for _, target := range a.pools.sumNeeds(job.demand.Targets) {
		job.ensureClaim(target.pool).target = target.count
	}
}

// findJobsInTurn replays the queue as if no job had overtaken another. A job that would then run reserves its minimum
// fleet, so that later jobs cannot starve it. Any other job waits for an earlier one, and keeps no VM idle.
func (a *allocator) findJobsInTurn() {
	for _, job := range slices.SortedFunc(slices.Values(slices.Concat(a.running, a.queued)), compareRank) {
		needs := job.minimum
		switch {
		case !job.demand.isRunning():
			job.isInTurn = findShortage(needs, func(p *pool) int { return p.quota - p.orderedCount }) == nil
			if !job.isInTurn {
				continue
			}
		case job.demand.KeepsTargets || job.demand.Priority == PriorityHigh:
			needs = a.pools.sumNeeds(job.demand.Targets)
		default:
			needs = a.pools.listNeeds(slices.Collect(maps.Keys(job.demand.Targets))...)
		}
		for _, n := range needs {
			n.orderedCount += n.count
		}
	}
}

// findShortage returns the first of needs that exceeds countFree of its pool, or nil.
func findShortage(needs []need, countFree func(*pool) int) *need {
	for index, n := range needs {
		if n.count > countFree(n.pool) {
			return &needs[index]
		}
	}
	return nil
}

func countUnguaranteed(p *pool) int { return p.quota - p.guaranteedCount - p.withheldCount }

func countUnreserved(p *pool) int { return countUnguaranteed(p) - p.reservedCount }

// grantVMs guarantees job one more VM in each of regions, or in none.
func (a *allocator) grantVMs(job *Allocation, regions ...string) (isGranted bool) {
	needs := a.pools.listNeeds(regions...)
	if findShortage(needs, countUnguaranteed) != nil {
		return false
	}
	for _, region := range regions {
		job.guarantees[region]++
	}
	for _, n := range needs {
		c := job.ensureClaim(n.pool)
		c.guarantee += n.count
		n.guaranteedCount += n.count
		a.grants = append(a.grants, grant{n.pool, c, c.guarantee})
	}
	return true
}

// grantRunningEndpoints lets each running job keep one VM at each endpoint, and then replace those that it has lost.
func (a *allocator) grantRunningEndpoints() {
	for _, job := range a.running {
		for _, region := range job.demand.Endpoints {
			isKept := job.demand.Held[region] > 0 && a.grantVMs(job, region)
			if !isKept && a.hasQuota(region) {
				job.missingEndpoints = append(job.missingEndpoints, region)
			}
		}
	}
	for _, job := range a.running {
		if a.grantVMs(job, job.missingEndpoints...) {
			job.missingEndpoints = nil
		}
	}
}

func (a *allocator) hasQuota(region string) bool { return a.pools.getPools(region).region.quota > 0 }

// grantFloors gives each running admitted floor its targets, up to selectCounts. Held VMs come first, so that a floor
// that is resumed takes none from one that was admitted during its pause.
func (a *allocator) grantFloors(selectCounts func(*Demand) map[string]int) {
	for _, job := range a.running {
		a.grantTargets(job, selectCounts(job.demand))
	}
}

func (a *allocator) startQueuedFloors() {
	for _, job := range a.queued {
		if job.demand.KeepsTargets {
			a.startQueuedJob(job)
			a.grantTargets(job, job.demand.Targets)
		}
	}
}

func (a *allocator) grantTargets(job *Allocation, maxCounts map[string]int) {
	if !job.demand.KeepsTargets || job.Status != StatusGranted {
		return
	}
	for _, region := range slices.Sorted(maps.Keys(maxCounts)) {
		for range min(maxCounts[region], job.demand.Targets[region]) - job.guarantees[region] {
			a.grantVMs(job, region)
		}
	}
}

// grantRelays guarantees the selected running jobs one VM in each relay region. Holders keep theirs.
// Only a job that could be preempted for a queued one loses a relay to it, or two jobs would take turns forever.
func (a *allocator) grantRelays(isSelected func(*Demand) bool) {
	for _, isHeld := range []bool{true, false} {
		for _, job := range a.running {
			if job.Status == StatusGranted && isSelected(job.demand) {
				a.grantJobRelays(job, isHeld)
			}
		}
	}
}

func (a *allocator) grantJobRelays(job *Allocation, isHeld bool) {
	for _, region := range slices.Sorted(maps.Keys(job.demand.Targets)) {
		isDue := job.guarantees[region] == 0 && job.demand.Held[region] > 0 == isHeld &&
			!slices.Contains(job.demand.Endpoints, region) && a.hasQuota(region)
		switch {
		case !isDue:
		case a.grantVMs(job, region):
			for _, n := range a.pools.listNeeds(region) {
				if job.demand.isPreemptible() {
					job.claims[n.pool].relayCount++
				}
			}
		default:
			job.missingRelays = append(job.missingRelays, region)
		}
	}
}

// withholdHighPriorityTargets keeps the surplus that high-priority jobs have planned for from the steps that follow.
func (a *allocator) withholdHighPriorityTargets() {
	for _, job := range slices.Concat(a.running, a.queued) {
		if job.demand.Priority == PriorityHigh && !job.isBlocked() {
			for p, c := range job.claims {
				p.withheldCount += max(c.target-c.guarantee, 0)
			}
		}
	}
}

func (a *allocator) startQueuedJobs(isSelected func(*Demand) bool) {
	for _, job := range a.queued {
		if isSelected(job.demand) {
			a.startQueuedJob(job)
		}
	}
}

// startQueuedJob grants the minimum fleet of job or queues it, unless an earlier step has decided that.
func (a *allocator) startQueuedJob(job *Allocation) {
	if job.Status == StatusQueued || job.guarantees != nil {
		return
	}
	yieldsToJob := func(other *Allocation) bool { return other.demand.yieldsTo(job.demand) }
	if short := findShortage(job.minimum, countUnreserved); short != nil {
		victims := chooseVictims(job.minimum, countUnreserved, a.yielding, yieldsToJob)
		if victims == nil {
			job.Verdict = Verdict{Status: StatusQueued, ShortRegion: short.region}
			if job.isInTurn {
				reserveVMs(job.minimum)
			}
			return
		}
		status := StatusPreempted
		if job.demand.Priority < PriorityHigh {
			status = StatusTimeSliced
		}
		for _, victim := range victims {
			releaseVMs(victim, Verdict{Status: status, PreemptorID: job.demand.ID})
		}
	}
	a.addTargets(job)
	a.grantVMs(job, job.demand.Endpoints...)
}

func reserveVMs(needs []need) {
	for _, n := range needs {
		n.reservedCount += n.count
	}
}

// handOutFreeVMs sets aside the VMs that no job holds, first for the guarantees. A job stays queued until the VMs of
// its whole minimum fleet have been released.
func (a *allocator) handOutFreeVMs() {
	for _, g := range a.grants {
		g.pool.setAside(g.claim, min(g.count, g.claim.guarantee))
	}
	for _, job := range slices.Concat(a.running, a.queued) {
		for p, c := range job.claims {
			if p.freeCount > 0 && c.rentable < c.target {
				p.setAside(c, min(c.target, p.countLimit(job)))
			}
		}
	}
	for _, job := range a.queued {
		if job.Status != StatusGranted {
			continue
		}
		if short := findShortage(job.minimum, func(p *pool) int { return job.getClaim(p).rentable }); short != nil {
			job.Verdict = Verdict{Status: StatusQueued, ShortRegion: short.region}
		}
	}
}
