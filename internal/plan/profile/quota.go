package profile

import (
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// SetVMQuota returns a copy with the quota of setting, which is GLOB=COUNT or GLOB/TYPE=COUNT.
// The quota of a type raises the region's limit as far as needed, because that applies too.
func (p *Profile) SetVMQuota(setting string) (*Profile, error) {
	selector, text, _ := strings.Cut(setting, "=")
	count, err := strconv.Atoi(text)
	if err != nil || count < 0 || count > maxVMCount {
		return nil, fmt.Errorf("%q is not REGION=COUNT or REGION/TYPE=COUNT with a count from 0 to %d", setting, maxVMCount)
	}
	glob, typeName, hasType := strings.Cut(selector, "/")
	return p.editMatchingRegions(glob, func(region *Region) error {
		if !hasType || typeName == region.InstanceType {
			region.MaxVMs = count
			return nil
		}
		names := []string{region.InstanceType}
		for _, other := range region.OtherVMTypes {
			names = append(names, other.Name)
		}
		index := slices.Index(names, typeName) - 1
		if index < 0 {
			return fmt.Errorf("region %s has no VM type %q; its types are %s", region.Name, typeName, strings.Join(names, ", "))
		}
		region.OtherVMTypes = slices.Clone(region.OtherVMTypes)
		region.OtherVMTypes[index].MaxVMs = count
		region.MaxVMs = max(region.MaxVMs, count)
		return nil
	})
}

// SetEgressQuota returns a copy with the quota of setting, which is GLOB=GBPS.
func (p *Profile) SetEgressQuota(setting string) (*Profile, error) {
	glob, text, _ := strings.Cut(setting, "=")
	gbps, err := strconv.ParseFloat(text, 64)
	if err != nil || !(gbps >= minRate && gbps <= maxRate) {
		return nil, fmt.Errorf("%q is not REGION=GBPS with a positive rate", setting)
	}
	return p.editMatchingRegions(glob, func(region *Region) error {
		region.EgressQuota = units.Gbps(gbps)
		return nil
	})
}

func (p *Profile) editMatchingRegions(glob string, edit func(*Region) error) (*Profile, error) {
	regions := slices.Clone(p.Regions)
	hasMatch := false
	for index := range regions {
		if isMatch, _ := path.Match(strings.ToLower(glob), strings.ToLower(regions[index].Name)); isMatch {
			hasMatch = true
			if err := edit(&regions[index]); err != nil {
				return nil, err
			}
		}
	}
	if !hasMatch {
		return nil, fmt.Errorf("no region matches %q; the most similar names in the profile are %s",
			glob, strings.Join(p.suggestRegions(glob), ", "))
	}
	return New(regions, p.Links, p.Tariff), nil
}
