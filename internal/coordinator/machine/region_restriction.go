package machine

import (
	"fmt"
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
)

// isRegionAllowed reports whether the job's spec and the coordinator's profile allow a gateway in the named region.
// A repeated submit can change the former, and a restart the latter.
func isRegionAllowed(j *job, name string) bool {
	spec := j.getSpec()
	region := j.cluster.pricing.GetRegion(name)
	return region.MaxVMs > 0 && quote.CanUseRegion(spec, region) &&
		(spec.Strategy != string(solver.Direct) || spec.IsEndpointRegion(name))
}

// inheritRestrictions keeps each list of previous that spec omits, so that an omitted flag does not route the rest
// of the data through a forbidden region. An allow list with "*" clears the deny list of its kind.
func inheritRestrictions(spec, previous *hopcopyv1.JobSpec) {
	inherit := func(allowed, denied *[]string, previousAllowed, previousDenied []string) {
		if len(*denied) == 0 && !slices.Contains(*allowed, "*") {
			*denied = previousDenied
		}
		if len(*allowed) == 0 {
			*allowed = previousAllowed
		}
	}
	inherit(&spec.AllowRegions, &spec.DenyRegions, previous.AllowRegions, previous.DenyRegions)
	inherit(&spec.AllowCountries, &spec.DenyCountries, previous.AllowCountries, previous.DenyCountries)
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

// restartIfLinkIsMissing makes a copying job release its gateways and pass admission again if its plan has a link
// whose price is unknown.
func restartIfLinkIsMissing(j *job) {
	if j.record.Phase != phaseCopy {
		return
	}
	if link := findMissingLink(j); link != nil {
		j.AddEvent("replanned", "replacing all gateways, because the coordinator's profile no longer has the link %s -> %s",
			link.Src, link.Dst)
		j.end(stateRunning, causeNone, "")
	}
}

// findMissingLink returns a link of the job's plan that a restart has removed from the profile, or nil.
func findMissingLink(j *job) *hopcopyv1.Link {
	plan := j.controller.planner.Plan()
	if plan == nil || j.getSpec().Probe != nil {
		return nil
	}
	isForbiddenRelay := func(name string) bool { return !j.getSpec().IsEndpointRegion(name) && !isRegionAllowed(j, name) }
	for _, route := range plan.Message.GetRoutes() {
		for _, link := range route.Links {
			if isForbiddenRelay(link.Src) || isForbiddenRelay(link.Dst) {
				continue // stopForbiddenGateways has removed the routes through it.
			}
			if _, exists := j.cluster.config.Profile.LookupLink(link.Src, link.Dst); !exists && link.Src != link.Dst {
				return link
			}
		}
	}
	return nil
}
