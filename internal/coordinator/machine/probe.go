package machine

import (
	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/replan"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

// applyProbePlan gives a link probe its one route. The rate is the VM's limit, because the link's is unknown.
// The probe's one task replaces the listing, and ends the job.
func applyProbePlan(j *job) {
	spec := j.getSpec()
	link := &hopcopyv1.Link{Src: spec.Source.Region, Dst: spec.Destinations[0].Region}
	link.UsdPerGb = float64(j.cluster.config.Profile.CeilingPrice(link.Src, link.Dst))
	rate := j.cluster.pricing.GetRegion(link.Src).VMEgress
	j.record.Job.Plan = &hopcopyv1.Plan{
		ThroughputGbps: float64(rate), DurationSeconds: spec.Probe.Seconds, Vms: map[string]int32{link.Src: 1, link.Dst: 1},
		Routes: []*hopcopyv1.Route{{Gbps: float64(rate), Links: []*hopcopyv1.Link{link}, DestinationMask: 1}},
	}
	j.controller.planner.Restore(&replan.Plan{
		Message:          j.record.Job.Plan,
		LinkRates:        map[profile.LinkKey]units.Gbps{replan.GetLinkKey(link): rate},
		MaxInFlightBytes: units.Bytes(spec.Probe.MaxBytes),
	}, j.record.Job.Plan.CountVMsByRegion())
}
