package model

import (
	"slices"

	"github.com/hopcopy/hopcopy/test/model/history"
)

// isRelayForbidden reports whether the country lists of copied exclude the relay, which is in the EU.
func isRelayForbidden(copied *history.Copy) bool {
	isRelayCode := func(code string) bool { return code == history.RelayCountry || code == "EU" }
	return slices.ContainsFunc(copied.DeniedCountries, isRelayCode) ||
		len(copied.AllowedCountries) > 0 && !slices.ContainsFunc(copied.AllowedCountries, isRelayCode)
}

// lacksRoute reports whether a destination of copied can be reached only through a forbidden relay.
func lacksRoute(copied *history.Copy) bool {
	isRelayed := func(root history.Path) bool {
		return countriesByRegion[regionsByBucket[root.GetBucket()]] == history.RelayedCountry
	}
	return isRelayForbidden(copied) && !isRelayed(copied.Source) && slices.ContainsFunc(copied.Destinations, isRelayed)
}

// checkCountries follows the end of a job.
func (j *jobRun) checkCountries() {
	if isRelayForbidden(j.spec) && j.world.cluster.HasGatewayIn(j.id, relayRegion) {
		j.world.addViolation("gateway in a forbidden country", "%s", history.RelayCountry)
	}
}
