//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

var (
	regionRoles = []string{"source", "relay-a", "relay-b", "west", "east"}
	// receiverRoles lists the links within a group, in the direction of the payload.
	receiverRoles = map[string][]string{"source": {"relay-a", "relay-b"}, "relay-a": {"west"}, "relay-b": {"west"}, "west": {"east"}}
)

// A regionGroup is five regions whose fastest plan needs all of their VMs. Each relay region carries half of the bytes.
type regionGroup struct {
	index  int
	vmGbps float64
}

func getDefaultGroup() regionGroup { return regionGroup{vmGbps: *vmGbps} }

func (g regionGroup) formatRegion(role string) string {
	return fmt.Sprintf("cloud%d:%s", g.index, role)
}

func (g regionGroup) listDestinationRegions() []string {
	return []string{g.formatRegion("west"), g.formatRegion("east")}[:*destinationCount]
}

// writeProfile writes a profile in which the regions of different groups have slow and expensive links.
func writeProfile(directory string, groups []regionGroup) error {
	regions := []byte("region,provider,max_vms,vm_egress_gbps,vm_ingress_gbps,vm_usd_per_hour\n")
	links := []byte("src,dst,gbps_per_vm,usd_per_gb,rtt_ms\n")
	for _, group := range groups {
		for _, role := range regionRoles {
			gbps := group.vmGbps
			if slices.Contains(receiverRoles["source"], role) {
				gbps /= 2
			}
			regions = fmt.Appendf(regions, "%s,cloud%d,%d,%f,%f,%f\n", group.formatRegion(role), group.index, *vmCount, gbps, gbps, 0.15*gbps)
			links = group.appendLinks(links, role, groups)
		}
	}
	return errors.Join(
		os.MkdirAll(directory, 0o755),
		os.WriteFile(filepath.Join(directory, "regions.csv"), regions, 0o644),
		os.WriteFile(filepath.Join(directory, "links.csv"), links, 0o644),
	)
}

// appendLinks appends the rows of the links that leave the region of senderRole.
func (g regionGroup) appendLinks(links []byte, senderRole string, groups []regionGroup) []byte {
	for _, group := range groups {
		for _, role := range regionRoles {
			gbps, usdPerGB := g.vmGbps/10, 0.15
			if group == g {
				gbps, usdPerGB = g.vmGbps, 0.03
			}
			if group != g || slices.Contains(receiverRoles[senderRole], role) || slices.Contains(receiverRoles[role], senderRole) {
				links = fmt.Appendf(links, "%s,%s,%f,%f,40\n", g.formatRegion(senderRole), group.formatRegion(role), gbps, usdPerGB)
			}
		}
	}
	return links
}
