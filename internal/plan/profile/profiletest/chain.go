package profiletest

import (
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

var (
	// ChainEndpoints holds the source region of BuildChain, and then its four destination regions.
	ChainEndpoints = []string{"aws:source", "gcp:west", "gcp:east", "azure:north", "azure:south"}
	// ChainRelays holds its relay regions in the order of price.
	ChainRelays = []string{"aws:relay-a", "aws:relay-b", "aws:relay-c"}
)

// BuildChain returns a profile whose fastest plan sends from two relay regions through all destinations in a chain, on
// six VMs per source VM. Any two relay regions reach the limit of sourceVMCount source VMs. The other regions have a
// third more quota. vmRate is each VM's egress and ingress.
func BuildChain(vmRate units.Gbps, sourceVMCount int, bootTime time.Duration) *profile.Profile {
	return Mesh{
		Names: slices.Concat(ChainEndpoints, ChainRelays),
		Region: profile.Region{
			MaxVMs: sourceVMCount * 4 / 3, VMEgress: vmRate, VMIngress: vmRate, VMPrice: units.USDPerHour(0.15 * vmRate),
			VMBootTime: bootTime,
		},
		Link: profile.Link{RatePerVM: vmRate, Price: 0.08, RTT: 60 * time.Millisecond},
		EditRegion: func(region *profile.Region) {
			if region.Name == ChainEndpoints[0] {
				region.MaxVMs = sourceVMCount
			}
		},
		EditLink: func(link *profile.Link) {
			srcIndex, dstIndex := slices.Index(ChainEndpoints, link.Src), slices.Index(ChainEndpoints, link.Dst)
			switch {
			case srcIndex == 0 && dstIndex < 0:
				link.RatePerVM = vmRate / 2
				link.Price = 0.01 * units.USDPerGB(1+slices.Index(ChainRelays, link.Dst))
			case srcIndex == 0:
				link.RatePerVM = vmRate / 20
				link.Price = 0.12
			case dstIndex == max(srcIndex, 0)+1:
				link.Price = 0.05
			}
		},
	}.BuildProfile()
}
