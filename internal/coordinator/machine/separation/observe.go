package separation

import (
	"math/bits"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/estimator"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/replan"
)

func (c *Controller) observeDestinations(m Measurements) *Observation {
	j := c.job
	queue := j.Dispatcher.Queue
	o := &Observation{
		Now: j.Clock.Now(), Timers: *j.Timers, PendingMask: j.Pass.FindPendingMask() &^ c.catchUp.exhaustedMask,
		DeferredBytes: int64(replan.Work{Demands: queue.Backlog.ListDeferredDemands()}.SumPayloadBytes()),
	}
	o.IsRamping = j.Fleet.Contains((*fleet.Gateway).IsBooting)
	plan := j.GetPlanner().Plan()
	if plan != nil {
		o.IsLoose = j.GetPlanner().Target().IsLoose()
		o.IsCapBinding = j.GetPlanner().Outlook().IsCapBinding
	}
	if rate, isKnown := m.Estimator.EstimateThroughput(); isKnown {
		o.Rate = rate
		o.PlannedRate = units.Gbps(max(j.Record.Job.Plan.GetThroughputGbps(),
			m.Estimator.GetScale()*j.Record.Job.AdmittedPlan.GetThroughputGbps()))
	}
	reached := estimator.FindReachedRegions(m.Estimator)
	for index, region := range c.getSpec().ListDestinationRegions() {
		destination := Destination{
			HasSlowStore:   estimator.HasSlowStore(m.Estimator, index),
			HasSlowLinks:   plan != nil && estimator.HasSlowLinks(m.Estimator, region, plan.LinkRates),
			IsOverloaded:   j.Fleet.IsOverloaded() || m.Estimator.MayBeCongested(o.Now),
			DeliveredBytes: j.Dispatcher.CountDeliveredBytes(index, j.Progress.Pass.Destinations[index]),
		}
		switch {
		case m.LacksHosts(c.getSpec().Source.Region):
		case m.LacksHosts(region) && j.Fleet.FindActive(region) == nil:
			destination.Outage = "it has no host" // The job may rent no VM until it is separated.
		case j.Fleet.FindActive(c.getSpec().Source.Region) == nil:
		case j.Fleet.FindActive(region) == nil:
			destination.Outage = "it has no gateway"
		case reached[region]:
			destination.IsReachable = true
		case m.HasCuts:
			destination.Outage = "no link reaches it"
		}
		o.Destinations = append(o.Destinations, destination)
	}
	// Links that are slow to all destinations are no fault of one of them.
	hasFastLinks := false
	for index := range bitmask.IterateIndexes(o.PendingMask) {
		region := c.getSpec().Destinations[index].Region
		hasFastLinks = hasFastLinks || !o.Destinations[index].HasSlowLinks &&
			(region == c.getSpec().Source.Region || plan != nil && estimator.HasFastLink(m.Estimator, region, plan.LinkRates))
	}
	for index := range o.Destinations {
		o.Destinations[index].HasSlowLinks = o.Destinations[index].HasSlowLinks && hasFastLinks
	}
	for _, demand := range queue.Backlog.ListMaxDemands(0) {
		o.ServedBytes += demand.Payload.Bytes
		if bits.OnesCount32(demand.DestinationMask) > 1 {
			for index := range bitmask.IterateIndexes(demand.DestinationMask & o.PendingMask) {
				o.Destinations[index].SharedBytes += demand.FindPart(index).Payload.Bytes
			}
		}
	}
	return o
}
