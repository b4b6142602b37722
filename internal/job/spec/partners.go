package spec

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

// getPartnerPattern returns a pattern that keeps a name distinct from the region and the URL of a destination.
// Its compilation takes milliseconds, which most processes need not spend.
var getPartnerPattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^[\pL\pN][\pL\pM\pN_-]{0,62}$`)
})

// ValidatePartner checks the name of a partner, and that it is none of otherNames in any letter case.
func ValidatePartner(name string, otherNames []string) error {
	if isIndex := strings.Trim(name, "0123456789") == ""; isIndex || !getPartnerPattern().MatchString(name) {
		return fmt.Errorf("partner name is %.80q, expected up to 63 letters, digits, _ and -, and not a number", name)
	}
	if slices.ContainsFunc(otherNames, func(other string) bool { return strings.EqualFold(name, other) }) {
		return fmt.Errorf("partner %s is repeated", name)
	}
	return nil
}

func validatePartners(spec *hopcopyv1.JobSpec) error {
	if spec.GetSource().GetPartner() != "" {
		return errors.New("source.partner is set; only a destination has a partner")
	}
	if spec.GetSource().GetSupplies() {
		return errors.New("source.supplies is set; only a destination is a supplier")
	}
	if spec.GetSelection().GetDeliverOnce() &&
		slices.ContainsFunc(spec.GetDestinations(), (*hopcopyv1.Location).GetSupplies) {
		return errors.New(
			"--supplier cannot be combined with --deliver-once, under which a destination may lack its deliveries",
		)
	}
	var names []string
	for _, destination := range spec.GetDestinations() {
		if name := destination.GetPartner(); name != "" {
			if err := ValidatePartner(name, names); err != nil {
				return err
			}
			names = append(names, name)
		}
	}
	return nil
}
