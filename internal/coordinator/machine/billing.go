package machine

import (
	"time"

	"github.com/hopcopy/hopcopy/internal/coordinator/machine/ledger"
)

func openTiers(j *job) ledger.Tiers {
	return ledger.OpenTiers(j.pricing.GetProfile(), j.progress, j.record.Job.SubmitTime.AsTime())
}

// recordDirectPrices fixes the weights of the destinations' shares, so that a later price does not change an old bill.
func recordDirectPrices(j *job) {
	for _, destination := range j.getSpec().Destinations {
		price := j.pricing.GetProfile().CeilingPrice(j.getSpec().Source.Region, destination.Region)
		j.record.Job.DirectUsdPerGb = append(j.record.Job.DirectUsdPerGb, float64(price))
	}
}

func inheritTierUsage(j *job) {
	for _, other := range j.cluster.jobs {
		openTiers(j).InheritUsage(other.progress.TierUsage)
	}
	for _, batch := range j.cluster.finished.table {
		for _, usage := range batch.TierUsages {
			openTiers(j).InheritUsage(usage)
		}
	}
}

// listPaidTimes returns, by region, the shortest time until one of the job's VMs starts a new billing increment.
func listPaidTimes(j *job) map[string]time.Duration {
	shortest := map[string]time.Duration{}
	for _, g := range j.fleet.Gateways() {
		paidTime := g.Account.ComputePaidTime(j.cluster.clock.Now())
		if known, exists := shortest[g.Region]; g.IsServing() && (!exists || paidTime < known) {
			shortest[g.Region] = paidTime
		}
	}
	return shortest
}
