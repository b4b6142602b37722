package machine

import (
	"slices"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/units"
)

// observationLifetime lets a weekly job start from the rates that the previous week's job observed.
const observationLifetime = 10 * 24 * time.Hour

// adoptProbePlan gives a link probe its one route. The rate is the VM's limit, because the link's is unknown.
func (j *job) adoptProbePlan(probe *hopcopyv1.LinkProbe) {
	link := &hopcopyv1.Link{Src: j.getSourceRegion(), Dst: j.listDestinationRegions()[0]}
	link.UsdPerGb = float64(j.m.config.Profile.CeilingPrice(link.Src, link.Dst))
	rate := float64(j.m.getRegion(link.Src).VMEgress)
	j.record.Job.Plan = &hopcopyv1.Plan{
		ThroughputGbps: rate, DurationSeconds: probe.Seconds, Vms: map[string]int32{link.Src: 1, link.Dst: 1},
		Routes: []*hopcopyv1.Route{{Gbps: rate, Links: []*hopcopyv1.Link{link}, DestinationMask: 1}},
	}
	j.record.PlanBasis = &hopcopyv1.PlanBasis{LinkRates: []*hopcopyv1.LinkRate{{Link: link, Gbps: rate}}, MaxInFlightBytes: probe.MaxBytes}
}

// inheritObservedRates starts the job with the slow links of the latest job from the same source region.
// They are probed upward like the job's own observations.
func (j *job) inheritObservedRates() {
	for _, earlier := range slices.Backward(j.m.jobs) {
		if earlier.record.IsAdmitted && earlier.getSourceRegion() == j.getSourceRegion() {
			for _, override := range earlier.record.LinkOverrides {
				if override.GbpsPerVm > 0 && j.m.now.Sub(time.Unix(0, override.ExpiryUnixNanos)) < observationLifetime {
					j.setOverride(getLinkKey(override.Link), units.Gbps(override.GbpsPerVm))
				}
			}
			return
		}
	}
}
