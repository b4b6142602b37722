package solver

import (
	"fmt"
	"math"
	"math/bits"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

// validationTolerance is the relative error allowed for floating-point arithmetic.
const validationTolerance = 1e-5

// Validate checks plan against problem. It reads the profile directly and uses none of the solver's model.
func Validate(problem *Problem, plan *Plan) error {
	if !(plan.Rate > 0) || math.IsInf(float64(plan.Rate), 0) {
		return fmt.Errorf("rate is %v, expected a positive finite rate", plan.Rate)
	}
	if expected := units.ConvertSeconds(problem.getGigabits() / float64(plan.Rate)); plan.TransferTime != expected {
		return fmt.Errorf("transfer time is %v, expected %v", plan.TransferTime, expected)
	}
	for index, route := range plan.Routes {
		if err := validateRoute(problem, plan, route); err != nil {
			return fmt.Errorf("route %d: %w", index, err)
		}
	}
	for _, c := range problem.listCommodities() {
		share := 0.0
		for _, route := range plan.Routes {
			if route.DestinationMask == c.mask {
				share += route.Share
			}
		}
		if math.Abs(share-1) > validationTolerance {
			return fmt.Errorf("the route shares of destination mask %b add up to %v, expected 1", c.mask, share)
		}
	}
	if err := validateFleet(problem, plan); err != nil {
		return err
	}
	validator := newCapacityValidator(problem.scaleDemands(plan))
	if err := validator.validate(plan, problem.ComputeLinkRates(plan)); err != nil {
		return err
	}
	if expected := problem.ComputeCost(plan); plan.Cost != expected {
		return fmt.Errorf("cost is %+v, expected %+v", plan.Cost, expected)
	}
	return nil
}

func validateRoute(problem *Problem, plan *Plan, route Route) error {
	if !(route.Share > 0 && route.Rate > 0) {
		return fmt.Errorf("share is %v and rate is %v, expected positive values", route.Share, route.Rate)
	}
	if (problem.Strategy == Unicast || problem.Strategy == Direct) && bits.OnesCount32(route.DestinationMask) != 1 ||
		problem.Strategy == Direct && len(route.Links) > 1 {
		return fmt.Errorf("strategy %s does not allow it", problem.Strategy)
	}
	isReached := map[string]bool{problem.Source: true}
	reachedMask := problem.getRegionMask(problem.Source)
	for _, key := range route.Links {
		if link, ok := problem.Profile.LookupLink(key.Src, key.Dst); !ok || problem.getLinkRate(link) <= 0 {
			return fmt.Errorf("link %v is not available", key)
		}
		if !isReached[key.Src] || isReached[key.Dst] {
			return fmt.Errorf("link %v does not extend a tree rooted at the source", key)
		}
		isReached[key.Dst] = true
		reachedMask |= problem.getRegionMask(key.Dst)
	}
	if missing := route.DestinationMask &^ reachedMask; missing != 0 {
		return fmt.Errorf("destination mask %b is not reached", missing)
	}
	for name := range isReached {
		if plan.VMs[name] < 1 {
			return fmt.Errorf("region %s has no VM", name)
		}
	}
	return nil
}

func validateFleet(problem *Problem, plan *Plan) error {
	providerCounts := map[string]int{}
	for _, region := range problem.Profile.Regions {
		count := plan.VMs[region.Name]
		providerCounts[region.Provider] += count
		switch {
		case count > problem.GetVMLimit(region):
			return fmt.Errorf("region %s has %d VMs, but its limit is %d", region.Name, count, problem.GetVMLimit(region))
		case count < problem.getMinVMCount(region):
			return fmt.Errorf("region %s has %d VMs, but its minimum is %d", region.Name, count, problem.getMinVMCount(region))
		case count > 0 && providerCounts[region.Provider] > problem.getProviderVMLimit(region):
			return fmt.Errorf("provider %s exceeds its quota of %d VMs", region.Provider, problem.getProviderVMLimit(region))
		}
	}
	return nil
}

// capacityValidator holds the work of a problem that no plan changes.
type capacityValidator struct {
	problem          *Problem
	locationLoads    []locationLoad
	storeLimit       units.Gbps
	storeDescription string
}

func newCapacityValidator(problem *Problem) *capacityValidator {
	v := &capacityValidator{problem: problem, locationLoads: problem.listLocationLoads()}
	v.storeLimit, v.storeDescription = problem.computeStoreLimit()
	return v
}

func (v *capacityValidator) validate(plan *Plan, linkRates map[profile.LinkKey]units.Gbps) error {
	problem := v.problem
	exceeds := func(rate, limit units.Gbps) bool { return rate > limit*(1+validationTolerance) }
	egress := map[string]units.Gbps{}
	ingress := map[string]units.Gbps{}
	for key, rate := range linkRates {
		link, _ := problem.Profile.LookupLink(key.Src, key.Dst)
		if exceeds(rate, problem.getLinkRate(link)*units.Gbps(plan.VMs[key.Src])) ||
			link.Capacity > 0 && exceeds(rate, problem.removeHeaders(link.Capacity)) {
			return fmt.Errorf("link %v cannot carry %v", key, rate)
		}
		egress[key.Src] += rate
		ingress[key.Dst] += rate
	}
	seconds := problem.getGigabits() / float64(plan.Rate)
	for name, count := range plan.VMs {
		region, err := problem.Profile.LookupRegion(name)
		if err != nil {
			return err
		}
		region = problem.applyVMRates(region)
		load := sumVMLoad(v.locationLoads, &region)
		vms := units.Gbps(count)
		writeRate := units.Gbps(load.writtenSize.Gigabytes() * 8 / seconds)
		switch {
		case exceeds(egress[name], region.VMEgress*vms), exceeds(ingress[name], region.VMIngress*vms):
			return fmt.Errorf("%d VMs in %s cannot send %v and receive %v", count, name, egress[name], ingress[name])
		case region.EgressQuota > 0 && exceeds(egress[name], region.EgressQuota):
			return fmt.Errorf("%v exceeds the egress quota of %s", egress[name], name)
		case region.VMTotalEgress > 0 && exceeds(egress[name]+writeRate, region.VMTotalEgress*vms):
			return fmt.Errorf("%d VMs in %s cannot send %v and write %v", count, name, egress[name], writeRate)
		case load.busiest.seconds > seconds*float64(count)*(1+validationTolerance):
			return fmt.Errorf("rate %v exceeds the %v", plan.Rate, &load.busiest)
		}
	}
	if exceeds(plan.Rate, v.storeLimit) {
		return fmt.Errorf("rate %v exceeds the %s", plan.Rate, v.storeDescription)
	}
	return nil
}
