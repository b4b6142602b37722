package machine

import (
	"fmt"

	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
)

// isRegionAllowed reports whether the job's spec and the coordinator's profile allow a gateway in the named region.
// A repeated submit can change the former, and a restart the latter.
func isRegionAllowed(j *job, name string) bool {
	spec := j.getSpec()
	region := j.cluster.terms.GetRegion(name)
	return region.MaxVMs > 0 && quote.CanUseRegion(spec, region) &&
		(spec.Strategy != string(solver.Direct) || spec.IsEndpointRegion(name))
}

// stopForbiddenGateways stops each gateway whose region is no longer allowed, which removes the routes through it.
// It pauses a working job that needs the region as an endpoint.
func stopForbiddenGateways(j *job) {
	for _, g := range j.fleet.Gateways() {
		if g.State() >= fleet.Stopping || isRegionAllowed(j, g.Region) {
			continue
		}
		j.AddEvent("gateway_denied", "stopping gateway %s, because region %s is no longer allowed", g.ID, g.Region)
		g.Stop()
		if j.isWorking() && j.getSpec().IsEndpointRegion(g.Region) {
			j.pause(causeOther, fmt.Sprintf("the coordinator no longer allows VMs in region %s", g.Region))
		}
	}
}
