package wire

import "slices"

// IsPostponed reports whether the chunks that the destinations of demandMask lack must wait at the source.
func (x *Topology) IsPostponed(demandMask uint32) bool {
	return demandMask&x.GetPostponedMask() != 0 || slices.Contains(x.GetPostponedDemandMasks(), demandMask)
}
