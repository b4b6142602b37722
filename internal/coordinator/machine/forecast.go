package machine

import (
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/replan"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// minForecastBootCount is the number of boots that sending the listed bytes must take before they justify a fleet.
const minForecastBootCount = 10

// getSampleSalt returns the salt of the samples that the job waits for, or zero.
func getSampleSalt(j *job) uint64 {
	if !j.isInFirstListing() || j.controller.forecast.IsRequested() {
		return 0
	}
	return uint64(j.record.Pass.GetStartUnixNanos())
}

// applySample records a store's sample, and requests the forecast plan once every store has one.
func applySample(j *job, sample *wire.StoreSample) {
	salt := getSampleSalt(j)
	if salt == 0 || sample.Salt != salt || j.getSpec().DryRun {
		return
	}
	if isComplete := j.controller.samples.AddSample(sample, len(j.getSpec().Destinations)); !isComplete {
		return
	}
	described := describeJob(j)
	if demands, maxDemand := j.controller.samples.EstimateDemands(); len(demands) > 0 {
		described.Expected.Demands = demands
		requestForecast(j, described, maxDemand)
	}
}

func requestForecast(j *job, described replan.Job, maxDemand *wire.Demand) {
	if j.getSpec().GetSelection().RestoresArchives() { // Its fleet might wait for days.
		return
	}
	request := j.controller.forecast.Request(j.id, j.controller.buildSnapshot(), described, maxDemand)
	j.cluster.output.PlanRequests = append(j.cluster.output.PlanRequests, request)
}

func applyForecast(j *job, result PlanResult) {
	if !j.isInFirstListing() {
		return
	}
	j.controller.forecast.Apply(result, j.ledger.Settled(), func(vms map[string]int) (cost units.Money) {
		for region, count := range vms {
			cost += units.Money(max(count-j.fleet.CountRented(region), 0)) * j.cluster.pricing.ComputeOpeningCost(region)
		}
		return cost
	})
	j.controller.isStale = true
	j.needsReconcile = true
}

// checkEarlyFleet requests a forecast once the listed bytes justify the boots. It stops the early fleet
// at its spend limit, or before a fault in it could pause or refuse the job.
func checkEarlyFleet(j *job) {
	if !j.isInFirstListing() || j.getSpec().DryRun {
		return
	}
	f := &j.controller.forecast
	// Fast boots are worth overlapping only with a long listing. See journal/fixed-costs.md.
	isSlow := j.timers.Boot >= j.timers.Replacement || j.cluster.clock.Since(j.phaseStart) >= startupGracePeriod
	if isSlow && !f.IsRequested() {
		boot := max(j.timers.Boot, startupGracePeriod)
		source := j.cluster.pricing.GetRegion(j.getSpec().Source.Region)
		maxRate := source.VMEgress * units.Gbps(source.MaxVMs)
		listed := j.progress.Pass.Checkpoint
		if units.Bytes(listed.NeededBytes+listed.Hashed.GetBytes()) > maxRate.BytesIn(minForecastBootCount*boot) {
			requestForecast(j, describeJob(j), nil)
		}
	}
	hasFault := len(j.publisher.Cuts()) > 0 || j.outages.IsWaiting() || j.starvation.IsOngoing()
	// Samples compare keys, so they count reused content as content to send.
	isMostlyReused := j.controller.samples.HasSourceSample() && !slices.ContainsFunc(j.progress.Pass.Destinations,
		func(totals *wire.DestinationTotals) bool { return totals.Reused.GetBytes() <= totals.Needed.Bytes })
	if f.Plan() != nil && (hasFault || isMostlyReused || j.ledger.Settled() > f.SpendLimit()) {
		f.Abandon()
		j.controller.isStale = true
	}
}
