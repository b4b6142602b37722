package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/cli/report"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
)

// describePriceBasis returns sentences on where the prices of chosen come from, and what they leave out.
func (o *planOptions) describePriceBasis(request quote.Request, chosen *quote.Quote) []string {
	origin := "the built-in profile: list prices that may be dated, and modelled link rates"
	switch {
	case o.isRemote():
		origin = "the cluster's profile"
	case o.profileDirectory != "":
		origin = "the profile in " + report.EscapeText(o.profileDirectory)
	case o.quotesLocalCloud():
		origin = "the local cloud's profile: the one that its cluster was started with, or else the built-in one"
	}
	sentences := []string{fmt.Sprintf("Prices are from %s.", origin)}
	addList := func(label string, items []string) {
		if len(items) > 0 {
			sentences = append(sentences, fmt.Sprintf("%s: %s.", label, strings.Join(items, ", ")))
		}
	}
	used := request.Profile.FilterRegions(func(region profile.Region) bool {
		return chosen.Plan.GetVms()[region.Name] > 0
	})
	included, omitted := listPricedItems(request, used)
	addList("Included", included)
	addList("Not included", omitted)
	if o.quotesLocalCloud() && o.profileDirectory == "" && !slices.ContainsFunc(used.Regions, hasStoreLimits) {
		sentences = append(sentences, "--state-dir, HOPCOPY_STATE_DIR and --scale select the local cloud, "+
			"which has the built-in delays and store limits only with --realistic.")
	}
	addList("VM types", listVMTypes(used))
	if slices.ContainsFunc(used.Regions, func(region profile.Region) bool { return region.IsRelayOnly }) {
		sentences = append(sentences,
			"Rates of relay-only regions are assumed until 'hopcopy profile measure' replaces them.")
	}
	return sentences
}

func listPricedItems(request quote.Request, used *profile.Profile) (included, omitted []string) {
	addItem := func(name string, isIncluded bool) {
		if isIncluded {
			included = append(included, name)
		} else {
			omitted = append(omitted, name)
		}
	}
	addRegionItem := func(name string, isSet func(profile.Region) bool) {
		addItem(name, slices.ContainsFunc(used.Regions, isSet))
	}
	addItem("volume tiers", len(used.Tariff.Schedules) > 0)
	addRegionItem("request fees", func(r profile.Region) bool { return r.ComputeStoreCost(1, 1, 0) > 0 })
	addRegionItem("boot time", func(r profile.Region) bool { return r.VMBootTime > 0 })
	addRegionItem("minimum billing", func(r profile.Region) bool { return r.ComputeBilledTime(1) > 1 })
	addRegionItem("store limits", hasStoreLimits)
	addItem("the time of the listing and the final check", request.EstimateCheckTime() > 0)
	addItem(fmt.Sprintf("%.1f%% of packet overhead in the reserve", 100*request.GetPacketOverhead()),
		request.Spec.ReserveFraction == nil)
	if request.UnlistedObjects == 0 {
		addItem("one request per object (pass --objects)", false)
	}
	addItem("the cost of the listing (see 'cp --dry-run')", false)
	return included, omitted
}

func hasStoreLimits(region profile.Region) bool {
	return max(region.StoreRead.Bandwidth, region.StoreWrite.Bandwidth) > 0 ||
		max(region.StoreRead.RequestsPerSecond, region.StoreWrite.RequestsPerSecond) > 0
}

func listVMTypes(used *profile.Profile) (types []string) {
	for _, region := range used.Regions {
		description := region.InstanceType
		if region.NetworkClass != "" {
			description += fmt.Sprintf(" on the %s network", region.NetworkClass)
		}
		if region.InstanceType != "" && !slices.Contains(types, description) {
			types = append(types, description)
		}
	}
	return types
}
