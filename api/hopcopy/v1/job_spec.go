package hopcopyv1

import (
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"
)

// ListLocations returns the source, and then the destinations.
func (x *JobSpec) ListLocations() []*Location {
	return append([]*Location{x.GetSource()}, x.GetDestinations()...)
}

// FormatDestination names the destination at index in a message: by its partner, or else by its number from 1.
func (x *JobSpec) FormatDestination(index int) string {
	if destinations := x.GetDestinations(); index < len(destinations) && destinations[index].GetPartner() != "" {
		return "partner " + destinations[index].GetPartner()
	}
	return "destination " + strconv.Itoa(index+1)
}

// FormatDestinations is FormatDestination for several, such as "destinations 1, 3" or "partners ghent, seoul".
func (x *JobSpec) FormatDestinations(indexes ...int) string {
	var noun string
	names := make([]string, len(indexes))
	for i, index := range indexes {
		noun, names[i], _ = strings.Cut(x.FormatDestination(index), " ")
	}
	return noun + "s " + strings.Join(names, ", ")
}

// ComputeFullMask returns the destination mask that selects all destinations.
func (x *JobSpec) ComputeFullMask() uint32 { return 1<<len(x.GetDestinations()) - 1 }

// SetRegions sets locations without URLs, which suffice for a quote.
func (x *JobSpec) SetRegions(source string, destinations ...string) {
	x.Source = &Location{Region: source}
	x.Destinations = nil
	for _, region := range destinations {
		x.Destinations = append(x.Destinations, &Location{Region: region})
	}
}

// ListDestinationRegions returns one region for each destination.
func (x *JobSpec) ListDestinationRegions() (regions []string) {
	for _, destination := range x.GetDestinations() {
		regions = append(regions, destination.GetRegion())
	}
	return regions
}

// IsDestinationRegion reports whether a destination is in region.
func (x *JobSpec) IsDestinationRegion(region string) bool {
	return slices.ContainsFunc(x.GetDestinations(), func(destination *Location) bool {
		return destination.GetRegion() == region
	})
}

// IsEndpointRegion reports whether the source or a destination is in region.
func (x *JobSpec) IsEndpointRegion(region string) bool {
	return region == x.GetSource().GetRegion() || x.IsDestinationRegion(region)
}

// HasFloor reports whether the job has a minimum throughput or a deadline.
func (x *JobSpec) HasFloor() bool { return x.GetMinGbps() != 0 || x.GetDeadlineSeconds() != 0 }

// HasSameLocations reports whether other has the same source and directories, and the same destinations in any order.
func (x *JobSpec) HasSameLocations(other *JobSpec) bool {
	for _, destination := range x.GetDestinations() {
		if !slices.ContainsFunc(other.GetDestinations(), destination.isSameLocation) {
			return false
		}
	}
	return x.GetSource().isSameLocation(other.GetSource()) && len(x.GetDestinations()) == len(other.GetDestinations()) &&
		slices.Equal(x.GetSelection().GetDirectories(), other.GetSelection().GetDirectories())
}

// ListLocationRegions returns the region of the source, and then that of each destination.
func (x *JobSpec) ListLocationRegions() []string {
	return append([]string{x.GetSource().GetRegion()}, x.ListDestinationRegions()...)
}

// ListEndpointRegions returns the distinct regions of the source and the destinations, in name order.
func (x *JobSpec) ListEndpointRegions() []string {
	return slices.Compact(slices.Sorted(slices.Values(x.ListLocationRegions())))
}

// CanSupply reports whether the destination at recipientIndex may copy objects from the one at supplierIndex.
func (x *JobSpec) CanSupply(supplierIndex, recipientIndex int) bool {
	destinations := x.GetDestinations()
	return supplierIndex != recipientIndex && supplierIndex < len(destinations) &&
		destinations[supplierIndex].GetSupplies() &&
		destinations[supplierIndex].GetRegion() == destinations[recipientIndex].GetRegion()
}

// MergeSuppliers returns the destinations of x, of which those supply others that do so in other.
func (x *JobSpec) MergeSuppliers(other *JobSpec) (destinations []*Location) {
	for _, destination := range x.GetDestinations() {
		merged := proto.CloneOf(destination)
		merged.Supplies = slices.ContainsFunc(other.GetDestinations(),
			func(candidate *Location) bool {
				return candidate.GetSupplies() && destination.isSameLocation(candidate)
			})
		destinations = append(destinations, merged)
	}
	return destinations
}

// isSameLocation lets a location without an endpoint match any service. It ignores the fees, the partner,
// Supplies and ResendsWithdrawn.
func (x *Location) isSameLocation(other *Location) bool {
	other = proto.CloneOf(other)
	if other == nil {
		return x == nil
	}
	other.Fees = x.GetFees()
	other.Partner, other.Supplies = x.GetPartner(), x.GetSupplies()
	other.ResendsWithdrawn = x.GetResendsWithdrawn()
	if x.GetEndpoint() == "" || other.GetEndpoint() == "" {
		other.Endpoint = x.GetEndpoint()
		if x.GetAccount() == "" || other.Account == "" {
			other.Account = x.GetAccount()
		}
	}
	return proto.Equal(x, other)
}

// KeepsExisting reports whether a job never replaces an object with other content.
func (x ExistingPolicy) KeepsExisting() bool {
	return x == ExistingPolicy_EXISTING_POLICY_SKIP || x == ExistingPolicy_EXISTING_POLICY_FAIL
}
