package replan

import (
	"math"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// Low estimates may stem from the job's own congestion, and a fleet that has shrunk to fit them confirms them.
// The VMs that they make surplus are therefore released late, and not all. See journal/overload.md.
const (
	// A target below shortfallRateShare of the fastest earlier one is a shortfall.
	shortfallRateShare = 0.88
	// Surplus VMs are retained for minRetentionDuration, and under a loose cap until they have cost
	// retentionCostShare of the remaining work.
	minRetentionDuration = 30 * time.Second
	retentionCostShare   = 0.005
	// A loose cap then keeps recoveryMargin times the required VMs, which can carry enough to prove a recovery.
	recoveryMargin = 1.5
)

// shortfall compares a target with the earlier ones.
type shortfall struct {
	peakRate units.Gbps
	// retentionEnd is zero unless the target is short of peakRate.
	retentionEnd time.Time
	// wasLoose is that of the last target before the shortfall. Slow links alone can make a cap loose.
	wasLoose bool
}

func trackShortfall(r *Request, target *Target) shortfall {
	s := r.target.shortfall
	s.peakRate = max(s.peakRate, r.target.WireRate)
	switch {
	case !r.estimates.IsBelowProfile(shortfallRateShare): // Only the cap or the quotas can have lowered the rate.
		return shortfall{}
	case target.WireRate >= shortfallRateShare*s.peakRate:
		return shortfall{peakRate: s.peakRate}
	case s.retentionEnd.IsZero():
		s.wasLoose = r.target.isLoose
		s.retentionEnd = r.now.Add(computeRetentionDuration(r, target))
	case !s.wasLoose && !r.now.Before(s.retentionEnd):
		return shortfall{}
	}
	return s
}

func computeRetentionDuration(r *Request, target *Target) time.Duration {
	surplusRate := computeVMSpendRate(r.job.Quote, mergeVMs(listEarlierVMs(r, target), target.requiredVMs)) -
		computeVMSpendRate(r.job.Quote, target.requiredVMs)
	if !r.target.isLoose {
		return minRetentionDuration
	}
	cost := target.Prices.Planned.ComputeCost(r.job.Expected.SumWireBytes()).Scale(retentionCostShare)
	// A later estimate may make more VMs surplus, so a small surplus counts as half of the fleet.
	surplusRate = max(surplusRate, computeVMSpendRate(r.job.Quote, r.target.VMs)/2, 1)
	return max(units.ConvertSeconds(min(float64(cost)/float64(surplusRate), r.timers.Remaining.Seconds())),
		minRetentionDuration)
}

// listEarlierVMs returns the VMs of the target in force, in the regions that target still uses.
func listEarlierVMs(r *Request, target *Target) map[string]int {
	vms := limitVMs(r.target.VMs, r.vms.Limits)
	for region := range vms {
		if target.requiredVMs[region] == 0 {
			delete(vms, region)
		}
	}
	return vms
}

// listRetainedVMs returns the earlier VMs that target keeps during a shortfall, if the cap pays for them.
func listRetainedVMs(r *Request, target *Target) map[string]int {
	if target.shortfall.retentionEnd.IsZero() {
		return nil
	}
	vms := listEarlierVMs(r, target)
	duration := target.shortfall.retentionEnd.Sub(r.now)
	price := target.Prices.Cheapest
	if duration <= 0 {
		duration = units.ConvertSeconds(float64(r.job.Expected.SumWireBytes()) / target.WireRate.BytesPerSecond())
		price = target.Prices.Planned
		for region, count := range vms {
			vms[region] = min(count, int(math.Ceil(recoveryMargin*float64(target.requiredVMs[region]))))
		}
	}
	if !canAffordVMs(r, target, vms, duration, price) {
		return nil
	}
	return vms
}
