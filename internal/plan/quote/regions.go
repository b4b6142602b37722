package quote

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

func validateRegions(spec *hopcopyv1.JobSpec, network *profile.Profile, endpoints []string) error {
	if err := ValidateRestrictions(spec, network); err != nil {
		return err
	}
	for _, name := range endpoints {
		switch region, _ := network.LookupRegion(name); {
		case region.IsRelayOnly && spec.GetProbe() == nil:
			return fmt.Errorf("region %s is relay-only, so it cannot be the job's source or a destination", name)
		case region.Country == "" && len(spec.GetDenyCountries()) > 0:
			return fmt.Errorf("region %s could be in a denied country; state its country in the profile's regions.csv", name)
		case isRegionDenied(spec, region):
			return fmt.Errorf("region %s is denied, but it is the job's source or a destination", name)
		}
	}
	return nil
}

// ValidateRestrictions checks the lists of regions, countries and relay providers of spec.
func ValidateRestrictions(spec *hopcopyv1.JobSpec, network *profile.Profile) error {
	return cmp.Or(validateGlobs(spec, network), validateCountries(spec, network), validateRelayProviders(spec, network))
}

func validateCountries(spec *hopcopyv1.JobSpec, network *profile.Profile) error {
	codes := slices.DeleteFunc(slices.Clone(spec.GetAllowCountries()),
		func(code string) bool { return code == profile.AnyCountry })
	countries, err := profile.ExpandCountries(append(codes, spec.GetDenyCountries()...))
	if len(countries) > 0 &&
		!slices.ContainsFunc(network.Regions, func(r profile.Region) bool { return r.Country != "" }) {
		return errors.New("the job restricts countries, but the profile's regions.csv has no country column")
	}
	return err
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
	return (hasConsent && !region.IsEndpointOnly || spec.IsEndpointRegion(region.Name)) && isRegionAllowed(spec, region)
}

// RestrictRegions returns a copy of network in which no job can rent a VM outside the regions and countries that
// spec allows. spec has no locations.
func RestrictRegions(network *profile.Profile, spec *hopcopyv1.JobSpec) (*profile.Profile, error) {
	return network.EditRegions(func(region *profile.Region) {
		if !isRegionAllowed(spec, *region) {
			region.MaxVMs = 0
		}
	}), ValidateRestrictions(spec, network)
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

// isRegionAllowed reports whether region passes all the lists of spec.
// The source and destination regions need not match an allow list.
func isRegionAllowed(spec *hopcopyv1.JobSpec, region profile.Region) bool {
	globs, codes := spec.GetAllowRegions(), spec.GetAllowCountries()
	matchesGlobs := len(globs) == 0 || matchesAnyGlob(globs, region.Name)
	matchesCountries := len(codes) == 0 || slices.Contains(codes, profile.AnyCountry) || isInAnyCountry(codes, region)
	return !isRegionDenied(spec, region) && (matchesGlobs && matchesCountries || spec.IsEndpointRegion(region.Name))
}

func isRegionDenied(spec *hopcopyv1.JobSpec, region profile.Region) bool {
	codes := spec.GetDenyCountries()
	return matchesAnyGlob(spec.GetDenyRegions(), region.Name) ||
		len(codes) > 0 && (region.Country == "" || isInAnyCountry(codes, region))
}

func isInAnyCountry(validCodes []string, region profile.Region) bool {
	countries, _ := profile.ExpandCountries(validCodes)
	return slices.Contains(countries, region.Country)
}

func matchesAnyGlob(globs []string, name string) bool {
	return slices.ContainsFunc(globs, func(glob string) bool {
		isMatch, _ := path.Match(glob, name)
		return isMatch
	})
}
