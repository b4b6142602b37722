// Package separation decides which destinations the others should not wait for, and applies that decision if the cap
// pays for their catch-up. It does no I/O. See journal/separation.md.
package separation

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// outageBootCount boots of outage separate a destination even if that delays the job's end.
	outageBootCount = 3
	// A destination is slow if it holds the job below slowShare of its planned rate.
	slowShare = 0.5
	// A trailing destination is offered trailingLoad times what it takes, so that its recovery shows.
	trailingLoad     = 1.25
	minTrailingShare = 0.005
	// That offer grows by recoveryGain in each period in which nothing limits the destination.
	recoveryGain = 4
	// minShareChange is the relative change of that offer that is worth a new plan.
	minShareChange = 0.15
	// A recovered destination rejoins if the cap binds, or if it is behind by at most rejoinShare of what the others have
	// left. Otherwise it gets all that they get, and catches up after them.
	rejoinShare = 0.1
)

// Destination is the state of one destination at the end of a window.
type Destination struct {
	// IsReachable needs a working connection. Outage says what has failed, and is empty without evidence of that.
	IsReachable bool
	Outage      string
	// HasSlowStore and HasSlowLinks are set if that resource limits what the destination receives.
	HasSlowStore, HasSlowLinks bool
	// IsOverloaded is set if the job's own load on its gateways may explain the slow links.
	IsOverloaded   bool
	DeliveredBytes int64
	// SharedBytes is what it lacks in common with another destination.
	SharedBytes int64
}

// Observation is the state of a job at the end of a window.
type Observation struct {
	Now          time.Time
	Timers       policy.Timers
	Destinations []Destination
	// PendingMask holds the destinations with work.
	PendingMask uint32
	// IsRamping is set while VMs boot that may make up for slow links.
	IsRamping bool
	// IsLoose is set if money does not limit the rate, so that paying for a catch-up delays nothing.
	IsLoose bool
	// IsCapBinding is set during a separation if money limits the rate of all remaining work, the catch-up included.
	IsCapBinding      bool
	Rate, PlannedRate units.Gbps
	// ServedBytes is what remains for the destinations that are not separated, and DeferredBytes only for the others.
	ServedBytes, DeferredBytes int64
}

// Proposal is a separation and its reason.
type Proposal struct {
	*wire.Separation
	// Cause is set if the proposal defers more work than the separation in force. It is that of DestinationIndex.
	Cause            string
	DestinationIndex int
}

// Tracker holds the recent health of a job's destinations. The zero value knows of no fault.
type Tracker struct {
	destinations [solver.MaxDestinations]health
	// sampleTime is when the delivered bytes of destinations were taken.
	sampleTime time.Time
}

// RecordFailure notes that the store of a destination has failed a task.
func (t *Tracker) RecordFailure(index int, cause string, needsOperator bool, now time.Time) {
	h := &t.destinations[index]
	h.failure.update(true, now)
	h.failureCause = cause
	h.needsOperator = needsOperator
}

// FindPermanentFailure returns the cause of a failure of the destinations of mask that waiting does not end, if any.
func (t *Tracker) FindPermanentFailure(mask uint32) (cause string) {
	for index := range bitmask.IterateIndexes(mask) {
		if h := &t.destinations[index]; h.failure.isActive() && h.needsOperator {
			return h.failureCause
		}
	}
	return ""
}

// Propose returns the separation that should follow current.
func (t *Tracker) Propose(o *Observation, current *wire.Separation) Proposal {
	proposal := Proposal{Separation: &wire.Separation{
		DownMask: current.GetUnlistedMask(), UnlistedMask: current.GetUnlistedMask(),
		LastRevokedTaskId: current.GetLastRevokedTaskId(),
	}}
	setCause := func(index int, cause string) {
		proposal.Cause = cause
		proposal.DestinationIndex = index
	}
	currentShare := cmp.Or(current.GetTrailingShare(), 1)
	share := t.adaptShare(o, current)
	for index := range bitmask.IterateIndexes(o.PendingMask &^ current.GetUnlistedMask()) {
		mask := uint32(1) << index
		h := &t.destinations[index]
		h.applyObservation(o, o.Destinations[index], current.GetDownMask()&mask != 0)
		switch cause := h.describeOutage(o); {
		case cause != "":
			proposal.DownMask |= mask
			if !h.isDown {
				setCause(index, cause)
			}
		case h.isPersistentlySlow(o) && currentShare == 1:
			share = min(share, max(trailingLoad*float64(h.estimateSlowRate(o)/o.PlannedRate), minTrailingShare))
			fallthrough
		case current.GetSeparatedMask()&mask != 0:
			proposal.TrailingMask |= mask
			if share < currentShare && proposal.Cause == "" {
				setCause(index, fmt.Sprintf("it takes only %.2g%% of the planned rate", 100*share/trailingLoad))
			}
		}
	}
	if share == 1 && (o.IsCapBinding || float64(o.DeferredBytes) <= rejoinShare*float64(o.ServedBytes)) ||
		o.PendingMask&^proposal.GetSeparatedMask() == 0 {
		proposal.TrailingMask = 0
	}
	if proposal.TrailingMask != 0 {
		proposal.TrailingShare = share
	}
	if o.PendingMask&^proposal.DownMask == 0 {
		return Proposal{Separation: current}
	}
	return proposal
}

func computeSamplePeriod(timers policy.Timers) time.Duration {
	return max(timers.Stall, timers.Replacement)
}

// adaptShare returns the trailing share that the deliveries of the last period call for.
func (t *Tracker) adaptShare(o *Observation, current *wire.Separation) float64 {
	share := cmp.Or(current.GetTrailingShare(), 1)
	if share < 1 && o.Now.Sub(t.sampleTime) < computeSamplePeriod(o.Timers) {
		return share
	}
	trailingBytes := math.Inf(1)
	var leadingBytes float64
	// Slow links are planned at their rate, so a higher share would slow the other destinations.
	isFixed := share == 1 || t.sampleTime.IsZero()
	isRecovered := !isFixed
	for index, destination := range o.Destinations {
		size := float64(destination.DeliveredBytes - t.destinations[index].sampledBytes)
		t.destinations[index].sampledBytes = destination.DeliveredBytes
		if current.GetTrailingMask()&(1<<index) == 0 {
			leadingBytes = max(leadingBytes, size)
		} else {
			trailingBytes = min(trailingBytes, size)
			isFixed = isFixed || destination.HasSlowLinks && !destination.HasSlowStore
			isRecovered = isRecovered && !t.destinations[index].wasSlow
		}
		t.destinations[index].wasSlow = false
	}
	t.sampleTime = o.Now
	if isRecovered {
		return min(recoveryGain*share, 1)
	}
	if isFixed || leadingBytes == 0 {
		return share
	}
	adapted := policy.Clamp(trailingLoad*trailingBytes/leadingBytes, max(share/2, minTrailingShare), 1)
	if adapted < 1 && math.Abs(adapted-share) < minShareChange*share {
		return share
	}
	return adapted
}

// HaveReturned reports whether all unlisted destinations are reachable after an outage. Call it once per window.
func (t *Tracker) HaveReturned(o *Observation, unlistedMask uint32) bool {
	haveReturned := unlistedMask != 0
	for index := range bitmask.IterateIndexes(unlistedMask) {
		h := &t.destinations[index]
		h.reachability.update(o.Destinations[index].IsReachable, o.Now)
		h.outage.update(h.outage.isActive() || o.Destinations[index].Outage != "", o.Now)
		haveReturned = haveReturned && h.outage.isActive() && h.reachability.hasLasted(o.Now, o.Timers.Handshake)
	}
	return haveReturned
}
