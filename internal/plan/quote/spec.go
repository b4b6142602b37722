package quote

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
)

const (
	maxFloorGbps       = 1e9
	maxDeadlineSeconds = 1e9
	maxReserveFraction = 1
)

// ValidateSpec checks the regions, the constraint and the planning options of spec.
func ValidateSpec(spec *hopcopyv1.JobSpec, network *profile.Profile) error {
	problem := newProblem(spec, network)
	if err := problem.Validate(); err != nil {
		return err
	}
	if spec.MaxCostNanodollars == nil && !spec.HasFloor() {
		return errors.New("the job needs a cost cap, a throughput floor or a deadline")
	}
	if spec.GetDisableCompression() && spec.GetMaximizeCompression() {
		return errors.New("disable_compression and maximize_compression are both set, expected at most one")
	}
	if spec.GetDisableCompression() && spec.GetAssumeCompression() {
		return errors.New("disable_compression and assume_compression are both set, expected at most one")
	}
	for _, field := range []struct {
		name           string
		value, maximum float64
	}{
		{"the cost cap in dollars", units.Money(spec.GetMaxCostNanodollars()).USD(), units.MaxMoney.USD()},
		{"the throughput floor in Gbps", spec.GetMinGbps(), maxFloorGbps},
		{"the deadline in seconds", spec.GetDeadlineSeconds(), maxDeadlineSeconds},
		{"the reserve fraction", spec.GetReserveFraction(), maxReserveFraction},
	} {
		if !(field.value >= 0 && field.value <= field.maximum) {
			return fmt.Errorf("%s is %v, expected 0 to %.0f", field.name, field.value, field.maximum)
		}
	}
	if err := cmp.Or(validateGlobs(spec, network), validateRelayProviders(spec, network)); err != nil {
		return err
	}
	for _, name := range problem.ListEndpoints() {
		if region, _ := network.LookupRegion(name); region.IsRelayOnly && spec.GetProbe() == nil {
			return fmt.Errorf("region %s is relay-only, so it cannot be the job's source or a destination", name)
		}
		if matchesAnyGlob(spec.GetDenyRegions(), name) {
			return fmt.Errorf("region %s is denied, but it is the job's source or a destination", name)
		}
	}
	return nil
}

func validateRelayProviders(spec *hopcopyv1.JobSpec, network *profile.Profile) error {
	known := listRelayProviders(network)
	for _, provider := range spec.GetRelayProviders() {
		if !slices.Contains(known, provider) {
			return fmt.Errorf("relay provider is %q, but the profile's providers with relay-only regions are %q",
				provider, known)
		}
	}
	return nil
}

func listRelayProviders(network *profile.Profile) (providers []string) {
	for _, region := range network.Regions {
		if region.IsRelayOnly && !slices.Contains(providers, region.Provider) {
			providers = append(providers, region.Provider)
		}
	}
	return providers
}

// CanUseRegion reports whether the job may run a gateway in region.
func CanUseRegion(spec *hopcopyv1.JobSpec, region profile.Region) bool {
	hasConsent := !region.IsRelayOnly || slices.Contains(spec.GetRelayProviders(), region.Provider)
	return (hasConsent || spec.IsEndpointRegion(region.Name)) && isRegionAllowed(spec, region.Name)
}

// RestrictRegions returns a copy of network in which no job can rent a VM outside the allowed regions.
func RestrictRegions(network *profile.Profile, allowGlobs, denyGlobs []string) (*profile.Profile, error) {
	spec := &hopcopyv1.JobSpec{AllowRegions: allowGlobs, DenyRegions: denyGlobs}
	return network.EditRegions(func(region *profile.Region) {
		if !isRegionAllowed(spec, region.Name) {
			region.MaxVMs = 0
		}
	}), validateGlobs(spec, network)
}

func validateGlobs(spec *hopcopyv1.JobSpec, network *profile.Profile) error {
	for _, glob := range slices.Concat(spec.GetAllowRegions(), spec.GetDenyRegions()) {
		if _, err := path.Match(glob, ""); err != nil {
			return fmt.Errorf("region glob %q: %w", glob, err)
		}
		// A mistyped deny glob would otherwise let data into the regions that it was meant to exclude.
		isMatch := func(region profile.Region) bool { return matchesAnyGlob([]string{glob}, region.Name) }
		if !slices.ContainsFunc(network.Regions, isMatch) {
			return fmt.Errorf("region glob %q matches no region of the profile; it must match a whole name such as %s",
				glob, network.Regions[0].Name)
		}
	}
	return nil
}

// isRegionAllowed reports whether the job's globs allow the named region.
// The source and destination regions need not match an allow glob.
func isRegionAllowed(spec *hopcopyv1.JobSpec, name string) bool {
	return !matchesAnyGlob(spec.GetDenyRegions(), name) &&
		(spec.IsEndpointRegion(name) || len(spec.GetAllowRegions()) == 0 ||
			matchesAnyGlob(spec.GetAllowRegions(), name))
}

func matchesAnyGlob(globs []string, name string) bool {
	return slices.ContainsFunc(globs, func(glob string) bool {
		isMatch, _ := path.Match(glob, name)
		return isMatch
	})
}

func newProblem(spec *hopcopyv1.JobSpec, network *profile.Profile) *solver.Problem {
	return &solver.Problem{
		Profile: network, Source: spec.GetSource().GetRegion(), Destinations: spec.ListDestinationRegions(),
		Strategy: solver.Strategy(spec.GetStrategy()),
	}
}

// ComputeFilterTraffic bounds the billed bytes that the destinations' filters add to one gateway's assignment.
func ComputeFilterTraffic(spec *hopcopyv1.JobSpec) units.Bytes {
	const framingDivisor = 4 // Covers HTTP/2, TLS and packet headers, and the acknowledgements.
	size := units.Bytes(spec.ComputeFilterSize())
	return size + size/framingDivisor
}
