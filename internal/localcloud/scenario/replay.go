package scenario

import (
	"cmp"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

// Cloud is a simulated or emulated cloud that faults can be applied to.
type Cloud interface {
	// SetLinkFault sets the factor of one direction, on top of its drift. It is 1 without a fault.
	SetLinkFault(key profile.LinkKey, factor float64)
	// KillVM and FreezeVM do nothing if the slot is free.
	KillVM(region string, slot int)
	FreezeVM(region string, slot int, duration time.Duration)
	SetRefusing(region string, isRefusing bool)
	// SetStalled blocks or unblocks all links between gateways, and the reads of all stores.
	SetStalled(stallsLinks, stallsStores bool)
	PartitionCoordinators(duration time.Duration)
}

type action struct {
	time  float64
	apply func(Cloud)
}

// Replay holds the faults of a scenario that have not been applied yet.
type Replay struct{ actions []action }

// NewReplay returns a replay at time zero.
func (s *Scenario) NewReplay() *Replay {
	r := &Replay{}
	faultsByLink := map[profile.LinkKey][]LinkFault{}
	addLinkFault := func(key profile.LinkKey, fault LinkFault) {
		faultsByLink[key] = append(faultsByLink[key], fault)
		r.addBoundaries(fault.Interval, func(c Cloud, time float64) {
			c.SetLinkFault(key, ComputeFaultFactor(faultsByLink[key], time))
		})
	}
	for _, fault := range s.LinkFaults {
		addLinkFault(s.GetLinkKey(fault.Src, fault.Dst), fault)
	}
	for _, outage := range s.RegionOutages {
		name := s.Regions[outage.Region].Name
		for _, other := range append([]Region{{Name: profile.ControlRegion}}, s.Regions...) {
			addLinkFault(profile.LinkKey{Src: name, Dst: other.Name}, LinkFault{Interval: outage.Interval})
			addLinkFault(profile.LinkKey{Src: other.Name, Dst: name}, LinkFault{Interval: outage.Interval})
		}
	}
	for _, refusal := range s.Refusals {
		r.addBoundaries(refusal.Interval, func(c Cloud, time float64) {
			c.SetRefusing(s.Regions[refusal.Region].Name, slices.ContainsFunc(s.Refusals, func(other Refusal) bool {
				return other.Region == refusal.Region && other.Contains(time)
			}))
		})
	}
	// Stalls alternate between the links and the stores.
	var stalls [2][]Interval
	for index, stall := range s.Stalls {
		stalls[index%2] = append(stalls[index%2], stall)
		r.addBoundaries(stall, func(c Cloud, time float64) {
			c.SetStalled(ContainsTime(stalls[0], time), ContainsTime(stalls[1], time))
		})
	}
	for _, reset := range s.SlotResets {
		if reset.Time > 0 {
			r.addAction(reset.Time, func(c Cloud) { c.KillVM(s.Regions[reset.Region].Name, reset.Index) })
		}
	}
	for _, freeze := range s.Freezes {
		duration := units.ConvertSeconds(freeze.End - freeze.Start)
		r.addAction(freeze.Start, func(c Cloud) { c.FreezeVM(s.Regions[freeze.Region].Name, freeze.Index, duration) })
	}
	for _, partition := range s.Partitions {
		duration := units.ConvertSeconds(partition.End - partition.Start)
		r.addAction(partition.Start, func(c Cloud) { c.PartitionCoordinators(duration) })
	}
	slices.SortStableFunc(r.actions, func(a, b action) int { return cmp.Compare(a.time, b.time) })
	return r
}

func (r *Replay) addAction(time float64, apply func(Cloud)) {
	r.actions = append(r.actions, action{time, apply})
}

func (r *Replay) addBoundaries(interval Interval, apply func(c Cloud, time float64)) {
	for _, time := range []float64{interval.Start, interval.End} {
		r.addAction(time, func(c Cloud) { apply(c, time) })
	}
}

// ApplyUntil applies the faults up to elapsed to cloud.
func (r *Replay) ApplyUntil(cloud Cloud, elapsed time.Duration) {
	for ; len(r.actions) > 0 && r.actions[0].time <= elapsed.Seconds(); r.actions = r.actions[1:] {
		r.actions[0].apply(cloud)
	}
}

// ComputeFaultFactor returns the factor of a link with faults at time.
func ComputeFaultFactor(faults []LinkFault, time float64) float64 {
	factor := 1.0
	for _, fault := range faults {
		if fault.Contains(time) {
			factor = min(factor, fault.Factor)
		}
	}
	return factor
}

// ContainsTime reports whether any of intervals contains time.
func ContainsTime(intervals []Interval, time float64) bool {
	return slices.ContainsFunc(intervals, func(interval Interval) bool { return interval.Contains(time) })
}
