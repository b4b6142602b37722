package solver

import (
	"cmp"
	"math"
	"slices"
)

// maxRoundingCount bounds the programs that one rounding solves for provider quotas, and again for billed time.
const maxRoundingCount = 5

// offerRoundedFleet rounds the VM counts of solution up. Where that exceeds a provider's quota, it fixes that
// provider's counts and solves for the other regions first.
func (s *search) offerRoundedFleet(solution *relaxation) {
	node := s.newRootNode()
	node.tiers = s.model.findTiers(solution.flows, solution.rate)
	for range maxRoundingCount {
		rounded := s.model.roundUp(solution)
		s.offerCandidate(rounded)
		vms := s.model.trimToProviderLimits(rounded.vms, solution.vms)
		if slices.Equal(vms, rounded.vms) {
			if s.incumbent != rounded || computeGap(s.getObjective(rounded), solution.objective) > costTolerance {
				s.offerFleet(vms, rounded, solution.start)
			}
			return
		}
		for index, count := range vms {
			if provider := s.model.regions[index].provider; count < rounded.vms[index] {
				for other := range s.model.regions {
					if s.model.regions[other].provider == provider {
						node.vms[other] = interval{vms[other], vms[other]}
					}
				}
			}
		}
		if solution, _ = s.solveNodeRelaxation(node, solution.start, math.Inf(-1)); solution == nil {
			return
		}
	}
}

// offerFleet optimizes the routes for vms, at the tiers of reference. The program bills VM time as at the rate of
// reference, so a slower result is solved again at its own.
func (s *search) offerFleet(vms []float64, reference *candidate, start *warmStart) {
	for range maxRoundingCount {
		solution, _ := s.solveNodeRelaxation(s.newFixedNode(vms, reference), start, math.Inf(-1))
		if solution == nil || s.incumbent != nil && solution.objective >= s.getObjective(s.incumbent) {
			return
		}
		reference, start = s.model.roundUp(solution), solution.start
		if s.offerCandidate(reference); s.incumbent == reference {
			s.incumbentStart = start
			return
		}
	}
}

// releaseVMs tries the incumbent's fleet without one VM of each region, the least used first.
func (s *search) releaseVMs(bound float64) {
	for previous := (*candidate)(nil); s.incumbent != previous; {
		previous = s.incumbent
		idleVMs := make([]float64, len(s.model.regions))
		var regions []int
		for index, vmsPerRate := range s.model.computeVMsPerRate(s.model.computeLoad(previous.flows)) {
			idleVMs[index] = previous.vms[index] - vmsPerRate*previous.rate
			regions = append(regions, index)
		}
		slices.SortStableFunc(regions, func(a, b int) int { return cmp.Compare(idleVMs[b], idleVMs[a]) })
		for _, region := range regions {
			if !s.hasWorkLeft(1) || s.canPrune(bound) {
				return
			}
			if vms := slices.Clone(s.incumbent.vms); vms[region] > float64(s.model.regions[region].minCount) {
				vms[region]--
				s.offerFleet(vms, s.incumbent, cmp.Or(s.incumbentStart, newWarmStart(s.incumbent)))
			}
		}
	}
}
