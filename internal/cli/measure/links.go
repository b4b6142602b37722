package measure

import (
	"slices"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// SelectLinks returns the links between the regions that have VMs and that spec allows. If spec has a source,
// only the regions of its plans count, from the cheapest to the fastest, and links into the source do not.
func SelectLinks(network *profile.Profile, spec *hopcopyv1.JobSpec) ([]profile.Link, error) {
	if err := quote.ValidateRestrictions(spec, network); err != nil {
		return nil, err
	}
	var frontier []*quote.Quote
	if spec.GetSource() != nil {
		spec = proto.CloneOf(spec)
		spec.MaxCostNanodollars = new(int64(units.MaxMoney))
		err := quote.ValidateSpec(spec, network)
		if err == nil {
			demand := &wire.Demand{
				DestinationMask: spec.ComputeFullMask(),
				Payload:         &wire.Volume{Bytes: int64(100 * units.TB)},
			}
			frontier, err = quote.ComputeFrontier(quote.Request{Profile: network, Spec: spec, Demands: []*wire.Demand{demand}})
		}
		if err != nil {
			return nil, err
		}
	}
	isSelected := map[string]bool{}
	for _, region := range network.Regions {
		isPlanned := slices.ContainsFunc(frontier,
			func(candidate *quote.Quote) bool { return candidate.Plan.GetVms()[region.Name] > 0 })
		isSelected[region.Name] = region.MaxVMs > 0 && quote.CanUseRegion(spec, region) &&
			(frontier == nil || isPlanned)
	}
	return slices.DeleteFunc(slices.Clone(network.Links), func(link profile.Link) bool {
		return !isSelected[link.Src] || !isSelected[link.Dst] || link.Dst == spec.GetSource().GetRegion()
	}), nil
}

// ApplyResults returns the unscaled profile network with the rates and round-trip times that were measured at scale.
// Other links keep their values.
func ApplyResults(network *profile.Profile, results []Result, scale float64) *profile.Profile {
	measurements := map[profile.LinkKey]*hopcopyv1.LinkMeasurement{}
	for _, result := range results {
		measurements[result.LinkKey] = result.Measurement
	}
	links := slices.Clone(network.Links)
	for index := range links {
		if link := &links[index]; measurements[link.LinkKey] != nil {
			link.RatePerVM = units.Gbps(measurements[link.LinkKey].GetGbpsPerVm() / scale)
			roundTripTime := units.ConvertSeconds(measurements[link.LinkKey].GetRttMs() / 1000)
			// A connection's window stays the same. Zero makes the profile derive the rate from the new time.
			link.ConnectionRate *= units.Gbps(min(1, float64(link.RTT)/float64(roundTripTime)))
			link.RTT = roundTripTime
		}
	}
	return profile.New(network.Regions, links, network.Tariff)
}
