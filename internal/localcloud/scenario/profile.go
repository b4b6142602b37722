package scenario

import (
	"cmp"
	"math"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

const (
	meanBootTime   = (minBootTime + maxBootTime) / 2 * time.Second
	minimumBilling = time.Minute
	internetMTU    = 1500
)

// CompleteProfile returns a copy of network with the reference boot time, minimum billing and MTU where it has none.
func CompleteProfile(network *profile.Profile) *profile.Profile {
	return network.EditRegions(func(region *profile.Region) {
		region.VMBootTime = cmp.Or(region.VMBootTime, meanBootTime)
		region.VMMinimumBilling = cmp.Or(region.VMMinimumBilling, minimumBilling)
		region.MTU = cmp.Or(region.MTU, internetMTU)
	})
}

// BuildProfile returns all that a controller is told: the scenario's nominal rates and prices, the mean boot time,
// the minimum billing, the MTU and any store limits. Providers and round trips come from base.
func (s *Scenario) BuildProfile(base *profile.Profile) (*profile.Profile, error) {
	var regions []profile.Region
	bootTime := s.computeMeanBootTime()
	var mtu units.Bytes
	if s.WireOverhead > profile.MinPacketOverhead {
		mtu = internetMTU
	}
	for _, region := range s.Regions {
		known, err := base.LookupRegion(region.Name)
		if err != nil {
			return nil, err
		}
		regions = append(regions, profile.Region{
			Name: region.Name, Provider: known.Provider, MaxVMs: region.MaxVMs,
			VMEgress: region.VMEgress, VMIngress: region.VMIngress, VMPrice: region.VMPrice,
			VMBootTime: bootTime, VMMinimumBilling: minimumBilling, MTU: mtu,
		})
	}
	s.describeStores(regions)
	var links []profile.Link
	for _, link := range s.Links {
		key := s.GetLinkKey(link.Src, link.Dst)
		known, _ := base.LookupLink(key.Src, key.Dst)
		links = append(links, profile.Link{LinkKey: key, RatePerVM: link.RatePerVM, Price: link.Price, RTT: known.RTT})
	}
	return profile.New(regions, links, profile.Tariff{}), nil
}

// ApplyStoreFactors returns a copy of network with the true write bandwidth of each store.
func (s *Scenario) ApplyStoreFactors(network *profile.Profile) *profile.Profile {
	return network.EditRegions(func(region *profile.Region) {
		for index, factor := range s.StoreWriteFactors {
			if s.Regions[index].Name == region.Name {
				region.StoreWrite.Bandwidth *= units.Gbps(factor)
			}
		}
	})
}

// vmRequestsPerSecond is below what a gateway reaches on buckets with one core. See journal/line-rate.md.
const vmRequestsPerSecond = 4500

func (s *Scenario) describeStores(regions []profile.Region) {
	for index, store := range s.Stores {
		region := &regions[s.Source]
		access := profile.StoreAccess{RequestsPerSecond: store.RequestsPerSecond, Bandwidth: store.Bandwidth}
		if index > 0 {
			region = &regions[s.Destinations[index-1]]
		}
		if index == 0 || store.LimitsReads {
			region.StoreRead = access
		} else {
			region.StoreWrite = access
		}
		region.StoreKeysPerSecond = s.Stores[0].ListedKeysPerSecond
		region.StoreDoublingTime = SplitTime
		region.VMRequestsPerSecond = vmRequestsPerSecond
		if store.UsesVMEgress {
			region.VMTotalEgress = region.VMEgress
		}
	}
}

func (s *Scenario) computeMeanBootTime() time.Duration {
	var total, count float64
	for _, reset := range s.SlotResets {
		if seconds := reset.GetBootTime(0); !math.IsInf(seconds, 1) {
			total += seconds
			count++
		}
	}
	return units.ConvertSeconds(total / max(count, 1)).Round(time.Second)
}
