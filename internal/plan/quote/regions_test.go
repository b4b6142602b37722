package quote

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

func listUsableRegions(t *testing.T, spec *hopcopyv1.JobSpec, network *profile.Profile) (names []string) {
	t.Helper()
	require.NoError(t, ValidateRestrictions(spec, network))
	for _, region := range network.Regions {
		if CanUseRegion(spec, region) {
			names = append(names, region.Name)
		}
	}
	return names
}

func TestCountriesRestrictRelays(t *testing.T) {
	spec := &hopcopyv1.JobSpec{AllowCountries: []string{"eu"}, RelayProviders: []string{"akamai"}}
	spec.SetRegions("aws:eu-central-2", "azure:uksouth")
	require.Equal(t, []string{
		"aws:eu-west-1", "aws:eu-central-1", "aws:eu-north-1", "gcp:europe-west1", "gcp:europe-north1", "azure:northeurope",
		"azure:westeurope", "akamai:nl-ams", "akamai:de-fra-2", "akamai:se-sto", "aws:eu-central-2", "azure:uksouth",
	}, listUsableRegions(t, spec, fullBuiltin))

	spec.AllowRegions, spec.DenyCountries = []string{"akamai:*"}, []string{"SE", "NLD"}
	require.Equal(t, []string{"akamai:de-fra-2", "aws:eu-central-2", "azure:uksouth"},
		listUsableRegions(t, spec, fullBuiltin))
}

func TestRegionWithoutCountryPassesNoCountryList(t *testing.T) {
	network := fullBuiltin.EditRegions(func(region *profile.Region) {
		if region.Name == "aws:eu-west-1" {
			region.Country = ""
		}
	})
	for _, spec := range []*hopcopyv1.JobSpec{{AllowCountries: []string{"EEA"}}, {DenyCountries: []string{"CN"}}} {
		require.NotContains(t, listUsableRegions(t, spec, network), "aws:eu-west-1")
		require.Contains(t, listUsableRegions(t, spec, network), "aws:eu-north-1")
	}
	require.Contains(t, listUsableRegions(t, &hopcopyv1.JobSpec{AllowCountries: []string{"*"}}, network), "aws:eu-west-1")
	require.ErrorContains(t, validateRegions(&hopcopyv1.JobSpec{DenyCountries: []string{"CN"}}, network,
		[]string{"aws:eu-west-1"}), "could be in a denied country")
}

func TestInvalidCountriesAreRejected(t *testing.T) {
	for _, code := range []string{"", "*", "XY", "EL", "ZZ", "150", "UN", "EZ", "Europe", "DE FR"} {
		require.ErrorContains(t, ValidateRestrictions(&hopcopyv1.JobSpec{DenyCountries: []string{code}}, fullBuiltin),
			"expected an ISO 3166 code", code)
	}
	spec := &hopcopyv1.JobSpec{DenyCountries: []string{"uk"}}
	require.ErrorContains(t, validateRegions(spec, fullBuiltin, []string{"gcp:europe-west2"}), "is denied")
	network := fullBuiltin.EditRegions(func(region *profile.Region) { region.Country = "" })
	require.ErrorContains(t, ValidateRestrictions(spec, network), "no country column")
}

func TestPlanBetweenEndpointOnlyRegionsUsesNoOtherOne(t *testing.T) {
	request := newBuiltinRequest(100 * units.TB)
	request.Spec.SetRegions("aws:ap-southeast-6", "gcp:me-central2", "azure:norwayeast")
	request.MaxCost = new(findMinCost(t, request) * 3)
	names := slices.Collect(maps.Keys(requireQuote(t, request).Plan.GetVms()))
	require.Greater(t, len(names), 3)
	for _, name := range names {
		region, _ := fullBuiltin.LookupRegion(name)
		require.Equal(t, request.Spec.IsEndpointRegion(name), region.IsEndpointOnly, name)
	}
}
