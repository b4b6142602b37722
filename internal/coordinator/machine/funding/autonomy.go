package funding

import (
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A job's autonomy is the time for which its gateways hold leases, grants and segments. See journal/gateway-autonomy.md.
const (
	// It may tie up autonomySlackShare of what the plan leaves of the cap. Grants above maxAutonomySlackShare are recalled.
	autonomySlackShare    = 0.08
	maxAutonomySlackShare = 0.1
	// It is at most autonomyRemainingShare of the time until the last tailDuration, because a grant is topped up only
	// once a part of it is spent. A short job has none.
	autonomyRemainingShare = 1.5
	tailDuration           = 10 * time.Second
	// maxAutonomousLease has wire.MaxAutonomy left when it is renewed.
	maxAutonomousLease = wire.MaxAutonomy * leaseRenewalDivisor / (leaseRenewalDivisor - 1)
)

// estimateSteadyRate returns the spend that g is expected to keep up.
func estimateSteadyRate(b *Budget, g *fleet.Gateway) units.SpendRate {
	return max(b.SpendRates[g.Region], g.ComputeMeanSpendRate())
}

// assessAutonomy sets Autonomy, in whole seconds. It is zero unless it exceeds what every grant covers.
func assessAutonomy(b *Budget) {
	if b.Stage != Copying || b.PlannedCost == 0 {
		return
	}
	for _, g := range b.fleet.Gateways() {
		b.steadyRate += estimateSteadyRate(b, g)
	}
	affordableSeconds := autonomySlackShare * float64(b.PlanSlack) / float64(max(b.steadyRate+b.VMRate, 1))
	seconds := min(affordableSeconds, autonomyRemainingShare*(b.RemainingTime-tailDuration).Seconds())
	limit := wire.MaxAutonomy
	if b.pricing.isLeaseFixed {
		limit = min(limit, b.pricing.Lease)
	}
	if autonomy := min(units.ConvertSeconds(max(seconds, 0)), limit); autonomy > leaderChangeDuration {
		b.Autonomy = autonomy.Truncate(time.Second)
	}
}

// computeAutonomousBalance returns the balance that the job's autonomy asks of g, and the most that it allows.
func computeAutonomousBalance(b *Budget, g *fleet.Gateway) (target, limit units.Money) {
	if b.Autonomy == 0 {
		return 0, 0
	}
	rate := estimateSteadyRate(b, g)
	share := float64(rate) / float64(max(b.steadyRate+b.VMRate, 1))
	target = rate.ComputeCost(b.Autonomy)
	return target, min(b.PlanSlack.Scale(maxAutonomySlackShare*share), recallThreshold*target)
}
