package wire

// GetSeparatedMask returns the destinations that the others do not wait for.
func (x *Separation) GetSeparatedMask() uint32 { return x.GetDownMask() | x.GetTrailingMask() }

// RestrictDemands returns the demands of the destinations of mask. It shares the elements that do not change.
func RestrictDemands(demands []*Demand, mask uint32) (restricted []*Demand) {
	for _, demand := range demands {
		switch {
		case demand.DestinationMask&mask == 0:
		case demand.DestinationMask&^mask == 0:
			restricted = append(restricted, demand)
		default:
			restricted = append(restricted, demand.restrict(mask))
		}
	}
	return restricted
}
