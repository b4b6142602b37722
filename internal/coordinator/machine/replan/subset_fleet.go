package replan

import (
	"maps"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/estimator"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
)

const (
	// A fleet stays during a destination's fault while the other subsets use minBusyShare of its rate.
	minBusyShare = 0.4
	// A destination without VMs may forward as much as minForwardingVMs would, because the solver needs a positive rate.
	minForwardingVMs = 0.1
)

// solveFleetForSubsets is solveFleet, but expects the destinations that lack VMs or links to recover. It does so while
// the subsets that avoid them keep that fleet busy.
func solveFleetForSubsets(r *Request) (*Target, error) {
	if !r.target.hasDemandPrices() {
		return solveFleet(r)
	}
	capacities := excludeSuspectedLinks(r, r.estimates.Persistent)
	cutMask := findUnreachableMask(r, capacities, r.vms.Limits)
	var limitedMask, emptyMask uint32
	for index, region := range r.job.Quote.Spec.ListDestinationRegions() {
		if r.vms.Limits[region] < min(r.vms.Allocated[region], r.target.requiredVMs[region]) {
			limitedMask |= 1 << index
			if r.vms.Working[region] == 0 {
				emptyMask |= 1 << index
			}
		}
	}
	if cutMask|limitedMask == 0 || needsSlackForFault(r) {
		return solveFleet(r)
	}
	target, err := solveFleet(assumeRecovery(r, cutMask, limitedMask))
	if err != nil || !target.hasDemandPrices() || target.WaitCause != "" {
		return solveFleet(r)
	}
	target.VMs = limitVMs(target.VMs, r.vms.Limits)
	rates, _ := quoteDemandRates(r, target, capacities, target.VMs, cutMask|emptyMask)
	if rates == nil || rates.WireRate < minBusyShare*target.WireRate {
		return solveFleet(r)
	}
	return target, nil
}

// needsSlackForFault reports whether r fits its cap if its present faults last, but not after spending more on speed.
func needsSlackForFault(r *Request) bool {
	cheapest, err := quote.ComputeCheapest(r.buildQuoteRequest(r.estimates.Persistent))
	return err == nil && cheapest.Budget >= cheapest.Cost.Ceiling &&
		computeQuotedSlack(cheapest) < cheapest.Cost.Ceiling.Scale(waitCostShare)
}

// assumeRecovery returns r with the links to the destinations of cutMask, and the VMs of those of limitedMask.
// These destinations forward only what they can now.
func assumeRecovery(r *Request, cutMask, limitedMask uint32) *Request {
	recovered := *r
	recovered.vms.Limits = maps.Clone(r.vms.Limits)
	recovered.estimates = new(*r.estimates)
	capacities := &recovered.estimates.Persistent
	capacities.Egress, capacities.Links = maps.Clone(capacities.Egress), maps.Clone(capacities.Links)
	for index := range bitmask.IterateIndexes(cutMask | limitedMask) {
		region := r.job.Quote.Spec.Destinations[index].Region
		if region == r.job.Quote.Spec.Source.Region {
			continue
		}
		forwardingVMs := float64(min(r.vms.Limits[region], r.vms.Serving[region]))
		if cutMask&(1<<index) != 0 {
			forwardingVMs = 0
			leadsToRegion := func(key profile.LinkKey) bool { return key.Dst == region }
			maps.DeleteFunc(capacities.Links, func(key profile.LinkKey, _ units.Gbps) bool { return leadsToRegion(key) })
			suspected := &recovered.estimates.SuspectedLinks
			*suspected = slices.DeleteFunc(slices.Clone(*suspected), leadsToRegion)
		}
		limit := max(r.vms.Allocated[region], r.vms.Limits[region], 1)
		recovered.vms.Limits[region] = limit
		egress := r.estimates.GetPortProbe(estimator.Port{Region: region}).Rate
		capacities.Egress[region] = egress * units.Gbps(max(forwardingVMs, minForwardingVMs)/float64(limit))
	}
	return &recovered
}
