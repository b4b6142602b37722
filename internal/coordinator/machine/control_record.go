package machine

import (
	"slices"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/estimator"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/replan"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// observationLifetime lets a weekly job start from the rates that the previous week's job observed.
const observationLifetime = 10 * 24 * time.Hour

// buildControlRecord returns what a new leader needs to continue the job without a change of its routes or fleet.
func buildControlRecord(c *controller) *wire.ControlRecord {
	prices := c.planner.Prices()
	record := &wire.ControlRecord{
		Links:            c.estimates.ExportLinks(estimator.AllLinks),
		SlowLinks:        estimator.ExportSlowLinks(c.estimator),
		PlannedUsdPerGb:  float64(prices.Planned),
		CheapestUsdPerGb: float64(prices.Cheapest),
		RestartUsdPerGb:  float64(prices.Restart),
	}
	c.job.fleet.Regions.ExportIsolation(record)
	if plan := c.planner.Plan(); plan != nil {
		record.MaxInFlightBytes = int64(plan.MaxInFlightBytes)
		record.RequireCompression = plan.RequiresCompression
		record.TargetVms = map[string]int32{}
		for region, count := range c.planner.Target().VMs {
			record.TargetVms[region] = int32(count)
		}
		for _, key := range plan.ListLinks() {
			link := &hopcopyv1.Link{Src: key.Src, Dst: key.Dst}
			record.LinkRates = append(record.LinkRates, &wire.LinkRate{Link: link, Gbps: float64(plan.LinkRates[key])})
		}
	}
	return record
}

func restoreControlRecord(j *job, record *wire.ControlRecord) {
	j.controller = newController(j, replan.Prices{
		Planned:  units.USDPerGB(record.PlannedUsdPerGb),
		Cheapest: units.USDPerGB(record.CheapestUsdPerGb),
		Restart:  units.USDPerGB(record.RestartUsdPerGb),
	})
	j.fleet.Regions.ImportIsolation(record)
	importLinks(j, record.Links, 0)
	estimator.ImportSlowLinks(j.controller.estimator, record.SlowLinks)
	if len(record.TargetVms) == 0 {
		return
	}
	plan := &replan.Plan{
		Message:             j.record.Job.Plan,
		LinkRates:           map[profile.LinkKey]units.Gbps{},
		MaxInFlightBytes:    units.Bytes(record.MaxInFlightBytes),
		RequiresCompression: record.RequireCompression,
	}
	for _, rate := range record.LinkRates {
		plan.LinkRates[replan.GetLinkKey(rate.Link)] = units.Gbps(rate.Gbps)
	}
	j.controller.planner.Restore(plan, (&hopcopyv1.Plan{Vms: record.TargetVms}).CountVMsByRegion())
}

// importLinks makes the job start from stored estimates, whose cuts count as cutAge old.
func importLinks(j *job, links []*wire.LinkEstimate, cutAge time.Duration) {
	now := j.cluster.clock.Now()
	estimator.ImportLinks(j.controller.estimator, links, now.Add(-cutAge), now)
	j.controller.refreshEstimates(0)
}

// inheritSlowLinks starts a new job with the slow links of the latest job from the same source region.
// They are probed upward like the job's own estimates.
func inheritSlowLinks(j *job) {
	for _, earlier := range slices.Backward(j.cluster.jobs) {
		if !earlier.record.IsAdmitted || earlier.getSpec().Source.Region != j.getSpec().Source.Region {
			continue
		}
		if !earlier.isIdle() || j.cluster.clock.Since(time.Unix(0, earlier.record.EndUnixNanos)) < observationLifetime {
			importLinks(j, earlier.controller.estimates.ExportLinks(estimator.OnlySlowLinks), 0)
		}
		return
	}
}
