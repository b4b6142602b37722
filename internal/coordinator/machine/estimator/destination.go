package estimator

import (
	"maps"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

// soleBottleneckWaitRatio is how much longer than all other endpoints a store must be waited for to be the only limit.
const soleBottleneckWaitRatio = 3

// FindReachedRegions returns the regions that working connections join to the source region.
func FindReachedRegions(e *Estimator) map[string]bool {
	reached := map[string]bool{e.endpoints.regions[0]: true}
	for count := 0; count < len(reached); {
		count = len(reached)
		for key := range e.reachability.reachableSince {
			if e.reachability.confirmed[key] && (reached[key.Src] || reached[key.Dst]) {
				reached[key.Src] = true
				reached[key.Dst] = true
			}
		}
	}
	return reached
}

// HasSlowStore reports whether the store of one destination, and no other endpoint, limits the job.
func HasSlowStore(e *Estimator, destinationIndex int) bool {
	return e.endpoints.soleBottleneckIndex == 1+destinationIndex
}

// HasSlowLinks reports whether links lead to region, all of them are slow, and that sets it apart.
func HasSlowLinks[V any](e *Estimator, region string, links map[profile.LinkKey]V) bool {
	if ingress := e.ports[Port{Region: region, IsIngress: true}]; ingress != nil &&
		(!ingress.isScaled || ingress.weight > 0) &&
		ingress.rate < outageShare*min(ingress.prior, getPortPrior(e.network, Port{Region: e.endpoints.regions[0]})) {
		return true // Links that slow down together are attributed to their receiver.
	}
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(links)), func(key profile.LinkKey) bool {
		return key.Dst != region
	})
	if len(keys) == 0 || slices.ContainsFunc(keys, func(key profile.LinkKey) bool { return !e.IsSlow(key) }) {
		return false
	}
	// A profile that overstates the links to every destination is no fault of one of them.
	share := computeProfileShare(e, region, links)
	return !slices.ContainsFunc(keys, func(key profile.LinkKey) bool { return e.links[key].slowdown == nil }) ||
		slices.ContainsFunc(e.endpoints.regions[1:], func(other string) bool {
			return share < outageShare*computeProfileShare(e, other, links)
		})
}

// HasFastLink reports whether a link to region has not been slow since it last proved its rate.
func HasFastLink[V any](e *Estimator, region string, links map[profile.LinkKey]V) bool {
	return slices.ContainsFunc(sortLinks(links), func(key profile.LinkKey) bool {
		return key.Dst == region && !e.IsReportedSlow(key)
	})
}

// computeProfileShare returns the present capacity of the links to region, as a fraction of the profile's.
func computeProfileShare[V any](e *Estimator, region string, links map[profile.LinkKey]V) float64 {
	var capacity, prior units.Gbps
	for _, key := range sortLinks(links) {
		if key.Dst != region {
			continue
		}
		prior += getLinkPrior(e.network, key)
		if l := e.links[key]; l != nil && l.slowdown != nil {
			capacity += l.slowdown.rate
		} else {
			capacity += e.EstimateLinkRate(key)
		}
	}
	if prior == 0 {
		return 0
	}
	return float64(capacity / prior)
}

// findSoleBottleneck returns the location whose store is waited for far more than all other endpoints, or the source.
func (e *endpoints) findSoleBottleneck(w *timeWindow) int {
	longest, _ := e.findLongestWait(w)
	longestWait := w.regions[e.regions[longest.LocationIndex]].storeWait / float64(max(longest.VMCount, 1))
	for index, name := range e.regions {
		region := w.regions[name]
		wait := max(region.storeWait, region.cpuWait) / float64(max(region.vmCount, 1))
		if longest.IsCPUBound || longestWait < busyShare ||
			index != longest.LocationIndex && soleBottleneckWaitRatio*wait > longestWait {
			return 0
		}
	}
	return longest.LocationIndex
}
