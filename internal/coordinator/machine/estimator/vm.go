package estimator

import (
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

const (
	// A VM that carries fullShare of its estimate explains the waits of its links. Paced senders that share
	// a receiver stay several percent below its limit while they ramp up. See journal/pacing.md.
	fullShare = 0.9
	// In a job with subsets, some VMs of a region are full while others have no chunk for their free links.
	intermittentFullShare = 0.7
	// Below peakShare of a rate that it has carried before, a VM explains them for only maxRampWindowCount windows.
	peakShare          = 0.98
	maxRampWindowCount = 10
	// If several links of a VM all deliver less than commonShortfallShare of their plans, the VM is their limit.
	commonShortfallShare = 0.85
	// If most links to a VM have less than overstatedShare of their profile rates, its own rate is doubted as well.
	overstatedShare = 0.6
)

// Port is the egress or the ingress of a region's VMs.
type Port struct {
	Region    string
	IsIngress bool
}

// ListPorts returns the two ports that a link passes through.
func ListPorts(key profile.LinkKey) [2]Port {
	return [2]Port{{Region: key.Src}, {Region: key.Dst, IsIngress: true}}
}

// portCounters sums one window over the planned links of a port.
type portCounters struct {
	links []profile.LinkKey
	rate  units.Gbps
	// shortLinkCount counts the links that were saturated far below their plans.
	shortLinkCount int
}

// port estimates the rate that one VM can send or receive over all of its links.
type port struct {
	capacity
	previousRate units.Gbps
	wasShort     bool
	// peakRate is the highest that two consecutive windows have shown.
	peakRate units.Gbps
	// isScaled is set once scaleWithLinks has lowered the estimate.
	isScaled bool
	// outageStart is when the estimate fell to less than half, or zero.
	outageStart time.Time
}

func (p *port) computeFullRate() units.Gbps { return fullShare * p.rate }

func (p *port) computeIntermittentFullRate() units.Gbps { return intermittentFullShare * p.rate }

func (p *port) computePeakThreshold() units.Gbps {
	return max(p.computeFullRate(), peakShare*min(p.peakRate, p.rate))
}

// applyEvidence applies what this window and the previous one agree on.
func (p *port) applyEvidence(now time.Time, e portCounters, vmCount int) {
	rate := e.rate / units.Gbps(vmCount)
	isShort := len(e.links) > 1 && e.shortLinkCount == len(e.links) && rate > 0
	switch {
	case !p.outageStart.IsZero() && rate > significantGain*p.rate:
		*p = port{capacity: newCapacity(p.prior, minHeadroom)}
	case isShort && p.wasShort:
		previousEstimate := p.rate
		p.recordLimit(max(rate, p.previousRate))
		if p.rate < outageShare*previousEstimate && p.outageStart.IsZero() {
			p.outageStart = now
		}
	default:
		p.recordLoad(min(rate, p.previousRate))
	}
	p.peakRate = max(p.peakRate, min(rate, p.previousRate))
	p.previousRate = rate
	p.wasShort = isShort
}

// scaleWithLinks assumes that a profile which overstates most links of a port overstates the port as much. Otherwise
// a plan would release receivers for a rate that they have never shown, and their links would be blamed for the result.
// See journal/pacing.md.
func (p *port) scaleWithLinks(keys []profile.LinkKey, links map[profile.LinkKey]*link) {
	var overstatedCount int
	var maxShare units.Gbps
	for _, key := range keys {
		if l := links[key]; l != nil && l.rate < overstatedShare*l.prior {
			overstatedCount++
			maxShare = max(maxShare, l.rate/l.prior)
		}
	}
	if !p.isScaled && overstatedCount > max(len(keys)/2, 1) {
		p.rate = min(p.rate, max(maxShare*p.prior, p.peakRate))
		p.isScaled = true
	}
}

// hasOutage reports whether the estimate has been in an outage for at least minAge.
func (p *port) hasOutage(now time.Time, minAge time.Duration) bool {
	return !p.outageStart.IsZero() && now.Sub(p.outageStart) >= minAge
}
