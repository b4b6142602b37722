package allocation

import "slices"

// chooseVictims returns candidates without whose guarantees needs fit, or nil if there are none. It prefers the
// earlier candidates, and includes no job that is not needed.
func chooseVictims(
	needs []need, countFree func(*pool) int, candidates []*Allocation, canYield func(*Allocation) bool,
) (victims []*Allocation) {
	isSufficient := func(jobs []*Allocation) bool {
		return findShortage(needs, func(p *pool) int {
			count := countFree(p)
			for _, job := range jobs {
				count += job.getClaim(p).guarantee
			}
			return count
		}) == nil
	}
	for _, job := range candidates {
		if job.Status == StatusGranted && canYield(job) {
			victims = append(victims, job)
		}
	}
	if len(victims) == 0 || !isSufficient(victims) {
		return nil
	}
	for index := len(victims) - 1; index >= 0; index-- {
		if others := slices.Concat(victims[:index], victims[index+1:]); isSufficient(others) {
			victims = others
		}
	}
	return victims
}

// releaseVMs withdraws the guarantees and the targets of job. Its VMs occupy their quotas until they have stopped.
func releaseVMs(job *Allocation, verdict Verdict) {
	job.Verdict = verdict
	for p, c := range job.claims {
		p.guaranteedCount -= c.guarantee
		c.guarantee, c.relayCount, c.target = 0, 0, 0
	}
}

func (a *Allocation) isBlocked() bool {
	return a.Status == StatusGranted && len(a.missingEndpoints)+len(a.missingRelays) > 0
}

// resolveBlockedJobs ends the waits of running jobs for each other. A stalled job that lacks a region gives way to
// another such job that ranks higher or cannot restart. One that still lacks an endpoint returns to the queue. Any
// other waits, and precedes all queued jobs.
func (a *allocator) resolveBlockedJobs() {
	for _, job := range a.running {
		if !job.isBlocked() {
			continue
		}
		regions := slices.Concat(job.missingEndpoints, job.missingRelays)
		needs := a.pools.listNeeds(regions...)
		if job.demand.IsStalled && findShortage(needs, countUnguaranteed) != nil {
			for _, victim := range chooseVictims(needs, countUnguaranteed, a.yielding, func(other *Allocation) bool {
				return other.isBlocked() && other.demand.IsStalled && (compareRank(job, other) < 0 || !job.demand.CanRestart)
			}) {
				releaseVMs(victim, Verdict{Status: StatusPreempted, PreemptorID: job.demand.ID})
			}
		}
		short := findShortage(a.pools.listNeeds(job.missingEndpoints...), countUnguaranteed)
		switch {
		case a.grantVMs(job, regions...):
			job.missingEndpoints, job.missingRelays = nil, nil
		case short != nil && job.demand.IsStalled && job.demand.CanRestart:
			releaseVMs(job, Verdict{Status: StatusBlocked, ShortRegion: short.region})
		}
	}
	for _, job := range a.running {
		if job.isBlocked() {
			reserveVMs(a.pools.listNeeds(slices.Concat(job.missingEndpoints, job.missingRelays)...))
		}
	}
}
