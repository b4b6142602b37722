package solver

import (
	"fmt"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// saturationThreshold is the utilization from which a resource counts as full.
const saturationThreshold = 0.995

// describeBottleneck names the resource that would limit c even with every allowed VM, or returns "" if none does.
func (m *model) describeBottleneck(c *candidate) string {
	if limit, description := m.problem.computeStoreLimit(); units.Gbps(c.rate)*m.rateUnit >= saturationThreshold*limit {
		return description
	}
	locationLoads := m.problem.listLocationLoads()
	seconds := m.problem.getGigabits() / float64(m.rateUnit) / c.rate
	for index := range m.regions {
		region := &m.regions[index]
		busiest := sumVMLoad(locationLoads, &region.Region).busiest
		if busiest.seconds >= saturationThreshold*seconds*float64(region.vmLimit) {
			return fmt.Sprintf("%v at its limit of %d VMs", &busiest, region.vmLimit)
		}
	}
	load := m.computeLoad(c.flows)
	describeSaturation := func(src, dst int) string {
		index := m.getLinkIndex(src, dst)
		sender := &m.regions[src]
		receiver := &m.regions[dst]
		switch rate := c.rate / saturationThreshold; {
		case rate*load.egress[src] >= sender.egressQuota:
			return "egress quota of " + sender.Name
		case rate*max(sender.countSendingVMs(load.egress[src]), sender.vmsPerRate) >= float64(sender.vmLimit):
			return fmt.Sprintf("egress of %s at its limit of %d VMs", sender.Name, sender.vmLimit)
		case rate*load.ingress[dst] >= receiver.ingress*float64(receiver.vmLimit):
			return fmt.Sprintf("ingress of %s at its limit of %d VMs", receiver.Name, receiver.vmLimit)
		case rate*load.links[index] > m.links[index].capacity:
			return fmt.Sprintf("capacity of link %v", m.getLinkKey(src, dst))
		case rate*load.links[index] > m.links[index].ratePerVM*float64(sender.vmLimit):
			return fmt.Sprintf("link %v at its sender's limit of %d VMs", m.getLinkKey(src, dst), sender.vmLimit)
		default:
			return ""
		}
	}
	if description := describeSaturation(m.source, m.source); description != "" {
		return description
	}
	widths := m.findWidestPaths(func(src, dst int) float64 {
		if describeSaturation(src, dst) != "" {
			return 0
		}
		return m.getSingleVMRate(src, dst)
	})
	if !slices.ContainsFunc(m.destinations, func(region int) bool { return widths[region] == 0 }) {
		return ""
	}
	// Saturated resources form a cut. Name the one on its busiest link.
	description := ""
	highestLoad := 0.0
	for _, f := range c.flows {
		for _, e := range f.tree.edges {
			if rate := load.links[m.getLinkIndex(e.src, e.dst)]; widths[e.src] > 0 && widths[e.dst] == 0 &&
				rate > highestLoad {
				description = describeSaturation(e.src, e.dst)
				highestLoad = rate
			}
		}
	}
	return description
}
