package solver

import (
	"fmt"
	"math"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/solver/lpfile"
)

const rateVariable = "rate"

var exportComments = []string{
	"hopcopy route model. Rates are wire Gbps and costs are US dollars. A mask is a set of destinations.",
	"vms_r: VMs in region r. load_u_v: rate of link u -> v.",
	"flow_c_m_u_v: data of commodity c on link u -> v for mask m. fork_c_m_s_r: what region r copies to s and m - s.",
	"tier_p_t: 1 if the volume of pool p ends in tier t. tier_load_p_t and tier_rate_p_t are its load and rate.",
}

// exporter writes the compact formulation of a model. Its flows, indexed by destination subset, decompose into trees.
type exporter struct {
	*model
	file lpfile.Model
	// maxGbps bounds the rate.
	maxGbps float64
}

// ExportFastest returns an LP file that maximizes the rate under maxCeiling. Per-VM costs that do not grow with
// the transfer time, such as boot time, are linearized so that they are exact at referenceRate.
func (s *Solver) ExportFastest(maxCeiling units.Money, referenceRate units.Gbps) []byte {
	e := newExporter(s.model, units.Gbps(s.model.maxRate)*s.model.rateUnit)
	e.file.Maximize = true
	e.file.Objective.AddTerm(1, rateVariable)
	e.addCostTerms(e.file.AddConstraint("cost_cap", lpfile.AtMost, 0), referenceRate, -maxCeiling.USD())
	return e.file.Encode()
}

// ExportCheapest returns an LP file that minimizes the ceiling cost at exactly rate.
func (s *Solver) ExportCheapest(rate units.Gbps) []byte {
	e := newExporter(s.model, rate)
	e.file.AddConstraint("fixed_rate", lpfile.Equal, float64(rate)*(1-rateMargin)).AddTerm(1, rateVariable)
	e.addCostTerms(&e.file.Objective, rate, 0)
	return e.file.Encode()
}

func newExporter(m *model, maxRate units.Gbps) *exporter {
	e := &exporter{model: m, maxGbps: float64(maxRate)}
	e.file.Comments = append(e.file.Comments, exportComments...)
	e.file.AddConstraint("rate_limit", lpfile.AtMost, e.convertToGbps(m.maxRate)).AddTerm(1, rateVariable)
	e.file.AddConstraint("source_vms", lpfile.AtMost, 0).
		AddTerm(1, rateVariable).AddTerm(-float64(m.regions[m.source].VMEgress), lpfile.FormatName("vms", m.source))
	for index := range m.regions {
		e.addRegion(index)
		for dst := range m.regions {
			if e.hasLink(index, dst) {
				e.addLink(index, dst)
			}
		}
		for commodity := range m.commodities {
			for _, mask := range e.listMasks(commodity) {
				e.addFlowBalance(commodity, mask, index)
			}
		}
	}
	for provider := 1; provider < len(m.providerLimits); provider++ {
		quota := e.file.AddConstraint(lpfile.FormatName("quota", provider), lpfile.AtMost, m.providerLimits[provider])
		for index := range m.regions {
			if m.regions[index].provider == provider {
				quota.AddTerm(1, lpfile.FormatName("vms", index))
			}
		}
	}
	for pool := 1; pool < len(m.pools); pool++ {
		e.addPool(pool)
	}
	return e
}

func (e *exporter) convertToGbps(rate float64) float64 { return rate * float64(e.rateUnit) }

func (e *exporter) hasLink(src, dst int) bool { return e.links[e.getLinkIndex(src, dst)].ratePerVM > 0 }

// listMasks returns the non-empty subsets of a commodity's mask.
func (e *exporter) listMasks(commodity int) (masks []int) {
	fullMask := int(e.commodities[commodity].mask)
	for mask := fullMask; mask > 0; mask = (mask - 1) & fullMask {
		masks = append(masks, mask)
	}
	return masks
}

// addPool assigns a pool's whole load, and the whole rate, to one of its tiers.
func (e *exporter) addPool(pool int) {
	total := e.file.AddConstraint(lpfile.FormatName("pool_load", pool), lpfile.Equal, 0)
	for index, link := range e.links {
		if link.pool == pool {
			total.AddTerm(-1, lpfile.FormatName("load", index%len(e.regions), index/len(e.regions)))
		}
	}
	rates := e.file.AddConstraint(lpfile.FormatName("pool_rate", pool), lpfile.Equal, 0).AddTerm(-1, rateVariable)
	choice := e.file.AddConstraint(lpfile.FormatName("pool_tier", pool), lpfile.Equal, 1)
	for index, line := range e.pools[pool] {
		formatName := func(prefix string) string { return lpfile.FormatName(prefix, pool, index) }
		e.file.DeclareInteger(formatName("tier"), 0, 1)
		choice.AddTerm(1, formatName("tier"))
		total.AddTerm(1, formatName("tier_load"))
		rates.AddTerm(1, formatName("tier_rate"))
		e.file.AddConstraint(formatName("tier_choice"), lpfile.AtMost, 0).
			AddTerm(1, formatName("tier_rate")).AddTerm(-e.maxGbps, formatName("tier"))
		e.file.AddConstraint(formatName("tier_start"), lpfile.AtMost, 0).
			AddTerm(line.start, formatName("tier_rate")).AddTerm(-1, formatName("tier_load"))
		e.file.AddConstraint(formatName("tier_end"), lpfile.AtMost, 0).
			AddTerm(1, formatName("tier_load")).AddTerm(-line.end, formatName("tier_rate"))
	}
}

func (e *exporter) addRegion(index int) {
	region := &e.regions[index]
	vms := lpfile.FormatName("vms", index)
	e.file.Comments = append(e.file.Comments, fmt.Sprintf("region %d: %s", index, region.Name))
	e.file.DeclareInteger(vms, region.minCount, region.vmLimit)
	egress := e.file.AddConstraint(lpfile.FormatName("sent", index), lpfile.AtMost, 0).
		AddTerm(-float64(region.VMEgress), vms)
	ingress := e.file.AddConstraint(lpfile.FormatName("received", index), lpfile.AtMost, 0).
		AddTerm(-float64(region.VMIngress), vms)
	e.file.AddConstraint(lpfile.FormatName("work", index), lpfile.AtMost, 0).
		AddTerm(region.vmsPerRate/float64(e.rateUnit), rateVariable).AddTerm(-1, vms)
	totalEgress := &lpfile.Expression{}
	if region.totalEgress > 0 {
		totalEgress = e.file.AddConstraint(lpfile.FormatName("sent_and_written", index), lpfile.AtMost, 0).
			AddTerm(region.writeLoad, rateVariable).AddTerm(-float64(region.VMTotalEgress), vms)
	}
	quota := &lpfile.Expression{}
	if !math.IsInf(region.egressQuota, 1) {
		// The rate's term keeps the row from being empty.
		quota = e.file.AddConstraint(lpfile.FormatName("egress_quota", index), lpfile.AtMost, float64(region.EgressQuota)).
			AddTerm(0, rateVariable)
	}
	for other := range e.regions {
		if e.hasLink(index, other) {
			quota.AddTerm(1, lpfile.FormatName("load", index, other))
			egress.AddTerm(1, lpfile.FormatName("load", index, other))
			totalEgress.AddTerm(1, lpfile.FormatName("load", index, other))
		}
		if e.hasLink(other, index) {
			ingress.AddTerm(1, lpfile.FormatName("load", other, index))
		}
	}
}

func (e *exporter) addLink(src, dst int) {
	link := e.links[e.getLinkIndex(src, dst)]
	load := lpfile.FormatName("load", src, dst)
	total := e.file.AddConstraint(lpfile.FormatName("total", src, dst), lpfile.Equal, 0).AddTerm(-1, load)
	for commodity := range e.commodities {
		for _, mask := range e.listMasks(commodity) {
			total.AddTerm(
				e.commodities[commodity].getLoadFactor(uint32(mask)),
				lpfile.FormatName("flow", commodity, mask, src, dst),
			)
		}
	}
	e.file.AddConstraint(lpfile.FormatName("link", src, dst), lpfile.AtMost, 0).
		AddTerm(1, load).AddTerm(-e.convertToGbps(link.ratePerVM), lpfile.FormatName("vms", src))
	if !math.IsInf(link.capacity, 1) {
		e.file.AddConstraint(lpfile.FormatName("capacity", src, dst), lpfile.AtMost, e.convertToGbps(link.capacity)).
			AddTerm(1, load)
	}
}

// addFlowBalance states that the data for mask that enters a region, or forks off there, also leaves, forks or arrives.
func (e *exporter) addFlowBalance(commodity, mask, region int) {
	if mask&(mask-1) == 0 && e.regions[region].destinationMask&uint32(mask) != 0 {
		return
	}
	balance := e.file.AddConstraint(lpfile.FormatName("balance", commodity, mask, region), lpfile.Equal, 0)
	if region == e.source && e.commodities[commodity].mask == uint32(mask) {
		balance.AddTerm(1, rateVariable)
	}
	for other := range e.regions {
		if e.hasLink(other, region) {
			balance.AddTerm(1, lpfile.FormatName("flow", commodity, mask, other, region))
		}
		if e.hasLink(region, other) {
			balance.AddTerm(-1, lpfile.FormatName("flow", commodity, mask, region, other))
		}
	}
	for _, other := range e.listMasks(commodity) {
		switch complement := mask ^ other; {
		case other&mask == other && other < complement:
			balance.AddTerm(-1, lpfile.FormatName("fork", commodity, mask, other, region))
		case other&mask == mask && other != mask:
			balance.AddTerm(1, lpfile.FormatName("fork", commodity, other, min(mask, complement), region))
		}
	}
}

// addCostTerms adds (cost + offsetUSD) * rate / referenceRate to expression.
func (e *exporter) addCostTerms(expression *lpfile.Expression, referenceRate units.Gbps, offsetUSD float64) {
	usdPerGbps := e.costUnit / float64(referenceRate)
	expression.AddTerm((e.fixedCost+offsetUSD/e.costUnit)*usdPerGbps, rateVariable)
	for pool := 1; pool < len(e.pools); pool++ {
		for index, line := range e.pools[pool] {
			expression.AddTerm(line.intercept*usdPerGbps, lpfile.FormatName("tier_rate", pool, index))
			expression.AddTerm(line.slope*usdPerGbps, lpfile.FormatName("tier_load", pool, index))
		}
	}
	rate := float64(referenceRate / e.rateUnit)
	for src, region := range e.regions {
		liveSpendRate, _ := region.costs[liveVM].applyIncrement(rate).computeSpendRate(rate)
		newSpendRate, _ := region.costs[newVM].applyIncrement(rate).computeSpendRate(rate)
		vms := lpfile.FormatName("vms", src)
		newVMs := lpfile.FormatName("new_vms", src)
		expression.AddTerm(e.convertToGbps(liveSpendRate)*usdPerGbps, vms)
		if newSpendRate > liveSpendRate {
			expression.AddTerm(e.convertToGbps(newSpendRate-liveSpendRate)*usdPerGbps, newVMs)
			e.file.AddConstraint(lpfile.FormatName("live", src), lpfile.AtMost, float64(region.liveCount)).
				AddTerm(1, vms).AddTerm(-1, newVMs)
		}
		for dst := range e.regions {
			if e.hasLink(src, dst) {
				expression.AddTerm(e.links[e.getLinkIndex(src, dst)].cost*usdPerGbps, lpfile.FormatName("load", src, dst))
			}
		}
	}
}
