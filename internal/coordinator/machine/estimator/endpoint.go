package estimator

import (
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

const (
	// A job below shortfallShare of its plan, with no link to blame, is limited by an endpoint.
	shortfallShare = 0.88
	// A limit is lowered only if its endpoint's gateways wait for more than minLimitingWaitShare of the time.
	minLimitingWaitShare = 0.05
	// rateWindowCount windows are averaged to obtain the job's rate.
	rateWindowCount = 4
	// scopeTestRatio is the change of an endpoint's VM count that shows whether its limit is per VM.
	scopeTestRatio = 1.2
)

// Scope says how an endpoint's limit depends on its number of VMs.
type Scope int

const (
	// ScopeUnknown means that the limit was only measured with one number of VMs.
	ScopeUnknown Scope = iota
	// ScopeShared means that all VMs share the limit.
	ScopeShared
	// ScopePerVM means that each VM adds to the limit.
	ScopePerVM
)

// EndpointLimit is a payload rate to which a store, or the CPU of its gateways, holds the job.
type EndpointLimit struct {
	// LocationIndex is 0 for the source, and 1+i for destination i.
	LocationIndex int
	IsCPUBound    bool
	Rate          units.Gbps
	VMCount       int
	Scope         Scope
}

// endpoints measures the job's rate, and attributes a shortfall that no link explains.
type endpoints struct {
	regions     []string
	recentRates []units.Gbps
	// shortfall is nil while the job keeps up with its plan. Its Rate is the best since shortfallStart.
	shortfall      *EndpointLimit
	shortfallStart time.Time
	// limit is the last shortfall that persisted.
	limit *EndpointLimit
	// soleBottleneckIndex is the result of findSoleBottleneck for the last window.
	soleBottleneckIndex int
	// cpuBoundRegion is the result of FindCPUBoundRegion.
	cpuBoundRegion string
}

// FindCPUBoundRegion returns the endpoint region whose gateways waited longest in the last window, if they mostly
// waited for their CPUs. Otherwise it returns an empty string.
func FindCPUBoundRegion(e *Estimator) string { return e.endpoints.cpuBoundRegion }

// computeRate returns the recent payload rate, or false if it is not known yet.
func (e *endpoints) computeRate() (units.Gbps, bool) {
	var sum units.Gbps
	for _, rate := range e.recentRates {
		sum += rate
	}
	return sum / rateWindowCount, len(e.recentRates) == rateWindowCount
}

func (e *endpoints) applyWindow(o *Observation, w *timeWindow, isNetworkTheLimit bool) {
	e.soleBottleneckIndex = e.findSoleBottleneck(w)
	e.cpuBoundRegion = ""
	if longest, waitShare := e.findLongestWait(w); longest.IsCPUBound && waitShare >= busyShare {
		e.cpuBoundRegion = e.regions[longest.LocationIndex]
	}
	source := w.regions[e.regions[0]]
	if o.PlannedThroughput == 0 || source.vmCount == 0 {
		e.recentRates = nil
		e.shortfall = nil
		return
	}
	if source.isUnsettled {
		return
	}
	e.recentRates = append(e.recentRates, source.payloadRate)
	e.recentRates = slices.Delete(e.recentRates, 0, max(len(e.recentRates)-rateWindowCount, 0))
	rate, isKnown := e.computeRate()
	switch {
	case isKnown && rate >= shortfallShare*o.PlannedThroughput:
		e.shortfall = nil
		if e.limit != nil {
			e.reviseLimit(min(rate, source.payloadRate), w) // The mean may include windows with more VMs.
		}
	case isNetworkTheLimit || source.moneyWait > busyShare*float64(source.vmCount):
		e.shortfall = nil
	default:
		e.extendShortfall(o, w, rate)
	}
}

// reviseLimit drops the limit, or the assumption that it is per VM, if rate contradicts it.
func (e *endpoints) reviseLimit(rate units.Gbps, w *timeWindow) {
	limit := *e.limit
	maxRate := limit.Rate * (1 + stepChange)
	vmRatio := units.Gbps(w.regions[e.regions[limit.LocationIndex]].vmCount) / units.Gbps(limit.VMCount)
	switch {
	case limit.Scope != ScopeShared && rate <= maxRate*vmRatio:
	case rate > maxRate:
		e.limit = nil
	case limit.Scope != ScopeShared:
		limit.Scope = ScopeShared
		e.limit = &limit
	}
}

func (e *endpoints) extendShortfall(o *Observation, w *timeWindow, rate units.Gbps) {
	current, waitShare := e.findLongestWait(w)
	previous := e.shortfall
	if previous == nil || previous.VMCount != w.regions[e.regions[previous.LocationIndex]].vmCount {
		e.shortfallStart = o.Now
	} else {
		rate = max(rate, previous.Rate)
	}
	current.Rate = rate
	e.shortfall = &current
	if o.Now.Sub(e.shortfallStart) >= o.Timers.FleetChangeDelay && slices.Min(e.recentRates) > 0 {
		limit := current
		limit.Scope = inferScope(e.limit, limit)
		// A job that reaches a fixed share of any plan, as with work for only some VMs, would lower the limit for ever.
		if e.limit == nil || limit.Rate >= e.limit.Rate || waitShare > minLimitingWaitShare {
			e.limit = &limit
		}
		e.shortfall.Rate = 0
		e.shortfallStart = o.Now
	}
}

// findLongestWait returns the endpoint whose gateways wait most, and the share of the time that they do.
// Without any wait, it returns the source.
func (e *endpoints) findLongestWait(w *timeWindow) (EndpointLimit, float64) {
	best := EndpointLimit{VMCount: w.regions[e.regions[0]].vmCount}
	var longestWait float64
	for index, name := range e.regions {
		region := w.regions[name]
		if wait := max(region.storeWait, region.cpuWait) / float64(max(region.vmCount, 1)); wait > longestWait {
			longestWait = wait
			best = EndpointLimit{LocationIndex: index, IsCPUBound: region.cpuWait > region.storeWait, VMCount: region.vmCount}
		}
	}
	return best, longestWait
}

func inferScope(previous *EndpointLimit, current EndpointLimit) Scope {
	if previous == nil || previous.LocationIndex != current.LocationIndex {
		return ScopeUnknown
	}
	vmRatio := float64(current.VMCount) / float64(previous.VMCount)
	switch {
	case max(vmRatio, 1/vmRatio) < scopeTestRatio:
		return previous.Scope
	case computeDeviation(current.Rate, previous.Rate*units.Gbps(vmRatio)) < computeDeviation(current.Rate, previous.Rate):
		return ScopePerVM
	default:
		return ScopeShared
	}
}
