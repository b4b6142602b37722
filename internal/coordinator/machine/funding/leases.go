package funding

import (
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/replan"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
)

const (
	// A lease is renewed when 1/leaseRenewalDivisor of it has passed, so the shortest outlasts a leader change of 6 s.
	leaseRenewalDivisor = 8
	// Ample slack lengthens a shorter lease up to preferredLease.
	preferredLease = 30 * time.Second
	// finalLeaseSurplusShare is the part of the surplus that leases beyond the job's end may tie up.
	finalLeaseSurplusShare = 2.0 / 3
	// leaseSlackShare is the part of the slack that leases above the usual one may tie up.
	leaseSlackShare = 1.0 / 32
	// A renewal may wait for a limit record in progress, for its own and for a commit. A lease covers that twice.
	// See journal/bug-515-lease-ends-before-start.md.
	leaseLatencyFactor = 6
)

// computeTightDuration returns the VM time that a job's surplus must pay for, or else its leases end with it.
func computeTightDuration(pricing *RentalPricing) time.Duration { return pricing.Lease * 3 / 2 }

// computeFinalLeaseMargin returns the VM time, up to limit, that surplus can prepay beyond the job's end.
func computeFinalLeaseMargin(b *Budget, surplus units.Money, limit time.Duration) time.Duration {
	seconds := float64(max(surplus-b.computeRefundableCost(0), 0)) * finalLeaseSurplusShare / float64(max(b.VMRate, 1))
	return policy.Clamp(units.ConvertSeconds(seconds), replan.MinLeaseMargin, limit)
}

// computeLatencyLease returns the lease that the latency of limit records calls for, as far as the surplus pays for it.
func computeLatencyLease(b *Budget) time.Duration {
	if b.pricing.isLeaseFixed {
		return 0
	}
	limit := min(leaseLatencyFactor*b.checkpoint.latency, b.pricing.ComputeLongestLease())
	return computeFinalLeaseMargin(b, b.ComputeUnspent()-b.PlannedCost, limit)
}

func chooseLeaseDuration(b *Budget) time.Duration {
	usual := b.pricing.Lease
	if b.pricing.isLeaseFixed || !b.IsAdmitted || b.Stage == Preparing {
		return usual
	}
	if b.Stage != Copying {
		return computeFinalLeaseMargin(b, b.ComputeUnspent(), usual)
	}
	if surplus := b.ComputeUnspent() - b.PlannedCost; surplus < b.computeRefundableCost(computeTightDuration(b.pricing)) {
		// A lease cannot be shortened, so prepaying time beyond the end of the job would pause it with money left.
		shortest := usual - usual/leaseRenewalDivisor
		margin := computeFinalLeaseMargin(b, surplus, usual-quote.DefaultLease+quote.FinalLeaseMargin)
		return min(min(b.RemainingTime, shortest)+margin, shortest)
	}
	affordable := units.ConvertSeconds(float64(b.PlanSlack) * leaseSlackShare / float64(max(b.VMRate, 1)))
	return max(min(affordable, preferredLease), usual, b.Autonomy*leaseRenewalDivisor/(leaseRenewalDivisor-1))
}

// RenewLeases extends the leases that are due.
func RenewLeases(b *Budget, now time.Time) {
	duration := max(chooseLeaseDuration(b), computeLatencyLease(b))
	deadline := now.Add(duration)
	for _, g := range b.fleet.Gateways() {
		remaining := g.Account.LeaseDeadline().Sub(now)
		g.DeferLaunch(false)
		if g.State() >= fleet.Stopping || g.Account.IsLeaseFinal() || remaining > duration-duration/leaseRenewalDivisor {
			continue
		}
		switch cost := g.Account.ComputeExtensionCost(deadline); {
		case cost > b.Cap-b.ledger.SumCommitments():
			b.isLeaseEnding = b.isLeaseEnding || remaining < fleet.MinDrainDuration
			b.IsStarved = b.IsStarved || remaining < min(duration, quote.DefaultLease)*3/4
		case b.requestCommitment(cost):
			g.ExtendLease(deadline)
		case g.HasPendingLaunch():
			g.DeferLaunch(remaining < leaseLatencyFactor/2*b.checkpoint.latency)
		case b.checkpoint.Failure != nil && remaining < fleet.FinalReportTimeout && g.State() != fleet.Suspected:
			g.Stop() // No limit record will renew its lease in time, and the end of that lease would forfeit its grant.
		}
	}
}
