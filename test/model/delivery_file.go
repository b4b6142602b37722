package model

import (
	"fmt"
	"slices"
	"strings"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/deliveryfile"
	"github.com/hopcopy/hopcopy/test/model/history"
)

// applyDeliveryFile replaces the names, the filters and the suppliers of spec by those of the delivery file of copied.
func applyDeliveryFile(copied *history.Copy, spec *hopcopyv1.JobSpec) error {
	if copied.PartnerPrefix == "" {
		return nil
	}
	text := fmt.Sprintf("source = %q\n", spec.Source.Url)
	for index, root := range copied.Destinations {
		var rules []string
		for _, rule := range copied.Filters[root] {
			sign := "+"
			if rule.IsExclude {
				sign = "-"
			}
			rules = append(rules, fmt.Sprintf("%q", sign+" "+rule.Glob))
		}
		text += fmt.Sprintf("[partners.%s-%s]\ndestination = %q\nfilter = [%s]\nsupplies = %t\n", copied.PartnerPrefix,
			strings.ToLower(root.GetBucket()), spec.Destinations[index].Url, strings.Join(rules, ", "),
			slices.Contains(copied.Suppliers, string(root)))
	}
	file, err := deliveryfile.Parse(strings.NewReader(text))
	if err != nil {
		return err
	}
	for index, partner := range file.Partners {
		location := spec.Destinations[index]
		location.Partner, location.Rules, location.Supplies = partner.Name, partner.Rules, partner.Supplies
	}
	return nil
}
