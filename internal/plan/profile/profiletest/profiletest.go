// Package profiletest builds profiles for tests and benchmarks.
package profiletest

import (
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

// Mesh describes a profile with a link in each direction between all of its regions.
type Mesh struct {
	// The part of a name before its colon is the provider.
	Names []string
	// Region and Link are the templates of all regions and links.
	Region profile.Region
	Link   profile.Link
	// EditRegion and EditLink, if set, adjust each copy of a template. A link without a rate is omitted.
	EditRegion func(*profile.Region)
	EditLink   func(*profile.Link)
	Tariff     profile.Tariff
}

// BuildProfile returns the profile that m describes.
func (m Mesh) BuildProfile() *profile.Profile {
	var regions []profile.Region
	var links []profile.Link
	for _, src := range m.Names {
		region := m.Region
		region.Name = src
		region.Provider, _, _ = strings.Cut(src, ":")
		if m.EditRegion != nil {
			m.EditRegion(&region)
		}
		regions = append(regions, region)
		for _, dst := range m.Names {
			link := m.Link
			link.LinkKey = profile.LinkKey{Src: src, Dst: dst}
			if m.EditLink != nil {
				m.EditLink(&link)
			}
			if src != dst && link.RatePerVM > 0 {
				links = append(links, link)
			}
		}
	}
	return profile.New(regions, links, m.Tariff)
}

// BuildFlatBuiltin returns the 40 general regions of the built-in profile at first-tier prices,
// without delays and packet headers.
func BuildFlatBuiltin() *profile.Profile {
	network := profile.Builtin().KeepGeneralRegions().StripDelays().KeepNetworkClasses(nil)
	for index := range network.Links {
		link := &network.Links[index]
		link.Price = network.CeilingPrice(link.Src, link.Dst)
		link.TierSchedule = ""
	}
	network.Tariff = profile.Tariff{}
	return network.EditRegions(func(region *profile.Region) { region.MTU = 0 })
}

// EditLinks returns a copy of network in which edit has changed each link.
func EditLinks(network *profile.Profile, edit func(*profile.Link)) *profile.Profile {
	links := slices.Clone(network.Links)
	for index := range links {
		edit(&links[index])
	}
	return profile.New(network.Regions, links, network.Tariff)
}

// BuildBuiltinWithLowerTiers returns the built-in profile with the start of each volume tier divided by divisor.
func BuildBuiltinWithLowerTiers(divisor float64) *profile.Profile {
	network := profile.Builtin()
	for _, tiers := range network.Tariff.Schedules {
		for index := range tiers {
			tiers[index].From = units.Bytes(float64(tiers[index].From) / divisor)
		}
	}
	return network
}
