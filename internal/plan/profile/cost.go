package profile

import (
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// HighestPrice returns the highest price of a link that leaves region. If no link does, as for ControlRegion or a
// region that has left the profile, it returns the highest price of any link.
func (p *Profile) HighestPrice(region string) units.USDPerGB {
	if price, hasLink := p.highestPrices[region]; hasLink {
		return price
	}
	return p.highestPrices[ControlRegion]
}

// CeilingPrice returns a price that no byte from src to dst exceeds, in any month. Gateways meter at this price.
// Control traffic and a direction without a link are billed at the sender's HighestPrice.
func (p *Profile) CeilingPrice(src, dst string) units.USDPerGB {
	if index, ok := p.findLinkIndex(src, dst); ok {
		return p.Tariff.computeCeilingPrice(&p.Links[index])
	}
	if index, ok := p.regionIndex[src]; ok && src == dst {
		return p.Regions[index].InRegionPrice
	}
	return p.HighestPrice(src)
}

func (p *Profile) sumPoolVolumes(volumes map[LinkKey]units.Bytes) map[TierPool]units.Bytes {
	poolVolumes := map[TierPool]units.Bytes{}
	for key, volume := range volumes {
		if link, _ := p.LookupLink(key.Src, key.Dst); link.TierSchedule != "" {
			poolVolumes[link.GetTierPool()] += volume
		}
	}
	return poolVolumes
}

// ComputeAveragePrices returns the mean price, tiers included, of each direction for a job that sends volumes.
func (p *Profile) ComputeAveragePrices(volumes map[LinkKey]units.Bytes) func(LinkKey) units.USDPerGB {
	poolVolumes := p.sumPoolVolumes(volumes)
	return func(key LinkKey) units.USDPerGB {
		if link, _ := p.LookupLink(key.Src, key.Dst); link.TierSchedule != "" {
			return p.Tariff.computeAveragePrice(link.GetTierPool(), poolVolumes[link.GetTierPool()])
		}
		return p.CeilingPrice(key.Src, key.Dst)
	}
}

// ComputeEgressCosts returns the cost, tiers included, of each direction for a job that sends volumes.
// Keys may name ControlRegion, a direction without a link, or one region twice.
func (p *Profile) ComputeEgressCosts(volumes map[LinkKey]units.Bytes) map[LinkKey]units.Money {
	getPrice := p.ComputeAveragePrices(volumes)
	costs := make(map[LinkKey]units.Money, len(volumes))
	for key, volume := range volumes {
		costs[key] = getPrice(key).ComputeCost(volume)
	}
	return costs
}

// ComputeVMCost returns the cost of one VM whose lifetime, boot time included, is given.
func (r Region) ComputeVMCost(lifetime time.Duration) units.Money {
	return r.VMPrice.ComputeCost(r.ComputeBilledTime(lifetime))
}

// ComputeAddedVMCost returns what duration adds to the cost of a VM that has run for priorLifetime, which may be zero.
func (r Region) ComputeAddedVMCost(priorLifetime, duration time.Duration) units.Money {
	if priorLifetime == 0 {
		return r.ComputeVMCost(duration)
	}
	return r.ComputeVMCost(priorLifetime+duration) - r.ComputeVMCost(priorLifetime)
}

// ComputeBilledTime applies the minimum billing and the billing increment to a VM's lifetime.
func (r Region) ComputeBilledTime(lifetime time.Duration) time.Duration {
	billed := max(lifetime, r.VMMinimumBilling)
	if truncated := billed.Truncate(r.VMBillingIncrement); truncated < billed {
		return max(billed, truncated+r.VMBillingIncrement) // The sum overflows for the longest durations.
	}
	return billed
}

// ComputeStoreCost returns the request fees, and the in-region fee for size bytes, of using the region's store.
func (r Region) ComputeStoreCost(readCount, writeCount int64, size units.Bytes) units.Money {
	return r.StoreRead.computeRequestCost(readCount) + r.StoreWrite.computeRequestCost(writeCount) +
		r.InRegionPrice.ComputeCost(size)
}

// computeRequestCost rounds the price of one request, so that the cost does not depend on how requests are batched.
func (a StoreAccess) computeRequestCost(count int64) units.Money {
	const representationError = 1e-15
	price := units.RoundUpUSD(max(0, a.USDPerThousandRequests/1000-representationError))
	if price > 0 && units.Money(count) > units.MaxMoney/price {
		return units.MaxMoney
	}
	return price * units.Money(count)
}
