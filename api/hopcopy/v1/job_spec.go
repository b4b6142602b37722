package hopcopyv1

// ListLocations returns the source, and then the destinations.
func (x *JobSpec) ListLocations() []*Location {
	return append([]*Location{x.GetSource()}, x.GetDestinations()...)
}

// ComputeFullMask returns the destination mask that selects all destinations.
func (x *JobSpec) ComputeFullMask() uint32 { return 1<<len(x.GetDestinations()) - 1 }

// SetRegions sets locations without URLs, which suffice for a quote.
func (x *JobSpec) SetRegions(source string, destinations ...string) {
	x.Source, x.Destinations = &Location{Region: source}, nil
	for _, region := range destinations {
		x.Destinations = append(x.Destinations, &Location{Region: region})
	}
}
