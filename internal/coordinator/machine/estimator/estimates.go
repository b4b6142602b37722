package estimator

import (
	"cmp"
	"maps"
	"slices"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// A slow link is planned at slowLinkLoad times its rate, so that it stays backlogged and shows its recovery.
	slowLinkLoad = 1.25
	// A VM below its profile is planned at slowVMLoad times its rate, so that a plan tests the limit.
	slowVMLoad = 1.05
	// An estimate that a link has carried for lowerBoundWindowCount windows without being the limit is a lower bound.
	lowerBoundWindowCount = 60
	lowerBoundLoad        = 1.05
	// minSlowLinkShare of its estimate keeps a link that delivered nothing in the plan.
	minSlowLinkShare = 0.002
	// commonCutCount cuts at one region are explained by that region, so its untested links count as cut too.
	commonCutCount = 2
)

// Capacities holds the chunk rates per VM that differ from the profile's. A link rate of zero is a cut.
type Capacities struct {
	Links           map[profile.LinkKey]units.Gbps
	Egress, Ingress map[string]units.Gbps
	Endpoint        *EndpointLimit
	// OutageCount is the number of slow or cut links, and of slow VM ports, that it includes.
	OutageCount int
}

func newCapacities() Capacities {
	return Capacities{
		Links:   map[profile.LinkKey]units.Gbps{},
		Egress:  map[string]units.Gbps{},
		Ingress: map[string]units.Gbps{},
	}
}

func (c Capacities) setPortRate(id Port, rate units.Gbps) {
	if id.IsIngress {
		c.Ingress[id.Region] = rate
	} else {
		c.Egress[id.Region] = rate
	}
}

// Probe says how far above a saturated resource's planned load its routes may go.
type Probe struct {
	// Rate is the load per VM that saturates the resource.
	Rate     units.Gbps
	Headroom float64
	// BestRate is the highest estimate so far, and at least the profile's rate. It is zero if it is not known.
	BestRate units.Gbps
}

// Estimates is a snapshot of an Estimator, for plans of several horizons.
type Estimates struct {
	// Present includes all outages, Persistent those that may change the fleet, and FaultFree none.
	// Best holds the best rates seen, and at least the profile's.
	Present, Persistent, FaultFree, Best Capacities
	// TrialVMs holds the VM counts that would show whether a destination's VMs or its links are slow.
	TrialVMs map[string]int
	// SuspectedLinks holds the untested links of the regions that several persistent cuts have in common.
	SuspectedLinks []profile.LinkKey

	// scale applies to the probes, and through ApplyScale to all capacities but Best.
	scale      units.Gbps
	network    *profile.Profile
	cuts       []profile.LinkKey
	linkProbes map[profile.LinkKey]Probe
	portProbes map[Port]Probe
	// lowerBoundLinks have carried their estimates without being the limit.
	lowerBoundLinks []profile.LinkKey
}

// GetLinkProbe returns the present probe of a link.
func (s *Estimates) GetLinkProbe(key profile.LinkKey) Probe {
	if probe, isKnown := s.linkProbes[key]; isKnown {
		return s.scaleProbe(probe)
	}
	prior := getLinkPrior(s.network, key)
	return s.scaleProbe(Probe{Rate: prior, Headroom: initialHeadroom, BestRate: prior})
}

// GetPortProbe returns the present probe of a VM's egress or ingress.
func (s *Estimates) GetPortProbe(id Port) Probe {
	if probe, isKnown := s.portProbes[id]; isKnown {
		return s.scaleProbe(probe)
	}
	prior := getPortPrior(s.network, id)
	return s.scaleProbe(Probe{Rate: prior, Headroom: minHeadroom, BestRate: prior})
}

func (s *Estimates) scaleProbe(probe Probe) Probe {
	if s.scale < 1 {
		probe.Rate *= s.scale
		probe.Headroom = max(probe.Headroom, initialHeadroom)
	}
	return probe
}

// ApplyScale returns the estimates for a plan. While the job's VMs carry only a part of their rates, every link and VM
// of the profile has that part, so that those which the job has not tried look no better.
func (s *Estimates) ApplyScale() *Estimates {
	if s.scale == 1 {
		return s
	}
	scaled := *s
	for _, capacities := range []*Capacities{&scaled.Present, &scaled.Persistent, &scaled.FaultFree} {
		all := newCapacities()
		for _, described := range s.network.Links {
			rate, isEstimated := capacities.Links[described.LinkKey]
			if !isEstimated {
				rate = getLinkPrior(s.network, described.LinkKey)
			}
			all.Links[described.LinkKey] = s.scale * rate
		}
		for _, region := range s.network.Regions {
			egress, ingress := Port{Region: region.Name}, Port{Region: region.Name, IsIngress: true}
			all.setPortRate(egress, s.scale*cmp.Or(capacities.Egress[region.Name], getPortPrior(s.network, egress)))
			all.setPortRate(ingress, s.scale*cmp.Or(capacities.Ingress[region.Name], getPortPrior(s.network, ingress)))
		}
		capacities.Links, capacities.Egress, capacities.Ingress = all.Links, all.Egress, all.Ingress
	}
	return &scaled
}

// RaiseLowerBounds returns a copy in which each link without an outage whose estimate is a lower bound has
// lowerBoundLoad times that rate. A plan for it tests the links that a full VM keeps from using their headroom.
func (s *Estimates) RaiseLowerBounds() *Estimates {
	raised := *s
	for _, capacities := range []*Capacities{&raised.Present, &raised.Persistent, &raised.FaultFree} {
		capacities.Links = s.raiseLinks(capacities.Links)
	}
	return &raised
}

// RaisePresentLowerBounds is RaiseLowerBounds for the routes alone, so that no VM is rented or released for a test.
func (s *Estimates) RaisePresentLowerBounds() *Estimates {
	raised := *s
	raised.Present.Links = s.raiseLinks(s.Present.Links)
	return &raised
}

// raiseLinks returns a copy of links. It changes none that has an outage, or that is already raised.
func (s *Estimates) raiseLinks(links map[profile.LinkKey]units.Gbps) map[profile.LinkKey]units.Gbps {
	raised := maps.Clone(links)
	for _, key := range s.lowerBoundLinks {
		if links[key] == s.FaultFree.Links[key] {
			raised[key] *= lowerBoundLoad
		}
	}
	return raised
}

// HasFoundLimit reports whether a link whose estimate was a lower bound in earlier has since been the limit.
func (s *Estimates) HasFoundLimit(earlier *Estimates) bool {
	return slices.ContainsFunc(earlier.lowerBoundLinks, func(key profile.LinkKey) bool {
		return !slices.Contains(s.lowerBoundLinks, key)
	})
}

// IsBelowProfile reports whether a lasting estimate has under share of the profile's rate, or an endpoint limits the job.
func (s *Estimates) IsBelowProfile(share units.Gbps) bool {
	for key, rate := range s.Persistent.Links {
		if rate < share*getLinkPrior(s.network, key) {
			return true
		}
	}
	for id := range s.portProbes {
		if s.GetPortProbe(id).Rate < share*getPortPrior(s.network, id) {
			return true
		}
	}
	return s.Persistent.Endpoint != nil
}

// ComputeDrift returns the relative change of the fault-free rates since earlier, with links weighted by getWeight.
func (s *Estimates) ComputeDrift(earlier *Estimates, getWeight func(profile.LinkKey) float64) (drift float64) {
	for _, key := range sortLinks(s.FaultFree.Links) {
		rate := s.FaultFree.Links[key]
		drift += computeDeviation(rate, cmp.Or(earlier.FaultFree.Links[key], getLinkPrior(s.network, key))) * getWeight(key)
	}
	for id := range s.portProbes {
		drift = max(drift, computeDeviation(s.GetPortProbe(id).Rate, earlier.GetPortProbe(id).Rate))
	}
	return drift
}

// BuildEstimates returns a snapshot in which outages of at least fleetChangeDelay are persistent.
func BuildEstimates(e *Estimator, now time.Time, fleetChangeDelay time.Duration) *Estimates {
	s := &Estimates{
		scale:      units.Gbps(e.congestion.scale),
		network:    e.network,
		cuts:       e.ListCuts(),
		FaultFree:  newCapacities(),
		Best:       newCapacities(),
		linkProbes: map[profile.LinkKey]Probe{},
		portProbes: map[Port]Probe{},
		TrialVMs:   map[string]int{},
	}
	s.FaultFree.Endpoint = e.endpoints.limit
	for key, l := range e.links {
		s.FaultFree.Links[key] = l.rate
		s.Best.Links[key] = l.bestRate
		s.linkProbes[key] = Probe{Rate: l.rate, Headroom: l.headroom, BestRate: l.bestRate}
		if l.fullLoadCount >= lowerBoundWindowCount {
			s.lowerBoundLinks = append(s.lowerBoundLinks, key)
		}
	}
	for id, p := range e.ports {
		rate := max(p.rate, min(p.rate*slowVMLoad, p.prior))
		s.portProbes[id] = Probe{Rate: rate, Headroom: p.headroom, BestRate: p.bestRate}
		s.Best.setPortRate(id, p.bestRate)
		if p.hasOutage(now, 0) {
			s.portProbes[id] = Probe{Rate: rate, Headroom: max(float64(p.prior/rate)-1, maxHeadroom)}
		} else {
			s.FaultFree.setPortRate(id, rate)
		}
	}
	s.Present = s.addOutages(e, now, 0)
	s.Persistent = s.addOutages(e, now, fleetChangeDelay)
	for key, l := range e.links {
		if rate := s.Present.Links[key] * slowLinkLoad; l.slowdown != nil && rate > 0 {
			s.Present.Links[key] = rate
			s.linkProbes[key] = Probe{Rate: rate, Headroom: float64(l.rate/rate) - 1}
		}
	}
	for region, trial := range e.trials {
		if trial.needsVMs() {
			s.TrialVMs[region] = trial.trialVMCount
		}
	}
	s.SuspectedLinks = listSuspectedLinks(e, now)
	return s
}

// addOutages returns the fault-free capacities with the outages of at least minAge.
func (s *Estimates) addOutages(e *Estimator, now time.Time, minAge time.Duration) Capacities {
	c := s.FaultFree
	c.Links = maps.Clone(c.Links)
	c.Egress = maps.Clone(c.Egress)
	c.Ingress = maps.Clone(c.Ingress)
	for key, l := range e.links {
		if !l.isPersistentlySlow(now, minAge) {
			continue
		}
		c.Links[key] = max(l.slowdown.rate, minSlowLinkShare*l.rate)
		c.OutageCount++
	}
	for id, p := range e.ports {
		if p.hasOutage(now, minAge) {
			c.setPortRate(id, s.portProbes[id].Rate)
			c.OutageCount++
		}
	}
	for key, cut := range e.reachability.cuts {
		age := now.Sub(cut.start)
		if age >= minAge || age >= minAge/unprovenDivisor && (e.isIsolatedRelay(key.Src) || e.isIsolatedRelay(key.Dst)) {
			c.Links[key] = 0
			c.Links[reverseLink(key)] = 0
			c.OutageCount++
		}
	}
	return c
}

// AddRegionOutage cuts the links to region in the present capacities, so that a detour can boot before the job leaves
// that region.
func (s *Estimates) AddRegionOutage(region string) {
	for _, described := range s.network.Links {
		if described.Dst == region {
			s.Present.Links[described.LinkKey] = 0
		}
	}
	s.Present.OutageCount++
}

// isIsolatedRelay reports whether several links of a relay region are cut, and none of the others is known to work.
func (e *Estimator) isIsolatedRelay(region string) bool {
	touchesRegion := func(key profile.LinkKey) bool { return key.Src == region || key.Dst == region }
	cuts := slices.DeleteFunc(e.ListCuts(), func(key profile.LinkKey) bool { return !touchesRegion(key) })
	return len(cuts) >= commonCutCount && !slices.Contains(e.endpoints.regions, region) &&
		!slices.ContainsFunc(sortLinks(e.reachability.reachableSince), func(key profile.LinkKey) bool {
			return touchesRegion(key) && e.reachability.confirmed[key]
		})
}

func listSuspectedLinks(e *Estimator, now time.Time) (doubtful []profile.LinkKey) {
	cutCounts := e.reachability.countCuts(now, 0)
	if len(e.reachability.cuts) < commonCutCount {
		return nil
	}
	for _, described := range e.network.Links {
		key := described.LinkKey
		if max(cutCounts[key.Src], cutCounts[key.Dst]) >= commonCutCount && !e.reachability.confirmed[key] {
			doubtful = append(doubtful, key)
		}
	}
	return doubtful
}

// LinkFilter selects link estimates by their rate and the profile's.
type LinkFilter func(rate, prior units.Gbps) bool

// AllLinks selects every estimate.
func AllLinks(_, _ units.Gbps) bool { return true }

// OnlyCuts selects the links that are cut.
func OnlyCuts(rate, _ units.Gbps) bool { return rate == 0 }

// OnlySlowLinks selects the links that carry less than half of their profile's rate.
func OnlySlowLinks(rate, prior units.Gbps) bool { return rate > 0 && rate < outageShare*prior }

// ExportLinks returns the stored form of the link estimates, in which a persistent slowdown is a link's rate.
func (s *Estimates) ExportLinks(isSelected LinkFilter) (stored []*wire.LinkEstimate) {
	for _, key := range sortLinks(s.Present.Links) {
		rate := s.Persistent.Links[key]
		if s.Present.Links[key] == 0 {
			rate = 0
		}
		if !isSelected(rate, getLinkPrior(s.network, key)) || rate == 0 && !slices.Contains(s.cuts, key) {
			continue
		}
		stored = append(stored, &wire.LinkEstimate{
			Link:      &hopcopyv1.Link{Src: key.Src, Dst: key.Dst},
			GbpsPerVm: float64(rate),
		})
	}
	return stored
}

// ImportLinks makes e start from stored estimates. Their cuts count as having begun at cutStart.
func ImportLinks(e *Estimator, stored []*wire.LinkEstimate, cutStart, now time.Time) {
	for _, estimate := range stored {
		key := profile.LinkKey{Src: estimate.Link.Src, Dst: estimate.Link.Dst}
		if estimate.GbpsPerVm > 0 {
			l := e.getLink(key)
			l.rate = units.Gbps(estimate.GbpsPerVm)
			l.limitRate = l.rate
		} else if !e.reachability.isCut(key) {
			e.reachability.addCut(key, cutStart, now)
		}
	}
}

// ExportSlowLinks returns the stored form of the links that were reported as slow, and not yet as recovered.
func ExportSlowLinks(e *Estimator) (stored []*wire.SlowLink) {
	for _, key := range sortLinks(e.links) {
		if l := e.links[key]; l.recoveryRate > 0 {
			stored = append(stored, &wire.SlowLink{
				Link:              &hopcopyv1.Link{Src: key.Src, Dst: key.Dst},
				RecoveryGbpsPerVm: float64(l.recoveryRate), UnlimitedRecoveryGbpsPerVm: float64(l.unlimitedRecoveryRate),
			})
		}
	}
	return stored
}

// ImportSlowLinks makes e report the recovery of the links that ExportSlowLinks has returned.
func ImportSlowLinks(e *Estimator, stored []*wire.SlowLink) {
	for _, slow := range stored {
		l := e.getLink(profile.LinkKey{Src: slow.Link.Src, Dst: slow.Link.Dst})
		l.recoveryRate = units.Gbps(slow.RecoveryGbpsPerVm)
		l.unlimitedRecoveryRate = units.Gbps(slow.UnlimitedRecoveryGbpsPerVm)
	}
}
