package simulation

import (
	"cmp"
	"slices"
)

// resource is a capacity that flows share during one step.
type resource struct {
	remaining float64
	// isLimit is set once the resource has kept a flow below its demand.
	isLimit bool
	// demand and isListed are scratch space of fillFlows.
	isListed bool
	demand   float64
}

// usage is the amount of a resource that one chunk byte consumes.
type usage struct {
	resource *resource
	perByte  float64
}

// flow is the chunks of one source gateway on one route during one step.
type flow struct {
	tree   *tree
	supply *supply
	lanes  []*lane
	usages []usage
	// demand is what the flow is owed, and spareDemand what it may carry beyond that.
	demand, spareDemand float64
	size                float64
	// limit is the resource that kept the flow below either demand, or nil.
	limit *resource
}

// allocateFlows gives each flow what it is owed, in proportion where a resource is short, and then gives spare
// capacity to the cheapest routes first.
func allocateFlows(flows []*flow) {
	fillFlows(slices.Clone(flows))
	candidates := slices.DeleteFunc(slices.Clone(flows), func(f *flow) bool {
		return f.spareDemand <= 0 || f.limit != nil
	})
	slices.SortStableFunc(candidates, func(a, b *flow) int { return cmp.Compare(a.tree.price, b.tree.price) })
	for len(candidates) > 0 {
		count := 0
		for ; count < len(candidates) && candidates[count].tree.price == candidates[0].tree.price; count++ {
			candidates[count].demand = candidates[count].spareDemand
		}
		fillFlows(candidates[:count])
		candidates = candidates[count:]
	}
}

// fillFlows adds up to demand to each flow's size by progressive filling, which is weighted max-min fair.
// It overwrites flows.
func fillFlows(flows []*flow) {
	const tolerance = 1e-9
	flows = slices.DeleteFunc(flows, func(f *flow) bool { return f.demand <= 0 })
	var resources []*resource
	defer func() { clearDemands(resources) }()
	for unfilled := 1.0; len(flows) > 0; {
		resources = sumDemands(flows, resources)
		fraction := unfilled
		for _, r := range resources {
			if r.remaining < fraction*r.demand {
				fraction = max(r.remaining/r.demand, 0)
			}
		}
		for _, f := range flows {
			f.size += fraction * f.demand
			for _, u := range f.usages {
				u.resource.remaining -= fraction * f.demand * u.perByte
			}
		}
		unfilled -= fraction
		if unfilled < tolerance {
			return
		}
		flows = slices.DeleteFunc(flows, func(f *flow) bool { return f.findLimit(tolerance) })
	}
}

// sumDemands sets the demand of each resource of flows, and returns those resources. It overwrites its previous result.
func sumDemands(flows []*flow, previous []*resource) []*resource {
	clearDemands(previous)
	resources := previous[:0]
	for _, f := range flows {
		for _, u := range f.usages {
			if !u.resource.isListed {
				u.resource.isListed = true
				resources = append(resources, u.resource)
			}
			u.resource.demand += f.demand * u.perByte
		}
	}
	return resources
}

func clearDemands(resources []*resource) {
	for _, r := range resources {
		r.demand, r.isListed = 0, false
	}
}

// findLimit marks the flow's exhausted resources, and reports whether there is one.
func (f *flow) findLimit(tolerance float64) bool {
	for _, u := range f.usages {
		if r := u.resource; u.perByte > 0 && r.remaining <= tolerance*r.demand {
			r.isLimit = true
			f.limit = cmp.Or(f.limit, r)
		}
	}
	return f.limit != nil
}
