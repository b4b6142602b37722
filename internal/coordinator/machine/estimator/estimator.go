// Package estimator infers the capacities of a job's links, VMs and stores from its gateways' counters.
//
// A sample lowers an estimate only if that resource was the limit. A drop to less than half is an outage, which is
// kept apart from the long-term estimate, so that seconds of evidence never bind the rest of a job.
package estimator

import (
	"fmt"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// WindowDuration is how often Observe should be called.
	WindowDuration = time.Second
	// A job whose links deliver less than stalledShare of their plans is stalled.
	stalledShare = 0.01
	// stallRecoveryTime is how long gateways need after a stall to reconnect and clear their failures.
	stallRecoveryTime = 3 * time.Second
)

// Gateway is the state of one gateway that carries chunks.
type Gateway struct {
	ID, Region string
	// Counters is its latest report, with all links. It must not be modified afterwards.
	Counters     *wire.Report
	IsResponsive bool
	// Age is the time since it joined or returned.
	Age time.Duration
}

// Observation is the state of a job at the end of a window.
type Observation struct {
	Now      time.Time
	Timers   policy.Timers
	Gateways []Gateway
	// PlannedRates holds each link's chunk rate, summed over its senders. PlannedThroughput is in payload bytes.
	PlannedRates      map[profile.LinkKey]units.Gbps
	PlannedThroughput units.Gbps
	PlannedVMs        map[string]int32
	Routes            [][]profile.LinkKey
	// HasSubsets means that the routes serve several sets of destinations in turns, so a link's plan is only a mean.
	HasSubsets bool
	// DialedLinks holds the links on which gateways keep a connection.
	DialedLinks map[profile.LinkKey]bool
	ChunkBytes  units.Bytes
}

// Event is a fault or a recovery.
type Event struct {
	Kind, Message string
}

// EstimateChanges is what one window revealed.
type EstimateChanges struct {
	Events     []Event
	Stragglers []Straggler
}

func (f *EstimateChanges) addEvent(kind, format string, arguments ...any) {
	f.Events = append(f.Events, Event{Kind: kind, Message: fmt.Sprintf(format, arguments...)})
}

// Estimator holds what one job has learned about its network and stores.
type Estimator struct {
	network      *profile.Profile
	sampler      sampler
	links        map[profile.LinkKey]*link
	ports        map[Port]*port
	trials       map[string]*ingressTrial
	reachability reachability
	endpoints    endpoints
	overhead     overhead
	stragglers   stragglers
	congestion   congestion
	// stallStart is zero unless all links have stopped at once.
	stallStart time.Time
	// resumeTime is when windows count again after a stall.
	resumeTime time.Time
}

// New returns an estimator for a job whose source and destinations are in locationRegions, in that order.
func New(network *profile.Profile, locationRegions []string) *Estimator {
	return &Estimator{
		network:      network,
		links:        map[profile.LinkKey]*link{},
		ports:        map[Port]*port{},
		trials:       map[string]*ingressTrial{},
		congestion:   congestion{scale: 1},
		reachability: newReachability(),
		endpoints:    endpoints{regions: locationRegions},
	}
}

func (e *Estimator) getLink(key profile.LinkKey) *link {
	if e.links[key] == nil {
		e.links[key] = &link{capacity: newCapacity(getLinkPrior(e.network, key), initialHeadroom)}
	}
	return e.links[key]
}

func (e *Estimator) getPort(id Port) *port {
	if e.ports[id] == nil {
		e.ports[id] = &port{capacity: newCapacity(getPortPrior(e.network, id), minHeadroom)}
	}
	return e.ports[id]
}

// Observe ends a window and updates all estimates.
func (e *Estimator) Observe(o *Observation) (changes EstimateChanges) {
	w := e.sampler.closeWindow(o, e.network)
	deliveredShare, shortLinkCount := compareWithPlan(o, w)
	if deliveredShare >= stalledShare || shortLinkCount < 2 {
		e.stallStart = time.Time{}
	} else if e.stallStart.IsZero() {
		e.stallStart = o.Now
	}
	if e.IsStalled() && o.Now.Sub(e.stallStart) < o.Timers.Stall {
		e.resumeTime = o.Now.Add(stallRecoveryTime)
	}
	if o.Now.Before(e.resumeTime) {
		for _, l := range e.links {
			l.loadedWindowCount = 0
		}
		e.reachability.unconfirmed = nil
		return changes
	}
	cut, healed := e.reachability.applyWindow(o, w)
	for _, key := range cut {
		e.getLink(key).slowdown = nil
		changes.addEvent("link_unreachable", "link %v is unreachable", key)
	}
	for _, key := range healed {
		if l := e.links[key]; l != nil && l.recoveryRate > 0 {
			changes.addEvent("link_retried", "testing whether link %v is still slow", key)
		} else {
			changes.addEvent("link_recovered", "link %v is used again", key)
		}
	}
	if e.congestion.applyWindow(o, w, e.endpoints.regions) {
		changes.addEvent("vms_saturated", "the VMs carry only %.0f%% of the profile's rates", 100*e.congestion.scale)
	}
	ports := e.observePorts(o, w)
	e.observeLinks(o, w, ports, &changes)
	if !e.congestion.isActive() {
		e.advanceTrials(o, w, ports, &changes)
	}
	e.endpoints.applyWindow(o, w, shortLinkCount > 0 || e.congestion.isActive() && e.congestion.isLoaded)
	// Heartbeats and handshakes would dominate while few chunks flow.
	if deliveredShare >= outageShare {
		e.overhead.applyWindow(w)
	}
	changes.Stragglers = e.stragglers.applyWindow(o, w, e.congestion.isActive())
	return changes
}

// compareWithPlan returns the part of the planned rates that was delivered, and the number of links that fell short.
func compareWithPlan(o *Observation, w *timeWindow) (deliveredShare float64, shortLinkCount int) {
	var planned, delivered units.Gbps
	for _, key := range sortLinks(o.PlannedRates) {
		planned += o.PlannedRates[key]
		delivered += w.links[key].rate
		isFailing := w.computeLimitedShare(key) >= busyShare || w.isUnreachable(key)
		if isFailing && w.links[key].rate < shortfallShare*o.PlannedRates[key] {
			shortLinkCount++
		}
	}
	if planned == 0 {
		return 0, 0
	}
	return float64(delivered / planned), shortLinkCount
}

func (e *Estimator) observePorts(o *Observation, w *timeWindow) map[Port]portCounters {
	ports := map[Port]portCounters{}
	for _, key := range sortLinks(o.PlannedRates) {
		rate := w.links[key].rate
		isLimit := w.isSettled(key) && w.computeLimitedShare(key) >= saturatedShare
		for _, id := range ListPorts(key) {
			evidence := ports[id]
			evidence.links = append(evidence.links, key)
			evidence.rate += rate
			if isLimit && rate < commonShortfallShare*o.PlannedRates[key] && e.getLink(key).slowdown == nil {
				evidence.shortLinkCount++
			}
			ports[id] = evidence
		}
	}
	for id, evidence := range ports {
		if region := w.regions[id.Region]; region.vmCount > 0 && !region.isUnsettled && !e.congestion.isActive() {
			e.getPort(id).applyEvidence(o.Now, evidence, region.vmCount)
			if id.IsIngress {
				e.getPort(id).scaleWithLinks(evidence.links, e.links)
			}
		}
	}
	for id, p := range e.ports {
		if _, isUsed := ports[id]; !isUsed && p.hasOutage(o.Now, 2*o.Timers.FleetChangeDelay+minOutageMemory) {
			delete(e.ports, id)
		} else if !isUsed {
			p.recordIdleWindow()
		}
	}
	return ports
}

func (e *Estimator) observeLinks(o *Observation, w *timeWindow, ports map[Port]portCounters, changes *EstimateChanges) {
	for key := range o.PlannedRates {
		e.getLink(key)
	}
	for _, key := range sortLinks(e.links) {
		l := e.links[key]
		wasSlow := l.slowdown != nil
		if o.PlannedRates[key] > 0 && w.isObservable(key) && !e.IsCut(key) {
			vmCount := units.Gbps(w.regions[key.Src].vmCount)
			evidence := linkEvidence{
				rate:         w.links[key].rate / vmCount,
				measuredRate: w.links[key].rate / vmCount,
				plannedRate:  o.PlannedRates[key] / vmCount,
				limitedShare: w.computeLimitedShare(key),
				chunkBytes:   o.ChunkBytes,
				isSettled:    w.isSettled(key),
				hasFullVM:    e.hasFullPort(key, w, ports, (*port).computeFullRate),
				hasVMAtPeak:  e.hasFullPort(key, w, ports, (*port).computePeakThreshold),
				isStarved:    e.sharesRouteWithOutage(key, o.Routes),
			}
			if o.HasSubsets {
				evidence.hasSubsets = true
				evidence.hasFullVM = e.hasFullPort(key, w, ports, (*port).computeIntermittentFullRate)
				evidence.hasVMAtPeak = evidence.hasFullVM
			}
			l.applyEvidence(o.Now, e.congestion.discountEvidence(evidence, l))
		} else {
			l.loadedWindowCount = 0
			l.recordIdleWindow()
		}
		if l.slowdown != nil && l.slowdown.hasExpired(o.Now, minOutageMemory) {
			l.slowdown = nil
		}
		reportSlowdown(key, l, wasSlow, units.Gbps(e.congestion.scale), changes)
	}
}

// reportSlowdown adds the event for a slowdown that has begun, is being tested or has proved to be over.
func reportSlowdown(key profile.LinkKey, l *link, wasSlow bool, scale units.Gbps, changes *EstimateChanges) {
	switch isSlow := l.slowdown != nil; {
	case isSlow && !wasSlow:
		// The counters of a slow link equal those of slow senders.
		changes.addEvent("link_slow", "link %v delivers only %v per VM; the link is slow, or its senders in %s are",
			key, scale*l.slowdown.rate, key.Src)
	case isSlow || l.recoveryRate == 0:
	case l.fastWindowCount >= recoveryWindowCount:
		l.recoveryRate = 0
		changes.addEvent("link_recovered", "link %v is used again", key)
	case wasSlow:
		changes.addEvent("link_retried", "testing whether link %v is still slow", key)
	}
}

func (e *Estimator) sharesRouteWithOutage(key profile.LinkKey, routes [][]profile.LinkKey) bool {
	isFailing := func(other profile.LinkKey) bool { return other != key && (e.IsCut(other) || e.IsSlow(other)) }
	return slices.ContainsFunc(routes, func(route []profile.LinkKey) bool {
		return slices.Contains(route, key) && slices.ContainsFunc(route, isFailing)
	})
}

// hasFullPort reports whether either port of a link carries at least the result of computeThreshold per VM.
func (e *Estimator) hasFullPort(
	key profile.LinkKey, w *timeWindow, ports map[Port]portCounters, computeThreshold func(*port) units.Gbps,
) bool {
	for _, id := range ListPorts(key) {
		if ports[id].rate >= computeThreshold(e.getPort(id))*units.Gbps(w.regions[id.Region].vmCount) {
			return true
		}
	}
	return false
}

// GetScale returns the part of all estimates that the job's VMs carry together.
func (e *Estimator) GetScale() float64 { return e.congestion.scale }

// MayBeCongested reports whether the job's own load may explain slow links.
func (e *Estimator) MayBeCongested(now time.Time) bool {
	return e.congestion.isActive() || now.Before(e.congestion.rampEnd)
}

// IsStalled reports whether all links have stopped at once.
func (e *Estimator) IsStalled() bool { return !e.stallStart.IsZero() }

// IsCut reports whether handshakes fail between the regions of key.
func (e *Estimator) IsCut(key profile.LinkKey) bool { return e.reachability.isCut(key) }

// ListCuts returns the cut links, which gateways should keep dialing.
func (e *Estimator) ListCuts() []profile.LinkKey { return sortLinks(e.reachability.cuts) }

// ListSlowdowns returns the links that are in an outage but not cut. Dialing them shows if they are about to be.
func (e *Estimator) ListSlowdowns() []profile.LinkKey {
	return slices.DeleteFunc(sortLinks(e.links), func(key profile.LinkKey) bool { return e.links[key].slowdown == nil })
}

// NeedsHandshake reports whether a link must prove reachable before chunks are paid for on the way to it.
func (e *Estimator) NeedsHandshake(key profile.LinkKey) bool {
	return e.reachability.needsHandshake(key)
}

// IsSlow reports whether a link is known to carry less than half of its profile's rate.
func (e *Estimator) IsSlow(key profile.LinkKey) bool {
	l := e.links[key]
	return l != nil && (l.slowdown != nil || l.rate < outageShare*l.prior)
}

// IsReportedSlow is IsSlow for clients. It also holds while a link is tested for the end of its slowdown.
func (e *Estimator) IsReportedSlow(key profile.LinkKey) bool {
	return e.IsSlow(key) || e.links[key] != nil && e.links[key].recoveryRate > 0
}

// EstimateLinkRate returns a link's long-term rate per sending VM.
func (e *Estimator) EstimateLinkRate(key profile.LinkKey) units.Gbps {
	if l := e.links[key]; l != nil {
		return l.rate
	}
	return getLinkPrior(e.network, key)
}

// HasMeasuredOverhead reports whether EstimateOverhead depends on a measurement.
func (e *Estimator) HasMeasuredOverhead() bool { return e.overhead.chunkCost > 0 }

// EstimateOverhead returns what links are billed beyond the price of their chunks, as a fraction of that price.
func (e *Estimator) EstimateOverhead(prior float64) float64 {
	return e.overhead.estimateFraction(prior)
}

// EstimateThroughput returns the job's recent payload rate, or false if it is not known yet.
func (e *Estimator) EstimateThroughput() (units.Gbps, bool) { return e.endpoints.computeRate() }

// FindShortfall returns the endpoint that keeps the job below its plan now, or nil.
func (e *Estimator) FindShortfall() *EndpointLimit { return e.endpoints.shortfall }
