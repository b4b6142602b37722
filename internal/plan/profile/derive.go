package profile

import (
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// Scale returns a copy with every rate and hourly price multiplied by factor, which preserves the cost of a job.
func (p *Profile) Scale(factor float64) *Profile {
	regions := slices.Clone(p.Regions)
	links := slices.Clone(p.Links)
	rateFactor := units.Gbps(factor)
	for index := range regions {
		region := &regions[index]
		region.VMEgress *= rateFactor
		region.VMIngress *= rateFactor
		region.VMTotalEgress *= rateFactor
		region.EgressQuota *= rateFactor
		region.VMRequestsPerSecond *= factor
		region.VMCores *= factor
		region.OtherVMTypes = scaleVMTypes(region.OtherVMTypes, factor)
		region.VMPrice *= units.USDPerHour(factor)
		for _, access := range []*StoreAccess{&region.StoreRead, &region.StoreWrite} {
			access.Bandwidth *= rateFactor
			access.RequestsPerSecond *= factor
		}
	}
	for index := range links {
		links[index].RatePerVM *= rateFactor
		links[index].Capacity *= rateFactor
		links[index].ConnectionRate *= rateFactor
	}
	return New(regions, links, p.Tariff)
}

// EditRegions returns a copy in which edit has been applied to each region.
func (p *Profile) EditRegions(edit func(*Region)) *Profile {
	regions := slices.Clone(p.Regions)
	for index := range regions {
		edit(&regions[index])
	}
	return New(regions, p.Links, p.Tariff)
}

// StripDelays returns a copy without boot times, minimum billing, billing increments, egress quotas, and the limits
// of stores and of a VM's access to them.
func (p *Profile) StripDelays() *Profile {
	return p.EditRegions(func(region *Region) {
		region.VMBootTime = 0
		region.VMMinimumBilling = 0
		region.VMBillingIncrement = 0
		region.VMTotalEgress = 0
		region.EgressQuota = 0
		region.VMRequestsPerSecond = 0
		region.VMCores = 0
		region.StoreDoublingTime = 0
		region.StoreKeysPerSecond = 0
		region.StoreRead = StoreAccess{USDPerThousandRequests: region.StoreRead.USDPerThousandRequests}
		region.StoreWrite = StoreAccess{USDPerThousandRequests: region.StoreWrite.USDPerThousandRequests}
	})
}

// FilterRegions returns a copy with only the regions that satisfy keep, and the links between them.
func (p *Profile) FilterRegions(keep func(Region) bool) *Profile {
	isRemoved := func(name string) bool { return !keep(p.Regions[p.regionIndex[name]]) }
	regions := slices.DeleteFunc(slices.Clone(p.Regions), func(region Region) bool { return !keep(region) })
	links := slices.DeleteFunc(slices.Clone(p.Links), func(link Link) bool {
		return isRemoved(link.Src) || isRemoved(link.Dst)
	})
	return New(regions, links, p.Tariff)
}

// KeepGeneralRegions returns a copy in which every region can be a source, a destination and a relay.
func (p *Profile) KeepGeneralRegions() *Profile {
	return p.FilterRegions(func(region Region) bool { return !region.IsRelayOnly && !region.IsEndpointOnly })
}

// KeepNetworkClasses returns a copy in which a region whose NetworkClass is not in classes has none,
// and pays the prices of the provider's default network.
func (p *Profile) KeepNetworkClasses(classes []string) *Profile {
	regions := slices.Clone(p.Regions)
	for index := range regions {
		if !slices.Contains(classes, regions[index].NetworkClass) {
			regions[index].NetworkClass = ""
		}
	}
	links := slices.Clone(p.Links)
	for index := range links {
		if link := &links[index]; link.DefaultClassSchedule != "" &&
			regions[p.regionIndex[link.Src]].NetworkClass == "" {
			link.TierSchedule = link.DefaultClassSchedule
			link.DefaultClassSchedule = ""
		}
	}
	return New(regions, links, p.Tariff)
}

// ReplaceUsage returns a profile that shares the regions and links of p, and has the given month-to-date volumes.
func (p *Profile) ReplaceUsage(monthToDate map[TierPool]units.Bytes) *Profile {
	replaced := *p
	replaced.Tariff.MonthToDate = monthToDate
	replaced.Tariff.Month = ""
	return &replaced
}
