package replan

import (
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// CountPaidBytes returns a gateway's term of the sum of chunk bytes in flight whose routes are paid for:
// what it has routed, less the unpaid part of the chunks that wait for its links.
func (p *Plan) CountPaidBytes(region string, counters *wire.Report) units.Bytes {
	size := float64(counters.GetRoutedBytes())
	for _, link := range counters.GetLinks() {
		if link.PendingBytes > 0 {
			size -= float64(link.PendingBytes) * p.computeUnpaidShare(profile.LinkKey{Src: region, Dst: link.Region})
		}
	}
	return units.Bytes(size)
}

// computeUnpaidShare returns the price of next and of the links below it, over the plan's mean price.
// It returns 1 if no route uses next.
func (p *Plan) computeUnpaidShare(next profile.LinkKey) float64 {
	var matchingRate, unpaidCost float64
	for _, route := range p.Message.GetRoutes() {
		var unreachedRegions []string
		for _, link := range route.Links {
			if GetLinkKey(link) == next || slices.Contains(unreachedRegions, link.Src) {
				unreachedRegions = append(unreachedRegions, link.Dst)
				unpaidCost += route.Gbps * link.UsdPerGb
			}
		}
		if len(unreachedRegions) > 0 {
			matchingRate += route.Gbps
		}
	}
	meanPrice := float64(computeMeanPrice(p.Message.GetRoutes()))
	if matchingRate == 0 || meanPrice == 0 {
		return 1
	}
	return unpaidCost / matchingRate / meanPrice
}
