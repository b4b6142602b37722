package profile

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/text/language"
)

// AnyCountry stands for every region, even one whose country is unknown.
const AnyCountry = "*"

var (
	euCountries   = strings.Fields("AT BE BG CY CZ DE DK EE ES FI FR GR HR HU IE IT LT LU LV MT NL PL PT RO SE SI SK")
	countryGroups = map[string][]string{"EU": euCountries, "EEA": slices.Concat(euCountries, []string{"IS", "LI", "NO"})}
)

// parseCountry returns the current alpha-2 form of an ISO 3166-1 code, so that "uk" and "GBR" yield "GB".
func parseCountry(code string) (string, error) {
	region, err := language.ParseRegion(code)
	if region = region.Canonicalize(); err != nil || !region.IsCountry() || region.M49() == 0 {
		return "", errors.New("expected an ISO 3166 code such as DE")
	}
	return region.String(), nil
}

// ExpandCountries returns the values of Region.Country that codes name. A code is a country, EU or EEA.
func ExpandCountries(codes []string) (countries []string, _ error) {
	for _, code := range codes {
		members, isGroup := countryGroups[strings.ToUpper(code)]
		if !isGroup {
			country, err := parseCountry(code)
			if err != nil {
				return nil, fmt.Errorf("country is %q, %w, or EU or EEA", code, err)
			}
			members = []string{country}
		}
		countries = append(countries, members...)
	}
	return countries, nil
}
