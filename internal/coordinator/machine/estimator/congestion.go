package estimator

import (
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

const (
	// A shortfall is common if links with commonPlanShare of the planned rates deliver under congestedShare of theirs.
	commonPlanShare = 0.9
	congestedShare  = 0.75
	// A link whose senders wait for loadedShare of a window shows that the job offers more than it delivers.
	loadedShare = 0.25
	// Sources that are idle for more than idleShare of a window explain most of a shortfall to congestedShare.
	idleShare = 0.15
	// The scale follows the mean of scaleWindowCount windows, if that differs from the plan by more than stepChange.
	scaleWindowCount = 4
	minScale         = 0.01
	// Links that deliver metShare of a scaled plan may be held back by its pacing, so the scale rises by stepChange.
	metShare = 0.99
	// A link stands out of the congestion if it delivers less than outlierShare of what the job's mean would give it.
	outlierShare = 0.3
	// maxRampDuration is how long the connections of a plan that has more than doubled may take to settle.
	maxRampDuration = 40 * time.Second
)

// congestion attributes a shortfall that is common to all links, and that no saturated link explains, to the job's VMs.
//
// Links then wait and deliver at random. Blaming them one by one would move the plan to links and VM counts that only
// look faster because they are untested, so one factor scales all estimates instead. See journal/overload.md.
type congestion struct {
	// scale is 1 unless the VMs carry less than the estimates allow.
	scale float64
	// isLoaded is set if the last window waited for links or for relays' CPUs, and for no store, grant or task.
	isLoaded bool
	// unexplainedCount counts the consecutive windows with a common shortfall that no link explains,
	// and explainedCount those in which links were the limit.
	unexplainedCount, explainedCount int
	// deliveredShare is the last window's part of the planned rates, and shares are those since the scale was checked.
	deliveredShare float64
	shares         []float64
	// lastEvidence is the end of the last window that could confirm or change the scale.
	lastEvidence time.Time
	// isPlanStale is set for the window after a change of the scale.
	isPlanStale bool
	// A ramp lasts until the links deliver outageShare of maxPlannedRate, the highest sum of their plans, or until rampEnd.
	rampEnd        time.Time
	maxPlannedRate units.Gbps
}

func (c *congestion) isActive() bool { return c.scale < 1 || c.unexplainedCount > 0 }

// applyWindow reports whether the scale has fallen below 1.
func (c *congestion) applyWindow(o *Observation, w *timeWindow, endpointRegions []string) bool {
	var planned, delivered, plannedOnShortLinks units.Gbps
	isSettled, hasBusyLink := true, false
	for _, key := range sortLinks(o.PlannedRates) {
		planned += o.PlannedRates[key]
		delivered += w.links[key].rate
		if w.links[key].rate < congestedShare*o.PlannedRates[key] {
			plannedOnShortLinks += o.PlannedRates[key]
		}
		isSettled = isSettled && w.isSettled(key)
		hasBusyLink = hasBusyLink || w.computeLimitedShare(key) >= loadedShare
	}
	if planned == 0 {
		c.unexplainedCount, c.shares = 0, nil
		return false
	}
	c.recordRamp(o.Now, planned, delivered)
	hasBusyCPU, hasBusyRelay, hasOtherWait := summarizeWaits(w, endpointRegions)
	source := w.regions[endpointRegions[0]]
	hasTasks := source.idleVMCount*measuredVMsPerMissingVM <= source.vmCount
	// Sources that idle at their limit on bytes in flight, or wait for their CPUs, send in bursts, for which links wait
	// too. A scaled plan would lower that limit further, and pace the large objects at the rate of the small ones.
	isOffered := hasTasks && source.inFlightWait <= idleShare*float64(source.vmCount) && !source.isCPUBound()
	c.isLoaded = (hasBusyLink && isOffered || hasBusyRelay && hasTasks) && !hasOtherWait
	c.deliveredShare = float64(delivered / planned)
	isCommon := c.isLoaded && plannedOnShortLinks >= commonPlanShare*planned
	isExplained := areLinksTheLimit(o, w, endpointRegions[1:], hasBusyCPU)
	c.unexplainedCount = extendCount(c.unexplainedCount, isCommon && !isExplained)
	if c.explainedCount = extendCount(c.explainedCount, isExplained); c.explainedCount >= 2*scaleWindowCount {
		c.scale = 1
	}
	// A plan that is scaled too far loads no link, so nothing would raise the scale again.
	if c.isLoaded || c.deliveredShare >= 1 || c.scale == 1 {
		c.lastEvidence = o.Now
	} else if o.Now.Sub(c.lastEvidence) > max(o.Timers.FleetChangeDelay, maxRampDuration) {
		c.scale = 1
	}
	if !c.isActive() {
		c.shares = nil
	}
	if !c.isActive() || !isSettled || c.isPlanStale || c.deliveredShare < 1 && !c.isLoaded {
		c.isPlanStale = false
		return false
	}
	wasScaled := c.scale < 1
	c.adaptScale()
	return c.scale < 1 && !wasScaled
}

func (c *congestion) recordRamp(now time.Time, planned, delivered units.Gbps) {
	if outageShare*planned > c.maxPlannedRate {
		c.rampEnd = now.Add(maxRampDuration)
	}
	c.maxPlannedRate = max(c.maxPlannedRate, planned)
	if delivered > outageShare*c.maxPlannedRate {
		c.rampEnd = time.Time{}
	}
}

func summarizeWaits(w *timeWindow, endpointRegions []string) (hasBusyCPU, hasBusyRelay, hasOtherWait bool) {
	for name, region := range w.regions {
		hasBusyCPU = hasBusyCPU || region.isCPUBound()
		hasBusyRelay = hasBusyRelay || region.isCPUBound() && !slices.Contains(endpointRegions, name)
		hasOtherWait = hasOtherWait || max(region.storeWait, region.moneyWait) > busyShare*float64(region.vmCount)
	}
	return hasBusyCPU, hasBusyRelay, hasOtherWait
}

// areLinksTheLimit reports whether every route to some destination has a saturated link.
// Busy CPUs are the likelier cause of several such links.
func areLinksTheLimit(o *Observation, w *timeWindow, destinationRegions []string, hasBusyCPU bool) bool {
	saturated := slices.DeleteFunc(sortLinks(o.PlannedRates), func(key profile.LinkKey) bool {
		return w.computeLimitedShare(key) < saturatedShare && !w.isUnreachable(key)
	})
	// isBlocked has an entry for each region that a route reaches.
	isBlocked := map[string]bool{}
	for _, route := range o.Routes {
		isSaturated := slices.ContainsFunc(route, func(key profile.LinkKey) bool { return slices.Contains(saturated, key) })
		for _, key := range route {
			wasBlocked, isReached := isBlocked[key.Dst]
			isBlocked[key.Dst] = isSaturated && (wasBlocked || !isReached)
		}
	}
	return (!hasBusyCPU || len(saturated) == 1) &&
		slices.ContainsFunc(destinationRegions, func(region string) bool { return isBlocked[region] })
}

func extendCount(count int, continues bool) int {
	if !continues {
		return 0
	}
	return count + 1
}

func (c *congestion) adaptScale() {
	if c.shares = append(c.shares, c.deliveredShare); len(c.shares) < scaleWindowCount {
		return
	}
	var share float64
	for _, sample := range c.shares {
		share += sample / scaleWindowCount
	}
	c.shares = nil
	if share >= metShare {
		share = max(share, 1+stepChange)
	} else if share > 1-stepChange {
		return
	}
	c.scale = max(c.scale*share, minScale)
	if c.scale > 1-stepChange {
		c.scale = 1
	}
	c.isPlanStale = true
}

// discountEvidence returns what e says about l itself, in the unscaled rates of its estimate.
func (c *congestion) discountEvidence(e linkEvidence, l *link) linkEvidence {
	if !c.isActive() {
		return e
	}
	isOutlier := e.rate < units.Gbps(outlierShare*min(c.deliveredShare, 1))*e.plannedRate
	e.isSettled = e.isSettled && (isOutlier || l.slowdown != nil)
	e.hasFullVM = false
	e.plannedRate /= units.Gbps(c.scale)
	e.rate = min(e.rate/units.Gbps(c.scale), l.rate)
	return e
}
