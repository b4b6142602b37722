package separation

import (
	"cmp"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// condition holds since when something has been true.
type condition struct{ start time.Time }

func (c *condition) update(isTrue bool, now time.Time) {
	if !isTrue {
		c.start = time.Time{}
	} else if c.start.IsZero() {
		c.start = now
	}
}

func (c *condition) isActive() bool { return !c.start.IsZero() }

func (c *condition) hasLasted(now time.Time, duration time.Duration) bool {
	return c.isActive() && now.Sub(c.start) >= duration
}

// health is the recent history of one destination.
type health struct {
	// outage is of its links or VMs, and failure of its store. downByFailure is the time for which that has kept it down.
	reachability, outage, failure, downByFailure, slowdown condition
	outageCause, failureCause                              string
	needsOperator, isDown                                  bool
	// isOverloaded is set if the job's own load may explain the slowdown.
	isOverloaded bool
	// wasSlow covers the present sample period.
	wasSlow bool
	// retryCount counts the tasks that were offered to the store after a failure.
	retryCount                      int
	maxDeliveredBytes, sampledBytes int64
	// slowdownStartBytes is what had been delivered when slowdown began.
	slowdownStartBytes int64
}

func computeOutageTimeout(o *Observation) time.Duration {
	return max(outageBootCount*o.Timers.Boot, 2*o.Timers.Handshake)
}

func (h *health) applyObservation(o *Observation, destination Destination, isDown bool) {
	const maxRetryDoublingCount = 5
	h.isDown = isDown
	h.reachability.update(destination.IsReachable, o.Now)
	if destination.Outage != "" || isDown && !h.failure.isActive() {
		h.outage.update(true, o.Now)
		h.outageCause = cmp.Or(destination.Outage, "it is not reachable")
	}
	if h.reachability.hasLasted(o.Now, o.Timers.Handshake) {
		h.outage = condition{}
	}

	// Only a write shows that a store has recovered, and one that fails stalls the others. Retries become rarer.
	h.downByFailure.update(isDown && h.failure.isActive(), o.Now)
	if h.downByFailure.hasLasted(o.Now, computeOutageTimeout(o)<<min(h.retryCount, maxRetryDoublingCount)) {
		h.failure = condition{}
		h.retryCount++
	}
	if destination.DeliveredBytes > h.maxDeliveredBytes && !isDown && !h.needsOperator {
		h.failure = condition{}
	}
	h.maxDeliveredBytes = max(h.maxDeliveredBytes, destination.DeliveredBytes)

	h.wasSlow = h.wasSlow || destination.HasSlowStore || destination.HasSlowLinks
	// Under a cap that binds, the money for a catch-up would have bought routes around slow links.
	areLinksLimit := destination.HasSlowLinks && o.IsLoose && !o.IsRamping
	isLimit := (destination.HasSlowStore || areLinksLimit) && o.Rate < slowShare*o.PlannedRate
	h.isOverloaded = destination.IsOverloaded && !destination.HasSlowStore
	if !h.slowdown.isActive() {
		h.slowdownStartBytes = h.maxDeliveredBytes
	}
	h.slowdown.update(isLimit && destination.SharedBytes > o.ServedBytes/2, o.Now)
}

// estimateSlowRate returns what the destination has taken during an active slowdown. o.Rate alone is that of the source,
// which sends nothing while a store drains the gateways' buffers.
func (h *health) estimateSlowRate(o *Observation) units.Gbps {
	deliveredBytes := units.Bytes(h.maxDeliveredBytes - h.slowdownStartBytes)
	return max(o.Rate, units.ComputeRate(deliveredBytes, o.Now.Sub(h.slowdown.start)))
}

// describeOutage returns why the destination should get no task, or an empty string.
func (h *health) describeOutage(o *Observation) string {
	timeout := computeOutageTimeout(o)
	switch {
	case h.isDown:
		timeout = 0
	case o.IsLoose:
		timeout = 2 * o.Timers.Handshake
	}
	switch {
	case h.failure.hasLasted(o.Now, timeout), h.failure.isActive() && (h.needsOperator || h.retryCount > 0):
		return h.failureCause
	case h.outage.hasLasted(o.Now, timeout) && (h.isDown || !h.reachability.isActive()):
		return h.outageCause
	}
	return ""
}

func (h *health) isPersistentlySlow(o *Observation) bool {
	timeout := computeSamplePeriod(o.Timers)
	if !o.IsLoose {
		timeout = max(timeout, o.Timers.FleetChangeDelay)
	}
	if h.isOverloaded {
		timeout += 2 * o.Timers.OverloadGrace
	}
	return h.slowdown.hasLasted(o.Now, timeout)
}
