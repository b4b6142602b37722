package profile

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// maxVMTypeCount bounds the other VM types of a region, each of which adds several solves to an admission.
const maxVMTypeCount = 8

// VMType is an alternative to a region's VM type, for a source or a destination. A zero rate selects the region's.
type VMType struct {
	Name string
	// MaxVMs is the quota of this type, without which no plan uses it. The region's limit also applies.
	MaxVMs                       int
	Cores                        float64
	Price                        units.USDPerHour
	Egress, Ingress, TotalEgress units.Gbps
	// LinkFactor, unless it is zero, multiplies the rate per VM of the links that leave the region.
	LinkFactor float64
}

// GetLinkFactor returns the factor on the rates of the links that leave the region, for the type that it has selected.
func (r Region) GetLinkFactor() units.Gbps {
	for _, t := range r.OtherVMTypes {
		if t.Name == r.InstanceType && t.LinkFactor > 0 {
			return units.Gbps(t.LinkFactor)
		}
	}
	return 1
}

// SelectVMType returns the region with the values of one of its OtherVMTypes. Any other name changes nothing.
func (r Region) SelectVMType(name string) Region {
	if index := slices.IndexFunc(r.OtherVMTypes, func(t VMType) bool { return t.Name == name }); index >= 0 {
		selected := r.OtherVMTypes[index]
		r.InstanceType = name
		r.MaxVMs = min(selected.MaxVMs, r.MaxVMs)
		r.VMCores = selected.Cores
		r.VMPrice = selected.Price
		r.VMEgress = cmp.Or(selected.Egress, r.VMEgress)
		r.VMIngress = cmp.Or(selected.Ingress, r.VMIngress)
		r.VMTotalEgress = cmp.Or(selected.TotalEgress, r.VMTotalEgress)
	}
	return r
}

// SelectVMTypes applies SelectVMType to each region that is a key of names, and scales its links.
func (p *Profile) SelectVMTypes(names map[string]string) *Profile {
	if len(names) == 0 {
		return p
	}
	selected := p.EditRegions(func(region *Region) { *region = region.SelectVMType(names[region.Name]) })
	for index := range selected.Links {
		if link := &selected.Links[index]; names[link.Src] != "" {
			src := p.regionIndex[link.Src]
			link.RatePerVM *= selected.Regions[src].GetLinkFactor() / p.Regions[src].GetLinkFactor()
		}
	}
	return selected
}

func scaleVMTypes(types []VMType, factor float64) (scaled []VMType) {
	for _, t := range types {
		t.Cores *= factor
		t.Price *= units.USDPerHour(factor)
		t.Egress *= units.Gbps(factor)
		t.Ingress *= units.Gbps(factor)
		t.TotalEgress *= units.Gbps(factor)
		scaled = append(scaled, t)
	}
	return scaled
}

type vmTypeRow struct {
	VMType
	region string
}

func (r *vmTypeRow) bindColumns() []column {
	return []column{
		{"region", required, bindText(&r.region)},
		{"instance_type", required, bindName(&r.Name)},
		{"max_vms", required, bindQuantity(&r.MaxVMs, 1, maxVMCount)},
		{"vm_cores", required, bindNumber(&r.Cores, minRate, maxRate)},
		{"vm_usd_per_hour", required, bindNumber(&r.Price, 0, maxPrice)},
		{"vm_egress_gbps", optional, bindNumber(&r.Egress, minRate, maxRate)},
		{"vm_ingress_gbps", optional, bindNumber(&r.Ingress, minRate, maxRate)},
		{"vm_total_egress_gbps", optional, bindNumber(&r.TotalEgress, minRate, maxRate)},
		{"link_rate_factor", optional, bindNumber(&r.LinkFactor, minRate, maxRate)},
	}
}

func (l *loader) addVMType(row vmTypeRow) error {
	if err := l.checkRegion(row.region); err != nil {
		return err
	}
	region := &l.regions[slices.IndexFunc(l.regions, func(r Region) bool { return r.Name == row.region })]
	switch {
	case region.SelectVMType(row.Name).InstanceType == row.Name:
		return fmt.Errorf("duplicate instance_type %q in region %q", row.Name, row.region)
	case len(region.OtherVMTypes) == maxVMTypeCount:
		return fmt.Errorf("region %q exceeds the limit of %d VM types", row.region, maxVMTypeCount)
	}
	region.OtherVMTypes = append(region.OtherVMTypes, row.VMType)
	return nil
}

func (p *Profile) formatVMTypes() ([]byte, error) {
	var rows []vmTypeRow
	for _, region := range p.Regions {
		for _, t := range region.OtherVMTypes {
			rows = append(rows, vmTypeRow{t, region.Name})
		}
	}
	return formatTable((*vmTypeRow).bindColumns, rows)
}
