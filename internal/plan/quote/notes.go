package quote

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
)

// minRelaySaving is the fraction of the cost that a relay provider must save to be suggested.
const minRelaySaving = 0.1

// listNotes returns what the user should know before running plan.
func (c *calculator) listNotes(plan *solver.Plan) (notes []string) {
	if c.isCapTight() && c.hasAutomaticReserve() {
		notes = append(notes, fmt.Sprintf(
			"The cap is within %g%% of the cheapest plan, so slower links or a fault can pause the job; %v is safer.",
			100*DriftFraction, c.computeSafeCap()))
	}
	if c.problem.PeriodShares != nil {
		notes = append(notes, "The month ends during the job, so the cost allows for volume tiers that start again.")
	}
	if ramp := c.problem.EstimateRampTime(); ramp > plan.TransferTime && !c.IsBareModel() {
		notes = append(notes, fmt.Sprintf(
			"Buckets that have yet to raise their request rates need %.1f hours, within about 25%%.", ramp.Hours()))
	}
	if note := c.describeHashing(); note != "" {
		notes = append(notes, note)
	}
	if !c.Spec.GetDryRun() {
		return notes
	}
	getCost := func(_ *calculator, plan *solver.Plan) units.Money { return plan.Cost.Total() }
	if provider, cost := c.findBestRelayProvider(plan.Rate, plan.Cost.Total(), getCost); provider != "" {
		notes = append(notes, fmt.Sprintf(
			"With --relay-provider %s, this throughput would cost %v instead of %v. It needs an account there.",
			provider, cost, plan.Cost.Total()))
	}
	return notes
}

// findBestRelayProvider returns the provider whose relays would lower currentCost most at minRate, and that cost.
// The provider is empty if none saves minRelaySaving.
func (c *calculator) findBestRelayProvider(minRate units.Gbps, currentCost units.Money,
	getCost func(*calculator, *solver.Plan) units.Money,
) (bestProvider string, bestCost units.Money) {
	bestCost = units.Money(float64(currentCost) * (1 - minRelaySaving))
	for _, provider := range listRelayProviders(c.Profile) {
		if slices.Contains(c.Spec.GetRelayProviders(), provider) {
			continue
		}
		relayed := *c
		relayed.Spec = proto.CloneOf(c.Spec)
		relayed.Spec.RelayProviders = append(relayed.Spec.RelayProviders, provider)
		problem := relayed.buildProblem()
		problem.PeriodShares = c.problem.PeriodShares
		problem.InitialRoutes = c.cheapest.Routes
		if relayed.setProblem(problem) != nil {
			continue
		}
		if plan, err := relayed.solver.FindCheapest(minRate); err == nil && getCost(&relayed, plan) < bestCost {
			bestProvider = provider
			bestCost = getCost(&relayed, plan)
		}
	}
	return bestProvider, bestCost
}
