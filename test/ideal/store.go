package ideal

import (
	"math"

	"github.com/hopcopy/hopcopy/internal/localcloud/scenario"
	"github.com/hopcopy/hopcopy/internal/plan/solver/lp"
)

// computeRequestTime returns the least seconds in which the stores serve the job's requests. These are spread
// perfectly, so every key range splits as early as it can.
func computeRequestTime(s *scenario.Scenario) (longest float64) {
	for index, store := range s.Stores {
		var share float64
		for _, demand := range s.ListDemands() {
			if index == 0 || demand.DestinationMask&(1<<(index-1)) != 0 {
				share += demand.Share
			}
		}
		count := share * s.SizeGB * (scenario.KeysPerGB + scenario.LargeByteShare/scenario.PartSize.Gigabytes())
		var seconds float64
		for rate := store.RequestsPerSecond; rate > 0 && count > 0; rate *= 2 {
			seconds += min(count/rate, scenario.SplitTime.Seconds())
			count -= rate * scenario.SplitTime.Seconds()
		}
		longest = max(longest, seconds)
	}
	return longest
}

// addStoreRows returns what every tree uses of the stores' bandwidth, and of the VM egress that writes count against.
func (p *treePacker) addStoreRows() (terms []lp.Term) {
	payloadShare := 1 / (1 + p.scenario.WireOverhead)
	for index, store := range p.scenario.Stores {
		if store.Bandwidth > 0 {
			row := p.program.AddRow(math.Inf(-1), float64(store.Bandwidth)/gbpsPerGBPerSecond)
			terms = append(terms, lp.Term{Variable: row, Coefficient: payloadShare})
		}
		if store.UsesVMEgress && index > 0 {
			row := p.getRegion(p.scenario.Destinations[index-1]).egress
			terms = append(terms, lp.Term{Variable: row, Coefficient: payloadShare})
		}
	}
	return terms
}
