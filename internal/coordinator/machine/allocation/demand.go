package allocation

import (
	"maps"
	"slices"
)

// Quota bounds the VMs that all jobs together can rent in one region.
type Quota struct {
	MaxVMs   int
	Provider string
	// ProviderMaxVMs bounds all regions of Provider together. Zero means no bound.
	ProviderMaxVMs int
}

// Quotas is keyed by region. Any other region has no VM.
type Quotas map[string]Quota

// Priority orders the jobs that compete for VMs.
type Priority int

const (
	// PriorityOrdinary jobs share evenly what the others leave.
	PriorityOrdinary Priority = iota
	// PriorityFloor is that of a job with a floor or a deadline.
	PriorityFloor
	// PriorityHigh jobs may preempt ordinary ones.
	PriorityHigh
	// PriorityCleanup is that of a canceled or failed job, which is short and releases its destinations.
	PriorityCleanup
)

// Demand is what one job needs and holds. Its maps are keyed by region, and have no zero entry.
type Demand struct {
	Traits
	// Endpoints is the minimum fleet: one VM in each of these regions, all of which are in Targets.
	Endpoints []string
	// Targets is the fleet that the job has planned. Its other regions are relays.
	Targets map[string]int
	// Held counts the VMs that occupy quota, including those that are stopping. A job that holds one is running.
	Held map[string]int
}

// Traits decide which job gives way to which.
type Traits struct {
	ID       string
	Priority Priority
	// HasFloor protects a job of any priority from preemption, unless it is stalled.
	HasFloor bool
	// KeepsTargets is set for an admitted floor, from whose Targets only a cleanup takes a VM.
	KeepsTargets bool
	// CanPreempt is set if other jobs may be made to release their VMs for this one.
	CanPreempt bool
	// CanRestart is set if the job may release all VMs now, and its cap pays for renting them again.
	CanRestart bool
	// IsStalled is set if the job has paid for VMs without progress for longer than others take to release theirs.
	IsStalled bool
	// IsLong is set if the job is known to need more than one time slice.
	IsLong bool
	// HasUsedTimeSlice is set if the job gives way to ordinary jobs that are not long.
	HasUsedTimeSlice bool
}

// Equal reports whether both demands lead to the same allocations.
func (d *Demand) Equal(other *Demand) bool { return d.Traits == other.Traits && d.HasSameVMs(other) }

// HasSameVMs reports whether the demands differ at most in their Traits.
func (d *Demand) HasSameVMs(other *Demand) bool {
	return slices.Equal(d.Endpoints, other.Endpoints) &&
		maps.Equal(d.Targets, other.Targets) && maps.Equal(d.Held, other.Held)
}

func (d *Demand) isRunning() bool { return len(d.Held) > 0 }

// isPreemptible reports whether the running job gives way to a high-priority one.
func (d *Demand) isPreemptible() bool { return d.CanRestart && d.Priority == PriorityOrdinary }

// yieldsTo reports whether the running job releases all VMs if queued needs them to start.
func (d *Demand) yieldsTo(queued *Demand) bool {
	return d.CanRestart && !d.HasFloor && queued.CanPreempt &&
		(queued.Priority >= PriorityHigh && d.Priority < queued.Priority ||
			d.Priority == PriorityOrdinary && d.HasUsedTimeSlice && !queued.IsLong)
}
