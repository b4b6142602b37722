package hopcopyv1

import (
	"maps"
	"slices"
)

// ListAllDestinations returns Destinations, with each of OmittedDestinations inserted at its index.
func (x *JobSpec) ListAllDestinations() []*Location {
	omitted := x.GetOmittedDestinations()
	if len(omitted) == 0 {
		return x.GetDestinations()
	}
	all := slices.Clone(x.GetDestinations())
	for _, index := range slices.Sorted(maps.Keys(omitted)) {
		all = slices.Insert(all, min(int(index), len(all)), omitted[index])
	}
	return all
}
