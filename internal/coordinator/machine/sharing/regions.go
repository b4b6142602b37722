// Package sharing divides the VM quotas of regions and providers among concurrent jobs.
package sharing

import (
	"fmt"
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

// rank orders the jobs that compete for a region's VMs.
type rank int

const (
	// rankOrdinary jobs share a region evenly.
	rankOrdinary rank = iota
	// rankFloor jobs keep the VMs that they were admitted on, and leave each earlier ordinary job one VM per endpoint.
	rankFloor
	// rankHigh jobs take what they need from ordinary jobs.
	rankHigh
)

// Job is one job's demand for VMs.
type Job struct {
	ID   string
	Spec *hopcopyv1.JobSpec
	// Targets holds the number of VMs that the job needs in each region.
	Targets map[string]int
	// CountHeld returns the VMs of a region that the job has rented or claimed.
	CountHeld func(region string) int
	// IsUrgent is set if ordinary jobs give up their last VM in a region for this one.
	IsUrgent bool
	// IsCleanup is set for a canceled or failed job. It is urgent, and takes one VM per region from high-priority jobs too.
	IsCleanup bool
	// LacksAccountQuota is set if the job is urgent, and waits for an account-wide quota that no preemption frees.
	LacksAccountQuota bool
	// LacksEndpointQuota is set if the job has no gateway, and other jobs keep a VM that one of its endpoints needs.
	LacksEndpointQuota bool
	// KeepsTargets is set for an admitted floor and for a cleanup. Any other job takes no VM from an admitted floor.
	KeepsTargets bool
	// KeepsLastVMs, which may be nil, reports whether the job is working and its cap pays for no restart.
	KeepsLastVMs func() bool
}

func (j Job) getRank() rank {
	switch {
	case j.Spec.HighPriority:
		return rankHigh
	case j.Spec.HasFloor():
		return rankFloor
	default:
		return rankOrdinary
	}
}

// Share is what the active jobs leave to one job in each region.
type Share struct {
	Job Job
	// ActiveJobs is in submit order, and may include Job.
	ActiveJobs []Job
	// GetVMLimit returns the number of VMs that all jobs together can rent in a region.
	GetVMLimit func(region string) int
	// CanRestart reports whether the cap of Job pays for giving up its VMs.
	CanRestart func() bool
}

// countReservedVMs returns the VMs of region that other may keep. evenShare is its part of an even division.
func (s Share) countReservedVMs(other Job, region string, evenShare int) int {
	demand := other.Targets[region]
	if s.Job.KeepsTargets && s.Job.Spec.HasFloor() && !other.KeepsTargets {
		demand = min(demand, other.CountHeld(region))
	}
	if evenShare == 0 && other.Spec.IsEndpointRegion(region) && !s.Job.Spec.IsEndpointRegion(region) {
		evenShare = min(other.CountHeld(region), 1) // No job gives up the last VM of an endpoint for a relay.
	}
	switch {
	case other.Spec.HasFloor() || other.getRank() > s.Job.getRank():
		return demand
	case other.getRank() == s.Job.getRank():
		return min(demand, evenShare)
	case other.Spec.IsEndpointRegion(region):
		return min(demand, evenShare, 1)
	default:
		return 0
	}
}

// CountFairShareVMs returns the VMs of region that the job may plan for. The other jobs will give them up.
func (s Share) CountFairShareVMs(region string) int {
	limit := s.GetVMLimit(region)
	if len(s.ActiveJobs) < 2 {
		return limit
	}
	isRelay := !s.Job.Spec.IsEndpointRegion(region)
	users := slices.DeleteFunc(slices.Clone(s.ActiveJobs), func(other Job) bool {
		// A job that cannot start takes no relay, because the job that it waits for may need that relay to finish.
		return other.ID != s.Job.ID && (other.Targets[region] == 0 || isRelay && other.LacksEndpointQuota)
	})
	count := limit
	for index, other := range users {
		if other.ID != s.Job.ID {
			count -= s.countReservedVMs(other, region, (limit+len(users)-1-index)/len(users))
		}
	}
	// A resumed floor has not been admitted beside this one. Only a cleanup takes a VM that an admitted floor holds.
	isCleanup := func(other Job) bool { return other.IsCleanup }
	if s.Job.KeepsTargets && s.Job.Spec.HasFloor() && !slices.ContainsFunc(users, isCleanup) {
		count = max(count, min(s.Job.CountHeld(region), limit))
	}
	return max(count, 0)
}

// needsFirstVM reports whether the job needs region as an endpoint, and holds no VM there.
func (j Job) needsFirstVM(region string) bool {
	return j.Targets[region] > 0 && j.Spec.IsEndpointRegion(region) && j.CountHeld(region) == 0
}

// IsOrdinary reports whether the job gives up its last VMs for any urgent one.
func (j Job) IsOrdinary() bool { return j.getRank() == rankOrdinary && !j.IsUrgent }

// IsPreemptibleBy reports whether the job gives up its last VMs for other.
func (j Job) IsPreemptibleBy(other Job) bool {
	return other.IsUrgent && j.IsOrdinary() || other.IsCleanup && !j.IsCleanup && !j.Spec.HasFloor()
}

// countVMsBesideFloors returns the VMs of region that the jobs with a floor leave, unless they are urgent.
func (s Share) countVMsBesideFloors(region string) int {
	count := s.GetVMLimit(region)
	for _, other := range s.ActiveJobs {
		if other.Spec.HasFloor() && !other.IsUrgent {
			count -= other.Targets[region]
		}
	}
	return count
}

// countUnreservedVMs returns what remains of countVMsBesideFloors once each urgent job that needs region has one VM.
func (s Share) countUnreservedVMs(region string) int {
	count := s.countVMsBesideFloors(region)
	for _, other := range s.ActiveJobs {
		if other.IsUrgent {
			count -= min(other.Targets[region], 1)
		}
	}
	return count
}

// countObtainableVMs returns what remains of countVMsBesideFloors for urgent beside the VMs that other urgent jobs
// hold and keep from it: all of them for a job with a floor, otherwise one. A preemptible job that cannot restart also
// keeps one at each of its endpoints.
func (s Share) countObtainableVMs(urgent Job, region string) int {
	count := s.countVMsBesideFloors(region)
	for _, other := range s.ActiveJobs {
		switch {
		case other.IsPreemptibleBy(urgent):
			if other.Spec.IsEndpointRegion(region) && other.CountHeld(region) > 0 &&
				other.KeepsLastVMs != nil && other.KeepsLastVMs() {
				count--
			}
		case !other.IsUrgent || other.ID == urgent.ID:
		case other.Spec.HasFloor():
			count -= other.CountHeld(region)
		default:
			count -= min(other.CountHeld(region), 1)
		}
	}
	return count
}

// YieldsTo reports whether the job gives way to other, which is urgent and could run if the ordinary jobs made room.
func (s Share) YieldsTo(other Job) bool {
	return s.Job.IsPreemptibleBy(other) && !other.LacksAccountQuota &&
		!slices.ContainsFunc(other.Spec.ListEndpointRegions(), func(endpoint string) bool {
			return other.Targets[endpoint] > 0 && s.countObtainableVMs(other, endpoint) < 1
		}) && s.CanRestart()
}

func (s Share) canPreempt(other Job, region string) bool {
	return s.YieldsTo(other) && other.needsFirstVM(region)
}

// FindPreemptor returns the ID of an urgent job for which the job must give up its last VM in an endpoint
// region, or "". Ordinary jobs give way before high-priority ones, and of each kind those that were submitted last.
func (s Share) FindPreemptor() string {
	for _, urgent := range s.ActiveJobs {
		for _, region := range s.Job.Spec.ListEndpointRegions() {
			if s.canPreempt(urgent, region) && s.Job.CountHeld(region) > 0 && s.mustReleaseLastVM(region) {
				return urgent.ID
			}
		}
	}
	return ""
}

// mustReleaseLastVM reports whether region lacks a VM for an urgent job even if the jobs that give way first do so.
func (s Share) mustReleaseLastVM(region string) bool {
	if s.Job.IsOrdinary() {
		return s.countEarlierHolders(region, Job.IsOrdinary) >= s.countUnreservedVMs(region)
	}
	isHighPriority := func(other Job) bool { return !other.IsOrdinary() && other.IsPreemptibleBy(Job{IsCleanup: true}) }
	count := s.countVMsBesideFloors(region)
	for _, other := range s.ActiveJobs {
		switch {
		case other.IsUrgent && other.Spec.HasFloor() && !other.IsCleanup:
			count -= other.CountHeld(region)
		case other.IsCleanup:
			count -= min(other.Targets[region], 1)
		}
	}
	return s.countEarlierHolders(region, isHighPriority) >= count
}

// countEarlierHolders counts the jobs before this one that match isCounted, and hold a VM of region as an endpoint.
func (s Share) countEarlierHolders(region string, isCounted func(Job) bool) (count int) {
	for _, other := range s.ActiveJobs {
		if other.ID == s.Job.ID {
			break
		}
		if isCounted(other) && other.Spec.IsEndpointRegion(region) && other.CountHeld(region) > 0 {
			count++
		}
	}
	return count
}

// CountAvailableVMs returns the limit of region less what other jobs hold now, or are about to preempt.
func (s Share) CountAvailableVMs(region string) int {
	count := s.GetVMLimit(region)
	for _, other := range s.ActiveJobs {
		if other.ID != s.Job.ID {
			count -= other.CountHeld(region)
		}
		if s.canPreempt(other, region) {
			count--
		}
	}
	return max(count, 0)
}

// DescribeCompetitor returns a suffix for the refusal of a floor, which names a job that keeps VMs from it, or "".
func (s Share) DescribeCompetitor() string {
	for _, other := range s.ActiveJobs {
		for _, region := range s.Job.Spec.ListEndpointRegions() {
			count := other.Targets[region]
			if other.ID != s.Job.ID && count > 0 && s.Job.Spec.HasFloor() && other.getRank() >= rankFloor {
				return fmt.Sprintf("; job %s holds %d of the %d VMs in %s", other.ID, count, s.GetVMLimit(region), region)
			}
		}
	}
	return ""
}
